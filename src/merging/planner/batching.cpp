#include "merging/planner/batching.h"

#include <algorithm>
#include <cmath>

namespace convoy::planner {
namespace {

// Every speed has a batch of two or three frames that costs a fast stream nothing.
constexpr Batching kAtFullSpeed{3, 0.001};
// A chase over this many seconds is mostly cut short by a pause or a seek, so its speed matters
// less than its writes.
constexpr double kLongGap = 8;
// A fast stream pays for its lead when it next turns slow. A turn at a merge can be foreseen: one
// that stops batching this many seconds short of its target has repaid a pair when they meet.
constexpr double kLastStretch = 0.04;
// Keeps the reviews of a gap that closes slowly at least half a second apart.
constexpr double kSlack = 0.035;
// The merged stream may turn slow if the gap behind it is under this multiple of the gap ahead.
constexpr double kTurnRatio = 1.3;

// A slow stream pays all the time, k - 1 steps of speed to save viewers × (1 - 1/k) writes, so the
// best k grows as the root of the viewers. These many make it 1.
constexpr double kViewersPerStep = 30;
// A longer chase is more often cut short, so its speed matters less. This gap doubles k.
constexpr double kGapPerStep = 2;

bool may_turn_after_merge(const Lineup& lineup, const Stream& chaser) {
  if (chaser.behind == nullptr) return false;
  return chaser.ahead->ahead == nullptr ||
         lineup.gap_ahead(*chaser.behind) < kTurnRatio * lineup.gap_ahead(*chaser.ahead);
}

Batching when_chasing(const Lineup& lineup, const Stream& stream) {
  const double gap = lineup.gap_ahead(stream);
  const auto soonest = [&](double left) {
    return lineup.now() + from_seconds((gap - left) / (2 * lineup.limit() * (1 + lineup.limit())));
  };
  if (gap > kLongGap + kSlack) return {kAsManyAsAllowed, 1, soonest(kLongGap)};
  if (gap < kLastStretch + kSlack) {
    return may_turn_after_merge(lineup, stream) ? Batching{} : kAtFullSpeed;
  }
  return {kAtFullSpeed.frames_per_write, kAtFullSpeed.spare_speed, soonest(kLastStretch)};
}

Batching when_chased(const Lineup& lineup, const Stream& stream) {
  const double gap = stream.behind != nullptr ? lineup.gap_ahead(*stream.behind) : 0;
  const double best = std::sqrt(stream.viewers / kViewersPerStep) * (1 + gap / kGapPerStep);
  return {static_cast<int>(std::clamp<double>(std::round(best), 1, kAsManyAsAllowed))};
}

}  // namespace

Batching choose_batching(const Lineup& lineup, const Stream& stream, Heading heading) {
  if (heading == Heading::kSlow) return when_chased(lineup, stream);
  if (heading == Heading::kFast && stream.ahead != nullptr) return when_chasing(lineup, stream);
  return {kAsManyAsAllowed, 1};
}

}  // namespace convoy::planner
