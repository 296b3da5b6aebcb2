#include "adapters/net/socket_gauge.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netdb.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <array>

#include "base/core/clock.h"

namespace convoy::net {

std::optional<PathState> SocketGauge::path(std::uint64_t sent_bytes) const {
  const std::uint64_t taken = taken_bytes_.load(std::memory_order_acquire);
  // What the link's own thread composes is taken without being sent.
  sent_bytes = std::max(sent_bytes, taken);
  if (at_rest_ && at_rest_->sent_bytes == sent_bytes && socket_ >= 0) {
    PathState path = at_rest_->path;
    path.since_last_acknowledgement += monotonic_now() - at_rest_->time;
    return path;
  }
  const std::optional<PathState> path = ask_kernel(sent_bytes - taken);
  if (path && path->undelivered_bytes == 0) at_rest_ = Reading{sent_bytes, monotonic_now(), *path};
  return path;
}

// The queues are read in the order in which bytes pass them, so a byte that moves on meanwhile may
// count twice, but is never missed.
std::optional<PathState> SocketGauge::ask_kernel(std::size_t not_taken) const {
  const std::size_t backlog = backlog_bytes();
  const int socket = socket_;
  tcp_info tcp{};
  socklen_t size = sizeof tcp;
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &tcp, &size) != 0) return std::nullopt;
  int in_kernel = 0;
  if (tcp.tcpi_unacked > 0 || tcp.tcpi_notsent_bytes > 0) ::ioctl(socket, SIOCOUTQ, &in_kernel);
  if (socket_ != socket) return std::nullopt;
  using std::chrono::microseconds;
  return PathState{.undelivered_bytes = not_taken + backlog + in_kernel,
                   .since_last_acknowledgement = std::chrono::milliseconds(tcp.tcpi_last_ack_recv),
                   .round_trip = microseconds(tcp.tcpi_rtt),
                   .least_round_trip = microseconds(tcp.tcpi_min_rtt),
                   .acknowledged_bytes = tcp.tcpi_bytes_acked,
                   .packets_sent = tcp.tcpi_data_segs_out,
                   .packets_resent = tcp.tcpi_total_retrans,
                   .held_by_peer = microseconds(tcp.tcpi_rwnd_limited)};
}

std::string SocketGauge::peer_host() const {
  const int socket = socket_;
  sockaddr_storage storage{};
  auto* peer = reinterpret_cast<sockaddr*>(&storage);
  socklen_t size = sizeof storage;
  std::array<char, NI_MAXHOST> host{};
  const bool known =
      ::getpeername(socket, peer, &size) == 0 &&
      ::getnameinfo(peer, size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST) == 0;
  if (!known || socket_ != socket) return "";
  // As a socket that listens on [::] shows an IPv4 peer.
  constexpr std::string_view kMapped = "::ffff:";
  const std::string_view text = host.data();
  return std::string(text.starts_with(kMapped) ? text.substr(kMapped.size()) : text);
}

}  // namespace convoy::net
