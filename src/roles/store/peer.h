#pragma once

#include <memory>

#include "roles/store/follower.h"
#include "roles/store/quorum.h"

namespace convoy::store {

// What one incarnation of a replica knows of, and still needs from, another member of its shard.
class Peer : public std::enable_shared_from_this<Peer> {
 public:
  struct Self {
    std::size_t seat = 0;
    Incarnation incarnation = 0;
  };

  // `placeholder` is random, and stands for the peer's incarnation until that is known.
  Peer(const Pull::Surroundings& surroundings, Self self, std::size_t seat, Member member,
       Incarnation placeholder, std::shared_ptr<Follower> follower)
      : surroundings_(surroundings),
        self_(self),
        seat_(seat),
        member_(std::move(member)),
        incarnation_(placeholder),
        follower_(std::move(follower)) {}

  const Member& member() const { return member_; }
  Incarnation incarnation() const { return incarnation_; }
  void hear(const pb::Hello& hello);

  // Registers our incarnation with the peer, and only then copies. A write that the peer takes
  // after the copy is then never counted together with a vote of our previous incarnation.
  // Returns when to call it again.
  Time advance(Time now, bool serving);
  Follower& follower() { return *follower_; }
  // It gave nothing to copy when it was last asked.
  bool is_unavailable() const { return hello_failed_ || follower_->is_refused(); }

  // The offset in our own log from which the peer may still ask.
  std::uint64_t needs_changes_from = 0;

 private:
  void say_hello(Time now);
  void take_answer(Time now, const pb::Reply* reply);

  const Pull::Surroundings& surroundings_;
  Self self_;
  std::size_t seat_;
  Member member_;
  Incarnation incarnation_;
  bool incarnation_known_ = false;
  Incarnation known_as_ = 0;  // The incarnation that it last gave as ours.
  Time next_hello_{};
  bool hello_failed_ = false;
  std::shared_ptr<Follower> follower_;
};

}  // namespace convoy::store
