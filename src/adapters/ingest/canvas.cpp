#include "adapters/ingest/canvas.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "adapters/media/in_parallel.h"

namespace convoy::media {
namespace {

// Time to read a slide. In a short recording, a tenth of its length.
constexpr double kMomentSeconds = 10;
constexpr const char* kKeyFields =
    "frame=best_effort_timestamp_time,width,height,pix_fmt,sample_aspect_ratio,color_space,"
    "color_transfer,color_primaries:frame_side_data=displaymatrix";

// Key frames in a row that are alike.
struct Stretch {
  Size size;
  Look look;
  std::string format;  // As it is stored.
  std::size_t keys = 0;
  Span shown;
};

Arguments key_frames_only() { return {"-skip_frame", "nokey"}; }

void extend(std::vector<Stretch>& stretches, Stretch more) {
  if (stretches.empty() || stretches.back().size != more.size ||
      stretches.back().look != more.look || stretches.back().format != more.format) {
    stretches.push_back(std::move(more));
  } else {
    stretches.back().keys += more.keys;
  }
}

Stretch stretch_of(const nlohmann::json& frame, const Track& track) {
  Look look = look_of(frame, track.look.orientation);
  const Size size = shown_size(frame, look.orientation);
  return {size, std::move(look),
          fmt::format("{}x{} {}", frame.value("width", 0), frame.value("height", 0),
                      frame.value("pix_fmt", "")),
          1};
}

// One at a time, as every picture of a day may be a key frame.
void for_each_key(const Source& source, Arguments arguments,
                  const std::function<void(const nlohmann::json&)>& take) {
  append(arguments, key_frames_only());
  append(arguments, {"-select_streams", std::to_string(source.picture->stream), "-of", "json",
                     "-show_entries", kKeyFields});
  std::string frame;
  ffprobe(source.file, arguments, [&](std::string_view line) {
    if (line == "        {") frame.clear();
    if (line.starts_with("        }")) take(nlohmann::json::parse(frame + '}'));
    frame += line;
  });
}

struct PartRead {
  std::vector<Stretch> stretches;
  // Its first key frame and the next part's, with all their fields.
  std::string first;
  std::string next;
  bool timed = true;
};

PartRead read_part(const Source& source, Span part) {
  constexpr double kRoundingSeconds = 0.002;
  const double origin = source.start_seconds;
  const std::string from =
      part.begin == 0 ? "" : fmt::format("{:.6f}", origin + source.seek_for(part.begin));
  PartRead read;
  const auto take = [&](const nlohmann::json& frame) {
    const auto time = number_after(frame.value("best_effort_timestamp_time", ""), "");
    read.timed &= time.has_value();
    const double seconds = time.value_or(0) - origin + kRoundingSeconds;
    if (!read.next.empty() || (part.begin != 0 && seconds < part.begin)) return;
    if (seconds >= part.end) {
      read.next = frame.dump();
      return;
    }
    if (read.first.empty()) read.first = frame.dump();
    extend(read.stretches, stretch_of(frame, *source.picture));
  };
  for_each_key(source, {"-read_intervals", fmt::format("{}%{:.6f}", from, origin + part.end + 1)},
               take);
  return read;
}

// A decoder's threads do not share key frames that are far apart, but processes can. Nothing unless
// all neighbours agree on the key frame between them.
std::optional<std::vector<Stretch>> read_side_by_side(const Source& source) try {
  const Spans parts = source.parts();
  if (parts.size() == 1 || source.processes() == 1) return std::nullopt;
  std::vector<PartRead> read(parts.size());
  in_parallel(
      parts.size(), [&](std::size_t part) { read[part] = read_part(source, parts[part]); },
      source.processes());
  std::vector<Stretch> stretches;
  for (std::size_t part = 0; part < read.size(); ++part) {
    if (!read[part].timed || read[part].first.empty() ||
        (part != 0 && read[part].first != read[part - 1].next))
      return std::nullopt;
    for (Stretch& stretch : read[part].stretches) extend(stretches, std::move(stretch));
  }
  return stretches;
} catch (const std::runtime_error&) {
  return std::nullopt;  // It may be for beginning in the middle.
}

std::vector<Stretch> stretches_in(const Source& source) {
  const Track& track = *source.picture;
  std::vector<Stretch> found;
  if (auto in_parts = read_side_by_side(source)) {
    found = std::move(*in_parts);
  } else {
    for_each_key(source, {"-threads", std::to_string(source.threads)},
                 [&](const nlohmann::json& frame) { extend(found, stretch_of(frame, track)); });
  }
  std::vector<Stretch> stretches;
  for (Stretch stretch : found) {
    // A container may know more of the colours at its beginning than the pictures do.
    if (stretch.look.colours == found.front().look.colours)
      stretch.look.colours = track.look.colours;
    extend(stretches, std::move(stretch));
  }
  return stretches;
}

// Only FFmpeg itself knows the lecture's clock. False if it finds other key frames than ffprobe.
bool find_times(const Source& source, std::vector<Stretch>& stretches, double end) {
  Arguments arguments = key_frames_only();
  append(arguments, {"-max_error_rate", "1", "-autorotate", "0"});
  append(arguments, source.input());
  append(arguments, {"-map", fmt::format("0:{}", source.picture->stream), "-vf",
                     fmt::format("settb=AVTB,{}", kPrintTimes)});
  append(arguments, {"-autoscale", "0", "-f", "null", "-"});
  std::vector<double> times;
  ffmpeg(arguments, [&](std::string_view line) {
    if (const auto microseconds = number_after(line, "pts:")) times.push_back(*microseconds / 1e6);
  });
  std::size_t key = 0;
  double begin = 0;
  for (Stretch& stretch : stretches) {
    key += stretch.keys;
    const double next = key < times.size() ? shown_at(source.picture->passages, times[key]) : end;
    stretch.shown = {begin, std::max(begin, next)};
    begin = stretch.shown.end;
  }
  return key == times.size();
}

Size largest_size(const std::vector<Stretch>& stretches, double seconds) {
  struct Shown {
    Size size;
    double seconds = 0;
  };
  std::vector<Shown> sizes;  // In the order of their first appearance.
  for (const Stretch& stretch : stretches) {
    auto same = std::ranges::find(sizes, stretch.size, &Shown::size);
    if (same == sizes.end()) same = sizes.insert(same, {stretch.size});
    same->seconds += stretch.shown.length();
  }
  const double moment = std::min(
      {kMomentSeconds, seconds / 10, std::ranges::max(sizes, {}, &Shown::seconds).seconds});
  std::erase_if(sizes, [&](const Shown& shown) { return shown.seconds < moment; });
  // The same pixels on their side: the longer, in whole seconds, or else the first.
  return std::ranges::max(sizes, {},
                          [](const Shown& shown) {
                            return std::pair(shown.size.width * shown.size.height,
                                             std::lround(shown.seconds));
                          })
      .size;
}

}  // namespace

void survey_pictures(Source& source, Warnings& warnings) {
  Track& track = *source.picture;
  const double seconds = static_cast<double>(source.frames) / kFramesPerSecond;
  std::vector<Stretch> stretches = stretches_in(source);
  if (stretches.size() < 2) {
    const Look& look = stretches.empty() ? track.look : stretches.front().look;
    if (look.orientation.sideways != track.look.orientation.sideways)
      std::swap(track.shown.width, track.shown.height);
    source.looks = {{look, {0, seconds}}};
    return;
  }
  track.changes_format = std::ranges::any_of(stretches, [&](const Stretch& stretch) {
    return stretch.format != stretches.front().format;
  });
  const bool timed = find_times(source, stretches, seconds);
  const auto cut_out = [](const Stretch& stretch) { return stretch.shown.length() <= 0; };
  if (!std::ranges::all_of(stretches, cut_out)) std::erase_if(stretches, cut_out);
  track.shown = largest_size(stretches, seconds);
  for (const Stretch& stretch : stretches) {
    if (source.looks.empty() || source.looks.back().first != stretch.look) {
      source.looks.emplace_back(stretch.look, stretch.shown);
    }
    source.looks.back().second.end = stretch.shown.end;
  }
  if (!timed && source.looks.size() > 1) {
    warnings.emplace_back(
        "its colours or its orientation change, at times that are not certain; check it by "
        "watching");
  }
}

}  // namespace convoy::media
