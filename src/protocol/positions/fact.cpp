#include "protocol/positions/fact.h"

#include <algorithm>

namespace convoy {

Fact merged(const Fact& one, const Fact& other) {
  Fact both{one.entries, std::max(one.keep_until, other.keep_until)};
  for (const auto& [name, value] : other.entries) {
    both.entries[name] = std::max(both.entries[name], value);
  }
  while (both.entries.size() > Fact::kMostEntries) {
    both.entries.erase(std::ranges::min_element(
        both.entries, {}, [](const auto& entry) { return std::pair(entry.second, entry.first); }));
  }
  return both;
}

}  // namespace convoy
