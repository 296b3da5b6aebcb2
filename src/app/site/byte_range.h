#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace convoy {

struct ByteRange {
  std::uint64_t offset = 0;
  std::uint64_t bytes = 0;  // 0 if it lies beyond the file.

  bool operator==(const ByteRange&) const = default;
};

// What a Range header asks of a file of that size. Nothing unless it is one valid range of bytes,
// and the answer is then the whole file (RFC 9110, 14.2).
std::optional<ByteRange> parse_range(std::string_view header, std::uint64_t size);

}  // namespace convoy
