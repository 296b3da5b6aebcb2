#include "tools/emulator/relay.h"

#include <poll.h>
#include <unistd.h>

#include <boost/endian/conversion.hpp>
#include <thread>

namespace convoy::emulator {
namespace {

// A busy relay works in turns this far apart, which saves a wake-up for each packet.
constexpr Duration kTurn = 500us;
constexpr int kMostReadsInARow = 64;
constexpr int kIdleMillis = 50;

constexpr std::size_t kSourceAddressOffset = 12;
constexpr std::size_t kTcpHeaderBytes = 20;
constexpr std::size_t kTcpFlagsOffset = 13;
constexpr unsigned kSyn = 0x02;
constexpr unsigned kAck = 0x10;

}  // namespace

Time read_clock() {
  return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
}

Relay::Relay(int queue, const RelaySettings& settings, const std::atomic<Time>& held_until)
    : queue_(queue),
      settings_(settings),
      held_until_(held_until),
      shared_link_(settings.profile, read_clock(), settings.seed) {}

Relay::~Relay() { close(queue_); }

void Relay::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    int reads = 0;
    while (reads < kMostReadsInARow && take_packet()) ++reads;
    hand_back_due();
    if (reads == kMostReadsInARow) continue;
    if (flights_.empty()) {
      pollfd readable{queue_, POLLIN};
      poll(&readable, 1, kIdleMillis);
    } else {
      std::this_thread::sleep_for(kTurn);
    }
  }
}

bool Relay::take_packet() {
  if (free_.empty()) free_.push_back(&packets_.emplace_back());
  Packet& packet = *free_.back();
  const ssize_t size = read(queue_, packet.bytes.data(), packet.bytes.size());
  if (size <= 0) return false;
  packet.size = size;
  if (const std::optional<Time> arrival = route(read_clock(), packet)) {
    flights_.push({*arrival, counts_.packets, &packet});
    free_.pop_back();
  }
  return true;
}

std::optional<Time> Relay::route(Time now, const Packet& packet) {
  const std::size_t ip_header_bytes = std::size_t{4} * (packet.bytes[0] & 0x0FU);
  // The kernel also announces itself in IPv6 on any new device.
  if (packet.bytes[0] >> 4 != 4 || packet.size < ip_header_bytes + kTcpHeaderBytes) return {};
  const unsigned char* tcp = &packet.bytes[ip_header_bytes];
  const std::uint16_t from = boost::endian::load_big_u16(tcp);
  const std::uint16_t to = boost::endian::load_big_u16(tcp + 2);
  const unsigned char* source = &packet.bytes[kSourceAddressOffset];
  const unsigned char* destination = source + 4;
  const std::pair<int, int> zones = std::minmax(source[1], destination[1]);
  const std::uint32_t ports = std::uint32_t{std::min(from, to)} << 16 | std::max(from, to);
  const std::uint64_t key =
      static_cast<std::uint64_t>(zones.first << 8 | zones.second) << 32 | ports;
  auto found = connections_.find(key);
  if (found == connections_.end()) {
    const bool dials = (tcp[kTcpFlagsOffset] & (kSyn | kAck)) == kSyn;
    const bool shares = settings_.one_link && std::equal(source, destination, destination);
    const auto own = settings_.between_zones.find(zones);
    const Link link(own == settings_.between_zones.end() ? settings_.profile : own->second, now,
                    settings_.seed << 32 | ports);
    found = connections_.emplace(key, Connection{dials ? to : from, shares, link}).first;
  }
  Link& link = found->second.shares_link ? shared_link_ : found->second.link;
  link.hold_until(held_until_.load(std::memory_order_relaxed));
  const std::optional<Time> arrival = link.carry(
      now, from == found->second.server_port ? Direction::kDown : Direction::kUp, packet.size);
  ++counts_.packets;
  if (!arrival) ++counts_.lost;
  return arrival;
}

void Relay::hand_back_due() {
  const Time now = read_clock();
  for (; !flights_.empty() && flights_.top().arrival <= now; flights_.pop()) {
    const Flight& flight = flights_.top();
    if (write(queue_, flight.packet->bytes.data(), flight.packet->size) < 0) ++counts_.lost;
    if (now - flight.arrival > kLate) ++counts_.late;
    counts_.latest = std::max(counts_.latest, now - flight.arrival);
    free_.push_back(flight.packet);
  }
}

}  // namespace convoy::emulator
