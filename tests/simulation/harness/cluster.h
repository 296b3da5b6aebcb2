#pragma once

#include <deque>
#include <set>

#include "simulation/harness/nodes.h"
#include "tools/check/fault.h"

namespace convoy::testing {

enum class ZoneFault : std::uint8_t {
  kKill,
  kFreeze,
  kIsolate,
  kSever,         // From the other zones, and not from students,
  kSeverInwards,  // or in one direction alone.
  kSeverOutwards,
};

inline constexpr std::array kZoneFaultNames{"Kill",  "Freeze",       "Isolate",
                                            "Sever", "SeverInwards", "SeverOutwards"};

constexpr const char* name_of(ZoneFault fault) {
  return kZoneFaultNames.at(static_cast<std::size_t>(fault));
}

// Every node of a cluster, and the faults that can be done to them. Each fault is logged, as the
// promise checkers excuse only what a logged fault explains.
class Cluster {
 public:
  // Runs the world until the cluster serves. Faults' times count from then.
  Cluster(World& world, const Shape& shape);

  const Shape& shape() const { return setting_.shape; }
  Duration elapsed() const { return setting_.world.now() - started_; }
  SimulatedEtcd& etcd() { return setting_.etcd; }
  std::vector<Node*> nodes();
  std::vector<Node*> nodes_in(Zone zone);
  // Null while none is elected.
  DirectorNode* leader();

  std::deque<EdgeNode> edges;
  std::deque<StreamNode> stream_servers;
  std::deque<StoreNode> replicas;  // Shard after shard.
  std::deque<DirectorNode> directors;

  void kill(Node& node);
  void kill_with_its_disk(StoreNode& replica);
  void freeze(Node& node);
  void isolate(Node& node);
  // Holds back what `from` sends to `to`, and counts as a failure of `blamed`.
  void cut(const Address& from, const Address& to, Node& blamed);
  // For a fault that the caller does by other means.
  void blame(Node& node, const std::string& kind);
  // Restarts, wakes and reconnects the node, as far as it needs to.
  void repair(Node& node);
  // Counts as a failure of each of its nodes. Its member of etcd is taken to be that one's leader.
  void strike_zone(Zone zone, ZoneFault fault);
  void repair_zone(Zone zone);
  // Drains an edge or a stream server, and restarts it once it is empty. That is no fault.
  void restart_gently(Node& node, std::function<void()> restarted);
  bool troubled(const Node& node) const { return troubled_.contains(node.name()); }
  const std::vector<check::Fault>& faults() const { return faults_; }

  // Every process runs, and each knows of all that it needs.
  bool serving();
  // A node that restarts while no director is elected stays unknown, and so unused, until one is.
  bool in_every_map(const Node& node) const;
  EdgeNode& busiest_edge();
  // The server that has sent the most of this lecture.
  StreamNode& carrier_of(LectureId lecture);

 private:
  void sever(Node& node, ZoneFault fault);
  void restart_when_drained(Node& node, const std::function<void()>& restarted);

  Setting setting_;
  Time started_;
  std::vector<check::Fault> faults_;
  std::set<Address> troubled_;
  std::multimap<Address, std::pair<Address, Address>> cuts_;  // By the node blamed.
};

}  // namespace convoy::testing
