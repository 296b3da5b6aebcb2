#pragma once

#include <fmt/format.h>

#include <charconv>

#include "adapters/uploads/objects.h"

// The names of the objects under viewings/.

namespace convoy::studio {

inline constexpr const char* kErased = "viewings/erased/";
// A look-up reads one group's objects, and each filing rewrites the latest of every group.
inline constexpr std::uint64_t kGroups = 64;

inline std::string group_of(std::uint64_t student) {
  return fmt::format("{}{:02}/", uploads::kViewings, student % kGroups);
}

// 0 if it begins with none.
template <typename Number>
Number leading_number(std::string_view text, int base = 10) {
  Number number = 0;
  std::from_chars(text.begin(), text.end(), number, base);
  return number;
}

}  // namespace convoy::studio
