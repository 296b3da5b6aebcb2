#include "roles/store/replica.h"

#include <spdlog/spdlog.h>

#include "base/core/complaints.h"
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
  constexpr std::array kNames{"empty, awaits its store or `convoy positions found`",
                              "spare",
                              "catching up",
                              "serving",
                              "disk failed",
                              "awaiting raise-format"};
  return kNames.at(static_cast<std::size_t>(phase));
}

Replica::Replica(Network& network, Disk& disk, ReplicaSettings settings, std::uint64_t entropy)
    : network_(network),
      disk_(disk),
      settings_(std::move(settings)),
      random_(entropy),
      keeper_(disk, settings_.self, [this](Time now, bool saved) { on_saved(now, saved); }),
      retention_(disk, settings_.retention, keeper_.passed_time()),
      caller_(
          network, keeper_.layout(), [this](Time now, const Layout& newer) { hear_of(now, newer); },
          kPatience),
      surroundings_{caller_,        disk,
                    settings_.pull, [this](Time now) { on_disk_error(now); },
                    stats_,         std::bind_front(&Replica::hear_peer, this)},
      vote_(caller_, keeper_.layout(), static_cast<std::uint32_t>(random_())) {}

ReplicaStats Replica::stats() const {
  ReplicaStats stats = stats_;
  stats.phase = reported_phase();
  stats.layout_number = layout().number;
  const std::optional<Seat> seat = layout().seat_of(settings_.self);
  if (seat && !layout().is_joining(*seat) && layout().at(*seat).role != Role::kLearner) {
    stats.shard = seat->shard + 1;
    stats.voters = voters_of(layout().shard_of(*seat)).count();
    stats.newcomer = layout().at(*seat).role == Role::kNewcomer;
  }
  stats.files_checked = seat_ && files_checked_;
  stats.shards = layout().shards.size();
  return stats;
}

Phase Replica::phase() const {
  if (disk_failed_) return Phase::kDiskFailed;
  if (!layout().known()) return Phase::kSeekingLayout;
  if (!seat_ && !layout().seat_of(settings_.self)) return Phase::kSpare;
  if (!seat_) return disk_.awaits_format() ? Phase::kAwaitingFormat : Phase::kCatchingUp;
  return caught_up_ ? Phase::kServing : Phase::kCatchingUp;
}

// A disk that hangs has lost nothing, so the replica keeps its seat and is back once it answers.
Phase Replica::reported_phase() const {
  const bool hung = phase() == Phase::kServing && rounds_of_chores_ >= kRoundsOfAHungDisk;
  return hung ? Phase::kDiskFailed : phase();
}

void Replica::keep_time() {
  retention_.read_clocks();
  if (disk_failed_ || !layout().known()) return;
  if (const auto time = retention_.time_to_store(keeper_.passed_time()))
    keeper_.note_passed_time(*time);
}

Time Replica::poll(Time now) {
  keep_time();
  if (!seat_ && !peers_.empty()) leave_seat();
  if (keeper_.is_new()) join_store(now);
  if (phase() != Phase::kServing) network_.hurry();
  if (layout_seen_ != layout().number && !disk_failed_) take_seat(now);
  // First, or a probe that has only just left would pass for one that does not get through.
  if (seat_ && now >= next_search_) look_for_members(now, *seat_);
  if (now >= next_contact_) keep_in_touch(now);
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
  seat_.reset();
  next_contact_ = now + kContactPeriod;
}

void Replica::leave_seat() {
  seat_.reset();
  peers_.clear();
  scrub_.reset();
  checking_ = {};
  own_changes_ = {};
  layout_seen_ = 0;
}

void Replica::take_seat(Time now) {
  invariant(!disk_failed_, "a replica takes a seat only with a working disk");
  if (disk_.awaits_format()) return;
  if (keeper_.notice_salvage()) ++stats_.salvages;
  const std::optional<Seat> seat = layout().seat_of(settings_.self);
  // A learner lacks the last writes that were made without it, so to vote it catches up anew.
  const bool promoted =
      seat && member_.role == Role::kLearner && layout().at(*seat).role != Role::kLearner;
  if (!seat || seat != seat_ || layout().at(*seat) != member_ ||
      (promoted && !planted(Bug::kTrustNewcomers))) {
    leave_seat();
  }
  layout_seen_ = layout().number;
  caller_.set_recruiting(seat && !layout().is_joining(*seat));
  if (!seat) {
    return spdlog::info("store: layout {} does not list {}: a spare", layout_seen_, settings_.self);
  }
  spdlog::info("store: layout {}, shard {}", layout_seen_, seat->shard + 1);
  if (!seat_) {
    if (layout().at(*seat) != member_) retention_.forget_agreement();
    seat_ = seat;
    may_hold_positions_ = true;
    incarnation_ = random_();
    caught_up_ = files_checked_ = false;
    seated_at_ = now;
    next_sweep_ = incarnation_ % kSlots;
    next_complaint_ = now + kComplaintPeriod;
    first_hello_ = now + kTimeToCheckAddress;
    check_address(now);
    checking_ = check_files(now);
    own_changes_.loading = own_changes_.load(now, surroundings_);
  }
  member_ = layout().at(*seat);
  peers_.resize(layout().shard_of(*seat).size());
  for (std::size_t index = 0; index < peers_.size(); ++index) {
    const Member& member = layout().at({seat->shard, index});
    if (index == seat->index || (peers_[index] && peers_[index]->peer().member == member)) continue;
    peers_[index] = std::make_shared<Follower>(
        surroundings_, keeper_, Follower::Self{seat->index, incarnation_},
        Follower::Peer{index, member, random_()}, ranges_to_compare(*seat, index),
        keeper_.cursor(member_, index), own_changes_);
  }
}

// Following a log reads no table, so only this shows that the disk still has what it acknowledged.
Task<> Replica::check_files(Time now) {
  for (KeyRange left = all_keys(); !left.empty();) {
    const auto page = co_await called_back<std::optional<Page>>(
        now, [&](auto done) { disk_.scan(left, settings_.pull.log_page_bytes(), done); });
    if (!page) co_return on_disk_error(now);
    left.from = page->end;
  }
  files_checked_ = co_await called_back<bool>(now, [&](auto done) { disk_.verify(done); });
  if (!files_checked_) on_disk_error(now);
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

void Replica::hear_peer(Time now, std::size_t index, const pb::Reply& reply) {
  if (!seat_ || reply.address().empty()) return;
  if (retention_.has_new_clock()) retention_.hear_other_shards(days_of_other_shards(*seat_));
  keeper_.note_first_day_kept(retention_.hear(now, layout().shard_of(*seat_), seat_->index, index,
                                              reply, keeper_.first_day_kept()));
  if (!caught_up_) keeper_.recover_votes(reply);
  // If it was displaced all the same, the other process may have voted. So this is a new start.
  const auto own = static_cast<int>(seat_->index);
  if (reply.crash_vector_size() <= own || reply.crash_vector(own) == incarnation_) return;
  spdlog::warn("store: another process has told {} that it is {}", reply.address(), settings_.self);
  seat_.reset();
}

// A quorum of one of them is enough, as it includes a clock that was not misled.
std::optional<Retention::Days> Replica::days_of_other_shards(Seat own) const {
  Retention::Days days;
  bool known = layout().shards.size() == 1 && !layout().is_joining(own);
  for (std::size_t index = 0; index < layout().shards.size(); ++index) {
    if (index == own.shard) continue;
    const Seats heard = seats_where(layout().shards[index], [&](const Member& member) {
      const Caller::Sighting& seen = caller_.seen(member.address);
      if (seen.store != layout().store) return false;
      days.add(seen.day_proven, seen.latest_day_proven);
      return true;
    });
    known = known || is_quorum(layout().shards[index], heard);
  }
  return known ? std::optional(days) : std::nullopt;
}

std::vector<KeyRange> Replica::ranges_to_compare(Seat own, std::size_t index) const {
  std::vector<KeyRange> ranges = layout().ranges_held(own.shard, kSlotsPerPiece);
  // The pulls start at different places, so that what one fetches the others find in place.
  const std::size_t turn = (index + peers_.size() - own.index - 1) % peers_.size();
  const auto first = static_cast<int>(turn * ranges.size() / (peers_.size() - 1));
  std::ranges::rotate(ranges, ranges.begin() + first);
  return ranges;
}

Time Replica::advance_peers(Time now, Seat own) {
  if (now < first_hello_) return first_hello_;
  if (caught_up_ && now >= next_scrub_) scrub(now, own);
  Time next = kNever;
  for (const auto& peer : peers_) {
    if (peer) next = std::min(next, peer->advance(now, caught_up_));
  }
  if (!caught_up_) catch_up(now, own);
  return next;
}

void Replica::scrub(Time now, Seat own) {
  next_scrub_ = now + settings_.scrub_period;
  if (checking_.await_ready()) checking_ = check_files(now);
  const std::size_t index = (own.index + 1 + random_() % (peers_.size() - 1)) % peers_.size();
  scrub_.emplace(now, surroundings_, peers_[index]->peer().member.address,
                 ranges_to_compare(own, index));
}

Seats Replica::peers_where(bool (Follower::*holds)() const) const {
  Seats seats;
  for (std::size_t seat = 0; seat < peers_.size(); ++seat) {
    seats[seat] = peers_[seat] && std::invoke(holds, *peers_[seat]);
  }
  return seats;
}

// With its own disk lost, an old copy and a replica that missed the shard's growth pass for the
// whole shard. Only the config can show that there are more. Any of those would tell it a newer
// layout.
std::vector<Address> Replica::unheard_newcomers(Seat own) const {
  const std::optional<Seat> configured = settings_.first_layout.seat_of(settings_.self);
  if (!configured || keeper_.is_source_as(member_)) return {};
  std::vector<Address> others = addresses_of(settings_.first_layout.shard_of(*configured));
  if (others.size() <= layout().shard_of(own).size()) return {};
  std::erase_if(others,
                [this](const Address& address) { return layout().seat_of(address).has_value(); });
  const bool heard = std::ranges::any_of(
      others, [this](const Address& address) { return caller_.seen(address).store.has_value(); });
  if (heard && keeper_.is_current(layout().store, layout().number)) return {};
  return others;
}

// A quorum of serving peers has every write, whatever became of the other disks. Failing that it
// must trust peers that restarted too, of which one may have an old disk. That is safe only if its
// own disk is sound. So it waits for each peer that may add something: for as long as that peer
// answers, or for good if its own disk is known to be lost.
void Replica::catch_up(Time now, Seat own) {
  const Shard& shard = layout().shard_of(own);
  const Seats level = peers_where(&Follower::level);
  const Seats serving = peers_where(&Follower::level_with_serving);
  const Seats empty = peers_where(&Follower::peer_never_served);
  // Where no member has ever served, all the disks may be missing, unless it has no keys yet.
  const bool may_start_empty = layout().is_joining(own) || now < may_start_empty_until_;
  if ((empty.count() == shard.size() - 1 && may_start_empty) || planted(Bug::kCopyEmptyPeers)) {
    keeper_.vouch_for(member_);
  }
  const Seats excused = keeper_.is_source_as(member_) ? peers_where(&Follower::is_refused) : empty;
  const Seats awaited = (voters_of(shard) & ~level & ~excused).reset(own.index);
  const bool has_every_vote = is_enough_to_copy(shard, Seats(level).set(own.index), serving);
  const bool enough = is_quorum(shard, serving) || planted(Bug::kSkipCatchUp) ||
                      (awaited.none() && has_every_vote && unheard_newcomers(own).empty());
  if (!enough && now >= next_complaint_) {
    next_complaint_ = now + kComplaintPeriod;
    if (empty.count() == shard.size() - 1) {
      spdlog::warn(
          "store: every disk of this shard is empty: bring them back, or run `convoy positions "
          "accept-loss`");
    }
    if (const std::vector<Address> unheard = unheard_newcomers(own); !unheard.empty()) {
      spdlog::warn("store: by store.shards this shard may have grown, so it waits for one of {}",
                   fmt::join(unheard, ", "));
    }
    for (const auto& peer : peers_) {
      if (!peer || peer->level()) continue;
      spdlog::info("store: catching up from {}: {:.0f}%", peer->peer().member.address,
                   100 * peer->share_done());
    }
  }
  if (!enough) return;
  // Until this is on the disk, a restart would take the disk for a lost one.
  keeper_.note_served_as(member_);
  if (keeper_.saving()) return;
  caught_up_ = true;
  ++stats_.catch_ups;
  // Spread out, so that replicas that started together do not scrub together.
  next_scrub_ = now + settings_.scrub_period / 2 +
                Duration(random_() % static_cast<std::uint64_t>(settings_.scrub_period.count()));
  spdlog::info("store: serving, caught up in {:.1f} s", to_seconds(now - seated_at_));
  save_cursors();
}

void Replica::save_cursors() {
  std::vector<std::pair<std::weak_ptr<Follower>, Mark>> moved;
  for (std::size_t index = 0; index < peers_.size(); ++index) {
    const auto cursor = peers_[index] ? peers_[index]->cursor() : std::nullopt;
    if (cursor && keeper_.set_cursor(member_, index, *cursor))
      moved.emplace_back(peers_[index], *cursor);
  }
  if (moved.empty()) return;
  keeper_.save([moved](bool saved) {
    for (const auto& [weak, cursor] : moved) {
      if (const auto peer = weak.lock(); peer && saved) peer->note_saved(cursor);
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

void Replica::keep_in_touch(Time now) {
  next_contact_ = now + kContactPeriod;
  refuse_hung_scans();
  if (disk_failed_) {
    if (std::exchange(probing_disk_, true)) return;
    return keeper_.reopen([this](bool saved) {
      probing_disk_ = false;
      disk_failed_ = !saved;
      if (saved) spdlog::info("store: the disk takes writes again");
    });
  }
  if (!layout().known()) {
    next_contact_ = now + kSeekPeriod;
    if (seeking_.await_ready()) seeking_ = seek_layout(now);
    return;
  }
  if (disk_.awaits_format() && awaiting_format_.await_ready()) awaiting_format_ = await_format(now);
  if (caught_up_) own_changes_ = {.older = std::move(own_changes_.newer)};
  rounds_of_chores_ = chores_ > 0 ? rounds_of_chores_ + 1 : 0;
  if (rounds_of_chores_ == kRoundsOfAHungDisk) spdlog::error("store: the disk does not answer");
  if (first_hello_ == kNever) check_address(now);
  if (voting_.await_ready()) voting_ = finish_vote(now);
  if (phase() == Phase::kSpare && may_hold_positions_ && seeking_.await_ready())
    seeking_ = empty_once_succeeded(now);
  if (phase() == Phase::kServing && !keeper_.saving()) save_cursors();
  if (layout_seen_ == layout().number) tidy_disk();
  for (const Address& address : layout().addresses()) {
    if (address != settings_.self) caller_.probe(now, address);
  }
}

// A member may return with an empty disk, and with a config that does not name this shard.
void Replica::look_for_members(Time now, Seat own) {
  next_search_ = now + kSeekPeriod;
  for (const Shard& shard : layout().shards) {
    for (const Member& member : shard) {
      if (member == member_) continue;
      if (caller_.seen(member.address).link == 0) caller_.probe(now, member.address);
      caller_.insist(now, member.address);
    }
  }
  for (const Address& address : unheard_newcomers(own)) caller_.probe(now, address);
  // Replaced nodes that return empty become spares, and so lead old configs to this store.
  for (const Member& member : layout().shard_of(own)) {
    const Address& retired = member.replaced;
    if (!retired.empty() && !layout().seat_of(retired) && caller_.seen(retired).link == 0)
      caller_.probe(now, retired);
  }
}

// An interrupted command's proposal may have been agreed, so it cannot be dropped. Left alone, it
// would take effect with the next command, when the shard may no longer be able to afford it.
Task<> Replica::finish_vote(Time now) {
  const Layout accepted = keeper_.accepted();
  rounds_undecided_ = accepted.known() && phase() == Phase::kServing ? rounds_undecided_ + 1 : 0;
  if (rounds_undecided_ < kRoundsOfAnAbandonedVote) co_return;
  vote_.outbid(keeper_.promised_ballot());
  const LayoutVote::Result result = co_await vote_.hold(now, accepted);
  rounds_undecided_ = 0;
  if (result.agreed) keeper_.adopt(result.proposed);
}

}  // namespace convoy::store
