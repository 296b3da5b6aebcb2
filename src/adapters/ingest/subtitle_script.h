#pragma once

#include "adapters/ingest/captions.h"

namespace convoy::media {

// The cues in SubStation Alpha, from which FFmpeg makes an MP4's subtitles with the same words.
// MP4 shows one cue at a time, so those that overlap are shown together. Times are to 10 ms.
std::string to_subtitle_script(const Cues& cues);

}  // namespace convoy::media
