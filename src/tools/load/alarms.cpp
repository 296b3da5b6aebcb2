#include "tools/load/alarms.h"

#include <algorithm>

namespace convoy::load {
namespace {

constexpr std::uint32_t kBranches = 16;

}  // namespace

Alarms::Alarms(std::size_t count) {
  for (; count > 1; count = levels_.back().size() / kBranches) {
    levels_.emplace_back((count + kBranches - 1) / kBranches * kBranches, kNever);
  }
  levels_.emplace_back(1, kNever);
}

void Alarms::set(std::uint32_t alarm, Time when) {
  levels_.front()[alarm] = when;
  for (auto level = levels_.begin() + 1; level != levels_.end(); ++level) {
    Time& bound = (*level)[alarm /= kBranches];
    if (bound <= when) return;
    bound = when;
  }
}

void Alarms::take_due(Time now, std::vector<std::uint32_t>& due) {
  if (earliest() <= now) take_below(levels_.size() - 1, 0, now, due);
}

void Alarms::take_below(std::size_t level, std::uint32_t node, Time now,
                        std::vector<std::uint32_t>& due) {
  Time& bound = levels_[level][node] = kNever;
  if (level == 0) return due.push_back(node);
  const std::vector<Time>& below = levels_[level - 1];
  for (std::uint32_t child = node * kBranches; child < (node + 1) * kBranches; ++child) {
    if (below[child] <= now) take_below(level - 1, child, now, due);
    bound = std::min(bound, below[child]);
  }
}

}  // namespace convoy::load
