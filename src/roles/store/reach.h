#pragma once

#include <array>
#include <optional>

#include "roles/store/caller.h"

namespace convoy::store {

// Which shards a client can save to with no relay. Its evidence is the *roll call*: one question to
// all of a shard's replicas at once, which a quorum must answer in the time that a write gets.
// Only replicas that had answered just before count, so all of that quorum served when it was
// asked.
class Reach {
 public:
  static constexpr Duration kRollPeriod = 500ms;

  // `layout` is the owner's, and must outlive this.
  Reach(Caller& caller, const Layout& layout) : caller_(caller), layout_(layout) {}

  // Call it for each shard every kRollPeriod.
  void call_roll(Time now, std::size_t shard);
  // Calls the roll at once of a shard that is out of reach, if a replica has returned to it.
  void poll(Time now);
  // For a change to another store.
  void forget() { shards_ = {}; }

  bool reaches(Time now, std::size_t shard) const;
  // A quorum serves, but some of it could say so only over a new link.
  bool held_up(Time now, std::size_t shard) const;
  // Of the last roll call that completed, or Time::min(). A network can hold an answer for a
  // second, so what others are told goes by the asking.
  Time asked(std::size_t shard) const { return shards_[shard].asked; }
  Time completed(std::size_t shard) const { return shards_[shard].completed; }
  Duration usual_wait(std::size_t shard) const { return shards_[shard].usual_wait; }

 private:
  struct Standing {
    Time asked = Time::min();
    Time completed = Time::min();
    Duration usual_wait{};  // The shorter of the last two, as one may have been held up.
    Seats expected;         // At the last roll call.
  };

  Seats lately_serving(Time now, std::size_t shard) const;
  void complete(Time now, std::size_t shard, Time asked);

  Caller& caller_;
  const Layout& layout_;
  std::array<Standing, kMaxShards> shards_;
};

}  // namespace convoy::store
