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

// The incarnation of each seat of a shard, as one of its replicas knows them.
using CrashVector = std::array<Incarnation, kReplicas>;

// One replica's answer to a batch.
struct Vote {
  CrashVector crash_vector{};
  std::vector<Value> values;
};

using Votes = std::array<std::optional<Vote>, kReplicas>;

// Nothing unless the reply consents.
std::optional<Vote> vote_in(const pb::Reply& reply);

// Two votes whose replicas knew each other's incarnation. Otherwise one of them has restarted since
// it voted, and may have lost the write and caught up from the other before that one had it.
std::optional<std::array<const Vote*, 2>> find_quorum(const Votes& votes);

// When a shard's replicas restarted, as one client has seen it. A shard can go back in time only
// by losing two disks, and the first vote after that names both of their new incarnations.
class Restarts {
 public:
  void note(Time now, const Vote& vote);
  // At most one replica has restarted since.
  Time intact_since() const;

 private:
  CrashVector known_{};
  std::array<Time, kReplicas> noticed_{};
};

}  // namespace convoy::store
