#include <algorithm>

#include "protocol/positions/record.h"

namespace convoy {
namespace {

bool reaches(std::uint64_t frames, PlayedRun part, std::uint64_t percent) {
  return part.first < part.end && 100 * frames >= percent * (part.end - part.first);
}

// The latest generation since which nine tenths of the part have been played.
std::optional<WallTime> played_since(PlayedRuns runs, PlayedRun part) {
  std::ranges::sort(runs, std::greater(), &PlayedRun::generation);
  std::uint64_t frames = 0;
  for (const PlayedRun& run : runs) {
    frames += frames_within({run}, part);
    if (reaches(frames, part, 90)) return run.generation;
  }
  return std::nullopt;
}

// Releases up to 0.6.0 went by the first place alone, which each of the others had once been. They
// kept nothing of what was played before.
bool finishes(const OldPlaces& old, const PlayedRuns& runs, PlayedRun part) {
  const auto finishes_from = [&](Frame frame) {
    const Frame since = frames_within(runs, {frame, part.end});
    return frame > part.first && (reaches(std::uint64_t{frame} - part.first + since, part, 98) ||
                                  reaches(since, {frame, part.end}, 90));
  };
  return finishes_from(old.first) || (old.furthest <= part.end && finishes_from(old.furthest));
}

}  // namespace

std::optional<WallTime> PositionRecord::watched_since(const LectureCut& cut) const {
  static const LectureProgress kNone;
  const LectureProgress* found = progress_in(cut.recording);
  const LectureProgress& part = found == nullptr ? kNone : *found;
  std::optional<WallTime> since = part.watched;
  if (reaches(frames_within(part.runs, cut.frames), cut.frames, 90))
    since = std::max(since, played_since(part.runs, cut.frames));
  if (!old_places || cut.recording != cut.first_recording ||
      (old_places->recording != 0 && old_places->recording != cut.recording))
    return since;
  for (const PlayedRun& frames : {cut.frames, cut.first_frames}) {
    if (finishes(*old_places, part.runs, frames)) since = std::max(since, {old_places->generation});
  }
  return since;
}

}  // namespace convoy
