#include "merging/planner/budget.h"

#include <cmath>

namespace convoy {
namespace {

using promise::kRateTolerance;
using promise::kRateWindow;

// Keeps a count that is exactly on the limit from being rounded over it.
constexpr double kRoundingRoom = 1e-9;
// A screen with no cushion stands for as long, and more would be seen as a freeze.
constexpr Duration kLongestWait = 90ms;
// Streams leave their plan in trouble, or to move. The bursts that come of that need some room.
constexpr Duration kSteadyLead = 320ms;
// At full speed a message that was split or late stays so in every later window. So a fast stream
// gives up this much of its drift for each second of lead, and gains on its brake by that.
constexpr double kDriftSparedForLead = 0.004;
// What a fast stream may give up for short messages that are all alike.
constexpr double kSpareSpeed = 0.008;
// A cruising stream has room for this beside its lead: what its brake repeats of a covered delay.
constexpr Duration kEcho = 40ms;

bool is_clean(const Needs& needs) { return !needs.unbraked && !needs.lagging && !needs.rough; }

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
      longest_burst_(settings.longest_burst),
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

// A brake that holds a viewer back spends the slow side too, which leaves no room for a long lead.
Duration Budget::longest_lead(const Needs& needs) const {
  return std::min({max_lead_, longest_burst_, is_clean(needs) ? max_lead_ : kShortLead});
}

Margins Budget::margins(const Needs& needs) const {
  const double spare = drift_at_normal_speed(promise::most_frames_in_window, spacing(needs)) -
                       least_drift(needs, longest_lead(needs));
  const Duration wait = from_seconds(spare * to_seconds(kRateWindow - delay(needs) - kLongestLead));
  return {spacing(needs), delay(needs), std::clamp<Duration>(wait, 0s, kLongestWait)};
}

double Budget::fastest(const Needs& needs) const {
  const Duration time = spacing(needs);
  return std::min({drift_of(most_frames_, time, frame_rate_),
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

int Budget::longest_batch(Duration lead) const {
  return 1 + static_cast<int>(to_seconds(lead) * frame_rate_ + kRoundingRoom);
}

Course Budget::course(const Needs& needs, Heading heading, Duration lead) const {
  const double most = fastest(needs);
  lead = std::min(lead, longest_lead(needs));
  for (int batch = longest_batch(lead);; --batch) {
    const double wanted = wanted_drift(needs, heading, batch);
    const double least = least_drift(needs, this->lead(batch, wanted));
    const double highest = is_clean(needs) ? most : std::max(wanted, 0.0);
    const bool too_slow = heading == Heading::kFast && wanted < std::max(most - kSpareSpeed, 0.0);
    if ((least <= highest && !too_slow) || batch == 1) return {std::max(wanted, least), batch};
  }
}

Course Budget::steady(const Needs& needs) const {
  Course steady = course(needs, Heading::kCruise, kSteadyLead);
  const Duration owed = std::min(longest_lead({}), needs.unbraked ? kSteadyLead : kLongestLead);
  steady.drift = std::max(steady.drift, std::min(least_drift({}, owed), fastest(needs)));
  return steady;
}

double Budget::wanted_drift(const Needs& needs, Heading heading, int batch) const {
  if (heading == Heading::kSlow) return -slowest(needs);
  const double most = fastest(needs);
  if (heading == Heading::kFast) {
    const double spared =
        longest_lead(needs) > kShortLead
            ? most - kDriftSparedForLead * to_seconds(lead(batch, 0))
            : drift_of(most_frames_ - most_frames_ % batch, spacing(needs), frame_rate_);
    return std::min(spared, most);
  }
  // With no brake to rely on, nominal has the most room on both sides.
  if (needs.unbraked || needs.lagging) return 0;
  return std::clamp(least_drift({}, lead(longest_batch(max_lead_), 0) + kEcho), 0.0, most);
}

Duration Budget::lead(int batch, double drift) const {
  return from_seconds((batch - 1) / (frame_rate_ * (1 + std::min(drift, 0.0))));
}

}  // namespace convoy
