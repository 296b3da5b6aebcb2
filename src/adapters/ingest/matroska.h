#pragma once

#include <filesystem>

namespace convoy::media {

// Whether a Matroska or WebM file goes on with another one. FFmpeg does not tell: it passes over
// the second header, and reads what follows by the first, if at all.
bool holds_second_matroska(const std::filesystem::path& file);

}  // namespace convoy::media
