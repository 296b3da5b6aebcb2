#pragma once

#include <optional>

#include "adapters/ingest/captions.h"

namespace convoy::media {

// SAMI or RealText, or nothing if it is neither. It throws, naming the line, at a time that it
// cannot read. The cues' signs are not escaped yet.
std::optional<Cues> parse_caption_markup(const std::string& text, Warnings& warnings);

}  // namespace convoy::media
