#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

// Walks a container's parts by their stated sizes, for losses that FFmpeg passes over without a
// word. What is inside a part is not looked at, as silence and black may be zeros too.

namespace convoy::media {

// Whether an AVI file ends, or has a stretch of zeros, where it states that there are packets.
bool avi_lacks_packets(const std::filesystem::path& file);

// Where zeros take the place of a fragmented MP4 file's next part. FFmpeg reads no further.
std::optional<std::uint64_t> zeros_after_fragments(const std::filesystem::path& file);

}  // namespace convoy::media
