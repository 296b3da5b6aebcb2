#include "app/node/proxy_watch.h"

#include <spdlog/spdlog.h>

namespace convoy::node {
namespace {

constexpr Duration kBetweenLooks = 3s;

int status_of(const net::HttpResult& result) {
  return result.response ? result.response->status : 0;
}

}  // namespace

ProxyWatch::ProxyWatch(net::EventLoop& loop, const Config& config, std::string edge,
                       const std::string& zone)
    : loop_(loop), edge_(std::move(edge)) {
  if (config.proxy.url.empty()) return;
  site_ = "https://" + proxy_address(config, zone);
  tls_ = net::make_client_tls(config.tls.authority);
  loop_.add(*this);
}

std::string ProxyWatch::trouble() const {
  if (finding_ == Finding::kFails) return "the proxy answers with an error for it";
  if (finding_ != Finding::kNoAnswer) return "";
  if (ever_answered_) return "the proxy has stopped answering";
  return visited_ ? "" : "cannot reach the proxy, and nobody has come through it yet";
}

void ProxyWatch::measure(Readings& out) const {
  if (finding_ == Finding::kNone) return;
  const bool unwatched = !ever_answered_ && visited_;
  out.gauge("proxy_unwatched", unwatched ? 1 : 0,
            "1 if requests come to the edge, although the proxy has never answered it");
  if (unwatched) return;
  out.gauge("reached_through_proxy", finding_ == Finding::kReached ? 1 : 0,
            "1 if the edge's last request to itself through the proxy succeeded");
}

Time ProxyWatch::poll(Time now) {
  if (now < next_look_) return next_look_;
  ask("/edges/" + edge_, [this](const net::HttpResult& own) {
    if (!own.response) return conclude(Finding::kNoAnswer, own);
    if (status_of(own) == 200) return conclude(Finding::kReached, own);
    if (status_of(own) != 404) return conclude(Finding::kFails, own);
    // Seen from inside, the public name may be another web server's, whose 404 proves nothing.
    ask("", [this, own](const net::HttpResult& any) {
      conclude(status_of(any) == 200 ? Finding::kUnlisted : Finding::kFails, own);
    });
  });
  return next_look_ = kNever;
}

void ProxyWatch::ask(const std::string& path, std::function<void(const net::HttpResult&)> done) {
  // A file that needs no token, and that another site is unlikely to have.
  loop_.fetch({.method = "HEAD", .url = site_ + path + "/sound-worklet.js", .tls = tls_},
              std::move(done));
}

void ProxyWatch::conclude(Finding finding, const net::HttpResult& result) {
  next_look_ = net::EventLoop::now() + kBetweenLooks;
  ever_answered_ |= result.response.has_value();
  if (std::exchange(finding_, finding) == finding) return;
  if (finding == Finding::kReached) return spdlog::info("the proxy leads to this edge");
  spdlog::warn("cannot reach itself at {}/edges/{}: {}", site_, edge_,
               result.response ? fmt::format("HTTP status {}", status_of(result)) : result.error);
}

}  // namespace convoy::node
