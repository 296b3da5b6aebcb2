#pragma once

#include "adapters/ingest/captions.h"

namespace convoy::media {

// The cues of an MP4 file's text track, with bold, italics and underlining. FFmpeg's decoder would
// take the author's backslashes and braces for orders. `scratch` is a folder to work in.
// It warns of cues that cannot be read, and throws if that leaves none.
Cues read_timed_text(const Source& source, const Track& track, const std::filesystem::path& scratch,
                     Warnings& warnings);

// Of one of its samples. Throws if that is damaged.
std::string timed_cue_text(std::string_view sample);

// As read_timed_text, for a track of TTML, but it throws at any fault.
Cues read_ttml_track(const Source& source, const Track& track, const std::filesystem::path& scratch,
                     Warnings& warnings);

}  // namespace convoy::media
