#pragma once

#include <map>

#include "protocol/positions/record.h"

namespace convoy {

// What the store keeps that is not a place: a small table of numbers that only rise.
struct Fact {
  static constexpr std::size_t kMostEntries = 4096;
  static constexpr Day kForever = std::numeric_limits<Day>::max();

  std::map<std::uint64_t, std::uint64_t> entries;
  Day keep_until = kForever;  // A replica may drop it after that day.
  bool operator==(const Fact&) const = default;
};

// Each entry's higher value. Of too many entries, those with the highest values stay.
Fact merged(const Fact& one, const Fact& other);

}  // namespace convoy
