#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <map>
#include <queue>
#include <stop_token>
#include <unordered_map>

#include "tools/emulator/link.h"

namespace convoy::emulator {

struct RelaySettings {
  Profile profile;
  std::uint64_t seed = 0;
  bool one_link = false;  // Otherwise each TCP connection has its own.
  // Take the place of `profile` between 127.A.x.x and 127.B.x.x, where A is the lower.
  std::map<std::pair<int, int>, Profile> between_zones;
};

struct RelayCounts {
  std::uint64_t packets = 0;
  std::uint64_t lost = 0;
  std::uint64_t late = 0;  // Handed back over Relay::kLate after their time.
  Duration latest{};
};

// Takes packets from one queue of a TUN device, and hands them back when their link says so.
class Relay {
 public:
  static constexpr Duration kLate = 10ms;

  // Owns `queue`. Whoever sets `held_until` holds every link until then.
  Relay(int queue, const RelaySettings& settings, const std::atomic<Time>& held_until);
  Relay(const Relay&) = delete;
  Relay& operator=(const Relay&) = delete;
  ~Relay();

  void run(const std::stop_token& stop);
  const RelayCounts& counts() const { return counts_; }

 private:
  struct Connection {
    std::uint16_t server_port = 0;
    bool shares_link = false;
    Link link;
  };
  struct Packet {
    std::array<unsigned char, 1500> bytes;
    std::size_t size = 0;
  };
  struct Flight {
    Time arrival;
    std::uint64_t order;
    Packet* packet;
    auto operator<=>(const Flight&) const = default;
  };

  // False if none is waiting.
  bool take_packet();
  std::optional<Time> route(Time now, const Packet& packet);
  void hand_back_due();

  int queue_;
  const RelaySettings& settings_;
  const std::atomic<Time>& held_until_;
  Link shared_link_;
  std::unordered_map<std::uint64_t, Connection> connections_;  // By their zones and ports.
  std::deque<Packet> packets_;
  std::vector<Packet*> free_;
  std::priority_queue<Flight, std::vector<Flight>, std::greater<>> flights_;
  RelayCounts counts_;
};

Time read_clock();

}  // namespace convoy::emulator
