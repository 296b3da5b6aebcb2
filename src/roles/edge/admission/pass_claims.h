#pragma once

#include <map>
#include <unordered_map>

#include "protocol/routing/edge_directory.h"
#include "roles/edge/viewers/viewer.h"

namespace convoy {

// Finds a pass that several edges feed. No victim waits for that: an edge admits first, and claims
// the pass afterwards, if the reserve is in use. The other edges then give it up or claim it back.
class PassClaims {
 public:
  PassClaims(const Network& network, EdgeDirectory& directory)
      : network_(network), directory_(directory) {}

  // `from` is when the viewer's frames or wait begin. Another edge may rightly feed them till then.
  void on_admitted(Time from, Viewer& viewer, const Viewer::Request& request) const;
  // True if this round has news that may concern any viewer.
  bool begin_round(Time now, bool reserve_in_use);
  bool has_claim_to_make(const Viewer& viewer) const;
  // For a viewer who is fed, in a round with news or while they have a claim to make. False if the
  // pass is another edge's now.
  bool keeps_pass(Time now, Viewer& viewer);
  // The viewer's pass has lost here more often than failures explain, so it is owed nothing.
  bool is_copy(const Viewer& viewer) const;

 private:
  struct Losses {
    int count = 0;
    Time last;
  };

  bool in_reach(const Viewer& viewer) const;

  const Network& network_;
  EdgeDirectory& directory_;
  bool reserve_in_use_ = false;
  bool can_claim_ = true;                               // Until one is turned down in this round.
  std::unordered_map<std::uint64_t, PassClaim> heard_;  // The best for each pass, in this round.
  std::map<std::uint64_t, Losses> losses_;
};

}  // namespace convoy
