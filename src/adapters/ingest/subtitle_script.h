#pragma once

#include "adapters/ingest/captions.h"

namespace convoy::media {

// The cues in SubStation Alpha, from which FFmpeg makes an MP4's subtitles with the same words.
// MP4 shows one cue at a time, so those that overlap are shown together. Times are to 10 ms.
// Throws if their repeated_bytes() pass `room`.
std::string to_subtitle_script(const Cues& cues, std::size_t room = kMaxCaptionTextBytes);

}  // namespace convoy::media
