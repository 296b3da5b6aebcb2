#pragma once

#include "adapters/ingest/captions.h"

// TTML, which is also called DFXP, IMSC, EBU-TT or iTT.

namespace convoy::media {

bool is_ttml(const std::string& text);

// Takes UTF-8. Keeps times, line breaks, bold, italics and underlining. It warns of what cues
// cannot hold, and throws at a fault, naming the line.
Cues parse_ttml(const std::string& text, Warnings& warnings);

}  // namespace convoy::media
