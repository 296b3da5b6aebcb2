#include "planner/batching.h"

#include "planner/knob.h"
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
// A chase over a longer gap is often cut short by a pause or seek, so its speed matters less. It
// also lasts minutes, so even a lone viewer's writes add up.
constexpr double kLongGapSeconds = 8;

int frames_when_slow(double viewers, double gap) {
  const double length = gap / kLongGapSeconds;
  const double for_crowd = std::round(std::sqrt(viewers / kViewersPerStep) * (1 + length));
  const double for_length = 1 + std::floor(std::sqrt(std::max(length, 0.0)));
  return static_cast<int>(std::min<double>(std::max(for_crowd, for_length), kAsManyAsAllowed));
}

}  // namespace

int frames_per_write(const Lineup& lineup, const Stream& stream) {
  const double viewers = stream.viewers;
  if (KNOB(PB, 1)) {
    if (stream.heading == Heading::kSlow && KNOB(RAW, 1)) {
      if (!stream.behind) return 1;
      const double mean = lineup.length() / lineup.size();
      double b = lineup.gap_ahead(*stream.behind);
      if (stream.behind->viewers <= 1) b *= 1 + KNOB(LB, 0.5);
      if (viewers <= 1) b *= 1 + KNOB(LO, 1);
      return std::clamp<double>(std::round(std::sqrt(KNOB(KAP, 0.03) * viewers) * std::pow(1 + b / KNOB(G, 20), KNOB(GP, 1))), 1, 16);
    }
    if (stream.heading == Heading::kSlow) return std::clamp<double>(std::round(std::sqrt(KNOB(KAP, 0.005) * viewers / stream.pull)), 1, 16);
    if (stream.heading == Heading::kFast && stream.ahead != nullptr) {
      const double gap = lineup.gap_ahead(stream);
      return gap >= KNOB(FG, 6) || viewers * gap >= KNOB(FM, 100) ? 16 : 1;
    }
  }
  if (stream.heading == Heading::kFast && stream.ahead != nullptr) {
    const double gap = lineup.gap_ahead(stream);
    return gap >= kLongGapSeconds || viewers * gap >= kLeastViewersTimesGap ? kAsManyAsAllowed : 1;
  }
  if (stream.heading == Heading::kSlow) {
    return frames_when_slow(viewers,
                            stream.behind != nullptr ? lineup.gap_ahead(*stream.behind) : 0);
  }
  return kAsManyAsAllowed;
}

}  // namespace convoy::planner
