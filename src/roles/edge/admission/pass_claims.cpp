#include "roles/edge/admission/pass_claims.h"

#include <utility>

#include "base/core/promises.h"
#include "roles/edge/admission/entitlements.h"

namespace convoy {
namespace {

// By then a player that asked in two places has closed the connection that it does not use.
constexpr Duration kTimeToChoose = 2 * promise::kStart;
// An edge that a viewer cannot reach loses their pass too, and may be needed again soon after.
constexpr int kLossesOfACopy = 3;

}  // namespace

void PassClaims::on_admitted(Time from, Viewer& viewer, const Viewer::Request& request) const {
  Viewer::Claim& claim = viewer.claim;
  claim.request_ = request.play.request;
  claim.admitted_ = directory_.cluster_clock(request.arrived);
  if (request.demand != Demand::kOwed) return;
  if (std::exchange(claim.told_directly_, false)) claim.due_ = kNever;
  claim.due_ = std::min(claim.due_, from + kTimeToChoose);
}

bool PassClaims::begin_round(Time now, bool reserve_in_use) {
  const bool was_in_use = std::exchange(reserve_in_use_, reserve_in_use);
  can_claim_ = true;
  heard_.clear();
  for (const PassClaim& claim : directory_.take_claims(now)) {
    PassClaim& best = heard_.try_emplace(claim.pass, claim).first->second;
    if (claim.beats(best)) best = claim;
  }
  std::erase_if(losses_,
                [now](const auto& entry) { return now - entry.second.last > Pass::kLifetime; });
  return !heard_.empty() || (reserve_in_use && !was_in_use);
}

bool PassClaims::has_claim_to_make(const Viewer& viewer) const {
  return (reserve_in_use_ || viewer.claim.contested_) && viewer.claim.due_ != kNever;
}

bool PassClaims::keeps_pass(Time now, Viewer& viewer) {
  Viewer::Claim& claim = viewer.claim;
  const bool due = can_claim_ && has_claim_to_make(viewer) && now >= claim.due_ &&
                   (!claim.told_directly_ || directory_.has_director());
  if ((!due && heard_.empty()) || !viewer.place.has_pass()) return true;
  const PassClaim own{Entitlements::pass_id(viewer), claim.request_, claim.admitted_, viewer.round};
  if (const auto rival = heard_.find(own.pass); rival != heard_.end()) {
    if (rival->second.beats(own)) {
      Losses& losses = losses_[own.pass];
      losses = {losses.count + 1, now};
      return false;
    }
    // Its own claim comes back too.
    if (own.beats(rival->second)) {
      claim.contested_ = true;
      claim.told_directly_ = false;
      if (claim.due_ == kNever) claim.due_ = now;
    }
  }
  if (!due || !in_reach(viewer)) return true;
  can_claim_ = directory_.claim(own);
  if (!can_claim_) return true;
  claim.told_directly_ = !directory_.has_director();
  if (!claim.told_directly_) {
    claim.due_ = kNever;
    claim.contested_ = false;
  }
  return true;
}

bool PassClaims::is_copy(const Viewer& viewer) const {
  const auto found = losses_.find(Entitlements::pass_id(viewer));
  return found != losses_.end() && found->second.count >= kLossesOfACopy;
}

// A player that is out of reach may have hung up, and gone back to the connection that it had.
bool PassClaims::in_reach(const Viewer& viewer) const {
  const std::optional<PathState> path = network_.path(viewer.link);
  return path && path->since_last_acknowledgement < promise::kStart;
}

}  // namespace convoy
