#pragma once

#include <fmt/format.h>

#include <iostream>
#include <thread>

#include "tools/emulator/relay.h"
#include "tools/emulator/test_network.h"

namespace convoy::emulator {

// One side's device, with a thread for each of its queues.
class Links {
 public:
  Links(Side side, RelaySettings settings, std::size_t threads, const std::vector<int>& ports)
      : settings_(std::move(settings)) {
    for (const int queue : open_device(side, threads)) {
      relays_.emplace_back(queue, settings_, held_until_);
    }
    for (const int port : ports) emulate_port(side, port);
  }

  void start() {
    for (Relay& relay : relays_) {
      threads_.emplace_back([&relay](const std::stop_token& stop) { relay.run(stop); });
    }
  }

  void hold(Duration length) { held_until_ = read_clock() + length; }

  void finish(std::string_view name) {
    threads_.clear();
    RelayCounts sum;
    for (const Relay& relay : relays_) {
      sum.packets += relay.counts().packets;
      sum.lost += relay.counts().lost;
      sum.late += relay.counts().late;
      sum.latest = std::max(sum.latest, relay.counts().latest);
    }
    std::cerr << fmt::format(
        "{}: {} packets, {} lost. The emulator itself held {} for over {} ms, and none for over {} "
        "ms\n",
        name, sum.packets, sum.lost, sum.late, Relay::kLate / 1ms, sum.latest / 1ms + 1);
  }

 private:
  RelaySettings settings_;
  std::atomic<Time> held_until_;
  std::deque<Relay> relays_;
  std::vector<std::jthread> threads_;
};

}  // namespace convoy::emulator
