#pragma once

#include "protocol/positions/position_store.h"

namespace convoy {

// Makes a record's next list of places, in two writes. The first reserves a revision: as any two
// quorums share a replica, its answer shows every save that was acknowledged, and no more can be
// under the old list. The second writes the new list. tests/model/ownership.pml checks this.
struct Revising {
  // It may be called again, on a record that holds its last result. Nothing leaves the list as it
  // is.
  using Edit = std::function<std::optional<Places>(Time now, const PositionRecord& record)>;

  // Asked before each `edit`. If true, it has begun a request that must come first, and is asked
  // again once that has called `resume` with a quorum.
  using Prepare =
      std::function<bool(Time now, const PositionRecord& record, PositionStore::Callback resume)>;

  PositionKey key;
  std::uint32_t author = 0;  // Random. No two revisings of one key may share it.
  Edit edit;
  // With a quorum, the record is settled, and holds what `edit` last gave or later saves.
  PositionStore::Callback done;
  PositionStore::Result known;  // An earlier answer for this key, if any. It saves a round.
  WallTime clock = 0;           // The time at the call. 0 asks the store.
  // Asked before each write, as somebody may have begun to wait.
  std::function<PositionStore::Urgency()> urgency = [] { return PositionStore::Urgency::kPrompt; };
  Day day = 0;  // Of its writes, for retention. 0 is today.
  Prepare prepare;
};

// `store` must outlive the callback.
void revise(Time now, PositionStore& store, Revising revising);

// What `clock`, which is the time at `now`, said when the answer's shard was last in doubt. A list
// of an earlier generation may lose to a disk that comes back.
WallTime least_generation(Time now, WallTime clock, const PositionStore::Result& answer);

}  // namespace convoy
