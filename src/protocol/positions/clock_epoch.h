#pragma once

#include <algorithm>
#include <chrono>

#include "base/core/time.h"
#include "protocol/positions/entry.h"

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

// An epoch from before 2008 was counted by an earlier release, or made up by a restore.
inline bool tells_the_time(std::uint64_t epoch) { return day_of_epoch(epoch) >= 14'000; }

// The first epoch from this one on whose last 16 bits are a hash of the key, without its issuer's
// prefix. That tells it from another record's, and from one that an earlier release counted up.
inline std::uint64_t signed_from(std::uint64_t epoch, const PositionKey& key) {
  return epoch + static_cast<std::uint16_t>(name_of(encode_key(key)).first - epoch);
}
inline bool is_signed(std::uint64_t epoch, const PositionKey& key) {
  return tells_the_time(epoch) && signed_from(epoch, key) == epoch;
}

}  // namespace convoy::store
