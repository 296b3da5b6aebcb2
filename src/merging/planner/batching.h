#pragma once

#include "merging/planner/lineup.h"

namespace convoy::planner {

// How far it pays to send a group's frames ahead, if the budget allows. Messages are an edge's main
// cost, and sending ahead takes a little from the steering (see Budget and LeadDebt).
class Batching {
 public:
  // Call it after each change to the group.
  void observe(Lineup& lineup);
  Duration lead(const Lineup& lineup, const Stream& stream) const;

 private:
  double ease_ = 1;  // Less for a group that is near the promised fraction of streams.
  double recent_viewers_ = 0;
  Time measured_ = kNever;
  std::size_t changes_since_measuring_ = 0;
};

}  // namespace convoy::planner
