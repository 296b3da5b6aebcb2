#include "roles/store/replica.h"

namespace convoy::store {
namespace {

constexpr Duration kLongestHandover = 3s;

}  // namespace

// One that has not caught up may lack what its earlier incarnations voted for.
void Replica::leave(Time now) {
  if (std::exchange(leaving_, true) || phase() != Phase::kServing) return;
  hand_over_by_ = now + kLongestHandover;
  for (const auto& peer : peers_) {
    if (peer) next_farewell_[peer->member().address] = now;
  }
}

bool Replica::handing_over(Time now) const {
  return !handed_over_ && !next_farewell_.empty() && now < hand_over_by_;
}

// It is polled in every kSeekPeriod while it has a seat.
void Replica::say_farewell(Time now) {
  if (!seat_ || !caught_up_) return;
  for (auto& [address, due] : next_farewell_) {
    if (now < due) continue;
    pb::Request request;
    pb::Farewell& farewell = *request.mutable_farewell();
    farewell.set_seat(seat_->index);
    farewell.set_incarnation(incarnation_);
    farewell.mutable_votes()->set_layout_number(layout().number);
    keeper_.report_votes(*farewell.mutable_votes());
    const auto done = [this, peer = address](Time then, const pb::Reply* reply) {
      handed_over_ = handed_over_ || (reply != nullptr && reply->has_inherited());
      // An earlier release takes it for a question about its status.
      if (reply == nullptr || !reply->ok() || reply->has_inherited() || reply->has_status()) {
        next_farewell_.erase(peer);
      } else {
        next_farewell_[peer] = then + kSeekPeriod / 2;
      }
    };
    const bool sent = caller_.call(now, address, caller_.encode(std::move(request)), done);
    due = sent ? kNever : now + kSeekPeriod / 2;
  }
}

void Replica::hear_farewell(const Ticket& ticket, const pb::Farewell& farewell) {
  const std::size_t index = farewell.seat();
  if (!seat_ || !ticket.serving || !can_honour(ticket) || index >= kReplicas || !peers_[index] ||
      peers_[index]->incarnation() != farewell.incarnation()) {
    return answer(ticket, {});
  }
  Peer& peer = *peers_[index];
  if (!peer.has_left()) {
    keeper_.recover_votes(farewell.votes());
    peer.hear_farewell(std::make_shared<Follower>(surroundings_, keeper_, peer.member().address,
                                                  ranges_to_compare(*seat_, index),
                                                  peer.follower().cursor(), nullptr));
  }
  pb::Reply reply;
  reply.set_ok(true);
  reply.set_has_inherited(peer.has_copied_its_votes());
  answer(ticket, std::move(reply));
}

}  // namespace convoy::store
