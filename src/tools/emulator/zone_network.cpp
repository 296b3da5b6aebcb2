#include "tools/emulator/zone_network.h"

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <csignal>

#include "base/core/cores.h"
#include "tools/emulator/links.h"

namespace convoy::emulator {
namespace {

constexpr const char* kRouter = "127.0.0.2";
// Both ends of a cable have this one, so that they need no ARP.
constexpr const char* kHardwareAddress = "02:00:00:00:00:01";
// Before the rules that delay, and the one that delivers locally.
constexpr int kCutPreference = 5;

std::string host_of_students(int zone) { return fmt::format("127.{}.2.1", zone); }
std::string device_towards(int zone) { return fmt::format("zone-{}", zone); }

int make_namespace() {
  enter_test_network();
  ip("route del local 127.0.0.0/8 dev lo table local");
  const int descriptor = open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC);
  if (descriptor < 0)
    throw std::system_error(errno, std::generic_category(), "cannot hold a namespace");
  return descriptor;
}

void enter(int descriptor) {
  if (setns(descriptor, CLONE_NEWNET) == 0) return;
  throw std::system_error(errno, std::generic_category(), "cannot enter a network namespace");
}

void drop_at_router(const std::string& hosts) {
  for (const char* end : {"from", "to"}) {
    ip(fmt::format("rule add pref {} {} {} blackhole", kCutPreference, end, hosts));
  }
}

}  // namespace

std::string host_of_nodes(int zone) { return fmt::format("127.{}.0.1", zone); }
std::string host_for_viewers(int zone) { return fmt::format("127.{}.1.1", zone); }
std::string network_of_students(int zone) { return fmt::format("127.{}.2.0/24", zone); }

ZoneNetwork::ZoneNetwork(int zones, const RoundTrips& round_trips) {
  while (std::ssize(namespaces_) <= zones) namespaces_.push_back(make_namespace());
  enter(namespaces_.front());
  set("/proc/sys/net/ipv4/ip_forward", "1");
  ip(fmt::format("route add local {} dev lo", kRouter));
  for (int zone = 1; zone <= zones; ++zone) connect(zone);

  RelaySettings settings;
  for (const auto& [pair, round_trip] : round_trips) {
    if (round_trip == 0s) continue;
    settings.between_zones[pair] = {.round_trip = round_trip};
    for (const auto& [from, to] : {pair, std::pair(pair.second, pair.first)}) {
      ip(fmt::format("rule add pref 10 iif {} to 127.{}.0.0/16 lookup {}", device_towards(from), to,
                     table_of(Side::kZones)));
    }
  }
  if (settings.between_zones.empty()) return;
  links_ = std::make_unique<Links>(Side::kZones, std::move(settings),
                                   std::clamp<std::size_t>(usable_cores() / 3, 1, 12),
                                   std::vector<int>{});
}

ZoneNetwork::~ZoneNetwork() {
  for (const int descriptor : namespaces_) close(descriptor);
}

void ZoneNetwork::connect(int zone) {
  const std::string device = device_towards(zone);
  visit(zone, [&] {
    ip(fmt::format(
        "link add router address {0} type veth peer name {1} address {0} netns /proc/{2}/fd/{3}",
        kHardwareAddress, device, getpid(), namespaces_.front()));
    ip("link set router arp off up");
    ip(fmt::format("route add local 127.{}.0.0/16 dev lo", zone));
    ip(fmt::format("route add 127.0.0.0/8 dev router src {}", host_of_nodes(zone)));
    const std::string students = host_of_students(zone);
    ip(fmt::format("route add local {} dev lo src {}", host_for_viewers(zone), students));
    for (int other = 1; other <= zones(); ++other) {
      ip(fmt::format("route add {} dev router src {}", host_for_viewers(other), students));
    }
  });
  ip(fmt::format("link set {} arp off up", device));
  ip(fmt::format("route add 127.{}.0.0/16 dev {} src {}", zone, device, kRouter));
}

void ZoneNetwork::visit(int zone, const std::function<void()>& action) const {
  enter(namespaces_.at(zone));
  action();  // A failure ends the run, wherever the thread then is.
  enter(namespaces_.front());
}

void ZoneNetwork::delay() {
  sigset_t awaited;
  sigemptyset(&awaited);
  sigaddset(&awaited, SIGTERM);
  sigprocmask(SIG_BLOCK, &awaited, nullptr);
  links_->start();
  int number = 0;
  sigwait(&awaited, &number);
  links_->finish("Links between zones");
}

void ZoneNetwork::isolate(int zone) { drop_at_router(host_of_nodes(zone)); }

void ZoneNetwork::cut_off(int zone) {
  drop_at_router(fmt::format("127.{}.0.0/23", zone));
  // A rule that drops a packet where it was sent would tell the sender.
  visit(zone, [&] {
    for (const std::string& host : {host_of_students(zone), host_for_viewers(zone)}) {
      ip(fmt::format("rule add pref {} iif lo to {} lookup main", kCutPreference, host));
    }
  });
}

void ZoneNetwork::heal() {
  for (int zone = zones(); zone >= 0; --zone) {
    visit(zone, [] { ip(fmt::format("rule flush pref {}", kCutPreference)); });
  }
}

std::vector<std::string> ZoneNetwork::devices() const {
  std::vector<std::string> devices;
  for (int zone = 1; zone <= zones(); ++zone) devices.push_back(device_towards(zone));
  return devices;
}

}  // namespace convoy::emulator
