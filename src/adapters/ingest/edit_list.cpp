#include "adapters/ingest/edit_list.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/core/file.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kCopyBytes = 1 << 20;
// Each costs the sound a chain of filters.
constexpr std::size_t kMostPassages = 1000;
// What is read for a picture that is held.
constexpr double kHeldSeconds = 0.002;
// Lengths are rounded, so an edit may seem to go back by this much.
constexpr double kRoundingSeconds = 0.005;
constexpr double kNoticedShiftSeconds = 0.1;
constexpr double kOne = 1 << 16;  // As a speed is stored.
constexpr double kMaxSeconds = double{kMaxLectureFrames} / kFramesPerSecond;

// Bytes of the file.
struct Extent {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

struct Edit {
  double seconds = 0;
  std::optional<double> from;  // On the track's own clock. A blank has none.
  double speed = 1;            // 0 holds a picture.
};

struct EditList {
  std::vector<Edit> edits;
  Extent container;        // The content of the box that holds it.
  bool wide = false;       // Its times have 64 bits.
  double movie_ticks = 0;  // In a second, for lengths.
  double track_ticks = 0;  // And for beginnings.
};

// Whatever is missing or torn is empty, and its numbers are 0.
class Movie {
 public:
  explicit Movie(const fs::path& file)
      : file_(file, O_RDONLY), movie_(box({0, fs::file_size(file)}, "moov")) {}

  EditList edits_of(std::uint32_t track_id) const {
    for (Extent rest = movie_; rest.begin < rest.end;) {
      const Extent track = box(rest, "trak");
      if (after_dates(box(track, "tkhd")) == track_id) return read_list(track);
      rest.begin = track.end;
    }
    return {};
  }

 private:
  std::uint64_t number(Extent in, std::uint64_t offset, std::uint64_t bytes) const {
    if (offset + bytes > in.end - in.begin) return 0;
    std::uint64_t value = 0;
    for (const char byte : file_.read(in.begin + offset, bytes)) {
      value = value << 8U | static_cast<unsigned char>(byte);
    }
    return value;
  }

  // The content of the first box of that kind.
  Extent box(Extent in, std::string_view kind) const {
    for (std::uint64_t size = 0; in.end - in.begin >= 8; in.begin += size) {
      size = number(in, 0, 4);
      const std::uint64_t head = size == 1 ? 16 : 8;
      if (size <= 1) size = size == 1 ? number(in, 8, 8) : in.end - in.begin;
      size = std::min(size, in.end - in.begin);
      if (size < head) break;
      if (file_.read(in.begin + 4, 4) == kind) return {in.begin + head, in.begin + size};
    }
    return {in.end, in.end};
  }

  std::uint64_t time_bytes(Extent box) const { return number(box, 0, 1) == 1 ? 8 : 4; }
  std::uint64_t after_dates(Extent box) const { return number(box, 4 + 2 * time_bytes(box), 4); }

  EditList read_list(Extent track) const {
    const Extent entries = box(box(track, "edts"), "elst");
    const std::uint64_t bytes = time_bytes(entries);
    const std::uint64_t entry = 2 * bytes + 4;
    EditList list{.container = box(track, "edts"),
                  .wide = bytes == 8,
                  .movie_ticks = static_cast<double>(after_dates(box(movie_, "mvhd"))),
                  .track_ticks = static_cast<double>(after_dates(box(box(track, "mdia"), "mdhd")))};
    if (list.movie_ticks == 0 || list.track_ticks == 0) return {};
    // FFmpeg also goes by the box's size, and not by the count in it.
    for (std::uint64_t at = 8; at + entry <= entries.end - entries.begin; at += entry) {
      const std::uint64_t from = number(entries, at + bytes, bytes);
      Edit edit{.seconds = static_cast<double>(number(entries, at, bytes)) / list.movie_ticks,
                .speed = static_cast<std::int32_t>(number(entries, at + 2 * bytes, 4)) / kOne};
      if (from >> (8 * bytes - 1) == 0) edit.from = static_cast<double>(from) / list.track_ticks;
      if (edit.seconds > 0) list.edits.push_back(edit);
    }
    return list;
  }

  File file_;
  Extent movie_;
};

using Patches = std::map<std::uint64_t, std::string>;  // New bytes, by their place.

// Nothing if a number is too large for it.
std::optional<std::string> encode(const EditList& list) {
  const std::uint64_t bytes = list.wide ? 8 : 4;
  const auto number = [](std::uint64_t value, std::uint64_t size) {
    std::string text;
    while (size-- > 0) text += static_cast<char>(value >> (8 * size));
    return text;
  };
  std::string body = number(list.wide ? 1 : 0, 1) + number(0, 3) + number(list.edits.size(), 4);
  for (const Edit& edit : list.edits) {
    const std::int64_t length = std::llround(edit.seconds * list.movie_ticks);
    const std::int64_t from = edit.from ? std::llround(*edit.from * list.track_ticks) : -1;
    if (!list.wide && std::max(length, from) > INT32_MAX) return std::nullopt;
    body += number(length, bytes) + number(from, bytes) + number(std::llround(kOne), 4);
  }
  // It has no more edits than before. Too little room for a box is passed over.
  const std::uint64_t left = list.container.end - list.container.begin - 8 - body.size();
  return number(8 + body.size(), 4) + "elst" + body + (left < 8 ? "" : number(left, 4) + "free");
}

// Of the track's first sample, on its own clock.
double first_time(const fs::path& file, const Track& track, double ticks_per_second) {
  double ticks = 0;
  ffprobe(file,
          {"-ignore_editlist", "1", "-select_streams", std::to_string(track.stream), "-of",
           "compact=p=0", "-show_entries", "stream=start_pts"},
          [&](std::string_view line) { ticks = number_after(line, "start_pts=").value_or(ticks); });
  return std::clamp(ticks / ticks_per_second, 0.0, kMaxSeconds);
}

struct Plan {
  Passages passages;
  double end = 0;        // With any blank after them.
  std::string list;      // What takes the old one's place.
  std::string obstacle;  // Why it cannot be carried out.
};

// The lecture begins at `start` on the movie's clock.
Plan plan_for(EditList list, bool picture, double first_time, double start) {
  Plan plan{.end = -start};
  double late = 0;
  double pass_begin = 0;  // When the latest pass over the track has its first sample.
  std::vector<Edit> passes;
  for (const auto& [seconds, from, speed] : list.edits) {
    const Span shown{plan.end, plan.end + seconds};
    plan.end = shown.end;
    if (!from && passes.empty()) late += seconds;
    if (!from || (speed == 0 && !picture)) continue;
    if (speed < 0) return {.obstacle = "plays a part backwards"};
    const double into = std::max(*from - first_time, 0.0);
    const double reached = passes.empty() ? late - start : plan.passages.back().read.end;
    if (passes.empty() || pass_begin + into < reached - kRoundingSeconds) {
      pass_begin = passes.empty() ? reached : pass_begin + passes.back().seconds;
      passes.push_back({.from = first_time});
    }
    const double begin = std::max(pass_begin + into, reached);
    plan.passages.push_back({{begin, begin + std::max(seconds * speed, kHeldSeconds)}, shown});
    // Whole seconds are exact on every clock.
    passes.back().seconds = std::ceil(plan.passages.back().read.end - pass_begin);
    if (std::max(plan.passages.back().read.end, shown.end) > kMaxSeconds) {
      return {.obstacle = "takes in too long a time"};
    }
  }
  if (passes.empty()) return {.obstacle = "only holds still"};
  if (plan.passages.size() > kMostPassages) return {.obstacle = "has too many parts"};
  if (late > 0) passes.insert(passes.begin(), {.seconds = late});
  list.edits = std::move(passes);
  plan.list = encode(list).value_or("");
  return plan.list.empty() ? Plan{.obstacle = "takes in too long a time"} : plan;
}

// A late start and one plain cut. Some writers leave the speed of that at 0.
bool is_ordinary(const std::vector<Edit>& edits) {
  const auto first =
      std::ranges::find_if(edits, [](const Edit& edit) { return edit.from.has_value(); });
  return first == edits.end() ||
         (first + 1 == edits.end() && (first->speed == 1 || first->speed == 0));
}

// Of each picture on the track's own clock, in order, and then that of the last one's end.
std::vector<double> picture_times(const fs::path& file, const Track& track,
                                  double ticks_per_second) {
  std::vector<double> times;
  double last_length = 0;
  ffprobe(file,
          {"-ignore_editlist", "1", "-select_streams", std::to_string(track.stream), "-of",
           "compact=p=0", "-show_entries", "packet=pts,duration"},
          [&](std::string_view line) {
            if (const auto ticks = number_after(line, "pts="))
              times.push_back(*ticks / ticks_per_second);
            last_length = number_after(line, "duration=").value_or(last_length);
          });
  std::ranges::sort(times);
  if (!times.empty()) times.push_back(times.back() + last_length / ticks_per_second);
  return times;
}

// FFmpeg cuts only between pictures. It moves the first after a cut, and all the others, back to
// the cut, and keeps or drops the whole time of the last.
bool cuts_a_still(const fs::path& file, const Track& track, const EditList& list) {
  if (list.edits.empty() || !list.edits.back().from || is_mp4_in_fragments(file)) return false;
  const std::vector<double> times = picture_times(file, track, list.track_ticks);
  const auto within = [&](auto next) { return next != times.begin() && next != times.end(); };
  const double from = *list.edits.back().from;
  const auto first = std::ranges::lower_bound(times, from);
  if (within(first) && *first - from > kNoticedShiftSeconds) return true;
  const double to = from + list.edits.back().seconds;
  const auto dropped = std::ranges::lower_bound(times, to);
  return within(dropped) &&
         *dropped - (dropped + 1 == times.end() ? to : dropped[-1]) > kNoticedShiftSeconds;
}

void copy_patched(const fs::path& from, const Patches& patches, const fs::path& to) {
  const File original(from, O_RDONLY);
  File copy(to, O_WRONLY | O_CREAT | O_TRUNC);
  std::uint64_t at = 0;
  const auto copy_until = [&](std::uint64_t end) {
    for (; at < end; at = std::min(at + kCopyBytes, end)) {
      copy.append(original.read(at, std::min(kCopyBytes, end - at)));
    }
  };
  for (const auto& [place, bytes] : patches) {
    copy_until(place);
    copy.append(bytes);
    at += bytes.size();
  }
  copy_until(fs::file_size(from));
}

}  // namespace

void follow_edit_lists(Source& source, const fs::path& scratch, Warnings& warnings) {
  const Movie movie(source.file);
  Patches patches;
  bool speeds = false;
  for (std::optional<Track>* chosen : {&source.picture, &source.sound}) {
    if (!*chosen) continue;
    Track& track = **chosen;
    const bool picture = chosen == &source.picture;
    EditList list = movie.edits_of(track.id);
    if (is_ordinary(list.edits)) {
      if (!picture || !cuts_a_still(source.file, track, list)) continue;
      list.edits.back().speed = 1;
    }
    Plan plan = is_mp4_in_fragments(source.file)
                    ? Plan{.obstacle = "is in a file of fragments"}
                    : plan_for(list, picture, first_time(source.file, track, list.track_ticks),
                               source.start_seconds);
    if (!plan.obstacle.empty()) {
      throw std::runtime_error(
          fmt::format("the edit list of its {} {}, so it cannot be kept as a player would show it; "
                      "export it anew",
                      picture ? "picture" : "sound", plan.obstacle));
    }
    track.passages = std::move(plan.passages);
    track.edits_end = plan.end;
    if (track.seconds) track.seconds = std::min(*track.seconds, track.passages.back().shown.end);
    patches[list.container.begin] = plan.list;
    speeds |= std::ranges::any_of(list.edits,
                                  [](const Edit& edit) { return edit.from && edit.speed != 1; });
  }
  if (patches.empty()) return;
  if (speeds && (!source.subtitles.empty() || !source.chapters.empty())) {
    warnings.emplace_back("its speed changes, so its subtitles and chapters may be out of step");
  }
  const fs::path copy = scratch / "uncut.mov";
  copy_patched(source.file, patches, copy);
  source.file = copy;
}

}  // namespace convoy::media
