#include "simulation/harness/cluster.h"

#include <fmt/format.h>

#include "base/core/invariant.h"
#include "protocol/routing/hashing.h"

namespace convoy::testing {
namespace {

constexpr int kDirectors = 2;
constexpr Duration kBootLimit = 30s;
// For the map to show a drain, so that the node gets no more work.
constexpr Duration kDrainNotice = 2s;
// etcd's default timeout is drawn from 1 to 2 s.
constexpr Duration kEtcdElection = 2s;

std::vector<Address> names(const char* role, int first, int count) {
  std::vector<Address> all(count);
  for (int index = 0; index < count; ++index) all[index] = fmt::format("{}{}", role, first + index);
  return all;
}

}  // namespace

Cluster::Cluster(World& world, const Shape& shape)
    : setting_{world, shape, KeyedLibrary(shape), SimulatedEtcd(world),
               names("director", 0, shape.zones ? std::ssize(kZones) : kDirectors)} {
  for (const Zone one : kZones) {
    for (Zone other = 1; other < one; ++other)
      world.set_round_trip(one, other, round_trip_between(one, other));
  }
  for (int shard = 0; shard < shape.shards; ++shard) {
    setting_.shards.push_back(names("store", shard * shape.replicas, shape.replicas));
  }
  const auto zone_of = [&shape](int index) -> Zone {
    if (!shape.zones) return 0;
    const Zone zone = zone_of_node(index);
    return shape.two_zones && zone == kZones.back() ? kLargestZone : zone;
  };
  for (const Address& name : names("store", 0, shape.shards * shape.replicas)) {
    const int seat = std::ssize(replicas) % shape.replicas;
    replicas.emplace_back(setting_, name).set_zone(zone_of(seat));
  }
  const auto start_next = [&](auto& role, const Address& name) {
    Node& node = role.emplace_back(setting_, name);
    if (shape.zones) node.set_zone(zone_of(std::ssize(role) - 1));
    const Zone central = setting_.shape.stream_zone;
    if (node.role() == NodeRole::kStream && central != 0) node.set_zone(central);
    node.start();
  };
  for (const Address& name : setting_.directors) start_next(directors, name);
  for (const Address& name : names("stream", 0, shape.stream_servers))
    start_next(stream_servers, name);
  for (Address& name : names("edge", 0, shape.edges)) {
    if (shape.unlike_edge_names) name += fmt::format("-{}", hash_name(name));
    start_next(edges, name);
    world.host(shape.proxy ? "proxy" : name).machine().set_handshake_time(shape.handshake);
  }
  const Time limit = world.now() + kBootLimit;
  while (!serving()) {
    invariant(world.now() < limit, "a cluster with no faults starts");
    world.run_for(100ms);
  }
  started_ = world.now();
}

std::vector<Node*> Cluster::nodes() {
  std::vector<Node*> all;
  const auto add = [&all](auto& role) {
    for (Node& node : role) all.push_back(&node);
  };
  add(replicas);
  add(directors);
  add(stream_servers);
  add(edges);
  return all;
}

std::vector<Node*> Cluster::nodes_in(Zone zone) {
  std::vector<Node*> found = nodes();
  std::erase_if(found, [zone](const Node* node) { return node->zone() != zone; });
  return found;
}

DirectorNode* Cluster::leader() {
  for (DirectorNode& node : directors) {
    if (node.running() && !troubled(node) && node->director.leader() != nullptr) return &node;
  }
  return nullptr;
}

void Cluster::blame(Node& node, const std::string& kind) {
  troubled_.insert(node.name());
  faults_.push_back(
      {kind, std::string(role_name(node.role())), node.name(), node.address(), elapsed()});
  faults_.back().shard = check::shard_of(node.name(), setting_.shards);
}

void Cluster::kill(Node& node) {
  blame(node, "kill");
  node.stop();
}

void Cluster::kill_with_its_disk(StoreNode& replica) {
  kill(replica);
  replica.disk().contents = {};
  faults_.back().disk_lost = true;
}

void Cluster::freeze(Node& node) {
  blame(node, "freeze");
  node.host().freeze();
}

void Cluster::isolate(Node& node) {
  cut(node.name(), "*", node);
  cut("*", node.name(), node);
}

void Cluster::cut(const Address& from, const Address& to, Node& blamed) {
  blame(blamed, fmt::format("cut {} to {}", from, to));
  setting_.world.cut(from, to);
  cuts_.emplace(blamed.name(), std::pair(from, to));
}

void Cluster::repair(Node& node) {
  while (const auto cut = cuts_.extract(node.name())) {
    setting_.world.heal(cut.mapped().first, cut.mapped().second);
  }
  node.running() ? node.host().wake() : node.start();
  troubled_.erase(node.name());
  for (check::Fault& fault : faults_) {
    if (fault.node == node.name()) fault.until = std::min(fault.until, elapsed());
  }
}

void Cluster::strike_zone(Zone zone, ZoneFault fault) {
  etcd().stop();
  setting_.world.at(setting_.world.now() + kEtcdElection, [this] { etcd().start(); });
  for (DirectorNode& node : directors) {
    if (node.zone() != zone) continue;
    setting_.cut_from_etcd.insert(node.name());
    if (node.running()) node->etcd.set_reachable(false);
  }
  for (Node* node : nodes_in(zone)) {
    if (fault == ZoneFault::kKill) kill(*node);
    if (fault == ZoneFault::kFreeze) freeze(*node);
    if (fault == ZoneFault::kIsolate) isolate(*node);
    if (fault >= ZoneFault::kSever) sever(*node, fault);
  }
}

void Cluster::sever(Node& node, ZoneFault fault) {
  blame(node, "sever");
  const auto hold_back = [&](const Node& from, const Node& to) {
    setting_.world.cut(from.name(), to.name());
    cuts_.emplace(node.name(), std::pair(from.name(), to.name()));
  };
  for (const Node* other : nodes()) {
    if (other->zone() == node.zone()) continue;
    if (fault != ZoneFault::kSeverInwards) hold_back(node, *other);
    if (fault != ZoneFault::kSeverOutwards) hold_back(*other, node);
  }
}

void Cluster::repair_zone(Zone zone) {
  for (Node* node : nodes_in(zone)) repair(*node);
  for (DirectorNode& node : directors) {
    if (node.zone() == zone && setting_.cut_from_etcd.erase(node.name()) != 0)
      node->etcd.set_reachable(true);
  }
}

void Cluster::restart_gently(Node& node, std::function<void()> restarted) {
  node.begin_drain();
  setting_.world.at(
      setting_.world.now() + kDrainNotice,
      [this, &node, restarted = std::move(restarted)] { restart_when_drained(node, restarted); });
}

void Cluster::restart_when_drained(Node& node, const std::function<void()>& restarted) {
  if (node.draining() && (node.load() > 0 || troubled(node))) {
    return setting_.world.at(setting_.world.now() + 100ms,
                             [this, &node, restarted] { restart_when_drained(node, restarted); });
  }
  if (node.draining()) node.start();
  restarted();
}

bool Cluster::serving() {
  const auto edge_serves = [this](const EdgeNode& node) {
    const std::size_t subset = node->member.stream_servers().size();
    return node->member.joined() && node->member.router().edges().size() == edges.size() &&
           subset >= std::min<std::size_t>(stream_servers.size(), 8) &&
           node->edge.stats().stream_servers == subset && node->store.layout().known();
  };
  return std::ranges::all_of(nodes(), &Node::running) &&
         std::ranges::all_of(replicas, &StoreNode::ready) &&
         std::ranges::all_of(edges, edge_serves);
}

bool Cluster::in_every_map(const Node& node) const {
  return std::ranges::all_of(edges, [&](const EdgeNode& edge) {
    if (!edge.running() || troubled(edge)) return true;
    const auto& known = edge->member.router().map().nodes;
    const auto found = known.find(node.name());
    if (known.empty() && &edge != &node) return true;
    return found != known.end() && !found->second.draining;
  });
}

EdgeNode& Cluster::busiest_edge() { return *std::ranges::max_element(edges, {}, &Node::load); }

StreamNode& Cluster::carrier_of(LectureId lecture) {
  return *std::ranges::max_element(stream_servers, {}, [lecture](const StreamNode& node) {
    return node.running() ? node->server.stream_seconds_of(lecture) : 0;
  });
}

}  // namespace convoy::testing
