#include "roles/store/retention.h"

#include <algorithm>
#include <utility>

#include "roles/store/quorum.h"

namespace convoy::store {

Day Retention::wanted() const {
  const Day today = settings_.today();
  return settings_.days == 0 || today <= settings_.days ? 0 : today - settings_.days;
}

Day Retention::today(Time now) const {
  if (peers_.empty()) return settings_.today();
  std::int64_t latest = 0;
  for (const std::optional<Peer>& peer : peers_) {
    if (!peer || peer->today == 0) return settings_.today();
    // Midnight may have passed for a peer that is silent.
    const Duration silence = now - peer->heard;
    latest = std::max(latest, peer->today + (silence < 1min ? 0 : 1 + silence / 24h));
  }
  return static_cast<Day>(std::min<std::int64_t>(settings_.today(), latest));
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
  reply.set_today(settings_.today());
}

Day Retention::hear(Time now, const Shard& shard, std::size_t own_seat, std::size_t peer_seat,
                    const pb::Reply& reply, Day stored) {
  const Peer heard{static_cast<Day>(reply.first_day_wanted()),
                   static_cast<Day>(reply.first_day_kept()), static_cast<Day>(reply.today()),
                   static_cast<Day>(reply.first_day_stored()), now};
  peers_.resize(shard.size() - 1);
  peers_.at(peer_seat - (peer_seat > own_seat ? 1 : 0)) = heard;
  Day all_want = wanted();
  Day any_wants = wanted();
  Day latest = settings_.today();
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
  const Day hide_before = std::clamp(known, all_want, any_wants);
  const Expiry expiry{.hide_before = hide_before,
                      .drop_before = std::min(hide_before, peers_hide),
                      .today = std::max(today(now), hide_before),
                      .latest = latest};
  if (expiry != expiry_) disk_.set_expiry(expiry);
  expiry_ = expiry;
  return has_heard_enough_ ? hide_before : stored;
}

std::string Retention::stamp(Time now, const std::vector<Entry>& entries) const {
  const Day day = std::max(today(now), expiry_.hide_before);
  std::string packed;
  for (const auto& [key, value] : entries) append_entry(packed, key, dated(value, day));
  return packed;
}

}  // namespace convoy::store
