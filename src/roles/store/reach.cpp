#include "roles/store/reach.h"

#include "protocol/positions/position_store.h"
#include "roles/store/quorum.h"

namespace convoy::store {
namespace {

constexpr Duration kOutOfReach = 2 * Reach::kRollPeriod;

}  // namespace

void Reach::poll(Time now) {
  for (std::size_t shard = 0; shard < layout_.shards.size(); ++shard) {
    if (reaches(now, shard)) continue;
    const Seats serving = lately_serving(now, shard);
    if (is_quorum(layout_.shards[shard], serving) && (serving & ~shards_[shard].expected).any()) {
      call_roll(now, shard);
    }
  }
}

bool Reach::reaches(Time now, std::size_t shard) const {
  return shards_[shard].asked >= now - shards_[shard].usual_wait - kOutOfReach;
}

// One that was last heard before another's return may never have served beside it.
bool Reach::held_up(Time now, std::size_t shard) const {
  Time first_redial = kNever;
  for (const Member& member : layout_.shards[shard]) {
    const Time redialled = caller_.seen(member.address).redialled;
    if (redialled >= now - kOutOfReach) first_redial = std::min(first_redial, redialled);
  }
  const Seats heard_since = seats_where(layout_.shards[shard], [&](const Member& member) {
    const Caller::Sighting& seen = caller_.seen(member.address);
    return std::max(seen.last_serving, seen.redialled) >= first_redial;
  });
  return is_quorum(layout_.shards[shard], lately_serving(now, shard) & heard_since);
}

Seats Reach::lately_serving(Time now, std::size_t shard) const {
  return seats_where(layout_.shards[shard], [&](const Member& member) {
    const Caller::Sighting& seen = caller_.seen(member.address);
    return seen.store_served == layout_.store && seen.last_serving >= now - kOutOfReach;
  });
}

void Reach::call_roll(Time now, std::size_t shard) {
  const Seats expected = shards_[shard].expected = lately_serving(now, shard);
  const auto present = std::make_shared<Seats>();
  for (std::size_t seat = 0; seat < layout_.shards[shard].size(); ++seat) {
    const auto count = [=, this, store = layout_.store, number = layout_.number](Time then) {
      const bool current = store == layout_.store && number == layout_.number;
      if (current && is_quorum(layout_.shards[shard], present->set(seat)))
        complete(then, shard, now);
    };
    caller_.probe(now, layout_.at({shard, seat}).address,
                  expected[seat] ? count : Caller::Serving());
  }
}

void Reach::complete(Time now, std::size_t shard, Time asked) {
  Standing& standing = shards_[shard];
  if (asked <= standing.asked || now - asked > PositionStore::kWriteDeadline) return;
  standing.usual_wait = std::min(now - asked, standing.completed - standing.asked);
  standing.asked = asked;
  standing.completed = now;
}

}  // namespace convoy::store
