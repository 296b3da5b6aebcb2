#pragma once

#include <deque>
#include <map>

#include "base/core/network.h"

namespace convoy::testing {

// Links that are each given a message at every step, and deliver as the test says.
class Paths : public Network {
 public:
  static constexpr Duration kStep = 40ms;
  static constexpr std::size_t kMessageBytes = 100'000;

  struct Way {
    double share = 1;  // Of a message a step.
    Duration delay{};
    bool loses = false;
    std::size_t waiting = 0;
    std::deque<std::pair<Time, std::size_t>> under_way;
    PathState path;
  };

  explicit Paths(LinkId count) {
    for (LinkId link = 1; link <= count; ++link) ways[link];
  }

  void step() {
    now += kStep;
    for (auto& [link, way] : ways) {
      way.waiting += kMessageBytes;
      way.path.undelivered_bytes += kMessageBytes;
      const auto sent = std::min(way.waiting, static_cast<std::size_t>(way.share * kMessageBytes));
      way.waiting -= sent;
      ++way.path.packets_sent;
      way.path.packets_resent += way.loses ? 1 : 0;
      way.under_way.emplace_back(now + way.delay, sent);
      for (; !way.under_way.empty() && way.under_way.front().first <= now;
           way.under_way.pop_front()) {
        way.path.undelivered_bytes -= way.under_way.front().second;
        way.path.acknowledged_bytes += way.under_way.front().second;
      }
    }
  }
  void set_shares(double share) {
    for (auto& [link, way] : ways) way.share = share;
  }

  LinkId dial_node(const Address&, LinkHandler&) override { return 0; }
  LinkId dial_edge(const Address&, const std::string&, const std::string&, LinkHandler&) override {
    return 0;
  }
  void send(LinkId, Encoding, Bytes) override {}
  std::size_t backlog_bytes(LinkId) const override { return 0; }
  void close(LinkId) override {}
  std::optional<PathState> path(LinkId link) const override { return ways.at(link).path; }

  Time now{1h};
  std::map<LinkId, Way> ways;
};

}  // namespace convoy::testing
