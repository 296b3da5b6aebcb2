#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/core/promises.h"

namespace convoy {

// The published policies' parameters, in seconds. An unset one takes the policy's best known value.
struct PolicyTuning {
  std::optional<double> period;   // snapshot, s2: the time between plans.
  std::optional<double> horizon;  // The longest chase that is planned.
};

// Twelve frames at normal speed. The brake repeats part of a delay a window later, where the next
// delay may hit it. A thirteenth frame would leave no room for both.
inline constexpr Duration kLongestLead = 440ms;
// A longer message may be a burst that a viewer's link takes too long for.
inline constexpr Duration kShortLead = 170ms;

struct PlannerSettings {
  std::string policy = "convoy";
  double steering_limit = promise::kRateTolerance;  // Caps the drifts that Budget allows.
  Duration max_lead = kLongestLead;         // How early the last frame of a message may leave.
  Duration delay = promise::kCoveredDelay;  // What every window has room for.
  PolicyTuning tuning;
  Duration longest_burst =
      kLongestLead;  // Shortens messages as `max_lead` does, but not the drift.
};

// For video of this rate. Beyond kShortLead, it keeps a message to what TCP sends in one go.
PlannerSettings for_video(PlannerSettings settings, double bytes_per_second);

std::vector<std::string> policy_names();

// Throws std::invalid_argument, with a message for the user, if a setting is out of range.
void validate(const PlannerSettings& settings);

}  // namespace convoy
