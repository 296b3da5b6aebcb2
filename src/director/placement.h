#pragma once

#include <deque>
#include <map>

#include "routing/load_report.h"
#include "routing/router.h"

namespace convoy {

// Decides which edge serves each busy group, or each band of it. Call it about once a second with
// every edge's latest report, and apply the result to the router. It remembers only how fast groups
// grow, so a new one carries on from any standing map.
class Placement {
 public:
  MapDelta decide(Duration clock, const Router& router,
                  const std::map<NodeName, LoadReport>& reports);

 private:
  struct Trend {
    std::deque<std::pair<Duration, double>> peaks;  // The audience's recent highs, oldest first.
    Duration last_busy{};
    Duration last_tidied{};
  };

  std::map<GroupKey, Trend> trends_;
};

}  // namespace convoy
