#include "app/node/platform_key_follower.h"

#include <spdlog/spdlog.h>

#include "adapters/auth/token_faults.h"
#include "adapters/net/download.h"

namespace convoy::node {
namespace {

// Anybody can name an unknown key, so this bounds what they can make an edge ask of the platform.
constexpr Duration kLeastGap = 2s;
// A key that the platform withdraws is trusted for this long at most, while the platform answers.
constexpr Duration kRefetchEvery = 5min;
constexpr std::size_t kMostWaiting = 1000;
constexpr std::size_t kMaxKeySetBytes = 1 << 20;
// A new key may have the old one's id, or none, and then shows only in a bad signature.
constexpr std::array kFaultsOfOldKeys{auth::fault::kUnknownKey, auth::fault::kBadSignature,
                                      auth::fault::kNoKeys};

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

bool PlatformKeyFollower::may_mend(const TokenFault& fault) {
  return std::ranges::count(kFaultsOfOldKeys, fault) > 0;
}

std::string PlatformKeyFollower::trouble() const {
  if (!problem_) return "";
  const auth::PlatformKeys keys = tokens_.platform_keys();
  if (keys.awaited()) return "cannot fetch the course platform's keys";
  return keys.size() == 0 ? "the course platform has no usable key" : "";
}

void PlatformKeyFollower::measure(Readings& out) const {
  if (platform_.keys_url.empty()) return;
  out.gauge("platform_answers", problem_ == "" ? 1 : 0,
            "1 if the last fetch of the course platform's keys succeeded");
}

Time PlatformKeyFollower::poll(Time now) {
  if (fetching_) return kNever;
  if (now < next_look_) return next_look_;
  next_look_ = now + kLeastGap;
  std::uint64_t refusals = 0;
  for (const TokenFault& fault : kFaultsOfOldKeys) refusals += tokens_.refusals().at(fault.code);
  const bool missed = std::exchange(refusals_, refusals) != refusals;
  if (now < next_fetch_ && !missed && waiting_.empty()) return next_look_;
  fetching_ = true;
  fetcher_ = std::jthread(
      [this, waiting = std::exchange(waiting_, {})](const std::stop_token& stop) mutable {
        const net::HttpResult result =
            net::download({.url = platform_.keys_url,
                           .headers = {{"Accept", "application/json"}, {"User-Agent", "Convoy"}},
                           .tls = tls_},
                          kMaxKeySetBytes, stop);
        loop_.post([this, result, waiting = std::move(waiting)] {
          on_answer(result);
          for (const auto& then : waiting) loop_.post_errand(then);
        });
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
    const auth::PlatformKeys keys(platform_.issuer, result.response->body);
    tokens_.trust(keys);
    if (keys.size() == 0)
      throw std::runtime_error("it has no key for ES256, or for RS256 of 2,048 bits");
    if (std::exchange(problem_, "") != "") spdlog::info("read the course platform's keys");
    next_fetch_ = net::EventLoop::now() + kRefetchEvery;
  } catch (const std::runtime_error& error) {
    if (std::exchange(problem_, error.what()) != error.what()) {
      spdlog::error("cannot read the keys at {}: {}", platform_.keys_url, error.what());
    }
    next_fetch_ = net::EventLoop::now() + 5 * kLeastGap;
  }
}

}  // namespace convoy::node
