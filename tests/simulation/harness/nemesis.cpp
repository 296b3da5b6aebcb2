#include "simulation/harness/nemesis.h"

#include <fmt/format.h>

#include <utility>

namespace convoy::testing {
namespace {

// A node that has just come back is not yet in every map, and so is no spare.
constexpr Duration kRejoin = 4s;

}  // namespace

Nemesis::Nemesis(Simulation& simulation, std::uint32_t seed, Weather weather, Duration from,
                 Duration to)
    : simulation_(simulation),
      cluster_(simulation.cluster()),
      random_(seed),
      weather_(weather),
      to_(to) {
  if (weather == Weather::kCalm || weather == Weather::kOverload || weather == Weather::kTenSlots)
    return;
  if (weather == Weather::kSickness) {
    simulation.at(from, [this] { sicken(); });
    return;
  }
  for (StoreNode& replica : cluster_.replicas) {
    replica.disk().latency = random_between(random_, 1ms, 40ms);
  }
  simulation.at(from, [this] {
    for (StoreNode& replica : cluster_.replicas)
      old_disks_[replica.name()] = replica.disk().contents;
    old_etcd_ = cluster_.etcd().data();
  });
  const Duration longest_gap =
      random_between(random_, 2s, 10s) / (weather == Weather::kStoreStorm ? 4 : 1);
  for (Duration time = from; time < to; time += random_between(random_, 0s, longest_gap)) {
    simulation.at(time, [this] { strike(); });
  }
}

void Nemesis::note(const std::string& what) {
  diary_.push_back(fmt::format("{:.3f} s: {}", to_seconds(cluster_.elapsed()), what));
}

void Nemesis::later(std::function<void()> undo) {
  // Short faults end near the failure detectors' deadlines, where the races are.
  const Duration longest =
      random_below(random_, 3) == 0 || weather_ == Weather::kStoreStorm ? 1200ms : 10s;
  simulation_.at(std::min(cluster_.elapsed() + random_between(random_, 0s, longest), to_),
                 std::move(undo));
}

void Nemesis::repair_later(Node& node) {
  later([this, &node] {
    note("repair " + node.name());
    const bool wrong_clock = random_below(random_, 4) == 0;
    if (wrong_clock) node.clock_error = random_between(random_, 0h, 48h) - 24h;
    cluster_.repair(node);
  });
}

bool Nemesis::is_busy(const Node& node) const {
  return cluster_.troubled(node) || draining_.contains(node.name());
}

bool Nemesis::is_sound(const Node& node) const {
  return !is_busy(node) && cluster_.in_every_map(node) &&
         (node.role() != NodeRole::kEdge || simulation_.page_lists(node)) &&
         std::ranges::none_of(cluster_.faults(), [&](const check::Fault& fault) {
           return fault.node == node.name() && fault.until > cluster_.elapsed() - kRejoin;
         });
}

// A node of this role that may fail now, or null.
template <typename Role>
Node* Nemesis::spare(std::deque<Role>& role) {
  Node& node = any(role);
  if (is_busy(node)) return nullptr;
  if (weather_ >= Weather::kDisaster || node.role() == NodeRole::kDirector) return &node;
  const std::size_t unsound = std::ranges::count_if(
      role, [&](const Node& other) { return &other == &node || !is_sound(other); });
  return unsound <= std::min<std::size_t>(role.size() / 2, 2) ? &node : nullptr;
}

StoreNode* Nemesis::spare_replica() {
  StoreNode& replica = any(cluster_.replicas);
  if (cluster_.troubled(replica)) return nullptr;
  const auto unsound = std::ranges::count_if(cluster_.replicas, [this](const StoreNode& other) {
    return cluster_.troubled(other) || !other.ready();
  });
  const bool keeps_quorum = weather_ == Weather::kRough || weather_ == Weather::kZoneLoss;
  return unsound < cluster_.shape().replicas / 2 || !keeps_quorum ? &replica : nullptr;
}

void Nemesis::sicken() {
  const std::uint64_t role = random_below(random_, 7);
  if (role == 0) {
    StoreNode& replica = any(cluster_.replicas);
    patient_ = &replica;
    const Duration usual =
        std::exchange(replica.disk().latency, random_between(random_, 300ms, 900ms));
    note("slow the disk of " + replica.name());
    return simulation_.at(to_, [&replica, usual] { replica.disk().latency = usual; });
  }
  patient_ = role < 4 ? static_cast<Node*>(&any(cluster_.edges)) : &any(cluster_.stream_servers);
  constexpr std::array kSymptoms{&Cluster::freeze, &Cluster::isolate, &Cluster::kill};
  const auto symptom = kSymptoms.at(random_below(random_, kSymptoms.size()));
  const Duration longest = random_between(random_, 500ms, 1200ms);
  const Duration every = random_between(random_, 2s, 8s);
  for (Duration time = cluster_.elapsed(); time + longest < to_;
       time += random_between(random_, every * 7 / 10, every * 13 / 10)) {
    simulation_.at(time, [this, symptom] {
      (cluster_.*symptom)(*patient_);
      note(cluster_.faults().back().kind + " " + patient_->name());
    });
    simulation_.at(time + random_between(random_, 300ms, longest), [this] {
      note("repair " + patient_->name());
      cluster_.repair(*patient_);
    });
  }
}

void Nemesis::strike() {
  if (weather_ == Weather::kStoreStorm) {
    return random_below(random_, 6) == 0 ? cut_from_store() : strike_replica();
  }
  if (has_zones(weather_) && random_below(random_, 3) != 0 && strike_zone()) return;
  if (weather_ == Weather::kNoQuorum) strike_replica();
  const std::uint64_t choice = random_below(random_, weather_ >= Weather::kDisaster ? 16 : 12);
  // A lost zone leaves nothing to spare but the control plane.
  if (weather_ == Weather::kZoneLoss && !lost_zones_.empty() && choice != 6 && choice != 9) return;
  if (choice < 7) {
    Node* node = choice < 3   ? spare(cluster_.edges)
                 : choice < 6 ? spare(cluster_.stream_servers)
                              : spare(cluster_.directors);
    if (node == nullptr) return;
    strike_node(*node);
    if (node->role() == NodeRole::kEdge && random_below(random_, 3) == 0) strike_successor();
  } else if (choice < 9 || choice >= 14) {
    strike_replica();
  } else if (choice == 9) {
    strike_etcd();
  } else if (choice < 12) {
    drain();
  } else {
    choice == 12 ? cut_power() : cut_from_store();
  }
}

bool Nemesis::strike_zone() {
  const Zone zone = kZones[random_below(random_, kZones.size())];
  const auto stands_in = [&](const Node& node) {
    return node.zone() == zone ? !is_busy(node) : is_sound(node);
  };
  const bool others_suffice =
      lost_zones_.empty() && std::ranges::all_of(cluster_.edges, stands_in) &&
      std::ranges::all_of(cluster_.stream_servers, stands_in) &&
      std::ranges::all_of(cluster_.replicas,
                          [this](const StoreNode& node) { return !is_busy(node) && node.ready(); });
  if (!others_suffice && (weather_ == Weather::kZoneLoss || random_below(random_, 2) == 0))
    return false;
  if (!lost_zones_.insert(zone).second) return false;
  const auto fault = static_cast<ZoneFault>(random_below(random_, kZoneFaultNames.size()));
  note(fmt::format("{} {}", name_of(fault), zone_name(zone)));
  cluster_.strike_zone(zone, fault);
  later([this, zone] {
    note("repair " + zone_name(zone));
    cluster_.repair_zone(zone);
    simulation_.at(cluster_.elapsed() + kRejoin, [this, zone] { lost_zones_.erase(zone); });
  });
  return true;
}

void Nemesis::strike_node(Node& node) {
  const std::uint64_t choice = random_below(random_, 5);
  if (choice < 2) {
    cluster_.kill(node);
  } else if (choice == 2) {
    cluster_.freeze(node);
  } else if (choice == 3) {
    cluster_.isolate(node);
  } else {
    cut_one_way(node);
  }
  note(cluster_.faults().back().kind + " " + node.name());
  repair_later(node);
}

// From or to everyone, or only the nodes of one role.
void Nemesis::cut_one_way(Node& node) {
  const bool outwards = random_below(random_, 2) == 0;
  const auto cut = [&](const Address& peer) {
    outwards ? cluster_.cut(node.name(), peer, node) : cluster_.cut(peer, node.name(), node);
  };
  if (random_below(random_, 2) == 0) return cut("*");
  const bool from_directors = node.role() != NodeRole::kDirector && random_below(random_, 3) == 0;
  const NodeRole peers = from_directors                   ? NodeRole::kDirector
                         : node.role() == NodeRole::kEdge ? NodeRole::kStream
                                                          : NodeRole::kEdge;
  for (const Node* peer : cluster_.nodes()) {
    if (peer->role() == peers) cut(peer->name());
  }
}

void Nemesis::strike_successor() {
  const Duration during_recovery = cluster_.elapsed() + random_between(random_, 0s, 1200ms);
  simulation_.at(std::min(during_recovery, to_), [this] {
    if (Node* node = spare(cluster_.edges)) strike_node(*node);
  });
}

void Nemesis::strike_replica() {
  StoreNode* replica = spare_replica();
  if (replica == nullptr) return;
  std::erase_if(lost_disks_, [this](const Address& name) {
    return std::ranges::any_of(cluster_.replicas, [&](const StoreNode& node) {
      return node.name() == name && node.ready();
    });
  });
  const std::uint64_t choice = random_below(random_, 5);
  if (choice == 0 && diary_.size() % 2 == 0) return hang_disk(*replica);
  if (choice == 0) {
    note("fill the disk of " + replica->name());
    cluster_.blame(*replica, "full disk");
    replica->disk().full = true;
    return later([this, replica] {
      note("free the disk of " + replica->name());
      replica->disk().full = false;
      cluster_.repair(*replica);
    });
  }
  // Three replicas outlast one lost disk. Five outlast two, if the second is known to be lost.
  const bool too_many = std::ssize(lost_disks_) >= cluster_.shape().replicas / 2;
  if (choice > 2 || too_many || (choice == 1 && !lost_disks_.empty())) return strike_node(*replica);
  note(fmt::format("give {} an {} disk", replica->name(), choice == 1 ? "old" : "empty"));
  choice == 1 ? cluster_.kill(*replica) : cluster_.kill_with_its_disk(*replica);
  if (choice == 1) replica->disk().contents = old_disks_[replica->name()];
  lost_disks_.insert(replica->name());
  repair_later(*replica);
}

void Nemesis::hang_disk(StoreNode& replica) {
  note("hang the disk of " + replica.name());
  cluster_.blame(replica, "hung disk");
  replica.disk().hang();
  later([this, &replica] {
    note("recover the disk of " + replica.name());
    replica.disk().recover();
    cluster_.repair(replica);
  });
}

void Nemesis::strike_etcd() {
  SimulatedEtcd& etcd = cluster_.etcd();
  const std::uint64_t choice = random_below(random_, 4);
  if (choice == 0) {
    note("revoke etcd's leases");
    return etcd.revoke_leases();
  }
  note("stop etcd");
  etcd.stop();
  later([this, &etcd, choice] {
    note(choice == 1 ? "start etcd" : "start etcd with old data or none");
    etcd.start(choice == 1 ? etcd.data() : choice == 2 ? old_etcd_ : SimulatedEtcd::Data{});
  });
}

// As an operator restarts a node: no fault is logged, so nobody may notice.
void Nemesis::drain() {
  const bool edge = random_below(random_, 3) != 0;
  Node* node = edge ? spare(cluster_.edges) : spare(cluster_.stream_servers);
  if (node == nullptr) return;
  note("drain " + node->name());
  draining_.insert(node->name());
  cluster_.restart_gently(*node, [this, node] {
    note("restart " + node->name());
    simulation_.at(cluster_.elapsed() + kRejoin, [this, node] { draining_.erase(node->name()); });
  });
}

void Nemesis::cut_power() {
  note("cut all power");
  for (Node* node : cluster_.nodes()) {
    cluster_.kill(*node);
    repair_later(*node);
  }
}

void Nemesis::cut_from_store() {
  Node* edge = spare(cluster_.edges);
  if (edge == nullptr) return;
  const StoreNode& reachable = any(cluster_.replicas);
  note(fmt::format("cut {} from all replicas but {}", edge->name(), reachable.name()));
  for (const StoreNode& replica : cluster_.replicas) {
    if (&replica != &reachable) cluster_.cut(edge->name(), replica.name(), *edge);
  }
  repair_later(*edge);
}

}  // namespace convoy::testing
