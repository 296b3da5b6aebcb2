#include "roles/store/replica.h"

#include <spdlog/spdlog.h>

#include "base/core/invariant.h"
#include "roles/store/planted_bugs.h"

namespace convoy::store {
namespace {

constexpr Duration kPatience = 3s;
constexpr Duration kContactPeriod = 1s;
// A node need not be able to reach its own address.
constexpr Duration kTimeToCheckAddress = 200ms;
// In contact periods.
constexpr int kRoundsOfAHungDisk = 2;
constexpr int kRoundsOfAnAbandonedVote = 2;
constexpr Slot kSlotsPerPiece = kSlots / 8;

}  // namespace

const char* name_of(Phase phase) {
  constexpr std::array kNames{"seeking the layout", "spare", "catching up", "serving",
                              "disk failed"};
  return kNames.at(static_cast<std::size_t>(phase));
}

Replica::Replica(Network& network, Disk& disk, ReplicaSettings settings, std::uint64_t entropy)
    : network_(network),
      disk_(disk),
      settings_(std::move(settings)),
      random_(entropy),
      keeper_(disk, settings_.self, [this](Time now, bool saved) { on_saved(now, saved); }),
      retention_(disk, settings_.retention),
      caller_(
          network, keeper_.layout(), [this](Time now, const Layout& newer) { hear_of(now, newer); },
          kPatience),
      surroundings_{caller_,
                    disk,
                    settings_.pull,
                    [this](Time now) { on_disk_error(now); },
                    stats_,
                    [this](const pb::Reply& reply) {
                      hear_retention(reply);
                      check_incarnation(reply);
                    }},
      vote_(caller_, keeper_.layout(), static_cast<std::uint32_t>(random_())) {}

ReplicaStats Replica::stats() const {
  ReplicaStats stats = stats_;
  stats.phase = reported_phase();
  stats.layout_number = layout().number;
  const std::optional<Seat> seat = layout().seat_of(settings_.self);
  if (seat && !layout().is_joining(*seat)) stats.shard = seat->shard + 1;
  stats.shards = layout().shards.size();
  return stats;
}

Phase Replica::phase() const {
  if (disk_failed_) return Phase::kDiskFailed;
  if (!layout().known()) return Phase::kSeekingLayout;
  if (!seat_) return layout().seat_of(settings_.self) ? Phase::kCatchingUp : Phase::kSpare;
  return caught_up_ ? Phase::kServing : Phase::kCatchingUp;
}

// A disk that hangs has lost nothing, so the replica keeps its seat and is back once it answers.
Phase Replica::reported_phase() const {
  const bool hung = phase() == Phase::kServing && rounds_of_chores_ >= kRoundsOfAHungDisk;
  return hung ? Phase::kDiskFailed : phase();
}

Time Replica::poll(Time now) {
  if (keeper_.is_new()) join_store(now);
  if (layout_seen_ != layout().number && !disk_failed_) take_seat(now);
  if (now >= next_contact_) keep_in_touch(now);
  if (seat_ && now >= next_search_) look_for_members(now);
  const Time next = seat_ ? std::min(advance_peers(now, *seat_), next_search_) : kNever;
  return std::min({caller_.poll(now), next_contact_, next});
}

void Replica::on_saved(Time now, bool saved) {
  if (!saved) return on_disk_error(now);
  if (layout_seen_ != layout().number && !disk_failed_) take_seat(now);
}

void Replica::on_disk_error(Time now) {
  ++stats_.disk_errors;
  if (disk_failed_) return;
  spdlog::error("store: the disk failed; this replica is out of quorums until it takes writes");
  disk_failed_ = true;
  leave_seat();
  next_contact_ = now + kContactPeriod;
}

void Replica::leave_seat() {
  seat_.reset();
  peers_ = {};
  layout_seen_ = 0;
}

void Replica::take_seat(Time now) {
  invariant(!disk_failed_, "a replica takes a seat only with a working disk");
  if (keeper_.notice_salvage()) ++stats_.salvages;
  layout_seen_ = layout().number;
  const std::optional<Seat> seat = layout().seat_of(settings_.self);
  caller_.set_recruiting(seat && !layout().is_joining(*seat));
  if (!seat) {
    spdlog::info("store: layout {} does not list {}: a spare", layout_seen_, settings_.self);
    seat_.reset();
    peers_ = {};
    return;
  }
  spdlog::info("store: layout {}, shard {} of {}", layout_seen_, seat->shard + 1,
               layout().addresses().size() / kReplicas);
  if (seat != seat_ || layout().at(*seat) != member_) {
    if (layout().at(*seat) != member_) retention_.forget_agreement();
    seat_ = seat;
    member_ = layout().at(*seat);
    incarnation_ = random_();
    peers_ = {};
    caught_up_ = false;
    seated_at_ = now;
    next_sweep_ = incarnation_ % kSlots;
    next_complaint_ = now + kComplaintPeriod;
    first_hello_ = now + kTimeToCheckAddress;
    check_address(now);
  }
  const auto own_changes = std::make_shared<OwnChanges>(surroundings_);
  for (std::size_t index = 0; index < kReplicas; ++index) {
    const Member& member = layout().at({seat->shard, index});
    if (index == seat->index || (peers_[index] && peers_[index]->member() == member)) continue;
    peers_[index] = std::make_shared<Peer>(
        surroundings_, keeper_, Peer::Self{seat->index, incarnation_}, index, member, random_(),
        std::make_shared<Follower>(surroundings_, keeper_, member.address,
                                   ranges_to_compare(*seat, index), keeper_.cursor(member_, index),
                                   own_changes));
  }
}

// A machine whose address has gone to another can still dial out, and would displace its successor.
void Replica::check_address(Time now) {
  const auto done = [this, asked_as = incarnation_](Time then, const pb::Reply* reply) {
    if (asked_as != incarnation_) return;
    const bool taken = reply != nullptr && reply->incarnation() != incarnation_;
    if (taken && first_hello_ != kNever) {
      spdlog::error("store: another process answers at {}, so this one stays out", settings_.self);
    }
    first_hello_ = taken ? kNever : std::min(first_hello_, then);
  };
  caller_.call(now, settings_.self, caller_.encode({}), done);
}

// If it was displaced all the same, the other process may have voted. So this is a new start.
void Replica::check_incarnation(const pb::Reply& reply) {
  if (!seat_ || reply.crash_vector_size() != kReplicas ||
      reply.crash_vector(static_cast<int>(seat_->index)) == incarnation_) {
    return;
  }
  spdlog::warn("store: another process has told {} that it is {}", reply.address(), settings_.self);
  leave_seat();
}

std::vector<KeyRange> Replica::ranges_to_compare(Seat own, std::size_t index) const {
  std::vector<KeyRange> ranges = layout().ranges_held(own.shard, kSlotsPerPiece);
  // The two pulls start from opposite ends, so that what one fetches the other finds in place.
  if (index == (own.index + 1) % kReplicas) std::ranges::reverse(ranges);
  return ranges;
}

Time Replica::advance_peers(Time now, Seat own) {
  if (now < first_hello_) return first_hello_;
  const bool scrub = caught_up_ && now >= next_scrub_;
  if (scrub) next_scrub_ = now + settings_.scrub_period;
  const bool complain = !caught_up_ && now >= next_complaint_;
  if (complain) next_complaint_ = now + kComplaintPeriod;
  bool behind = false;
  Time next = kNever;
  for (std::size_t index = 0; index < kReplicas; ++index) {
    if (!peers_[index]) continue;
    Peer& peer = *peers_[index];
    if (scrub) peer.scrub(ranges_to_compare(own, index));
    next = std::min(next, peer.advance(now, caught_up_));
    if (peer.follower().level() || planted(Bug::kSkipCatchUp)) continue;
    behind = true;
    if (complain) {
      spdlog::info("store: catching up from {}: {:.0f}%", peer.member().address,
                   100 * peer.follower().share_done());
    }
  }
  if (caught_up_ || behind || keeper_.saving()) return next;
  invariant(std::ranges::count(peers_, nullptr) == 1, "a replica has caught up from both peers");
  caught_up_ = true;
  ++stats_.catch_ups;
  // Spread out, so that replicas that started together do not scrub together.
  next_scrub_ = now + settings_.scrub_period / 2 +
                Duration(random_() % static_cast<std::uint64_t>(settings_.scrub_period.count()));
  keeper_.note_served_as(member_);
  spdlog::info("store: serving, caught up in {:.1f} s", to_seconds(now - seated_at_));
  save_cursors();
  return next;
}

void Replica::save_cursors() {
  std::vector<std::pair<std::weak_ptr<Peer>, Mark>> moved;
  for (std::size_t index = 0; index < kReplicas; ++index) {
    const auto cursor = peers_[index] ? peers_[index]->follower().cursor() : std::nullopt;
    if (cursor && keeper_.set_cursor(member_, index, *cursor))
      moved.emplace_back(peers_[index], *cursor);
  }
  if (moved.empty()) return;
  keeper_.save([moved](bool saved) {
    for (const auto& [weak, cursor] : moved) {
      if (const auto peer = weak.lock(); peer && saved) peer->follower().note_saved(cursor);
    }
  });
}

void Replica::tidy_disk() {
  if (chores_ > 0) return;
  const auto done = [this](Time now, bool saved) {
    --chores_;
    if (!saved) on_disk_error(now);
  };
  std::uint64_t needed = std::numeric_limits<std::uint64_t>::max();
  for (const auto& peer : peers_) {
    if (peer) needed = std::min(needed, peer->needs_changes_from);
  }
  ++chores_;
  disk_.forget_changes(needed, done);
  // A slot a second, so each is swept about once an hour.
  ++chores_;
  disk_.sweep(next_sweep_++ % kSlots, done);
}

void Replica::hear_retention(const pb::Reply& reply) {
  const std::optional<Seat> peer = layout().seat_of(reply.address());
  if (seat_ && peer && peer->shard == seat_->shard && peer->index != seat_->index) {
    keeper_.note_first_day_kept(
        retention_.hear(seat_->index, peer->index, reply, keeper_.first_day_kept()));
  }
}

void Replica::keep_in_touch(Time now) {
  next_contact_ = now + kContactPeriod;
  if (disk_failed_) {
    if (std::exchange(probing_disk_, true)) return;
    return keeper_.reopen([this](bool saved) {
      probing_disk_ = false;
      disk_failed_ = !saved;
      if (saved) spdlog::info("store: the disk takes writes again");
    });
  }
  if (!layout().known()) return seek_layout(now);
  rounds_of_chores_ = chores_ > 0 ? rounds_of_chores_ + 1 : 0;
  if (rounds_of_chores_ == kRoundsOfAHungDisk) spdlog::error("store: the disk does not answer");
  if (first_hello_ == kNever) check_address(now);
  finish_vote(now);
  if (phase() == Phase::kServing && !keeper_.saving()) save_cursors();
  if (layout_seen_ == layout().number) tidy_disk();
  for (const Address& address : layout().addresses()) {
    if (address != settings_.self) caller_.greet(now, address);
  }
}

// A member may return with an empty disk, and with a config that does not name this shard.
void Replica::look_for_members(Time now) {
  next_search_ = now + kSeekPeriod;
  for (const Shard& shard : layout().shards) {
    for (const Member& member : shard) {
      if (member == member_) continue;
      if (!caller_.is_linked(member.address)) caller_.greet(now, member.address);
      caller_.insist(now, member.address);
    }
  }
}

// An interrupted command's proposal may have been agreed, so it cannot be dropped. Left alone, it
// would take effect with the next command, when the shard may no longer be able to afford it.
void Replica::finish_vote(Time now) {
  const Layout accepted = keeper_.accepted();
  rounds_undecided_ = accepted.known() && phase() == Phase::kServing ? rounds_undecided_ + 1 : 0;
  if (rounds_undecided_ < kRoundsOfAnAbandonedVote || std::exchange(voting_, true)) return;
  vote_.outbid(keeper_.promised_ballot());
  vote_.hold(now, accepted, [this](Time, const LayoutVote::Result& result) {
    voting_ = false;
    rounds_undecided_ = 0;
    if (result.agreed) keeper_.adopt(result.proposed);
  });
}

}  // namespace convoy::store
