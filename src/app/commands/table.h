#pragma once

#include <fmt/core.h>

#include <string>
#include <vector>

namespace convoy {

// In columns, on standard output.
inline void print_table(const std::vector<std::vector<std::string>>& rows) {
  std::vector<std::size_t> widths(rows.front().size());
  for (const auto& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  for (const auto& row : rows) {
    for (std::size_t column = 0; column + 1 < row.size(); ++column) {
      fmt::print("{:<{}}  ", row[column], widths[column]);
    }
    fmt::print("{}\n", row.back());
  }
}

}  // namespace convoy
