#pragma once

#include "adapters/net/event_loop.h"
#include "protocol/routing/cluster_map.h"

namespace convoy::load {

struct HeardMap {
  PublishedMap published;
  Time heard;
  // The least of two or more, as every player would take one delayed answer for a longer path.
  Duration round_trip{};
};

// Fetches the map from an edge every second, as a course platform would for its pages.
class MapFollower : public Actor {
 public:
  using Listener = std::function<void(const HeardMap&)>;

  MapFollower(net::EventLoop& loop, std::vector<Address> edges, net::Tls tls, std::string token,
              Listener listener);

  Time poll(Time now) override;
  // Why the last try brought no map.
  const std::string& problem() const { return problem_; }

 private:
  void on_answer(Time asked, const net::HttpResult& result);

  net::EventLoop& loop_;
  std::vector<Address> edges_;  // Those given, and then any others that a map has named.
  net::Tls tls_;
  std::string token_;
  Listener listener_;
  std::size_t source_ = 0;
  Time next_fetch_{};
  Duration round_trip_ = Duration::max();
  std::string problem_ = "no edge has answered";
};

}  // namespace convoy::load
