#include "tools/emulator/test_network.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/wait.h>

#include <array>
#include <fstream>
#include <sstream>

#include "base/core/child_process.h"

namespace convoy::emulator {
namespace {

// Packets that wait for the emulator to read them. More than this would be lost outside the model.
constexpr int kDeviceQueuePackets = 30'000;

const char* device_of(Side side) {
  return std::array{"convoy-viewers", "convoy-nodes", "convoy-zones"}.at(static_cast<int>(side));
}

[[noreturn]] void fail(const char* action) {
  throw std::system_error(errno, std::generic_category(), action);
}

// Runs iproute2's `ip`, and returns whether it succeeded.
bool run_ip(const std::string& line, bool quietly) {
  std::istringstream in("ip " + line);
  std::vector<std::string> words{std::istream_iterator<std::string>(in), {}};
  std::vector<char*> pointers(words.size() + 1, nullptr);
  for (std::size_t i = 0; i < words.size(); ++i) pointers[i] = words[i].data();
  const pid_t child = fork_dependent();
  if (child == 0) {
    if (quietly) dup2(open("/dev/null", O_WRONLY), STDERR_FILENO);
    execvp(pointers[0], pointers.data());
    _exit(kCannotExecute);
  }
  int status = 0;
  return waitpid(child, &status, 0) == child && status == 0;
}

}  // namespace

void set(const std::string& path, const std::string& value) {
  if (!(std::ofstream(path) << value << std::flush)) throw std::runtime_error("cannot set " + path);
}

void ip(const std::string& line) {
  if (run_ip(line, /*quietly=*/false)) return;
  throw std::runtime_error(fmt::format("`ip {}` failed. Is iproute2 installed?", line));
}

int table_of(Side side) { return 101 + static_cast<int>(side); }

void enter_test_network() {
  const uid_t user = geteuid();
  const gid_t group = getegid();
  if (unshare(CLONE_NEWNET | (user == 0 ? 0 : CLONE_NEWUSER)) != 0) {
    fail("cannot make a network namespace");
  }
  if (user != 0) {
    set("/proc/self/uid_map", fmt::format("0 {} 1", user));
    set("/proc/self/setgroups", "deny");
    set("/proc/self/gid_map", fmt::format("0 {} 1", group));
  }
  ip("link set lo up");
  // The rules for emulated ports must come before the one that delivers locally.
  ip("rule add pref 100 lookup local");
  ip("rule del pref 0");
  set("/proc/sys/net/ipv4/conf/all/route_localnet", "1");
  set("/proc/sys/net/ipv4/conf/all/accept_local", "1");
  set("/proc/sys/net/ipv4/conf/all/rp_filter", "0");
  set("/proc/sys/net/ipv4/conf/default/rp_filter", "0");
  // All links share one address, so each would start with what TCP had learnt about another.
  set("/proc/sys/net/ipv4/tcp_no_metrics_save", "1");
}

std::vector<int> open_device(Side side, std::size_t queues) {
  std::vector<int> descriptors;
  while (descriptors.size() < queues) {
    const int queue = open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC);
    if (queue < 0) fail("cannot open /dev/net/tun");
    ifreq request{};
    request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE;
    fmt::format_to(request.ifr_name, "{}", device_of(side));
    if (ioctl(queue, TUNSETIFF, &request) != 0) fail("cannot make a TUN device");
    descriptors.push_back(queue);
  }
  ip(fmt::format("link set {} mtu 1500 txqueuelen {} up", device_of(side), kDeviceQueuePackets));
  ip(fmt::format("route add 127.0.0.0/8 dev {} src 127.0.0.1 table {}", device_of(side),
                 table_of(side)));
  return descriptors;
}

bool emulates(Side side) { return if_nametoindex(device_of(side)) != 0; }

void emulate_port(Side side, int port) {
  // "iif lo" matches what this host sends, and not what the emulator hands back.
  for (const char* end : {"sport", "dport"}) {
    const std::string rule =
        fmt::format("pref 10 iif lo ipproto tcp {} {} lookup {}", end, port, table_of(side));
    run_ip("rule del " + rule, /*quietly=*/true);  // A node may be starting for the second time.
    ip("rule add " + rule);
  }
}

}  // namespace convoy::emulator
