#include "roles/edge/viewers/own_delays.h"

#include <algorithm>

#include "base/core/promises.h"
#include "protocol/wire/viewer_messages.h"

namespace convoy {

void OwnDelays::note(Time now, Time due) {
  if (due >= now - promise::kLateFrame) return;
  if (seconds_.empty() || now - seconds_.back().first >= 1s) seconds_.push_back({.first = now});
  seconds_.back().last = now;
  seconds_.back().worst = std::max(seconds_.back().worst, now - due);
  while (seconds_.front().last < now - 3 * wire::kRoughSpell) seconds_.pop_front();
}

Duration OwnDelays::worst_between(Time from, Time to) const {
  Duration worst{};
  for (auto second = std::ranges::lower_bound(seconds_, from, {}, &Second::last);
       second != seconds_.end() && second->first <= to; ++second) {
    worst = std::max(worst, second->worst);
  }
  return worst;
}

}  // namespace convoy
