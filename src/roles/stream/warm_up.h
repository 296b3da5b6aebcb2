#pragma once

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

  bool done() const { return round_trip_ < stream_link::kTick / 2 || bytes_ > kMostBytes; }
  // Each step fits the window that the last has opened, so nothing waits long behind it.
  std::size_t take_bytes(Time now) {
    if (now < next_step_) return 0;
    next_step_ = now + 2 * round_trip_;
    return std::exchange(bytes_, 2 * bytes_);
  }

 private:
  static constexpr std::size_t kMostBytes = 512 << 10;

  Duration round_trip_;
  Time next_step_ = Time::min();
  std::size_t bytes_ = 16 << 10;
};

}  // namespace convoy
