#include "merging/planner/budget.h"

#include <cmath>

namespace convoy {
namespace {

using promise::kRateTolerance;
using promise::kRateWindow;

// Keeps a count that is exactly on the limit from being rounded over it.
constexpr double kRoundingRoom = 1e-9;
// The drift that a fast stream may give up for larger messages.
constexpr double kSpareSpeed = 0.008;

Frame fewest_frames_in_window(SpeedPercent speed) {
  const double nominal = nominal_frames_per_second(speed) * to_seconds(kRateWindow);
  return static_cast<Frame>(std::ceil(nominal * (1 - kRateTolerance) - kRoundingRoom));
}

double drift_of(Frame frames, Duration time, double frame_rate) {
  return frames / (frame_rate * to_seconds(time)) - 1;
}

// A window holds whole frames, so some speeds leave a little more room. It is not used.
double drift_at_normal_speed(Frame (*frames)(SpeedPercent), Duration time) {
  return drift_of(frames(kNormalSpeed), time, nominal_frames_per_second(kNormalSpeed));
}

}  // namespace

Budget::Budget(const PlannerSettings& settings, SpeedPercent speed)
    : steering_limit_(settings.steering_limit),
      max_lead_(settings.max_lead),
      delay_(settings.delay),
      frame_rate_(nominal_frames_per_second(speed)),
      most_frames_(promise::most_frames_in_window(speed)),
      fewest_frames_(fewest_frames_in_window(speed)) {}

Duration Budget::delay(const Needs& needs) const {
  return needs.rough ? std::max(delay_, promise::kRoughPathDelay) : delay_;
}

Duration Budget::spacing(const Needs& needs) const {
  const Duration standing = needs.unbraked || needs.lagging ? delay_ : 0s;
  const Duration shortcut = std::min(promise::kLateFrame + needs.shortcut, delay_);
  return kRateWindow + std::max({standing, shortcut, promise::kFastMargin});
}

double Budget::fastest(const Needs& needs, int batch) const {
  const Frame in_whole_messages = most_frames_ - most_frames_ % batch;
  const Duration time = spacing(needs);
  return std::min({drift_of(in_whole_messages, time, frame_rate_),
                   drift_at_normal_speed(promise::most_frames_in_window, time), steering_limit_});
}

double Budget::slowest(const Needs& needs) const {
  return std::min({slow_allowance(needs),
                   -drift_at_normal_speed(fewest_frames_in_window, kRateWindow - delay(needs)),
                   steering_limit_});
}

double Budget::slow_allowance(const Needs& needs) const {
  return -drift_of(fewest_frames_, kRateWindow - delay(needs), frame_rate_);
}

double Budget::least_drift(const Needs& needs, Duration lead) const {
  return to_seconds(lead) / to_seconds(kRateWindow) - slow_allowance(needs);
}

Course Budget::course(const Needs& needs, Heading heading, Duration lead) const {
  // A brake that holds a viewer back spends the slow side too, which leaves no room for a long
  // lead.
  const bool clean = !needs.unbraked && !needs.lagging && !needs.rough;
  lead = std::min({lead, max_lead_, clean ? max_lead_ : kShortLead});
  const double wanted = heading == Heading::kSlow ? -slowest(needs) : 0;
  for (int batch = 1 + static_cast<int>(to_seconds(lead) * frame_rate_ + kRoundingRoom);; --batch) {
    const double least = least_drift(needs, this->lead(batch, wanted));
    const double most = fastest(needs, batch);
    const bool fits = most >= std::max(least, 0.0) && (least <= 0 || clean) &&
                      (heading != Heading::kFast || most >= fastest(needs, 1) - kSpareSpeed);
    if (fits || batch == 1) {
      return {heading == Heading::kFast ? most : std::max(wanted, least), batch};
    }
  }
}

Duration Budget::lead(int batch, double drift) const {
  return from_seconds((batch - 1) / (frame_rate_ * (1 + std::min(drift, 0.0))));
}

}  // namespace convoy
