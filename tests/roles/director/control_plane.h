#pragma once

#include <memory>
#include <nlohmann/json.hpp>

#include "roles/director/admin_api.h"
#include "support/etcd/simulated_etcd.h"

namespace convoy::testing {

// Goes by what it is told at once, unless it is stuck.
struct MadeUpLibrary : EditionFollower {
  void learn(const Editions& editions, std::uint64_t its_receipt) override {
    if (stuck) return;
    told += editions.lectures.size();
    if (!first_lesson) first_lesson = editions;
    read(editions);
    receipt = its_receipt;
  }
  void read(const Editions& editions) {
    Editions next = *known;
    next.merge(editions);
    known = std::make_shared<const Editions>(std::move(next));
  }
  std::uint64_t learned() const override { return receipt; }
  std::shared_ptr<const Editions> editions() const override { return known; }

  std::shared_ptr<const Editions> known = std::make_shared<const Editions>();
  std::optional<Editions> first_lesson;
  std::uint64_t receipt = 0;
  std::size_t told = 0;
  bool stuck = false;
};

// Directors "d0", "d1"... and members with made-up load, in a simulated world. A node's name is its
// address, and its first letter gives its role: d, e, s, or r for a replica.
class ControlPlane {
 public:
  struct Node {
    std::uint32_t used = 0;
    std::uint32_t room = 0;
    Indicators indicators;
    std::uint64_t shards_reached = ~std::uint64_t{0};
    Stall last_stall;
    bool strained = false;
    bool slow_disk = false;
    Condition condition;
    std::vector<StreamSample> streams;  // Their positions are phases.
    MadeUpLibrary library;
    std::unique_ptr<Member> member;
    std::unique_ptr<SimulatedEtcd::Client> etcd;
    std::unique_ptr<Director> director;
  };

  // Starts them all. Nothing has run yet. Their numbers deal the nodes over zones "z0", "z1"...
  ControlPlane(int directors, int edges, int servers, std::uint32_t seed = 1, int zones = 0);

  void start(const NodeName& name, const Address& address = {});
  void kill(const NodeName& name);
  Node& node(const NodeName& name) { return nodes_[name]; }
  Member& member(const NodeName& name) { return *nodes_.at(name).member; }
  const ClusterMap& map(const NodeName& edge) { return member(edge).router().map(); }
  Duration clock(const NodeName& name) {
    return member(name).cluster_clock(world.host(name).now());
  }
  // Reports an even audience of lecture 7 from this edge.
  void give_audience(const NodeName& edge, std::uint32_t viewers);

  std::vector<NodeName> leaders();
  // Whether one director leads, every running member has joined it, and the edges' maps are its
  // own, which shows exactly the running nodes.
  bool is_settled();
  // How long it took, or `limit` if it never held.
  Duration run_until(const std::function<bool()>& condition, Duration limit = 30s);
  Duration settle() {
    return run_until([this] { return is_settled(); });
  }
  // Asks the leader.
  AdminResponse admin(std::string_view method, const std::string& path);
  nlohmann::json get(const std::string& path) {
    return nlohmann::json::parse(admin("GET", path).body);
  }

  World world;
  SimulatedEtcd etcd{world};
  std::map<NodeName, std::string> disks;

 private:
  std::vector<ZoneName> zones_;
  std::vector<Address> directors_;
  std::map<NodeName, Node> nodes_;
  std::uint32_t next_seed_ = 0;
};

}  // namespace convoy::testing
