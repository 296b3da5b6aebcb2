#pragma once

#include <array>
#include <optional>
#include <string>

#include "base/core/time.h"
#include "roles/store/layout.h"

namespace convoy::store {

namespace pb {
class Reply;
}

// A random name for one replica's run, from a start or a disk error to the next. It is compared
// only for equality, so it needs neither a clock nor a disk that can be trusted.
using Incarnation = std::uint64_t;

// The incarnation of each seat of a shard, as one of its replicas knows them. 0 past the last.
using CrashVector = std::array<Incarnation, kMostReplicas>;

// One replica's answer to a batch.
struct Vote {
  CrashVector crash_vector{};
  std::vector<Value> values;
};

using Votes = std::array<std::optional<Vote>, kMostReplicas>;

// Every member but a learner.
Seats voters_of(const Shard& shard);
// How many of `seats` may fail and leave a quorum. Negative if they are none as it is.
int seats_to_spare(const Shard& shard, Seats seats);
inline bool is_quorum(const Shard& shard, Seats seats) { return seats_to_spare(shard, seats) >= 0; }

// Whether these disks, a member's own and those of the peers that it copies, hold every
// acknowledged write between them. One that was not `serving` may be old, and so counts for less.
bool is_enough_to_copy(const Shard& shard, Seats disks, Seats serving);

// Nothing unless the reply consents.
std::optional<Vote> vote_in(const pb::Reply& reply);
Seats seats_of(const Votes& votes);

// A quorum of votes of which every two knew each other's incarnation, or no seat. Otherwise one has
// restarted since it voted, and may have lost the write and caught up before the others had it.
Seats find_quorum(const Shard& shard, const Votes& votes);

// When a shard's replicas restarted, as one client has seen it. A shard can go back in time only
// by losing a majority of its disks, and the first vote after that names their new incarnations.
class Restarts {
 public:
  void note(Time now, const Vote& vote);
  // No majority has restarted since.
  Time intact_since(const Shard& shard) const;

 private:
  CrashVector known_{};
  std::array<Time, kMostReplicas> noticed_{};
};

}  // namespace convoy::store
