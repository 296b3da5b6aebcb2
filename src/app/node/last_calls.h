#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

#include "base/core/time.h"

namespace convoy::node {

// A connection outlives its token, so that no lecture stops at an expiry, but only by about a day.
// That is counted on the monotonic clock, so no step of the wall clock ends one.
class LastCalls {
 public:
  static constexpr Duration kGrace = 24h;

  // For a new connection. Both numbers are seconds since 1970.
  void note(Time now, std::int64_t clock_s, std::uint64_t expiry_s) {
    Time& last = by_hour_[hour_of(expiry_s)];
    const auto expiry = static_cast<std::int64_t>(std::min(expiry_s, kLatestExpiry));
    last = std::max(last, now + (expiry - clock_s) * 1s + kGrace);
  }
  bool is_over(Time now, std::uint64_t expiry_s) const {
    const auto found = by_hour_.find(hour_of(expiry_s));
    return found != by_hour_.end() && now >= found->second;
  }
  // Calls `close` if is_over() has come to hold for any, and then forgets those.
  void close_overdue(Time now, const auto& close) {
    const auto overdue = [now](const auto& hour) { return now >= hour.second; };
    if (std::ranges::none_of(by_hour_, overdue)) return;
    close();
    std::erase_if(by_hour_, overdue);
  }

 private:
  // Far enough for a token that says "never", and near enough for a Duration.
  static constexpr std::uint64_t kLatestExpiry = 1ULL << 40U;

  static std::uint64_t hour_of(std::uint64_t expiry_s) { return expiry_s / (1h / 1s); }

  std::map<std::uint64_t, Time> by_hour_;
};

}  // namespace convoy::node
