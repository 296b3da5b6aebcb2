// One of three that restarts needs both peers, as either may share writes with it alone. After an
// orderly stop it needs only its heir, which has copied them all.
//
// A stop has at most one heir, which forgets it on hearing of the next start or on restarting. No
// start serves without that peer's hearing of it. So no vote is cast between the stop and the start
// for which the heir speaks.

#include "roles/store/replica.h"

namespace convoy::store {

void Replica::prepare_to_stop(Time now) {
  if (!seat_ || phase() != Phase::kServing || peers_.size() != kFewestReplicas) return;
  stopping_ = true;
  caught_up_ = false;
  bequeathing_ = bequeath(now, *seat_);
}

Task<> Replica::bequeath(Time now, Seat own) {
  pb::Request request;
  request.mutable_bequest()->set_seat(own.index);
  request.mutable_bequest()->set_incarnation(incarnation_);
  std::vector<Address> peers = addresses_of(layout().shard_of(own));
  std::erase(peers, settings_.self);
  const auto serves = [](const auto& reply) {
    return reply.second.status().phase() == pb::SERVING;
  };
  const auto any_serves = [&](const Caller::Replies& replies) {
    return std::ranges::any_of(replies, serves);
  };
  const Caller::Replies replies = co_await caller_.ask_all(now, peers, pb::Request(), any_serves);
  const auto heir = std::ranges::find_if(replies, serves);
  if (heir != replies.end()) caller_.tell(now, heir->first, std::move(request));
}

void Replica::inherit(Time now, const Ticket& ticket, const pb::Bequest& bequest) {
  if (ticket.serving && can_honour(ticket) && peer_at(bequest.seat()))
    peers_[bequest.seat()]->hear(now, bequest);
  report_status(ticket);
}

}  // namespace convoy::store
