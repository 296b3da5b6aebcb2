#include "merging/planner/settings.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <stdexcept>

#include "merging/planner/convoy_policy.h"
#include "merging/planner/policy.h"
#include "merging/planner/snapshot_policy.h"
#include "merging/planner/window_policies.h"

namespace convoy {
namespace {

using planner::Lineup;
using planner::Policy;

class NoMerging : public Policy {
 public:
  NoMerging(Lineup& lineup, const PolicyTuning& /*tuning*/) : Policy(lineup) {}
  bool merges() const override { return false; }
};

struct Entry {
  std::string_view name;
  std::unique_ptr<Policy> (*make)(Lineup&, const PolicyTuning&);
};

template <typename Chosen>
std::unique_ptr<Policy> make(Lineup& lineup, const PolicyTuning& tuning) {
  return std::make_unique<Chosen>(lineup, tuning);
}

constexpr std::array kPolicies{
    Entry{"convoy", make<planner::ConvoyPolicy>},
    Entry{"none", make<NoMerging>},
    Entry{"odd-even", make<planner::OddEvenPolicy>},
    Entry{"simple", make<planner::SimplePolicy>},
    Entry{"greedy", make<planner::GreedyPolicy>},
    Entry{"snapshot", make<planner::SnapshotPolicy>},
    Entry{"s2", make<planner::SecondLevelPolicy>},
};

const Entry& find_policy(std::string_view name) {
  const auto* found = std::ranges::find(kPolicies, name, &Entry::name);
  if (found != kPolicies.end()) return *found;
  throw std::invalid_argument(
      fmt::format("unknown policy {:?}: choose from {}", name, fmt::join(policy_names(), ", ")));
}

void require(bool holds, const char* message) {
  if (!holds) throw std::invalid_argument(message);
}

bool is_unset_or_between(std::optional<double> value, double low, double high) {
  return !value || (*value >= low && *value <= high);
}

}  // namespace

PlannerSettings for_video(PlannerSettings settings, double bytes_per_second) {
  constexpr double kInitialWindowBytes = 14'000;
  settings.longest_burst =
      std::max(kShortLead, from_seconds(kInitialWindowBytes / bytes_per_second));
  return settings;
}

std::vector<std::string> policy_names() {
  std::vector<std::string> names;
  names.reserve(kPolicies.size());
  for (const Entry& entry : kPolicies) names.emplace_back(entry.name);
  return names;
}

void validate(const PlannerSettings& settings) {
  find_policy(settings.policy);
  require(settings.steering_limit >= 0.001 && settings.steering_limit <= 0.05,
          "the steering limit must be between 0.1% and 5%");
  require(settings.max_lead >= 0ms && settings.max_lead <= kLongestLead,
          "the lead must be between 0 and 440 ms");
  require(settings.delay >= 0ms && settings.delay <= 400ms,
          "the covered delay must be between 0 and 400 ms");
  require(is_unset_or_between(settings.tuning.period, 0.01, 3600),
          "the planning period must be between 0.01 and 3600 s");
  require(is_unset_or_between(settings.tuning.horizon, 0.1, 1e6),
          "the planning horizon must be between 0.1 and 1000000 s");
}

std::unique_ptr<Policy> planner::make_policy(const PlannerSettings& settings, Lineup& lineup) {
  return find_policy(settings.policy).make(lineup, settings.tuning);
}

}  // namespace convoy
