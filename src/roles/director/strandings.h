#pragma once

#include <map>
#include <set>

#include "protocol/routing/load_report.h"
#include "roles/director/roster.h"

namespace convoy {

// Edges report a change at once, but each probes the store at its own time. So when a shard goes or
// comes back for all of them, they disagree for up to half of this.
inline constexpr Duration kLongestDisagreement = 1s;

// An edge is stranded if it reaches no quorum of a shard that another edge does reach. It is then
// drained, so that its viewers go where they can be saved. Playing comes first: an edge keeps its
// viewers while the others have no room for them.
class Strandings {
 public:
  // The edges to drain for that reason, from now on.
  std::set<NodeName> decide(Time now, const std::map<NodeName, Roster::Entry>& nodes,
                            const std::map<NodeName, LoadReport>& reports);

 private:
  std::map<NodeName, Time> behind_since_;
};

}  // namespace convoy
