#pragma once

#include <set>

#include "base/core/random.h"
#include "roles/store/bulk.h"
#include "roles/store/layout_plans.h"
#include "roles/store/layout_vote.h"

namespace convoy::store {

// Carries out a plan's steps until it ends the session.
class LayoutChange {
 public:
  // Each starts at the session's next poll. `seed` must differ between operators.
  LayoutChange(Session& session, const Replacement& replacement, std::uint32_t seed);
  LayoutChange(Session& session, const std::vector<Address>& new_shard, std::uint32_t seed);
  LayoutChange(Session& session, const Growth& growth, std::uint32_t seed);
  LayoutChange(Session& session, AcceptLoss /*word*/, std::uint32_t seed);

 private:
  using Plan = std::function<Step(const Caller::Replies&)>;

  LayoutChange(Session& session, std::vector<Address> others, std::uint32_t seed, bool accept_loss,
               Plan plan);

  Step plan_move(const Caller::Replies& replies);
  void look(Time now);
  void look_again(Time now);
  void take(Time now, const Step& step, const Caller::Replies& replies);
  void propose(Time now, const Layout& wanted);
  void copy(Time now);

  Session& session_;
  std::vector<Address> others_;  // The nodes that the command names.
  Plan plan_;
  Random random_;
  LayoutVote vote_;
  std::set<std::string> steps_seen_;
  Caller::Replies before_copy_;
  bool begun_ = false;
  bool copied_ = false;
};

}  // namespace convoy::store
