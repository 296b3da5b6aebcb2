#pragma once

#include <string>

#include "roles/store/caller.h"
#include "roles/store/quorum.h"
#include "roles/store/store.pb.h"

// What an operator's command does next, judged only from what the replicas report now. That is
// what lets a command that was interrupted be run again.

namespace convoy::store {

struct Step {
  enum class Kind : std::uint8_t { kWait, kPropose, kCopy, kDone, kRefuse };
  Kind kind = Kind::kWait;
  std::string text;              // For the operator.
  Layout next;                   // For kPropose.
  std::vector<Address> vouched;  // For kWait: peers may copy these, whatever they lack.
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

// One run of a command. It is called with the change, after each survey.
struct Planner {
  Step operator()(const Replacement& replacement);
  Step operator()(const Growth& growth) const;
  Step operator()(AcceptLoss word) const;
  Step operator()(const std::vector<Address>& addresses);  // Of a new shard.

  const Layout& layout;
  Caller::Replies replies;
  bool begun = false;   // It has seen the leaving node in its seat.
  bool copied = false;  // It has copied all the new shard's keys.
  Caller::Replies before_copy;
};

// Null unless the node answered and has this layout.
const pb::Status* status_under(const Layout& layout, const Caller::Replies& replies,
                               const Address& address);

}  // namespace convoy::store
