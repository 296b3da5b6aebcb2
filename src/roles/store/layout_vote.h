#pragma once

#include "roles/store/caller.h"
#include "roles/store/store.pb.h"

namespace convoy::store {

// Has the replicas agree on the next layout by single-decree Paxos, so that one number never gets
// two meanings. An earlier proposal that may have been agreed takes the place of the wanted one.
class LayoutVote {
 public:
  struct Result {
    Layout proposed;  // The wanted one, or the earlier.
    bool agreed = false;
  };

  // `current` is the caller's layout. `seed` must differ between proposers. With `accept_loss` any
  // majority of a shard will do, whatever becomes of its quorum.
  LayoutVote(Caller& caller, const Layout& current, std::uint32_t seed, bool accept_loss = false)
      : caller_(caller), current_(current), seed_(seed), accept_loss_(accept_loss) {}

  void outbid(std::uint64_t ballot) { highest_ballot_ = std::max(highest_ballot_, ballot); }
  // Tries once. It tells nobody the result: the owner adopts it, and its caller then does.
  Task<Result> hold(Time& now, Layout next);

 private:
  bool is_carried(const Layout& next, const Caller::Replies& replies) const;

  Caller& caller_;
  const Layout& current_;
  std::uint32_t seed_;
  bool accept_loss_;
  std::uint64_t highest_ballot_ = 0;
};

}  // namespace convoy::store
