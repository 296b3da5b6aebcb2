#include "roles/store/peer.h"

#include "roles/store/store.pb.h"

namespace convoy::store {
namespace {
constexpr Duration kRetryPause = 50ms;
}

void Peer::hear(const pb::Hello& hello) {
  if (hello.replaces() != incarnation_) return;
  incarnation_ = hello.incarnation();
  incarnation_known_ = true;
}

void Peer::scrub(const std::vector<KeyRange>& ranges) {
  if (!scrub_) scrub_ = std::make_shared<Pull>(surroundings_, member_.address, ranges);
}

Time Peer::advance(Time now, bool serving) {
  if (known_as_ != self_.incarnation) {
    if (now >= next_hello_) say_hello(now);
    return next_hello_;
  }
  if (scrub_) scrub_->advance(now);
  if (scrub_ && scrub_->done()) scrub_.reset();
  return std::min(follower_->advance(now, serving), scrub_ ? now + kRetryPause : kNever);
}

void Peer::say_hello(Time now) {
  pb::Request request;
  pb::Hello& hello = *request.mutable_hello();
  hello.set_seat(self_.seat);
  hello.set_incarnation(self_.incarnation);
  hello.set_replaces(known_as_);
  Caller& caller = surroundings_.caller;
  const bool sent = caller.call(now, member_.address, caller.encode(std::move(request)),
                                [weak = weak_from_this()](Time then, const pb::Reply* reply) {
                                  if (const auto self = weak.lock()) self->take_answer(then, reply);
                                });
  next_hello_ = sent ? kNever : now + kRetryPause;
}

void Peer::take_answer(Time now, const pb::Reply* reply) {
  next_hello_ = now + kRetryPause;
  if (reply == nullptr || !reply->ok() || reply->crash_vector_size() != kReplicas) return;
  // A hello of the peer's that overtook this answer may come from a later incarnation.
  if (!incarnation_known_) incarnation_ = reply->crash_vector(seat_);
  incarnation_known_ = true;
  known_as_ = reply->crash_vector(self_.seat);
  if (known_as_ == self_.incarnation) keeper_.recover_votes(*reply);
  next_hello_ = now;
}

}  // namespace convoy::store
