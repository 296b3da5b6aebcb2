#pragma once

#include <string>

#include "roles/store/caller.h"
#include "roles/store/store.pb.h"

// What an operator's command does next, judged only from what the replicas report now. That is
// what lets a command that was interrupted be run again.

namespace convoy::store {

struct Step {
  enum class Kind : std::uint8_t { kWait, kPropose, kCopy, kDone, kRefuse };
  Kind kind = Kind::kWait;
  std::string text;  // For the operator.
  Layout next;       // For kPropose.
};

struct Replacement {
  Address leaving;
  Address joining;
  // Go on although a second disk of the shard is new or may be old, and so may lack positions.
  bool accept_loss = false;
};

// `begun` says that this run of the command has seen the leaving node in its seat.
Step plan_replacement(const Layout& layout, const Caller::Replies& replies,
                      const Replacement& replacement, bool begun);

// `copied` says that this run of the command has copied all the new shard's keys.
Step plan_new_shard(const Layout& layout, const Caller::Replies& replies,
                    const std::vector<Address>& addresses, bool copied);

// Null unless the node answered and has this layout.
const pb::Status* status_under(const Layout& layout, const Caller::Replies& replies,
                               const Address& address);

}  // namespace convoy::store
