#pragma once

#include <deque>

#include "simulation/harness/cluster.h"
#include "tools/check/verdict.h"
#include "tools/load/swarm.h"

namespace convoy::testing {

// Real players on one client machine, replaying a trace. Its times count from the cluster's start.
struct Audience {
  Trace trace;
  Duration end{};
  Duration timeshift = kDefaultTimeshift;
  bool other_devices = false;
  // Stands between the players and their machine's network.
  std::function<Network&(Network&)> adapt;
  bool remember_viewings = true;
  Zone zone = 0;  // They are as far from the other zones as its nodes are.
};

// A cluster, its audiences and the checks on both, all decided by one seed.
class Simulation : private load::Page {
 public:
  Simulation(std::uint32_t seed, const Shape& shape);

  World& world() { return world_; }
  Cluster& cluster() { return cluster_; }
  load::Page& page() { return *this; }
  // The page's map can be a second older than the edges'.
  bool page_lists(const Node& node) const { return router_.map().nodes.contains(node.name()); }
  // Returns the audience's number, which also names its machine.
  std::size_t add(Audience audience);
  Host& machine_of(std::size_t audience);
  // While set, the course page hands out tokens that edges turn away.
  bool tokens_expired = false;

  void at(Duration time, std::function<void()> event);
  void run_until(Duration time);
  // Runs until every audience has left and the cluster has had time to fall quiet.
  void finish();

  const check::Findings& findings(std::size_t audience) const;
  check::Verdict verdict(std::size_t audience) const;
  // The most streams that ran at once on servers in good health, in any 10 ms of [from, to).
  std::uint64_t peak_streams(Duration from, Duration to) const;
  // Broken promises, a line each. These two lists are empty after a good run.
  std::vector<std::string> broken_promises(std::size_t audience) const;
  // A server over its cap, or anything left behind after finish().
  const std::vector<std::string>& broken_invariants() const { return broken_invariants_; }

 private:
  struct Crowd {
    Trace trace;
    std::unique_ptr<load::Swarm> swarm;
  };

  wire::Route route(Time now, GroupKey group, const StudentId& student, Frame start) override;
  std::string token(const StudentId& student) override;
  void fetch_map();
  void watch_slots();
  void check_nothing_is_left();

  World world_;
  Cluster cluster_;
  Time start_;
  Router router_;
  Duration clock_offset_{};
  std::size_t next_map_source_ = 0;
  std::deque<Crowd> crowds_;
  std::map<StudentId, ZoneName> homes_;  // Of those who are listed.
  std::vector<std::uint64_t> streams_;   // A sample every 10 ms.
  std::set<Address> troubled_servers_;   // At the last sample.
  std::vector<std::string> broken_invariants_;
};

}  // namespace convoy::testing
