#include "app/node/platform_key_follower.h"

#include <spdlog/spdlog.h>

#include "adapters/auth/token_faults.h"

namespace convoy::node {
namespace {

// Anybody can name an unknown key, so this bounds what they can make an edge ask of the platform.
constexpr Duration kLeastGap = 2s;
// A key that the platform withdraws is trusted for this long at most, while the platform answers.
constexpr Duration kRefetchEvery = 5min;
constexpr std::size_t kMostWaiting = 1000;

}  // namespace

PlatformKeyFollower::PlatformKeyFollower(net::EventLoop& loop, Config::Platform platform,
                                         auth::TokenKeyFile tokens)
    : loop_(loop), platform_(std::move(platform)), tokens_(std::move(tokens)) {
  if (platform_.keys_url.empty()) return;
  tokens_.trust(auth::PlatformKeys(platform_.issuer));
  tls_ = net::make_client_tls(platform_.authority);
  loop_.add(*this);
}

void PlatformKeyFollower::refresh(std::function<void()> then) {
  if (waiting_.size() >= kMostWaiting) return then();
  waiting_.push_back(std::move(then));
}

void PlatformKeyFollower::measure(Readings& out) const {
  if (platform_.keys_url.empty()) return;
  out.gauge("platform_answers", problem_.empty() ? 1 : 0,
            "1 if the last fetch of the course platform's keys succeeded");
}

Time PlatformKeyFollower::poll(Time now) {
  if (fetching_) return kNever;
  if (now < next_look_) return next_look_;
  next_look_ = now + kLeastGap;
  const std::uint64_t unknown = tokens_.refusals().at(auth::fault::kUnknownKey.code);
  const bool missed = std::exchange(unknown_keys_, unknown) != unknown;
  if (now < next_fetch_ && !missed && waiting_.empty()) return next_look_;
  fetching_ = true;
  loop_.fetch({.url = platform_.keys_url,
               .headers = {{"Accept", "application/json"}, {"User-Agent", "Convoy"}},
               .tls = tls_},
              [this, waiting = std::exchange(waiting_, {})](const net::HttpResult& result) {
                on_answer(result);
                for (const auto& then : waiting) then();
              });
  return kNever;
}

void PlatformKeyFollower::on_answer(const net::HttpResult& result) {
  fetching_ = false;
  try {
    if (!result.response) throw std::runtime_error(result.error);
    if (result.response->status != 200) {
      throw std::runtime_error(fmt::format("HTTP status {}", result.response->status));
    }
    tokens_.trust(auth::PlatformKeys(platform_.issuer, result.response->body));
    if (!problem_.empty()) spdlog::info("read the course platform's keys");
    problem_.clear();
    next_fetch_ = net::EventLoop::now() + kRefetchEvery;
  } catch (const std::runtime_error& error) {
    if (std::exchange(problem_, error.what()) != error.what()) {
      spdlog::error("cannot read the keys at {}: {}", platform_.keys_url, problem_);
    }
    next_fetch_ = net::EventLoop::now() + 5 * kLeastGap;
  }
}

}  // namespace convoy::node
