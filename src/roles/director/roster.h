#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/core/network.h"
#include "protocol/routing/allowance.h"
#include "protocol/routing/cluster_map.h"
#include "protocol/routing/condition.h"
#include "protocol/routing/load_report.h"
#include "roles/director/ailment.h"

namespace convoy {

class MachineBudgets;

// Which nodes exist, which of them are alive, and which are to be emptied.
class Roster {
 public:
  // The gravest is last. A node is `kUnfit` if it is ready, but lacks the keys or the lectures with
  // which it could take over another's viewers.
  enum class Impairment : std::uint8_t { kNone, kSome, kLocksOut, kUnfit, kUnready };

  struct Entry {
    NodeInfo info;  // As the map should show it.
    LinkId link = 0;
    bool alive = false;
    Time last_heard{};
    Time deadline{};           // It is dead if not heard by then,
    Time redial_due = kNever;  // or by then, once its link has closed.
    Time reprieved{};  // When it would have been forgotten, had its whole zone not been lost.
    bool drain_ordered = false;
    // Of two orders, the one with the higher version stands. 0 if there has been none.
    std::uint64_t order_version = 0;
    std::uint64_t order_version_heard = 0;  // By the node.
    bool ordered_this_term = false;
    bool drain_settled = false;  // By the node itself, which outranks a record of the same version.
    std::uint64_t process = 0;
    Impairment impairment = Impairment::kNone;
    Time unfit_since = kNever;  // Or unready.
    bool has_lectures = false;
    bool bare = false;            // It has no lectures, and another node has.
    bool passed_over = false;     // It has been unfit for a while, and a ready peer is better off.
    bool lost_with_most = false;  // It was given up while this director heard no edge at all.
    Time others_due{};            // See awaits_others.
    std::uint64_t shards_reached = 0;
    Time reach_changed{};  // Or the node started.
    bool leaving = false;
    bool stays_last = false;  // It is leaving, but first takes the viewers of others that are.
    bool stranded = false;    // See Strandings.
    bool severed = false;     // See EdgeDirectory.
    Ailment ailment;
    bool taken_out = false;  // It drains because it is sick.
    // `info.capacity` as the node states it. On probation, the map shows a part of it.
    std::uint32_t stated_capacity = 0;
    Time draining_since{};
    std::uint32_t used = 0;
    std::uint32_t room = 0;
    wire::Shortage tightest = wire::Shortage::kNone;
    Resources resources;
    double common_room = 0;     // `room`, in units that all nodes of its role share.
    double booked = 0;          // A share of that.
    double zone_level = 1;      // As ZoneLevel has it.
    std::uint32_t victims = 0;  // What it carried when it died.
    // `common_room` for etcd's record, where it changes seldom. 0 if unknown.
    std::uint32_t recorded_room = 0;
    Time last_report{};
    // For an edge: share::kMost in viewers, or 0 if unknown, and those whom it should hand over.
    std::uint32_t crowded_from = 0;
    std::uint32_t surplus = 0;
    // These five are as NodeLoad has them. The rest are MachineBudgets'.
    std::uint32_t held_up = 0;
    std::uint32_t unfed = 0;
    MachineUse use;
    double steering = 0;
    std::uint64_t newcomers = 0;
    std::uint64_t uncounted_newcomers = 0;
    std::optional<Allowance> allowance;

    bool drained() const;
    // Only then does its room count as a share, or as free slots.
    bool takes_load() const { return alive && !info.draining && !passed_over; }
    // A sick node is let back when the others have no room, so it stays a part of the reserve.
    bool backs_reserve() const { return alive && (!info.draining || info.resting) && !passed_over; }
    // The less of its measured room and its setting, or 0 if it has neither.
    std::uint32_t capacity() const;
  };

  // A node of the standing map. It counts as alive for long enough to find this director.
  void expect(Time now, const NodeInfo& node);
  // A node of etcd's record, where `draining` is an operator's order.
  void recall(Time now, const NodeInfo& node, std::uint64_t order_version, bool left,
              std::uint32_t room = 0, const Ailment::Record& ailment = {});
  std::map<NodeName, NodeInfo> record() const;

  // Whether a node of that name counts as alive, and has no link yet.
  bool expects(const NodeName& name) const;
  // Whether another live process has this one's name.
  bool is_name_taken(Time now, const NodeInfo& node, std::uint64_t process) const;
  // Returns the link that this one replaces, or 0.
  LinkId join(Time now, const NodeInfo& node, LinkId link, std::optional<bool> drain_ordered,
              std::uint64_t order_version = 0, std::uint64_t process = 0);
  // Whether it was given up with most others and lived all along, as they then probably did. While
  // they dial again, its own map is better than one of the first few.
  bool awaits_others(Time now, const Entry& entry) const;
  // These require a node that has joined.
  void hear(Time now, const NodeName& name, bool leaving);
  void note_load(Time now, const NodeName& name, const NodeLoad& load);
  void note_condition(Time now, const NodeName& name, const Condition& condition);
  void note_stall(Time now, const NodeName& name, Duration length) {
    entries_.at(name).ailment.note_stall(now, length);
  }
  void note_silence(Time now, const NodeName& name, Duration length, Silence::Extent extent);
  void note_order_heard(const NodeName& name, std::uint64_t version);
  void note_severed(const NodeName& name, bool severed) { entries_.at(name).severed = severed; }
  void lose_link(Time now, const NodeName& name);

  // Returns why not, or nothing if the order stands. `clock` is the cluster's.
  std::optional<std::string> order_drain(Time now, const NodeName& name, bool drain,
                                         Duration clock = {});
  // Ends a node's sickness or probation, and forgets its earlier spells.
  void pardon(const NodeName& name) { entries_.at(name).ailment.pardon(); }
  // False if the node is alive. One that starts again joins as a new one.
  bool forget(const NodeName& name);
  // These edges drain, and no others for that reason. Returns the links of those to whom it is
  // news.
  std::vector<LinkId> strand(Time now, const std::set<NodeName>& edges);
  // Takes sick nodes out, and lets them back. Returns the links of those to whom that is news.
  std::vector<LinkId> review_ailments(Time now, double reserve_nodes);

  // Marks the overdue as dead, and returns their links.
  std::vector<LinkId> expire(Time now);
  // Passes over the nodes that cannot serve, shares the reserve out among the other edges, and
  // marks those that are full.
  void review_room(Time now, double reserve_nodes);
  void review_machines(Time now, MachineBudgets& budgets, double reserve_nodes);
  // Slots are short if one second of a herd could not have a stream for each frame on every edge.
  void review_slots(double reserve_nodes);
  bool short_of_slots() const { return short_of_slots_; }
  // Marks the edges that are heavy or crowded.
  void review_shares();
  // An edge that is only expected may have failed with the last director. This marks it as crowded,
  // so that nobody is moved there.
  void hold_moves_to_expected();
  // That of most edges' machines keeps holding all their packets.
  bool network_fails() const { return network_fails_; }
  double newcomer_level() const { return newcomer_level_; }
  // What would make `map` show the live nodes.
  MapDelta changes_to(const ClusterMap& map) const;

  std::uint32_t count_heard(Time now) const;
  const std::map<NodeName, Entry>& entries() const { return entries_; }

 private:
  bool is_cut_off(Time now) const;
  bool is_severed(Time now) const;
  bool misses_most_zones(Time now) const;
  void forget_the_long_dead(Time now);
  void review_fitness(Time now);
  void choose_last_to_leave(Time now);
  void record_rooms(Time now);
  void review_levels(Time now, double reserve_nodes);
  // That of the best node of the role which is heard and does not drain, or `kUnready`.
  Impairment best_of(Time now, NodeRole role, const Entry* except = nullptr) const;

  std::map<NodeName, Entry> entries_;
  double newcomer_level_ = 1;
  bool any_has_lectures_ = false;
  bool short_of_slots_ = false;
  bool network_fails_ = false;
  Time last_review_{};
  Time next_record_of_rooms_{};
  Time last_check_{};
  Time cut_off_since_ = kNever;
  Time hold_until_{};  // Nobody is declared dead before then.
};

// It has a link, and its last beat is not overdue.
bool is_heard(Time now, const Roster::Entry& entry);

}  // namespace convoy
