#pragma once

#include "app/node/memory_file.h"
#include "app/node/service.h"
#include "app/node/spent_link_follower.h"
#include "roles/store/sign_in_records.h"

namespace convoy::node {

// Lets the node's tokens tell a sign-in, and keeps them supplied with who has been signed out, and
// which earlier links are spent.
class SignOutFollower final : public Actor {
 public:
  SignOutFollower(
      const Context& context, PositionStore& store, std::function<void()> on_news = [] {});

  // Asks the store at once, and calls back when that has answered or failed.
  void catch_up(Time now, std::function<void()> done);
  // At the last question. It is asked again every second.
  bool store_failed() const { return store_failed_; }
  Time poll(Time now) override;

 private:
  void learn(auth::SignOuts sign_outs);

  auth::TokenKeyFile tokens_;
  PositionStore& store_;
  std::function<void()> on_news_;
  SpentLinkFollower spent_links_;
  KeptFile file_;
  auth::SignOuts sign_outs_;
  bool asking_ = false;
  bool store_failed_ = false;
  Time next_look_{};
};

}  // namespace convoy::node
