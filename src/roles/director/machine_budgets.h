#pragma once

#include <deque>
#include <map>
#include <vector>

#include "roles/director/roster.h"

namespace convoy {

// Each node would book the same idle cores as its neighbours on a machine. So all that the cluster
// runs there has one budget, and the machine's edges share the newcomers that still fit.
class MachineBudgets {
 public:
  // Sets the edges' allowances. Call it once a round.
  void review(Time now, std::map<NodeName, Roster::Entry>& nodes, double reserve_nodes);

 private:
  // What one round's reports say.
  struct Estimate {
    double newcomers = 0;  // That the machine had taken by then.
    double free = 0;       // In cores, like the price.
    double price = 0;      // Of a viewer.
    double late = 0;       // The share of its viewers who were held up.
    bool telling = false;  // Its load was heavy enough to show what a viewer costs.
    bool tight = false;
  };
  struct Machine {
    std::deque<Estimate> estimates;  // The latest is last.
    double newcomers = 0;            // That its edges have taken.
  };

  static void share_out(const Machine& machine, const std::vector<Roster::Entry*>& edges);

  std::map<std::uint64_t, Machine> machines_;
};

}  // namespace convoy
