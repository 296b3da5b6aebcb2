#include "adapters/ingest/canvas.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

namespace convoy::media {
namespace {

// Time to read a slide. In a short recording, a tenth of its length.
constexpr double kMomentSeconds = 10;
constexpr const char* kKeyFields =
    "frame=width,height,sample_aspect_ratio,color_space,color_transfer,color_primaries:"
    "frame_side_data=displaymatrix";

// Key frames in a row that are alike.
struct Stretch {
  Size size;
  Look look;
  std::size_t keys = 0;
  Span shown;
};

Arguments key_frames_only() { return {"-skip_frame", "nokey"}; }

std::vector<Stretch> stretches_in(const Source& source) {
  const Track& track = *source.picture;
  std::vector<Stretch> stretches;
  std::optional<Colours> first;
  const auto take = [&](const nlohmann::json& frame) {
    Look look = look_of(frame, track.look.orientation);
    // A container may know more of the colours at its beginning than the pictures do.
    if (!first) first = look.colours;
    if (look.colours == first) look.colours = track.look.colours;
    const Size size = shown_size(frame, look.orientation);
    if (stretches.empty() || stretches.back().size != size || stretches.back().look != look) {
      stretches.push_back({size, std::move(look)});
    }
    ++stretches.back().keys;
  };
  Arguments arguments = key_frames_only();
  append(arguments, {"-threads", std::to_string(source.threads), "-select_streams",
                     std::to_string(track.stream), "-of", "json", "-show_entries", kKeyFields});
  // One frame at a time, as every picture of a day may be a key frame.
  std::string frame;
  ffprobe(source.file, arguments, [&](std::string_view line) {
    if (line == "        {") frame.clear();
    if (line.starts_with("        }")) take(nlohmann::json::parse(frame + '}'));
    frame += line;
  });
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
