#pragma once

#include "adapters/net/event_loop.h"
#include "app/node/readings.h"
#include "base/config/config.h"

namespace convoy::node {

// Finds out whether students can reach this edge through the proxy, by asking as they do.
// Does nothing without proxy.url.
class ProxyWatch final : public Actor {
 public:
  ProxyWatch(net::EventLoop& loop, const Config& config, std::string edge, const std::string& zone);

  // Proof that the proxy leads here, for an edge that has no way to the public address.
  void note_visitor() { visited_ = true; }
  // The proxy serves the site, and has no path for this edge.
  bool unlisted() const { return finding_ == Finding::kUnlisted; }
  // For operators. Empty if nothing is known to be wrong.
  std::string trouble() const;
  void measure(Readings& out) const;
  Time poll(Time now) override;

 private:
  enum class Finding : std::uint8_t { kNone, kReached, kUnlisted, kFails, kNoAnswer };

  void ask(const std::string& path, std::function<void(const net::HttpResult&)> done);
  void conclude(Finding finding, const net::HttpResult& result);

  net::EventLoop& loop_;
  std::string edge_;
  std::string site_;
  net::Tls tls_;
  Finding finding_ = Finding::kNone;
  bool ever_answered_ = false;
  bool visited_ = false;
  Time next_look_{};
};

}  // namespace convoy::node
