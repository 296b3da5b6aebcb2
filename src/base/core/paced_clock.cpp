#include "base/core/paced_clock.h"

#include <algorithm>

namespace convoy {
namespace {

// A smaller lead, as after a quick restart, does not keep a later jump waiting for its trial.
constexpr Duration kLeastJump = 1h;

}  // namespace

Duration PacedClock::read(Time now, Duration wall) {
  const Duration passed = now - std::min(last_read_, now);
  last_read_ = now;
  auto& [proven, claimed, stood] = memory_;
  proven = std::min(proven + passed, wall);
  claimed = std::clamp(claimed + passed, proven, wall);
  stood += passed;
  const bool believed = stood >= period_;
  if (believed) proven = claimed;
  if (believed || (claimed - proven < kLeastJump && wall - proven >= kLeastJump)) {
    claimed = wall;
    stood = {};
  }
  return proven;
}

}  // namespace convoy
