#include "adapters/ingest/trimmed_captions.h"

#include <fmt/format.h>

#include "adapters/ingest/captions.h"
#include "adapters/ingest/text.h"

namespace convoy::media {
namespace {

constexpr std::size_t kMaxTracks = 64;

bool is_new(const Storage::Draft& draft, const std::string& name) {
  return std::filesystem::exists(draft.path() / name);
}

std::string read_captions_file(const Lecture& lecture, const Storage& storage,
                               const Storage::Draft& draft, const std::string& name) {
  return is_new(draft, name) ? read_file(draft.path() / name) : storage.read(lecture.id, name);
}

struct Room {
  std::size_t text_bytes = 0;
  std::size_t overlap_bytes = 0;  // Beyond those.
};

Room room_taken_by(const CaptionTrack& track, const Lecture& lecture, const Storage& storage,
                   const Storage::Draft& draft) try {
  const std::string text = read_captions_file(lecture, storage, draft, whole_file(track));
  return {text.size(), std::max(text.size(), repeated_bytes(from_webvtt(text))) - text.size()};
} catch (const std::runtime_error&) {
  return {};  // A lost track must not keep others out. Copies have a check of their own.
}

TooManyCaptions too_many_captions() {
  return TooManyCaptions(
      fmt::format("a lecture may have {} caption tracks, of {} MiB together, "
                  "where cues that overlap count repeatedly",
                  kMaxTracks, kMaxCaptionTextBytes >> 20));
}

}  // namespace

const std::string& whole_file(const CaptionTrack& track) {
  return track.untrimmed_file.empty() ? track.file : track.untrimmed_file;
}

std::string stored_language(const Lecture& lecture, const std::string& name) {
  const bool stored = std::ranges::count(lecture.captions, name, &CaptionTrack::language) != 0;
  return stored ? name : checked_language(name);
}

void check_room_for_captions(const Lecture& lecture, const Storage& storage,
                             const Storage::Draft& draft) {
  if (lecture.captions.size() > kMaxTracks) throw too_many_captions();
  Room stored;
  std::size_t added = 0;
  for (const CaptionTrack& track : lecture.captions) {
    const Room room = room_taken_by(track, lecture, storage, draft);
    if (is_new(draft, whole_file(track))) {
      added += room.text_bytes + room.overlap_bytes;
    } else {
      stored.text_bytes += room.text_bytes;
      stored.overlap_bytes += room.overlap_bytes;
    }
    if (stored.text_bytes + added > kMaxCaptionTextBytes) throw too_many_captions();
  }
  // Release 0.5.0 counted no overlaps. An edit is not to blame for a limit that was passed before.
  const std::size_t before = stored.text_bytes + stored.overlap_bytes;
  if (before <= kMaxCaptionTextBytes && before + added > kMaxCaptionTextBytes)
    throw too_many_captions();
}

void fit_captions_to_trim(Lecture& lecture, const Storage& storage, const Storage::Draft& draft) {
  constexpr std::int64_t kFrameMs = 1000 / kFramesPerSecond;
  const Trim kept = lecture.bounds();
  for (CaptionTrack& track : lecture.captions) {
    const std::string whole = whole_file(track);
    track = {track.language, whole};
    if (!lecture.trimmed()) continue;
    Cues cues = from_webvtt(read_captions_file(lecture, storage, draft, whole));
    std::erase_if(cues, [&](const Cue& cue) {
      return cue.begin_ms < (kept.first - lecture.trim_moved_by) * kFrameMs ||
             cue.end_ms <= kept.first * kFrameMs ||
             (kept.end < lecture.recording.frames && cue.end_ms > kept.end * kFrameMs);
    });
    for (Cue& cue : cues) cue.begin_ms = std::max(cue.begin_ms, kept.first * kFrameMs);
    track = {track.language, write_captions(draft.path(), to_webvtt(cues)), whole};
  }
}

}  // namespace convoy::media
