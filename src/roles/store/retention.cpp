#include "roles/store/retention.h"

#include <algorithm>
#include <utility>

#include "roles/store/planted_bugs.h"
#include "roles/store/quorum.h"

namespace convoy::store {
namespace {

// A restart delays expiry by up to this much, beside the time for which the replica was down.
constexpr Duration kStoringPeriod = 10min;
// For how long a clock's jump must stand where only facts expire.
constexpr Day kDaysOfTrialForFacts = 30;

Day day_at(Duration wall) { return static_cast<Day>(wall / 24h); }

Day days_of_trial(Day days) { return days == 0 ? kDaysOfTrialForFacts : days; }

PacedClock paced_clock(Day days, PacedClock::Memory memory) {
  return {days_of_trial(days) * 24h, memory};
}

}  // namespace

Retention::Retention(Disk& disk, RetentionSettings settings, const pb::PassedTime& stored)
    : disk_(disk),
      settings_(std::move(settings)),
      paced_(paced_clock(settings_.days, {Duration(stored.proven()), Duration(stored.claimed()),
                                          Duration(stored.stood())})),
      vouched_(stored.latest_day() != 0),
      latest_proven_(static_cast<Day>(stored.latest_day())),
      days_behind_(static_cast<Day>(stored.days_behind())) {
  read_clocks();
}

void Retention::read_clocks() {
  const auto [monotonic, wall] = settings_.clocks();
  if (latest_proven_ == 0 || planted(Bug::kBelieveClockJumps))
    paced_ = paced_clock(settings_.days, {wall});
  today_ = day_at(wall);
  const Day before = std::exchange(proven_, day_at(paced_.read(monotonic, wall)));
  if (before != 0 && proven_ > before) days_behind_ += proven_ - before;
  if (proven_ >= latest_proven_ || days_behind_ > days_of_trial(settings_.days)) {
    latest_proven_ = proven_;
    days_behind_ = 0;
  }
}

std::optional<pb::PassedTime> Retention::time_to_store(const pb::PassedTime& stored) const {
  const auto [proven, claimed, stood] = paced_.memory();
  if (!vouched_ || std::chrono::abs(proven - Duration(stored.proven())) < kStoringPeriod)
    return std::nullopt;
  pb::PassedTime time;
  time.set_proven(proven.count());
  time.set_claimed(claimed.count());
  time.set_stood(stood.count());
  time.set_latest_day(latest_proven_);
  time.set_days_behind(days_behind_);
  return time;
}

void Retention::Days::add(Day proven, Day latest_proven) {
  if (proven != 0 && (lowest == 0 || proven < lowest)) lowest = proven;
  latest = std::max(latest, latest_proven);
}

void Retention::take_peers_time() {
  Days theirs;
  for (const std::optional<Peer>& peer : peers_) {
    if (peer) theirs.add(peer->proven, peer->latest_proven);
  }
  if (theirs.lowest == 0) {
    if (!other_shards_) return;
    theirs = *other_shards_;
  }
  Day day = reached_by_most(today_, &Peer::today);
  if (theirs.lowest != 0) day = std::min(day, theirs.lowest);
  if (day == 0) return;
  const Duration proven = std::min(paced_.memory().proven, (day + 1) * 24h - 1us);
  paced_ = paced_clock(settings_.days, {proven});
  latest_proven_ = std::max(day_at(proven), theirs.latest);
  vouched_ = true;
  read_clocks();
}

Day Retention::wanted() const { return first_day_kept_on(today_); }

Day Retention::first_day_kept_on(Day day) const {
  return settings_.days == 0 || day <= settings_.days ? 0 : day - settings_.days;
}

Day Retention::reached_by_most(Day own, Day Peer::*theirs) const {
  boost::container::static_vector<Day, kMostReplicas> days{own};
  for (const std::optional<Peer>& peer : peers_) {
    if (peer) days.insert(std::ranges::lower_bound(days, *peer.*theirs), *peer.*theirs);
  }
  return days[(days.size() - 1) / 2];
}

Day Retention::today(Time now) const {
  const Day day = std::max(today_, reached_by_most(today_, &Peer::today));
  if (peers_.empty()) return day;
  std::int64_t latest = 0;
  for (const std::optional<Peer>& peer : peers_) {
    if (!peer || peer->today == 0) return day;
    // Midnight may have passed for a peer that is silent.
    const Duration silence = now - peer->heard;
    latest = std::max(latest, peer->today + (silence < 1min ? 0 : 1 + silence / 24h));
  }
  return static_cast<Day>(std::min<std::int64_t>(day, latest));
}

bool Retention::knows_what_has_expired() const {
  return wanted() == 0 || expiry_.hide_before != 0 || has_heard_enough_;
}

void Retention::forget_agreement() {
  peers_.clear();
  has_heard_enough_ = false;
  if (std::exchange(expiry_, {}) != Expiry()) disk_.set_expiry(expiry_);
}

void Retention::tell(pb::Reply& reply, Day stored) const {
  reply.set_first_day_stored(stored);
  reply.set_first_day_wanted(wanted());
  reply.set_first_day_kept(expiry_.hide_before);
  reply.set_today(today_);
  reply.set_day_proven(vouched_ ? proven_ : 0);
  reply.set_latest_day_proven(vouched_ ? latest_proven_ : 0);
}

Day Retention::hear(Time now, const Shard& shard, std::size_t own_seat, std::size_t peer_seat,
                    const pb::Reply& reply, Day stored) {
  const Peer heard{static_cast<Day>(reply.first_day_wanted()),
                   static_cast<Day>(reply.first_day_kept()),
                   static_cast<Day>(reply.today()),
                   static_cast<Day>(reply.first_day_stored()),
                   static_cast<Day>(reply.day_proven()),
                   static_cast<Day>(reply.latest_day_proven()),
                   now};
  peers_.resize(shard.size() - 1);
  peers_.at(peer_seat - (peer_seat > own_seat ? 1 : 0)) = heard;
  Day all_want = wanted();
  Day any_wants = wanted();
  Day latest = today_;
  Day peers_hide = std::numeric_limits<Day>::max();
  for (const std::optional<Peer>& peer : peers_) {
    all_want = std::min(all_want, peer.value_or(Peer()).wanted);
    any_wants = std::max(any_wants, peer ? peer->wanted : std::numeric_limits<Day>::max());
    latest = latest != 0 && peer && peer->today != 0 ? std::max(latest, peer->today) : 0;
    peers_hide = std::min(peers_hide, peer.value_or(Peer()).in_force);
  }
  Seats answered;
  std::vector<Day> on_disks{stored};
  for (std::size_t index = 0; index < peers_.size(); ++index) {
    answered[index + (index < own_seat ? 0 : 1)] = peers_[index].has_value();
    on_disks.push_back(peers_[index].value_or(Peer()).stored);
  }
  has_heard_enough_ = is_quorum(shard, answered);
  std::ranges::sort(on_disks, std::greater());
  const Day agreed = on_disks[1];
  const Day known =
      std::max({expiry_.hide_before, heard.in_force, has_heard_enough_ ? agreed : Day{0}});
  if (!vouched_ && has_heard_enough_ && today_ != 0) take_peers_time();
  // Records are dated anew by it, so it must not be a new disk's guess.
  latest = vouched_ && latest != 0 ? std::max(latest, latest_proven_) : 0;
  const Day proven = reached_by_most(proven_, &Peer::proven);
  const Day hide_before =
      std::clamp(known, std::min(all_want, first_day_kept_on(proven)), any_wants);
  const Expiry expiry{.hide_before = hide_before,
                      .drop_before = std::min(hide_before, peers_hide),
                      .today = std::max(today(now), hide_before),
                      .latest = latest,
                      .drop_facts_before = has_heard_enough_ ? std::min(proven, today_) : Day{0}};
  if (expiry != expiry_) disk_.set_expiry(expiry);
  expiry_ = expiry;
  return has_heard_enough_ ? hide_before : stored;
}

std::string Retention::stamp(Time now, const std::vector<Entry>& entries) const {
  const Day day = std::max({today(now), expiry_.hide_before, vouched_ ? latest_proven_ : Day{0}});
  std::string packed;
  if (!entries.empty())
    packed.reserve(entries.size() * (sizeof(Entry) + entries.front().key.size()));
  for (const auto& [key, value] : entries) append_entry(packed, key, dated(value, day));
  return packed;
}

}  // namespace convoy::store
