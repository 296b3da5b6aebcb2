#include "roles/director/roster.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <utility>

#include "base/core/invariant.h"
#include "base/core/promises.h"
#include "protocol/routing/control_link.h"
#include "protocol/routing/reserve.h"
#include "roles/director/machine_budgets.h"
#include "roles/director/share.h"
#include "roles/director/triage.h"
#include "roles/director/zone_levels.h"

namespace convoy {
namespace {

constexpr Duration kTimeToRedial = 500ms;
// When most nodes fall silent together, the fault is more likely the director's own.
constexpr Duration kSuspectAfter = 1s;
constexpr Duration kCutOffPatience = 15s;
constexpr std::size_t kLeastCrowdOfSuspects = 3;
constexpr Duration kForgetAfter = 24h;
// Longer than a node that has just started takes to report that it is ready.
constexpr Duration kPassOverAfter = 3s;

// Each change of a recorded room rewrites the whole record in etcd.
constexpr Duration kRecordRoomsEvery = 30s;
constexpr double kRoomChangeToRecord = 0.05;

// Beyond the level of equal edges.
constexpr double kLevelRisesPerSecond = 0.01;

constexpr double kFullFrom = 0.97;  // Shares of an edge's limit. The gap keeps the map steady.
constexpr double kFullUntil = 0.92;
constexpr double kLeastAllowance = 0.01;  // Of its viewers, for a full edge to lose the mark.

// An edge on probation counts for one in so many of its capacity, in hashing and in placement.
constexpr std::uint32_t kProbationOneIn = 10;

// Only `each` is set.
Resources mean_viewer(const std::map<NodeName, Roster::Entry>& entries) {
  Resources mean;
  double viewers = 0;
  for (const auto& [name, entry] : entries) {
    if (!entry.alive || entry.resources.front().each == 0) continue;
    const double weight = entry.used + 1.0;
    viewers += weight;
    for (std::size_t kind = 0; kind < mean.size(); ++kind) {
      mean[kind].each += (entry.resources[kind].each - mean[kind].each) * weight / viewers;
    }
  }
  return mean;
}

// An edge counts its room in viewers like its own, who may be far lighter than another's.
double room_for(const Resources& viewer, const Roster::Entry& edge) {
  double room = HUGE_VAL;
  for (std::size_t kind = 0; kind < viewer.size(); ++kind) {
    const double has = edge.resources[kind].room;
    if (has > 0 && viewer[kind].each > 0) room = std::min(room, has / viewer[kind].each);
  }
  return std::isfinite(room) ? room : edge.room;
}

bool is_zone_lost(const std::map<NodeName, Roster::Entry>& entries, const NodeInfo& node) {
  return !node.zone.empty() && std::ranges::none_of(entries, [&](const auto& named) {
    const Roster::Entry& other = named.second;
    return other.alive && other.info.role == node.role && other.info.zone == node.zone;
  });
}

// In an edge's own viewers. Its level grants it half of its part of what is free.
double zone_limit(const Roster::Entry& edge) {
  return edge.zone_level < 1 ? edge.used + 2 * (edge.zone_level - edge.booked) * edge.room
                             : HUGE_VAL;
}

bool has_spent_allowance(const Roster::Entry& edge) {
  const auto gap = static_cast<std::uint64_t>(edge.info.full ? edge.used * kLeastAllowance : 0);
  return edge.allowance && edge.allowance->newcomers <= edge.newcomers + gap;
}

void update_draining(Time now, Roster::Entry& entry) {
  const bool passes = (entry.leaving && !entry.stays_last) || entry.stranded;
  const bool draining = entry.drain_ordered || passes || entry.taken_out;
  if (std::exchange(entry.info.draining, draining) != draining) entry.draining_since = now;
  entry.info.drain_passes = passes && !entry.drain_ordered;
  entry.info.resting = entry.taken_out && !passes && !entry.drain_ordered;
}

void update_capacity(Time now, Roster::Entry& edge) {
  const std::uint32_t whole = edge.stated_capacity > 0 ? edge.stated_capacity : kUsualEdgeViewers;
  edge.info.capacity = edge.ailment.phase(now) == Ailment::Phase::kProbation
                           ? std::max(whole / kProbationOneIn, 1U)
                           : edge.stated_capacity;
}

void learn_order(Roster::Entry& entry, bool drain, std::uint64_t version) {
  if (version < entry.order_version) return;
  if (entry.ordered_this_term) {
    // This term's order is the latest, whatever the clocks of earlier terms said.
    if (version > entry.order_version) entry.order_version = version + 1;
  } else if (version > entry.order_version || !entry.drain_settled) {
    entry.drain_ordered = drain;
    entry.order_version = version;
  }
}

}  // namespace

// An earlier report may have been made before the node, or those who send it work, had the order.
bool Roster::Entry::drained() const {
  return alive && info.draining && used == 0 && last_report > draining_since + kSuspectAfter;
}

bool is_heard(Time now, const Roster::Entry& entry) {
  return entry.link != 0 && now - entry.last_heard <= kSuspectAfter;
}

std::uint32_t Roster::Entry::capacity() const { return capacity_of(room, info.capacity); }

void Roster::expect(Time now, const NodeInfo& node) {
  Entry& entry = entries_[node.name];
  if (entry.alive) return;
  entry.info = node;
  entry.alive = true;
  entry.last_heard = now;
  entry.deadline = now + control::kTimeToFindDirector;
  entry.redial_due = kNever;
}

void Roster::recall(Time now, const NodeInfo& node, std::uint64_t order_version, bool left,
                    std::uint32_t room, const Ailment::Record& ailment) {
  Entry& entry =
      entries_.try_emplace(node.name, Entry{.info = node, .last_heard = now}).first->second;
  learn_order(entry, node.draining, order_version);
  if (entry.recorded_room == 0) entry.recorded_room = room;
  entry.ailment.recall(now, ailment);
  if (entry.link == 0 && left) entry.leaving = true;
  if (entry.link != 0) update_draining(now, entry);
}

std::map<NodeName, NodeInfo> Roster::record() const {
  std::map<NodeName, NodeInfo> nodes;
  for (const auto& [name, entry] : entries_) {
    NodeInfo& node = nodes[name] = entry.info;
    node.forget_passing_marks();
    node.draining = entry.drain_ordered;
    node.resting = false;
    if (entry.process != 0) node.capacity = entry.stated_capacity;
  }
  return nodes;
}

bool Roster::expects(const NodeName& name) const {
  const auto found = entries_.find(name);
  return found != entries_.end() && found->second.alive && found->second.link == 0;
}

bool Roster::is_name_taken(Time now, const NodeInfo& node, std::uint64_t process) const {
  const auto found = entries_.find(node.name);
  if (found == entries_.end() || found->second.link == 0) return false;
  const Entry& holder = found->second;
  // A machine that lost its power leaves a link behind, which is silent.
  return holder.info.address != node.address ||
         (holder.process != process && now - holder.last_heard <= kSuspectAfter);
}

LinkId Roster::join(Time now, const NodeInfo& node, LinkId link, std::optional<bool> drain_ordered,
                    std::uint64_t order_version, std::uint64_t process) {
  Entry& entry = entries_[node.name];
  if (std::exchange(entry.lost_with_most, false) && entry.process == process) {
    entry.others_due = now + control::kTimeToFindDirector;
  }
  if (!entry.alive)
    spdlog::info("{} {} is up at {}", role_name(node.role), node.name, node.address);
  // Other nodes carry what it last reported.
  if (!entry.alive || entry.process != process) entry.booked = 0;
  if (entry.process != 0 && entry.process != process && !entry.leaving)
    entry.ailment.note_crash(now);
  entry.info = node;
  entry.stated_capacity = node.capacity;
  entry.alive = true;
  if (std::exchange(entry.process, process) != process) {
    entry.impairment = Impairment::kNone;
    entry.unfit_since = kNever;
    entry.reach_changed = now;
    // A new process counts from 0, and gets what the last had left.
    if (entry.allowance)
      entry.allowance->newcomers -= std::min(entry.newcomers, entry.allowance->newcomers);
    entry.newcomers = 0;
  }
  if (drain_ordered) {
    learn_order(entry, *drain_ordered, order_version);
    entry.drain_settled = true;
  }
  hear(now, node.name, false);
  return std::exchange(entry.link, link);
}

bool Roster::awaits_others(Time now, const Entry& entry) const {
  return now < entry.others_due && std::ranges::any_of(entries_, [](const auto& named) {
           return named.second.lost_with_most;
         });
}

void Roster::hear(Time now, const NodeName& name, bool leaving) {
  Entry& entry = entries_.at(name);
  entry.last_heard = now;
  entry.deadline = now + control::kSilenceLimit;
  entry.redial_due = kNever;
  entry.leaving = leaving;
  update_draining(now, entry);
}

void Roster::note_load(Time now, const NodeName& name, const NodeLoad& load) {
  Entry& entry = entries_.at(name);
  entry.used = load.used;
  entry.held_up = load.held_up;
  entry.room = load.room;
  entry.booked = load.booked_share();
  entry.tightest = load.tightest;
  entry.resources = load.resources;
  if (std::exchange(entry.shards_reached, load.shards_reached) != load.shards_reached)
    entry.reach_changed = now;
  // Those whom it took before this director heard it are in no estimate.
  if (entry.use.machine != 0 && load.newcomers > entry.newcomers)
    entry.uncounted_newcomers += load.newcomers - entry.newcomers;
  if (load.use.machine != 0) {
    entry.use = load.use;
    entry.steering = load.steering;
    entry.unfed = load.unfed;
    entry.newcomers = load.newcomers;
  }
  entry.last_report = now;
  if (load.used > 0 || entry.info.role == NodeRole::kStore) entry.ailment.note_load(now);
  if (load.strained) entry.ailment.note_strain(now);
  if (load.slow_disk) entry.ailment.note_slow_disk(now);
}

void Roster::note_condition(Time now, const NodeName& name, const Condition& condition) {
  Entry& entry = entries_.at(name);
  const bool ready = condition.obstacle.empty() || condition.obstacle == kDrainingObstacle;
  entry.has_lectures = condition.has_lectures == true;
  any_has_lectures_ = any_has_lectures_ || entry.has_lectures;
  entry.bare = condition.has_lectures == false && any_has_lectures_;
  entry.impairment = !ready                            ? Impairment::kUnready
                     : condition.keyless || entry.bare ? Impairment::kUnfit
                     : condition.locks_out             ? Impairment::kLocksOut
                     : condition.trouble.empty()       ? Impairment::kNone
                                                       : Impairment::kSome;
  entry.unfit_since =
      entry.impairment < Impairment::kUnfit ? kNever : std::min(entry.unfit_since, now);
}

// With no peer to compare it with, a node's machine cannot be told from the way to its zone.
void Roster::note_silence(Time now, const NodeName& name, Duration length, Silence::Extent extent) {
  Entry& entry = entries_.at(name);
  const bool has_peer = std::ranges::any_of(
      entries_, [&](const auto& named) { return is_witness(named.second, entry); });
  entry.ailment.note_silence(now, length, has_peer && extent >= Silence::Extent::kMany,
                             extent == Silence::Extent::kAll);
}

void Roster::note_order_heard(const NodeName& name, std::uint64_t version) {
  entries_.at(name).order_version_heard = version;
}

Roster::Impairment Roster::best_of(Time now, NodeRole role, const Entry* except) const {
  Impairment best = Impairment::kUnready;
  for (const auto& [name, peer] : entries_) {
    if (&peer == except || peer.info.role != role) continue;
    if (is_heard(now, peer) && !peer.info.draining) best = std::min(best, peer.impairment);
  }
  return best;
}

std::uint32_t Roster::count_heard(Time now) const {
  return static_cast<std::uint32_t>(std::ranges::count_if(
      entries_, [now](const auto& named) { return is_heard(now, named.second); }));
}

void Roster::review_fitness(Time now) {
  std::map<NodeRole, Impairment> best;
  any_has_lectures_ = false;
  for (auto& [name, entry] : entries_) {
    any_has_lectures_ = any_has_lectures_ || (entry.alive && entry.has_lectures);
    const NodeRole role = entry.info.role;
    const bool unfit = entry.unfit_since <= now - kPassOverAfter;
    if (unfit && !best.contains(role)) best[role] = best_of(now, role);
    entry.passed_over = unfit && best.at(role) < entry.impairment;
  }
}

// If every edge is told to stop, each would end by closing on its viewers. So the map shows one as
// staying until another is back, or it is full. That is the one whose turn comes last if they must
// take turns after all (Member::drain_share).
void Roster::choose_last_to_leave(Time now) {
  std::vector<Entry*> leaving;
  bool any_stays = false;
  for (auto& [name, entry] : entries_) {
    if (entry.info.role != NodeRole::kEdge || !entry.alive || entry.drain_ordered ||
        entry.taken_out)
      continue;
    if (entry.leaving && entry.link != 0) leaving.push_back(&entry);
    any_stays = any_stays || (!entry.leaving && !entry.stranded);
  }
  const bool needed = !any_stays && !leaving.empty() && !leaving.back()->info.full &&
                      (leaving.size() > 1 || leaving.back()->stays_last);
  for (auto& [name, entry] : entries_) {
    const bool last = needed && &entry == leaving.back();
    if (std::exchange(entry.stays_last, last) != last) update_draining(now, entry);
  }
}

void Roster::record_rooms(Time now) {
  const bool due = now >= next_record_of_rooms_;
  if (due) next_record_of_rooms_ = now + kRecordRoomsEvery;
  for (auto& [name, entry] : entries_) {
    if (entry.room == 0 || (!due && entry.recorded_room != 0)) continue;
    if (std::abs(entry.common_room - entry.recorded_room) > kRoomChangeToRecord * entry.common_room)
      entry.recorded_room = std::llround(std::min<double>(entry.common_room, UINT32_MAX));
  }
}

void Roster::review_levels(Time now, double reserve_nodes) {
  const Resources viewer = mean_viewer(entries_);
  for (auto& [name, entry] : entries_) entry.common_room = room_for(viewer, entry);
  record_rooms(now);
  review_zone_levels(now, entries_, NodeRole::kStream);
  const bool zone_reserve = review_zone_levels(now, entries_, NodeRole::kEdge);
  std::vector<Holding> pool;
  for (const auto& [name, entry] : entries_) {
    if (entry.info.role != NodeRole::kEdge || entry.room == 0) continue;
    const double weight = entry.common_room / entry.room;
    if (entry.alive) {
      pool.push_back({entry.used * weight, entry.backs_reserve() ? entry.common_room : 0.0});
    } else if (now - entry.last_heard < promise::kRecovery && !zone_reserve) {
      // A zone's reserve would hold these already.
      pool.push_back({.used = entry.victims * weight});
    }
  }
  // An edge that has only just started has not stated its room yet, and may be the only one left.
  const std::vector<Holding> equals(
      std::ranges::count_if(pool, [](const Holding& edge) { return edge.room > 0; }), {.room = 1});
  // One that has not yet measured its room may look far larger than its equals for a moment.
  const double risen =
      newcomer_level_ + kLevelRisesPerSecond * to_seconds(now - std::exchange(last_review_, now));
  newcomer_level_ = equals.empty()
                        ? 1
                        : std::min(convoy::newcomer_level(pool, reserve_nodes),
                                   std::max(convoy::newcomer_level(equals, reserve_nodes), risen));
}

void Roster::review_room(Time now, double reserve_nodes) {
  choose_last_to_leave(now);
  review_fitness(now);
  review_levels(now, reserve_nodes);
  for (auto& [name, entry] : entries_) {
    NodeInfo& node = entry.info;
    if (node.role != NodeRole::kEdge) continue;
    const auto reaches = [used = entry.used](bool did, double limit) {
      return used >= (did ? kFullUntil : kFullFrom) * limit;
    };
    const double limit = std::min(newcomer_level_ * entry.room, zone_limit(entry));
    node.spent = entry.room > 0 && reaches(node.spent, entry.room);
    node.full = (entry.room > 0 && reaches(node.full, limit)) ||
                (node.capacity > 0 && reaches(node.full, node.capacity)) ||
                has_spent_allowance(entry) || network_fails_;
    if (entry.passed_over) node.full = node.spent = true;
  }
}

void Roster::review_machines(Time now, MachineBudgets& budgets, double reserve_nodes) {
  budgets.review(now, entries_, reserve_nodes);
}

void Roster::review_slots(double reserve_nodes) {
  std::vector<Holding> pool;
  double edges = 0;
  double outside_zone_reserve = 0;
  for (const auto& [name, entry] : entries_) {
    if (entry.info.role == NodeRole::kEdge && entry.takes_load()) ++edges;
    if (entry.info.role != NodeRole::kStream || !entry.backs_reserve()) continue;
    pool.push_back({static_cast<double>(entry.used), static_cast<double>(entry.capacity())});
    outside_zone_reserve += std::max(entry.zone_level * entry.capacity() - entry.used, 0.0);
  }
  const double level = convoy::newcomer_level(pool, reserve_nodes);
  double free = 0;
  for (const Holding& server : pool) free += std::max(level * server.room - server.used, 0.0);
  free = std::min(free, outside_zone_reserve);
  // Slots come and go by the second, so a shortage ends only at twice the mark.
  short_of_slots_ = !pool.empty() && free < (short_of_slots_ ? 2 : 1) * edges * kFramesPerSecond;
}

void Roster::review_shares() {
  std::vector<Entry*> edges;
  std::vector<Holding> holdings;
  std::vector<ZoneName> zones;
  for (auto& [name, entry] : entries_) {
    if (entry.info.role != NodeRole::kEdge || !entry.takes_load()) continue;
    edges.push_back(&entry);
    zones.push_back(entry.info.zone);
    holdings.push_back(share::holding(entry.used, entry.capacity()));
  }
  const std::vector<double> shares = share::within_zones(holdings, zones, short_of_slots_);
  for (std::size_t edge = 0; edge < edges.size(); ++edge) {
    Entry& entry = *edges[edge];
    invariant(shares[edge] > 0, "every edge that takes viewers has a share");
    const auto mark = [&](double in_shares) {
      return static_cast<std::uint32_t>(
          std::max(in_shares * shares[edge], share::harmless(holdings[edge])));
    };
    entry.crowded_from = mark(share::kMost) + 1;
    entry.info.heavy =
        entry.used > share::kHeavy * shares[edge] * (entry.info.heavy ? kFullFrom : 1);
    entry.info.crowded = entry.used > mark(share::kCrowded);
    entry.surplus =
        entry.info.crowded ? entry.used - mark((share::kHeavy + share::kCrowded) / 2) : 0;
  }
}

void Roster::hold_moves_to_expected() {
  for (auto& [name, entry] : entries_) {
    if (entry.info.role == NodeRole::kEdge && expects(name)) entry.info.crowded = true;
  }
}

void Roster::lose_link(Time now, const NodeName& name) {
  Entry& entry = entries_.at(name);
  entry.link = 0;
  entry.redial_due = now + kTimeToRedial;
}

std::optional<std::string> Roster::order_drain(Time now, const NodeName& name, bool drain,
                                               Duration clock) {
  const auto found = entries_.find(name);
  if (found == entries_.end()) return "no node has that name";
  Entry& entry = found->second;
  const NodeRole role = entry.info.role;
  if (role != NodeRole::kEdge && role != NodeRole::kStream) {
    return "only edges and stream servers carry load that can be drained";
  }
  if (entry.ordered_this_term && entry.drain_ordered == drain) return std::nullopt;
  // Its load must go to a node that is ready, and no worse off.
  const Impairment worst =
      entry.alive ? std::min(entry.impairment, Impairment::kUnfit) : Impairment::kUnfit;
  if (drain && best_of(now, role, &entry) > worst)
    return "no other node of its role could take its load";
  const auto could_save_as_well = [&](const auto& named) {
    const Entry& peer = named.second;
    return &peer != &entry && peer.info.role == role && is_heard(now, peer) &&
           !peer.info.draining && (entry.shards_reached & ~peer.shards_reached) == 0;
  };
  if (drain && is_heard(now, entry) && std::ranges::none_of(entries_, could_save_as_well))
    return "no other edge reaches all of the position store that it does";
  spdlog::info("an operator {} {}", drain ? "drains" : "undrains", name);
  entry.drain_ordered = drain;
  entry.ordered_this_term = true;
  entry.order_version =
      std::max<std::uint64_t>(entry.order_version + 1, std::max(clock, Duration{}).count());
  update_draining(now, entry);
  return std::nullopt;
}

bool Roster::forget(const NodeName& name) {
  if (entries_.contains(name) && entries_.at(name).alive) return false;
  if (entries_.erase(name) != 0) spdlog::info("an operator retires {}", name);
  return true;
}

std::vector<LinkId> Roster::strand(Time now, const std::set<NodeName>& edges) {
  std::vector<LinkId> links;
  for (auto& [name, entry] : entries_) {
    if (entry.stranded == edges.contains(name)) continue;
    entry.stranded = !entry.stranded;
    if (entry.stranded) spdlog::warn("edge {} is cut off from the position store: draining", name);
    update_draining(now, entry);
    if (entry.link != 0) links.push_back(entry.link);
  }
  return links;
}

std::vector<LinkId> Roster::review_ailments(Time now, double reserve_nodes) {
  const std::set<NodeName> out = triage(now, entries_, reserve_nodes);
  network_fails_ = does_network_fail(now, entries_);
  std::vector<LinkId> links;
  for (auto& [name, entry] : entries_) {
    if (entry.info.role == NodeRole::kEdge && entry.link != 0) update_capacity(now, entry);
    if (entry.taken_out == out.contains(name)) continue;
    entry.taken_out = !entry.taken_out;
    spdlog::info("{} is {}", name, entry.taken_out ? "taken out" : "let back in");
    if (entry.link == 0) continue;
    update_draining(now, entry);
    links.push_back(entry.link);
  }
  return links;
}

bool Roster::is_cut_off(Time now) const {
  std::size_t alive = 0;
  std::size_t suspects = 0;
  for (const auto& [name, entry] : entries_) {
    if (!entry.alive) continue;
    ++alive;
    if (!is_heard(now, entry)) ++suspects;
  }
  return suspects >= kLeastCrowdOfSuspects && suspects * 2 > alive;
}

// As most of the edges that it hears say.
bool Roster::is_severed(Time now) const {
  int lead = 0;
  for (const auto& [name, entry] : entries_) {
    if (entry.info.role == NodeRole::kEdge && is_heard(now, entry)) lead += entry.severed ? 1 : -1;
  }
  return lead > 0;
}

// Of the zones that have edges, alive or not, it hears none in at least half.
bool Roster::misses_most_zones(Time now) const {
  std::map<std::string_view, bool> heard;
  for (const auto& [name, entry] : entries_) {
    if (entry.info.role == NodeRole::kEdge) heard[entry.info.zone] |= is_heard(now, entry);
  }
  return heard.size() > 1 &&
         2 * std::ranges::count_if(heard, [](const auto& zone) { return !zone.second; }) >=
             std::ssize(heard);
}

std::vector<LinkId> Roster::expire(Time now) {
  if (is_cut_off(now)) {
    cut_off_since_ = std::min(cut_off_since_, now);
    // Once the way is open again, the nodes get as long to come back as under a new director.
    if (now < cut_off_since_ + kCutOffPatience) hold_until_ = now + control::kTimeToFindDirector;
  } else {
    cut_off_since_ = kNever;
  }
  // Students may still reach the other zones, and can be saved only there. So routes must name
  // them.
  if (is_severed(now)) hold_until_ = now + control::kTimeToFindDirector;
  // Silence during the director's own stall proves nothing.
  if (now - std::exchange(last_check_, now) > kSuspectAfter) {
    hold_until_ = std::max(hold_until_, now + control::kSilenceLimit);
  }
  if (now < hold_until_) return {};

  const bool was_alone =
      cut_off_since_ != kNever && std::ranges::none_of(entries_, [now](const auto& named) {
        return named.second.info.role == NodeRole::kEdge && is_heard(now, named.second);
      });
  // A cut may reset links too, and the edges on this side need a second to notice it.
  const bool may_be_severed = misses_most_zones(now);
  std::vector<LinkId> links;
  for (auto& [name, entry] : entries_) {
    const Time due = may_be_severed ? entry.deadline : std::min(entry.deadline, entry.redial_due);
    if (!entry.alive || now < due) continue;
    spdlog::log(entry.leaving ? spdlog::level::info : spdlog::level::warn, "{} {} is down: {}",
                role_name(entry.info.role), name, entry.link == 0 ? "no link" : "silent");
    entry.alive = false;
    entry.lost_with_most = was_alone && !entry.leaving;
    entry.victims = std::exchange(entry.used, 0);
    if (entry.link != 0) links.push_back(std::exchange(entry.link, 0));
  }
  forget_the_long_dead(now);
  return links;
}

void Roster::forget_the_long_dead(Time now) {
  for (auto next = entries_.begin(); next != entries_.end();) {
    Entry& entry = next->second;
    // A node that has missed an undrain would bring the drain back from its disk.
    const bool due = !entry.alive && !entry.drain_ordered &&
                     entry.order_version_heard == entry.order_version &&
                     now - std::max(entry.last_heard, entry.reprieved) > kForgetAfter;
    if (due) entry.reprieved = now;
    // Were a lost zone forgotten, the others would begin to cover a second.
    next = due && !is_zone_lost(entries_, entry.info) ? entries_.erase(next) : std::next(next);
  }
}

MapDelta Roster::changes_to(const ClusterMap& map) const {
  MapDelta delta;
  for (const auto& [name, entry] : entries_) {
    const auto shown = map.nodes.find(name);
    if (entry.alive && (shown == map.nodes.end() || shown->second != entry.info)) {
      delta.nodes[name] = entry.info;
    } else if (!entry.alive && shown != map.nodes.end()) {
      delta.nodes[name] = std::nullopt;
    }
  }
  return delta;
}

}  // namespace convoy
