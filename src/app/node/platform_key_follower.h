#pragma once

#include <thread>

#include "adapters/auth/token_key_file.h"
#include "adapters/net/event_loop.h"
#include "app/node/readings.h"
#include "base/config/config.h"

namespace convoy::node {

// Keeps `tokens` supplied with the course platform's public keys. It fetches them regularly, and
// soon after they have failed a token. While the platform is away, the last ones hold.
class PlatformKeyFollower final : public Actor {
 public:
  PlatformKeyFollower(net::EventLoop& loop, Config::Platform platform, auth::TokenKeyFile tokens);

  // Calls `then` after a fetch that begins later than this call, whether or not that succeeds.
  void refresh(std::function<void()> then);
  // Whether other keys might judge that token otherwise.
  static bool may_mend(const TokenFault& fault);
  // For operators, if the edge can check none of the platform's tokens. Otherwise empty.
  std::string trouble() const;
  void measure(Readings& out) const;
  Time poll(Time now) override;

 private:
  void on_answer(const net::HttpResult& result);

  net::EventLoop& loop_;
  Config::Platform platform_;
  auth::TokenKeyFile tokens_;
  net::Tls tls_;
  std::vector<std::function<void()>> waiting_;
  bool fetching_ = false;
  Time next_look_{};
  Time next_fetch_{};
  std::uint64_t refusals_ = 0;
  std::optional<std::string> problem_;  // Of the last fetch. Absent until the first has ended.
  std::jthread fetcher_;
};

}  // namespace convoy::node
