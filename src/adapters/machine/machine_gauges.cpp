#include "adapters/machine/machine_gauges.h"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>
#include <unistd.h>

#include <array>
#include <ctime>
#include <fstream>
#include <memory>
#include <sstream>
#include <utility>

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include "adapters/machine/core_times.h"
#include "base/core/cores.h"

namespace convoy::machine {
namespace {

constexpr double kBytesPerMbit = 1e6 / 8;
// The scheduler gives a thread this much of a core that one other wants too.
constexpr double kFairShare = 0.5;
constexpr double kSaturated = 0.9;
// With more, the one thread that decides is the busiest.
constexpr int kMostUsefulCores = 3;

double seconds_on(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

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

// For a wildcard, most peers are behind the default route.
std::string interface_for(std::string host) {
  if (host.starts_with('[')) host = host.substr(1, host.size() - 2);
  addrinfo* resolved = nullptr;
  if (getaddrinfo(host.c_str(), nullptr, nullptr, &resolved) != 0) return {};
  const std::string wanted = numeric_host(resolved->ai_addr);
  freeaddrinfo(resolved);
  if (wanted == "0.0.0.0" || wanted == "::") return interface_of_default_route();
  ifaddrs* all = nullptr;
  if (getifaddrs(&all) != 0) return {};
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(all, freeifaddrs);
  for (const ifaddrs* each = all; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr != nullptr && (each->ifa_flags & IFF_LOOPBACK) == 0 &&
        numeric_host(each->ifa_addr) == wanted) {
      return each->ifa_name;
    }
  }
  return {};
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

}  // namespace

std::optional<double> idle_seconds_of_usable_cores() {
  const std::optional<CoreTimes> times = times_of_usable_cores();
  if (!times) return std::nullopt;
  return times->idle + times->low_priority;  // Such work gives way.
}

MachineGauges::MachineGauges(Time now, const std::string& host, double link_mbit_s,
                             std::size_t threads, std::function<Own()> own, Idle idle)
    : own_(std::move(own)),
      idle_(std::move(idle)),
      interface_(interface_for(host)),
      link_mbit_s_(link_mbit_s > 0 || interface_.empty() ? link_mbit_s
                                                         : mbit_s_stated_by(interface_)),
      threads_(threads),
      last_(count(now)) {}

MachineGauges::Counts MachineGauges::count(Time now) const {
  const Own own = own_();
  return {.time = now,
          .ran = seconds_on(CLOCK_PROCESS_CPUTIME_ID),
          .deciding = seconds_on(CLOCK_THREAD_CPUTIME_ID),
          .greeting = own.greeting_seconds,
          .idle = idle_(),
          .bytes = interface_.empty() ? std::optional(own.bytes_sent) : bytes_sent_on(interface_)};
}

Usage MachineGauges::read(Time now) {
  const Counts before = std::exchange(last_, count(now));
  const auto rate = [&](double Counts::*field) {
    return std::max(last_.*field - before.*field, 0.0) / to_seconds(now - before.time);
  };
  const auto update = [&](double& known, std::optional<double> Counts::*field) {
    const std::optional<double> earlier = before.*field;
    const std::optional<double> later = last_.*field;
    if (earlier && later) known = std::max(*later - *earlier, 0.0) / to_seconds(now - before.time);
  };
  update(idle_cores_, &Counts::idle);
  update(bytes_per_second_, &Counts::bytes);
  const double ran = rate(&Counts::ran);
  const double lasting = std::max(ran - rate(&Counts::greeting), 0.0);
  const double deciding = rate(&Counts::deciding);
  const double most =
      std::min(static_cast<double>(std::min(threads_, usable_cores())), quota_of_cores());
  const double open = std::min(ran + idle_cores_, most);
  // Beside a rival nothing is left idle, though there is more to be had.
  const double could_have = std::max(open, kFairShare * most);
  return {.processor = std::max(lasting / could_have,
                                std::min(deciding, lasting) / std::min(could_have, 1.0)),
          .greeting = (ran - lasting) / could_have,
          .saturated = deciding > kSaturated || ran > kSaturated * open,
          .cores = std::min<double>(most, kMostUsefulCores),
          .bytes_per_second = bytes_per_second_,
          .link_bytes_per_second = link_mbit_s_ * kBytesPerMbit};
}

}  // namespace convoy::machine
