#pragma once

#include <algorithm>
#include <chrono>

#include "base/core/time.h"
#include "protocol/positions/record.h"

// The wall clock decides nothing while the store keeps its data. It orders what is left after a
// loss, and what a restore brings.

namespace convoy::store {

// In 2112. It fits a message.
inline constexpr WallTime kLatestEpoch = std::uint64_t{1} << 52;

inline WallTime epoch_now() {
  return std::clamp<std::int64_t>(std::chrono::system_clock::now().time_since_epoch() / 1us, 0,
                                  kLatestEpoch);
}

inline WallTime epoch_of_day(std::uint64_t day) { return day * (24h / 1us); }
inline std::uint64_t day_of_epoch(WallTime epoch) { return epoch / (24h / 1us); }

}  // namespace convoy::store
