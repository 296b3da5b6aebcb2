#include "protocol/routing/newcomer_limits.h"

#include <algorithm>
#include <vector>

#include "base/core/promises.h"
#include "protocol/routing/control_link.h"

namespace convoy {

void NewcomerLimits::follow(Time now, const control::Standing& standing) {
  level_ = 1 - standing.reserve_share();
  granted_level_ = {1 - standing.zone_reserve_share(),
                    now - promise::kRecovery - control::kBeatInterval};
  end_forfeit();
  network_fails_ = standing.network_fails();
  if (!standing.has_allowance()) return;
  allowance_ = {standing.allowance().newcomers(), standing.allowance().tight(),
                now + Allowance::kLasts};
}

void NewcomerLimits::keep_even_reserve(std::size_t edges, double reserve_nodes) {
  level_ = newcomer_level(std::vector<Holding>(edges, {.room = 1}), reserve_nodes);
  network_fails_ = false;
}

void NewcomerLimits::forfeit_zone_level(Time now) {
  if (granted_level_.share >= 1) return;
  zone_level_.share = std::clamp(granted_level_.share - reported_share_, 0.0, zone_level_.share);
  forfeit_ends_ = now + control::kLongestWait;
}

void NewcomerLimits::end_forfeit() {
  zone_level_ = granted_level_;
  forfeit_ends_ = kNever;
}

}  // namespace convoy
