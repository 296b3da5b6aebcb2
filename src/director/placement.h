#pragma once

#include <map>

#include "director/balancer.h"
#include "director/forecast.h"
#include "routing/load_report.h"
#include "routing/router.h"

namespace convoy {

// Decides which edge serves each busy group, or each band of it. Call it about once a second with
// every edge's latest report, and apply the result to the router. It remembers only the last few
// seconds, so a new one carries on from any standing map.
class Placement {
 public:
  MapDelta decide(Duration clock, const Router& router,
                  const std::map<NodeName, LoadReport>& reports);

 private:
  struct History {
    Forecast forecast;
    Duration last_busy{};
    Duration last_folded{};
  };
  struct Handover {
    Duration ends{};
    NodeName to;
    double viewers = 0;
  };

  std::vector<Balancer::Edge> describe_edges(const Router& router,
                                             const std::map<NodeName, LoadReport>& reports) const;

  std::map<GroupKey, History> histories_;
  std::vector<Handover> handovers_;
};

}  // namespace convoy
