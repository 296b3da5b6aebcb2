#pragma once

#include <string>

#include "roles/store/caller.h"
#include "roles/store/quorum.h"
#include "roles/store/store.pb.h"

// What an operator's command does next, judged only from what the replicas report now. That is
// what lets a command that was interrupted be run again.

namespace convoy::store {

struct Step {
  enum class Kind : std::uint8_t { kWait, kPropose, kCopy, kVouch, kDone, kRefuse };
  Kind kind = Kind::kWait;
  std::string text;              // For the operator.
  Layout next;                   // For kPropose.
  std::vector<Address> vouched;  // For kVouch.
};

struct Replacement {
  Address leaving;
  Address joining;
  // Go on although too many of the shard's other disks are new or may be old.
  bool accept_loss = false;
};

// Two more replicas for the shard of `member`.
struct Growth {
  Address member;
  std::vector<Address> joining;
};

// The operator's word that shards with too many lost disks may go on with what they have.
struct AcceptLoss {};

// What a shard's members report under the layout.
struct Roll {
  Roll(const Layout& layout, const Shard& shard, const Caller::Replies& replies);

  Seats present;  // It answers, and its disk works.
  Seats sources;
  Seats serving;
  Seats sound;         // It serves, and has checked its files.
  bool stuck = false;  // It has no quorum, and the members that are present cannot make one.
};

// `begun` says that this run of the command has seen the leaving node in its seat.
Step plan_replacement(const Layout& layout, const Caller::Replies& replies,
                      const Replacement& replacement, bool begun);
Step plan_growth(const Layout& layout, const Caller::Replies& replies, const Growth& growth);
Step plan_accepting_loss(const Layout& layout, const Caller::Replies& replies);

// `copied` says that this run of the command has copied all the new shard's keys.
Step plan_new_shard(const Layout& layout, const Caller::Replies& replies,
                    const std::vector<Address>& addresses, bool copied);

// Null unless the node answered and has this layout.
const pb::Status* status_under(const Layout& layout, const Caller::Replies& replies,
                               const Address& address);

}  // namespace convoy::store
