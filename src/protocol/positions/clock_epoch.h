#pragma once

#include <algorithm>
#include <chrono>

#include "base/core/time.h"

// An epoch is at least the time at which it was taken, in microseconds since 1970. Within one
// record's history that decides nothing. It orders histories that never met, in a restore.

namespace convoy::store {

inline constexpr std::uint64_t kLatestEpoch = std::uint64_t{1}
                                              << 52;  // In 2112. It fits a message.
// No save is acknowledged under an older ticket, so its ticket tells when a save was made.
inline constexpr Duration kTicketLife = 11min;

inline std::uint64_t epoch_now() {
  return std::clamp<std::int64_t>(std::chrono::system_clock::now().time_since_epoch() / 1us, 0,
                                  kLatestEpoch);
}

inline std::uint64_t epoch_of_day(std::uint64_t day) { return day * (24h / 1us); }
inline std::uint64_t day_of_epoch(std::uint64_t epoch) { return epoch / (24h / 1us); }

}  // namespace convoy::store
