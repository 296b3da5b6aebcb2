#pragma once

#include "simulation/harness/simulation.h"

namespace convoy::testing {

enum class Weather : std::uint8_t {
  kCalm,
  // Overlapping faults that leave an edge, enough slots and the store's quorum. Every promise
  // holds.
  kRough,
  // The same, but the store may lose its quorum.
  kNoQuorum,
  // No faults, and far too few slots. Requests may be refused, and every promise holds.
  kOverload,
  // The same on a server so small that its reserve is one slot, and cannot hide a miscount.
  kTenSlots,
  // Three zones, which fail one at a time, between spells of rough weather. Every promise holds.
  kZoneLoss,
  // One node stalls, crashes or has its packets held again and again, or has a slow disk. Every
  // promise holds, and no other node is found sick.
  kSickness,
  // Anything, up to power loss everywhere. Viewers may wait, but get no wrong frame or position,
  // and go back only as promise 4 allows.
  kDisaster,
  // As harsh, for the store alone, and several times as often.
  kStoreStorm,
  // A disaster in three zones, any of which may fail on top of it.
  kZoneDisaster,
};

constexpr const char* name_of(Weather weather) {
  constexpr std::array kNames{"calm",      "rough",    "no-quorum", "overload",    "ten-slots",
                              "zone-loss", "sickness", "disaster",  "store-storm", "zone-disaster"};
  return kNames.at(static_cast<std::size_t>(weather));
}

constexpr bool has_zones(Weather weather) {
  return weather == Weather::kZoneLoss || weather == Weather::kZoneDisaster;
}

// Does random faults to a cluster during [from, to), and has repaired them all by `to`.
class Nemesis {
 public:
  Nemesis(Simulation& simulation, std::uint32_t seed, Weather weather, Duration from, Duration to);

  // What it did, a line each.
  const std::vector<std::string>& diary() const { return diary_; }
  // The node that it made sick, if any.
  const Node* patient() const { return patient_; }

 private:
  void sicken();
  void strike();
  bool strike_zone();
  void strike_node(Node& node);
  void cut_one_way(Node& node);
  void strike_successor();
  void strike_replica();
  void hang_disk(StoreNode& replica);
  void strike_etcd();
  void drain();
  void cut_power();
  void cut_from_store();

  bool is_busy(const Node& node) const;
  bool is_sound(const Node& node) const;
  template <typename Role>
  Node* spare(std::deque<Role>& role);
  StoreNode* spare_replica();
  template <typename Item>
  Item& any(std::deque<Item>& items) {
    return items[random_below(random_, items.size())];
  }
  // Schedules `undo`, by the end of the faults at the latest.
  void later(std::function<void()> undo);
  void repair_later(Node& node);
  void note(const std::string& what);

  Simulation& simulation_;
  Cluster& cluster_;
  Random random_;
  Weather weather_;
  Duration to_;
  Node* patient_ = nullptr;
  std::set<Zone> lost_zones_;  // Until their nodes have had time to rejoin.
  std::set<Address> draining_;
  std::map<Address, SimulatedDisk::Contents> old_disks_;
  std::set<Address> lost_disks_;  // Until the replica has caught up.
  SimulatedEtcd::Data old_etcd_;
  std::vector<std::string> diary_;
};

}  // namespace convoy::testing
