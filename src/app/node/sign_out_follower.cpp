#include "app/node/sign_out_follower.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "adapters/auth/key_folder.h"
#include "adapters/crypto/crypto.h"

namespace convoy::node {

SignOutFollower::SignOutFollower(const Context& context, PositionStore& store,
                                 std::function<void()> on_news)
    : tokens_(context.tokens),
      store_(store),
      on_news_(std::move(on_news)),
      spent_links_(context.addresses.data, tokens_, store),
      file_(context.addresses.data, "sign-outs", "who was signed out") {
  const auth::KeyFolder keys{context.config.keys.folder};
  tokens_.seal_with(
      crypto::hmac_sha256(auth::read_cluster_secret(keys.cluster_secret()), "sign-ins"));
  try {
    if (const auto kept = file_.read()) sign_outs_ = nlohmann::json::parse(*kept);
  } catch (const std::exception& error) {
    spdlog::warn("only the store can say who was signed out: {}", error.what());
  }
  tokens_.note_sign_outs(sign_outs_);
}

void SignOutFollower::learn(auth::SignOuts sign_outs) {
  if (sign_outs == sign_outs_) return;
  sign_outs_ = std::move(sign_outs);
  tokens_.note_sign_outs(sign_outs_);
  file_.write(nlohmann::json(sign_outs_).dump());
  on_news_();
}

void SignOutFollower::catch_up(Time now, std::function<void()> done) {
  const auto either_done = [waiting = std::make_shared<int>(2), done = std::move(done)](Time) {
    if (--*waiting == 0) done();
  };
  spent_links_.catch_up(now, either_done);
  store::share_sign_outs(now, store_, sign_outs_,
                         [this, either_done](Time then, std::optional<auth::SignOuts> all) {
                           store_failed_ = !all;
                           // Answers may overtake each other.
                           if (all) learn(merged(Fact{sign_outs_}, Fact{*std::move(all)}).entries);
                           either_done(then);
                         });
}

Time SignOutFollower::poll(Time now) {
  if (now < next_look_) return next_look_;
  if (!std::exchange(asking_, true)) catch_up(now, [this] { asking_ = false; });
  return next_look_ = now + 1s;
}

}  // namespace convoy::node
