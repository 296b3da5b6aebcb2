#pragma once

#include <vector>

#include "protocol/routing/condition.h"
#include "roles/director/roster.h"

namespace convoy {

// Tells operators what is wrong. Only a recent report counts in a node's favour.
class Health {
 public:
  struct Shard {
    std::uint32_t quorum = 2;
    std::uint32_t voters = 0;  // 0 if no replica says.
    std::vector<const Roster::Entry*> serving;
    // While it grows: those of `serving` that it had before, of which a quorum needs so many too.
    std::uint32_t old_quorum = 0;
    std::vector<const Roster::Entry*> old_serving;
  };

  explicit Health(const Roster& roster) : roster_(roster) {}

  void hear(Time now, const NodeName& name, Condition condition);

  bool serves(Time now, const Roster::Entry& node) const;
  // In their order. Empty if no replica reports one.
  std::vector<Shard> shards(Time now) const;
  // down, sick, silent, drained, draining, unready, probation, full or up.
  std::string_view state_of(Time now, const Roster::Entry& node) const;
  // Why the node does not serve, in its own words. Empty if it does, or does not report.
  std::string obstacle_of(Time now, const Roster::Entry& node) const;
  // Its viewers are in no other edge's report. They cannot yet have given up on it, and those who
  // asked several edges during its last silence have chosen one.
  bool is_current(Time now, const Roster::Entry& edge) const;
  // Edges that may have viewers of whom nothing is known.
  std::vector<NodeName> unheard_edges(Time now) const;
  // Sentences, the gravest first.
  std::vector<std::string> troubles(Time now) const;
  // Whether every shard of the store has a quorum that an edge reaches.
  bool is_saving(Time now) const;

 private:
  struct Heard {
    Time when{};
    Time settled{};  // Reports before this come just after a silence.
    Condition condition;
  };

  // Null unless the node reports.
  const Condition* condition_of(Time now, const Roster::Entry& node) const;
  // Those that have for a while lacked a shard that another edge reaches.
  std::set<NodeName> cut_off_edges(Time now) const;
  bool is_missing(Time now, const Roster::Entry& node) const;
  // It thinks that it serves, but the others have gone on to another format, and refuse it.
  bool is_left_behind(const Condition& condition) const;
  void add_shard_troubles(Time now, std::vector<std::string>& troubles) const;
  void add_absent_replicas(Time now, std::vector<std::string>& troubles) const;

  const Roster& roster_;
  std::map<NodeName, Heard> heard_;
  std::uint32_t store_version_ = 0;  // The highest with which a replica has served.
};

}  // namespace convoy
