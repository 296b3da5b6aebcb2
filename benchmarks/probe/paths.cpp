#include "paths.h"

#include <netdb.h>
#include <sys/socket.h>

#include <array>
#include <cstring>
#include <stdexcept>
#include <system_error>
#include <utility>

namespace probe {
namespace {

// Longer than this is a failure, and no stall.
constexpr Duration kSilence = 3s;
// Forgetting the quickest transit follows two clocks that drift apart.
constexpr Duration kSpell = 30s;
// What arrives while this machine is stopped must wait in the socket, or it would look lost.
constexpr int kSocketBytes = 4 << 20;

sockaddr_in resolve(const std::string& host, const std::string& port) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host.c_str(), port.c_str(), &hints, &found)) {
    throw std::runtime_error(host + ": " + gai_strerror(error));
  }
  sockaddr_in address{};
  std::memcpy(&address, found->ai_addr, sizeof address);
  freeaddrinfo(found);
  return address;
}

}  // namespace

Paths::Paths(std::string host, const std::string& interface, std::string port)
    : host_(std::move(host)),
      port_(std::move(port)),
      socket_(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0)) {
  const sockaddr_in own = resolve(interface, port_);
  if (setsockopt(socket_, SOL_SOCKET, SO_RCVBUF, &kSocketBytes, sizeof kSocketBytes) != 0 ||
      bind(socket_, reinterpret_cast<const sockaddr*>(&own), sizeof own) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot listen on port " + port_);
  }
}

void Paths::add(const std::string& peer, Duration period) {
  // The peers take turns, so that the probe makes no burst of its own.
  const Duration turn = period * std::ssize(peers_) / 4 % period;
  peers_[peer] = {resolve(peer, port_), period, Clock::now() + turn};
}

void Paths::send(Time now) {
  std::string datagram = std::string(sizeof(Stamp), '\0') + host_;
  for (auto& [name, peer] : peers_) {
    if (peer.last && now - peer.heard > kSilence && !std::exchange(peer.silent, true)) {
      record("silent", peer.sent_at(*peer.last), now, name);
    }
    if (now < peer.next_send) continue;
    // A frame that is due while its sender is stopped waits for that, and then for the path.
    const Stamp stamp{++peer.sent, peer.next_send};
    peer.next_send += peer.period * (1 + (now - peer.next_send) / peer.period);
    std::memcpy(datagram.data(), &stamp, sizeof stamp);
    // One that cannot be sent is lost, which the peer will record.
    sendto(socket_, datagram.data(), datagram.size(), 0,
           reinterpret_cast<const sockaddr*>(&peer.address), sizeof peer.address);
  }
}

void Paths::receive() {
  std::array<char, 512> datagram{};
  for (ssize_t size = 0; (size = recv(socket_, datagram.data(), datagram.size(), 0)) >= 0;) {
    if (std::cmp_less(size, sizeof(Stamp))) continue;
    const auto peer = peers_.find(std::string_view(datagram.data(), size).substr(sizeof(Stamp)));
    if (peer == peers_.end()) continue;
    Stamp stamp;
    std::memcpy(&stamp, datagram.data(), sizeof stamp);
    on_datagram(Clock::now(), peer->first, peer->second, stamp);
  }
}

void Paths::on_datagram(Time now, const std::string& name, Peer& peer, const Stamp& stamp) {
  const Duration transit = now - stamp.sent;
  if (peer.last && stamp.sequence <= peer.last->sequence) {
    if (!peer.silent) return;  // It was overtaken, and has been recorded as lost.
    peer.last.reset();         // The peer has started again.
  }
  if (!peer.last) peer.quickest = peer.quickest_before = transit;
  if (now >= peer.spell_end) {
    peer.spell_end = now + kSpell;
    peer.quickest_before = std::exchange(peer.quickest, transit);
  }
  peer.quickest = std::min(peer.quickest, transit);

  const Time sent = peer.sent_at(stamp);
  // Those that were held with the last one say nothing new.
  if (now - sent > kNotable && now - peer.heard > 1ms) record("held", sent, now, name);
  if (const std::int64_t lost = peer.last ? stamp.sequence - peer.last->sequence - 1 : 0) {
    const Time first = peer.sent_at(*peer.last) + peer.period;
    record("lost", first, first + (lost - 1) * peer.period, name);
  }
  peer.last = stamp;
  peer.heard = now;
  peer.silent = false;
}

}  // namespace probe
