#include "adapters/machine/link.h"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <netdb.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <fstream>
#include <memory>
#include <sstream>
#include <system_error>

namespace convoy::machine {
namespace {

std::string numeric_host(const sockaddr* address) {
  std::array<char, NI_MAXHOST> text{};
  const socklen_t size = address->sa_family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
  const int error =
      getnameinfo(address, size, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  return error == 0 ? text.data() : "";
}

std::string interface_of_default_route() {
  std::ifstream routes("/proc/thread-self/net/route");
  for (std::string name, destination, rest; routes >> name >> destination;) {
    if (destination == "00000000") return name;
    std::getline(routes, rest);
  }
  std::ifstream ipv6_routes("/proc/thread-self/net/ipv6_route");
  for (std::string destination, prefix_bits, rest;
       ipv6_routes >> destination >> prefix_bits && std::getline(ipv6_routes, rest);) {
    std::string name = rest.substr(rest.rfind(' ') + 1);
    if (prefix_bits == "00" && name != "lo") return name;
  }
  return {};
}

std::string resolve(std::string host) {
  if (host.starts_with('[')) host = host.substr(1, host.size() - 2);
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, nullptr, &found); error != 0)
    throw std::runtime_error(fmt::format("cannot resolve {}: {}", host, gai_strerror(error)));
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(found, freeaddrinfo);
  return numeric_host(found->ai_addr);
}

// An address that is no interface's own, such as a wildcard, has most peers behind the default
// route. With none, they are on the machine's first network.
std::string interface_for(const std::string& address) {
  if (address.starts_with("127.") || address == "::1") return {};
  ifaddrs* all = nullptr;
  if (getifaddrs(&all) != 0)
    throw std::system_error(errno, std::system_category(), "cannot list the network interfaces");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(all, freeifaddrs);
  std::string outward = interface_of_default_route();
  for (const ifaddrs* each = all; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr == nullptr || (each->ifa_flags & IFF_LOOPBACK) != 0) continue;
    const std::string own = numeric_host(each->ifa_addr);
    if (own == address) return each->ifa_name;
    if (outward.empty() && !own.empty()) outward = each->ifa_name;
  }
  return outward;
}

// /sys/class/net would show another network namespace's interfaces, unless it was mounted anew.
double mbit_s_stated_by(const std::string& interface) {
  ethtool_cmd settings{.cmd = ETHTOOL_GSET};
  ifreq request{};
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&settings);
  const int socket = ::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  const bool answered = ::ioctl(socket, SIOCETHTOOL, &request) == 0;
  ::close(socket);
  const std::uint32_t speed = ethtool_cmd_speed(&settings);
  return answered && speed != static_cast<std::uint32_t>(SPEED_UNKNOWN) ? speed : 0;
}

}  // namespace

Link find_link(const std::string& host, std::optional<double> mbit_s, std::string_view setting) {
  Link link{interface_for(resolve(host)), mbit_s.value_or(0)};
  if (mbit_s || link.interface.empty()) return link;
  link.mbit_s = mbit_s_stated_by(link.interface);
  if (link.mbit_s > 0) return link;
  throw std::runtime_error(fmt::format(
      "the network interface {} does not state its rate, so the config needs {}. Give the Mbit/s "
      "that this machine can keep sending: your provider's baseline figure, or what `iperf3 "
      "--client OTHER_MACHINE --time 60` measures",
      link.interface, setting));
}

std::optional<double> bytes_sent_on(const std::string& interface) {
  constexpr int kColumnsToBytesSent = 9;
  std::ifstream table("/proc/thread-self/net/dev");
  for (std::string line; std::getline(table, line);) {
    std::istringstream columns(line);
    std::string name;
    std::getline(columns >> std::ws, name, ':');
    if (name != interface) continue;
    double value = 0;
    for (int column = 0; column < kColumnsToBytesSent; ++column) columns >> value;
    return value;
  }
  return std::nullopt;
}

}  // namespace convoy::machine
