#include "adapters/net/bbr.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <string_view>

#include "base/core/promises.h"

namespace convoy::net {
namespace {

// Half of the time after which BBR would pause.
constexpr Duration kRestartEvery = 5s;

}  // namespace

void restart_bbr(int socket) {
  std::array<char, 16> present{};
  socklen_t size = present.size() - 1;
  ::getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, present.data(), &size);
  if (std::string_view(present.data()) != "bbr") return;
  // The kernel ignores a choice that changes nothing.
  for (const std::string_view name : {"reno", "bbr"})
    ::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size());
}

Time put_off_pause(Time now, int socket) {
  tcp_info tcp{};
  socklen_t size = sizeof tcp;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &tcp, &size);
  // A near link's pause is shorter, and its starts have the time to spare.
  if (std::chrono::microseconds(tcp.tcpi_min_rtt) < promise::kLateFrame) return kNever;
  if (tcp.tcpi_notsent_bytes > 0) return now;
  restart_bbr(socket);
  return now + kRestartEvery;
}

}  // namespace convoy::net
