#pragma once

#include <deque>

#include "tools/check/fault.h"
#include "tools/local/local_cluster.h"

namespace convoy::local {

// Whether it can be caused only in a ZoneNetwork.
inline bool cuts_links(std::string_view kind) { return kind == "cut" || kind == "isolate"; }

// Causes the planned faults in a local cluster.
class Faults {
 public:
  // `network` may be null if no fault cuts links. No restart counts after `end`, when viewers
  // leave.
  Faults(LocalCluster& cluster, emulator::ZoneNetwork* network,
         const std::vector<PlannedFault>& plans, Duration end);

  // Does what is due in a run that began at `start`, and returns the time of the next fault. A
  // rolling restart moves on with each call.
  Time advance(Time start);

  // The nodes that failed. A restart or a stutter is no failure, and excuses nothing.
  const std::vector<check::Fault>& failures() const { return failures_; }
  std::size_t restarted() const { return restarted_; }
  std::size_t still_to_restart() const { return to_restart_.size(); }

 private:
  void cause(const PlannedFault& plan, Time start);
  int busiest_zone() const;
  void hit_zone(const std::string& kind, Time start);
  void bring_back(Time start);
  void roll_on(Time start);
  void stutter();
  check::Fault failure_of(const std::string& kind, const std::string& role, const std::string& name,
                          Duration at) const;

  LocalCluster& cluster_;
  emulator::ZoneNetwork* network_;
  std::deque<PlannedFault> plans_;
  Duration end_;
  std::vector<check::Fault> failures_;
  std::vector<std::size_t> lost_with_zones_;  // Those of the failures that a return ends.
  std::vector<std::string> stutterers_;
  Time next_stutter_ = kNever;
  std::deque<std::string> to_restart_;
  bool front_was_stopped_ = false;
  std::size_t restarted_ = 0;
};

}  // namespace convoy::local
