#pragma once

#include <deque>

#include "base/core/promises.h"

namespace convoy::stream_link {

// What failures have freed. Each one's share is kept for its victims, for as long as they may take.
class KeptSlots {
 public:
  void keep(Time now, std::uint64_t millislots) {
    shares_.push_back({now + promise::kRecovery, millislots});
  }
  // A victim has come for these.
  void take(std::uint64_t millislots) {
    for (Share& share : shares_) {
      const std::uint64_t taken = std::min(share.millislots, millislots);
      share.millislots -= taken;
      millislots -= taken;
    }
  }
  void expire(Time now) {
    while (!shares_.empty() && shares_.front().until <= now) shares_.pop_front();
  }
  std::uint64_t millislots() const {
    std::uint64_t sum = 0;
    for (const Share& share : shares_) sum += share.millislots;
    return sum;
  }

 private:
  struct Share {
    Time until;
    std::uint64_t millislots = 0;
  };
  std::deque<Share> shares_;
};

}  // namespace convoy::stream_link
