#include "app/site/byte_range.h"

#include <absl/strings/numbers.h>

#include <algorithm>

namespace convoy {

std::optional<ByteRange> parse_range(std::string_view header, std::uint64_t size) {
  constexpr std::string_view kUnit = "bytes=";
  const std::size_t dash = header.find('-');
  if (!header.starts_with(kUnit) || dash == std::string_view::npos) return std::nullopt;
  const std::string from(header.substr(kUnit.size(), dash - kUnit.size()));
  const std::string to(header.substr(dash + 1));
  std::uint64_t first = 0;
  std::uint64_t last = UINT64_MAX;
  if ((from.empty() || !to.empty()) && !absl::SimpleAtoi(to, &last)) return std::nullopt;
  if (from.empty()) return ByteRange{size - std::min(last, size), std::min(last, size)};
  if (!absl::SimpleAtoi(from, &first) || last < first) return std::nullopt;
  return ByteRange{first, first < size ? std::min(last, size - 1) - first + 1 : 0};
}

}  // namespace convoy
