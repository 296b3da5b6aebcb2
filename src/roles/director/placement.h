#pragma once

#include <map>

#include "protocol/routing/load_report.h"
#include "protocol/routing/router.h"

namespace convoy {

// Decides which edge owns each busy group, or each band of it, by the rules of docs/routing.md.
// Call it about once a second with every edge's latest report, and apply the result to the router.
// All that it needs is in the map, so a new one carries on from any other.
class Placement {
 public:
  MapDelta decide(Duration clock, const Router& router,
                  const std::map<NodeName, LoadReport>& reports, bool short_of_slots = false);

 private:
  std::size_t edges_ = 0;  // That reported last time.
  Duration next_tidy_{};
};

}  // namespace convoy
