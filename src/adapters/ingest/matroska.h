#pragma once

#include <cstdint>
#include <filesystem>

namespace convoy::media {

// 0 if it does not say.
std::uint64_t stated_matroska_bytes(const std::filesystem::path& file);

// Whether a Matroska or WebM file goes on with another one. FFmpeg does not tell: it passes over
// the second header, and reads what follows by the first, if at all.
bool holds_second_matroska(const std::filesystem::path& file);

}  // namespace convoy::media
