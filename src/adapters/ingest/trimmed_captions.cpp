#include "adapters/ingest/trimmed_captions.h"

#include "adapters/ingest/captions.h"

namespace convoy::media {

const std::string& whole_file(const CaptionTrack& track) {
  return track.untrimmed_file.empty() ? track.file : track.untrimmed_file;
}

void fit_captions_to_trim(Lecture& lecture, const Storage& storage, const Storage::Draft& draft) {
  constexpr std::int64_t kFrameMs = 1000 / kFramesPerSecond;
  const Trim kept = lecture.bounds();
  for (CaptionTrack& track : lecture.captions) {
    const std::string whole = whole_file(track);
    track = {track.language, whole};
    if (!lecture.trimmed()) continue;
    const bool is_new = std::filesystem::exists(draft.path() / whole);
    Cues cues =
        from_webvtt(is_new ? read_file(draft.path() / whole) : storage.read(lecture.id, whole));
    std::erase_if(cues, [&](const Cue& cue) {
      return cue.begin_ms < kept.first * kFrameMs ||
             (kept.end < lecture.recording.frames && cue.end_ms > kept.end * kFrameMs);
    });
    track = {track.language, write_captions(draft.path(), to_webvtt(cues)), whole};
  }
}

}  // namespace convoy::media
