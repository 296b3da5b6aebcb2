#include "tools/load/map_follower.h"

#include <fmt/format.h>

namespace convoy::load {

MapFollower::MapFollower(net::EventLoop& loop, std::vector<Address> edges, net::Tls tls,
                         std::string token, Listener listener)
    : loop_(loop),
      edges_(std::move(edges)),
      tls_(std::move(tls)),
      token_(std::move(token)),
      listener_(std::move(listener)) {}

Time MapFollower::poll(Time now) {
  if (now < next_fetch_) return next_fetch_;
  loop_.fetch({.url = fmt::format("{}://{}/v1/map", tls_ ? "https" : "http", edges_[source_]),
               .headers = {{"Authorization", "Bearer " + token_}},
               .timeout = 1s,
               .tls = tls_},
              [this, now](const net::HttpResult& result) { on_answer(now, result); });
  return next_fetch_ = kNever;
}

void MapFollower::on_answer(Time asked, const net::HttpResult& result) {
  const Time now = net::EventLoop::now();
  const int status = result.response ? result.response->status : 0;
  auto published = result.response ? map_from_json(result.response->body) : std::nullopt;
  if (!published || published->map.nodes.empty()) {
    const std::string cause = status == 0     ? result.error
                              : status == 200 ? "its map has no edge yet"
                              : status == 401 ? "it does not accept these token keys"
                                              : fmt::format("it answered with status {}", status);
    problem_ = fmt::format("{}: {}", edges_[source_], cause);
    source_ = (source_ + 1) % edges_.size();
    next_fetch_ = now + 100ms;
    return;
  }
  for (const auto& [name, edge] : published->map.nodes) {
    if (std::ranges::find(edges_, edge.address) == edges_.end()) edges_.push_back(edge.address);
  }
  const bool first = round_trip_ == Duration::max();
  const int round_trips = tls_ ? 3 : 2;
  round_trip_ = std::min(round_trip_, (now - asked) / round_trips);
  next_fetch_ = first ? now : asked + 1s;
  if (!first) listener_({std::move(*published), now, round_trip_});
}

}  // namespace convoy::load
