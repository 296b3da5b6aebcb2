#pragma once

#include "protocol/routing/cluster_map.h"
#include "protocol/routing/load_report.h"

namespace convoy {

namespace control {
class Report;
}  // namespace control

// Tells the director once of each of a node's stalls and silences. A node that carries load finds
// its own stalls, as only it can tell them from too much work. This finds those of an idle one.
class StallWatch {
 public:
  explicit StallWatch(NodeRole role) : role_(role) {}

  // `due` is when the node asked to be polled. Returns when this wants to be.
  Time poll(Time now, Time due, bool taken_out);
  void add_to(control::Report& report, const NodeLoad& load);

 private:
  void note(const Stall& stall);

  NodeRole role_;
  bool idle_ = true;  // At its last report.
  Time last_poll_ = kNever;
  Time noted_until_ = Time::min();
  Duration unreported_{};
  Time silence_reported_ = Time::min();  // When the last one began.
};

}  // namespace convoy
