#pragma once

#include <algorithm>
#include <utility>

#include "base/core/network.h"
#include "protocol/stream_link/link_rules.h"

namespace convoy {

// A new TCP link doubles its window in each round trip, so its first lead-in would take six of
// them. A distant link is therefore taken through those steps with padding, before anybody waits
// for it.
class WarmUp {
 public:
  explicit WarmUp(const std::optional<PathState>& path = {})
      : round_trip_(path ? path->least_round_trip : 0s) {}

  bool done() const { return round_trip_ < stream_link::kTick / 2 || bytes_ > most_bytes_; }
  // Each step fits the window that the last has opened, so nothing waits long behind it.
  // The last is one that the server's link, at `link_rate`, carries in a tick.
  std::size_t take_bytes(Time now, double link_rate) {
    if (now < next_step_) return 0;
    most_bytes_ = std::min(most_bytes_, link_rate * to_seconds(stream_link::kTick));
    next_step_ = now + 2 * round_trip_;
    return std::exchange(bytes_, 2 * bytes_);
  }

 private:
  Duration round_trip_;
  Time next_step_ = Time::min();
  double most_bytes_ = 512 << 10;
  std::size_t bytes_ = 16 << 10;
};

}  // namespace convoy
