#include "planner/batching.h"

#include <algorithm>
#include <cmath>

namespace convoy::planner {
namespace {

constexpr int kAsManyAsAllowed = 16;
// A fast stream pays only once, when it next turns slow. That is worth it for this many viewers
// times seconds of gap, which measures the writes saved before the next merge.
constexpr double kLeastViewersTimesGap = 40;
// A slow stream pays all the time, k - 1 steps of speed to save viewers × (1 - 1/k) writes, so the
// best k grows as the root of the viewers. These many make it 1.
constexpr double kViewersPerStep = 40;
// A chase over a long gap is often cut short by a pause or seek, so its speed matters less.
constexpr double kLongGapSeconds = 10;

}  // namespace

int frames_per_write(const Lineup& lineup, const Stream& stream) {
  const double viewers = stream.viewers;
  if (stream.heading == Heading::kFast && stream.ahead != nullptr) {
    return viewers * lineup.gap_ahead(stream) >= kLeastViewersTimesGap ? kAsManyAsAllowed : 1;
  }
  if (stream.heading == Heading::kSlow) {
    const double gap = stream.behind != nullptr ? lineup.gap_ahead(*stream.behind) : 0;
    const double best = std::sqrt(viewers / kViewersPerStep) * (1 + gap / kLongGapSeconds);
    return static_cast<int>(std::clamp<double>(std::round(best), 1, kAsManyAsAllowed));
  }
  return kAsManyAsAllowed;
}

}  // namespace convoy::planner
