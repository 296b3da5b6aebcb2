#include "roles/store/peer.h"

#include <utility>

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

Time Peer::advance(Time now, bool serving) {
  if (known_as_ != self_.incarnation) {
    if (now >= next_hello_) say_hello(now);
    return next_hello_;
  }
  return follower_->advance(now, serving);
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
  next_hello_ = kNever;
  if (!sent) take_answer(now, nullptr);
}

void Peer::take_answer(Time now, const pb::Reply* reply) {
  next_hello_ = now + kRetryPause;
  hello_failed_ = reply == nullptr || !reply->ok() ||
                  std::cmp_less_equal(reply->crash_vector_size(), std::max(seat_, self_.seat));
  if (hello_failed_) return;
  // A hello of the peer's that overtook this answer may come from a later incarnation.
  if (!incarnation_known_) incarnation_ = reply->crash_vector(seat_);
  incarnation_known_ = true;
  known_as_ = reply->crash_vector(self_.seat);
  next_hello_ = now;
}

}  // namespace convoy::store
