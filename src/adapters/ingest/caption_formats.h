#pragma once

#include <optional>

#include "adapters/ingest/captions.h"

namespace convoy::media {

// ASS, LRC, Spruce STL or MPL2, or nothing if it is none of them. Every line is either used or
// known to be no cue's text: otherwise it throws, naming the line. The cues' signs are not escaped
// yet.
std::optional<Cues> parse_other_formats(const std::string& text, Warnings& warnings);

}  // namespace convoy::media
