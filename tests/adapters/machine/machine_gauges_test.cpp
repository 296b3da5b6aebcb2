#include "adapters/machine/machine_gauges.h"
#include "adapters/machine/machine_meter.h"

#include <gmock/gmock.h>
#include <sched.h>
#include <sys/resource.h>

#include <cstdlib>
#include <thread>

#include "base/core/clock.h"

namespace convoy::machine {
namespace {

TEST(MachineGauges, CountOwnBytesOnLoopback) {
  MachineGauges::Own own;
  const Time start = monotonic_now();
  MachineGauges gauges(start, {.mbit_s = 8}, 1, [&own] { return own; });
  own.bytes_sent = 1'000'000;
  const Usage usage = gauges.read(start + 2s);
  EXPECT_DOUBLE_EQ(usage.bytes_per_second, 500'000);
  EXPECT_DOUBLE_EQ(usage.link_bytes_per_second, 1'000'000);
  own = {.bytes_sent = 3'000'000, .yielding_bytes = 1'800'000};
  EXPECT_DOUBLE_EQ(gauges.read(start + 3s).bytes_per_second, 200'000);
}

// On a thread in a network of its own, whose one interface has sent a megabyte.
void with_an_interface(const std::function<void()>& test) {
  std::jthread([&] {
    if (::unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "needs the right to make a network";
    ASSERT_EQ(std::system("ip link add near type veth peer name far && ip link set far up && "
                          "ip address add 192.0.2.1/24 dev near && ip link set near up && "
                          "ip address add 2001:db8::1/64 dev near nodad && "
                          "ip neighbour add 192.0.2.2 lladdr 2:0:0:0:0:2 dev near && "
                          "ip route add default dev near && bash -c "
                          "'for n in {1..1000}; do printf %1000s > /dev/udp/192.0.2.2/9; done'"),
              0);
    test();
  }).join();
}

TEST(MachineGauges, FindTheInterfaceOfAnyKindOfAddress) {
  with_an_interface([] {
    for (const char* host : {"0.0.0.0", "192.0.2.1", "[::]", "[2001:db8::1]"}) {
      const Time start = monotonic_now();
      MachineGauges gauges(start, find_link(host, {}, ""), 1, [] { return MachineGauges::Own(); });
      EXPECT_GT(gauges.read(start + 1s).link_bytes_per_second, 0) << host;
    }
  });
}

// A bridge with no port states no rate, like most virtual machines' interfaces.
TEST(Link, NeedsARateFromTheConfigOrItsInterfaceUnlessItIsLoopback) {
  with_an_interface([] {
    ASSERT_EQ(std::system("ip link delete near && ip link add mute up type bridge && "
                          "ip address add 192.0.2.1/24 dev mute"),
              0);
    for (const char* host : {"192.0.2.1", "0.0.0.0"}) {
      EXPECT_THAT([host] { find_link(host, {}, "edge.link_mbit_s"); },
                  testing::ThrowsMessage<std::runtime_error>(
                      testing::ContainsRegex("mute .* edge.link_mbit_s.*iperf3")));
      EXPECT_EQ(find_link(host, 250, "").mbit_s, 250);
    }
    for (const char* host : {"127.0.0.2", "[::1]"})
      EXPECT_EQ(find_link(host, {}, "").interface, "");
  });
}

TEST(MachineGauges, TakeAFileThatCannotBeOpenedForNoReading) {
#ifdef CONVOY_SANITIZE
  GTEST_SKIP() << "The sanitizer opens files of its own to check virtual calls.";
#endif
  with_an_interface([] {
    const Time start = monotonic_now();
    MachineGauges gauges(start, {"near", 1000}, 1, [] { return MachineGauges::Own(); });
    rlimit usual{};
    getrlimit(RLIMIT_NOFILE, &usual);
    const rlimit none{0, usual.rlim_max};
    setrlimit(RLIMIT_NOFILE, &none);
    gauges.read(start + 1s);
    setrlimit(RLIMIT_NOFILE, &usual);
    EXPECT_LT(gauges.read(start + 2s).bytes_per_second, 100'000);
  });
}

void run_for_200_ms() {
  std::jthread([] {
    for (timespec ran{}; ran.tv_nsec < 200'000'000;) clock_gettime(CLOCK_THREAD_CPUTIME_ID, &ran);
  }).join();
}

// The readings' times are given, so the share follows from the thread's own clock on any machine.
// A node of one thread that has run all the time could have had exactly one core.
TEST(MachineGauges, SeeTheWorkOfAnyThreadButNotItsGreetings) {
  MachineGauges::Own own;
  const Time start = monotonic_now();
  MachineGauges gauges(start, {}, 1, [&own] { return own; });
  run_for_200_ms();
  EXPECT_NEAR(gauges.read(start + 200ms).processor, 1, 0.1);
  run_for_200_ms();
  own.greeting_seconds = 0.2;
  EXPECT_LT(gauges.read(start + 400ms).processor, 0.1);
  EXPECT_LT(gauges.read(start + 600ms).processor, 0.1);
}

// A node is sure of half a core, however little was left idle.
TEST(MachineGauges, TellAPartOfACoreToWithinATenth) {
  double idle = 0;
  const Time start = monotonic_now();
  MachineGauges gauges(
      start, {}, 1, [] { return MachineGauges::Own(); }, [&idle] { return idle; });
  run_for_200_ms();
  idle += 0.6;
  EXPECT_NEAR(gauges.read(start + 800ms).processor, 0.25, 0.025);
  run_for_200_ms();
  EXPECT_NEAR(gauges.read(start + 1600ms).processor, 0.5, 0.05);
  EXPECT_LT(gauges.read(start + 2400ms).processor, 0.05);
}

// The cores lie idle, and the thread gets a quarter of the time that it wants.
TEST(MachineGauges, CountOnlyTheTimeThatIsGivenOnceItHasLongBeenDenied) {
  MachineGauges::Own own;
  double idle = 0;
  Time now = monotonic_now();
  MachineGauges gauges(
      now, {}, 1, [&own] { return own; }, [&idle] { return idle; });
  const auto thread_time = [] {
    timespec ran{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &ran);
    return std::chrono::seconds(ran.tv_sec) + std::chrono::nanoseconds(ran.tv_nsec);
  };
  const auto read = [&](Duration wanted) {
    for (const auto end = thread_time() + 50ms; thread_time() < end;) continue;
    own.wanted_seconds += to_seconds(wanted);
    idle += 0.15;
    return gauges.read(now += 200ms);
  };
  for (int reading = 0; reading < 7; ++reading) EXPECT_LT(read(200ms).processor, 0.5);
  const Usage starved = read(200ms);
  EXPECT_GT(starved.processor, 0.9);
  EXPECT_TRUE(starved.saturated);
  for (int reading = 0; reading < 7; ++reading) read(50ms);
  EXPECT_LT(read(50ms).processor, 0.5);
}

TEST(MachineMeter, NamesTheSameMachineOnlyAtTheSameHost) {
  const Time start = monotonic_now();
  MachineMeter edge(start, "10.0.0.1", [] { return Duration(); });
  MachineMeter replica(start, "10.0.0.1", nullptr);
  MachineMeter copy(start, "10.0.0.2", nullptr);
  run_for_200_ms();
  const MachineUse use = edge.read(start + 400ms);
  EXPECT_NE(use.machine, 0);
  EXPECT_NEAR(use.ran, 0.5, 0.1);
  EXPECT_GE(use.cores, 1);
  EXPECT_EQ(replica.read(start + 400ms).machine, use.machine);
  EXPECT_NE(copy.read(start + 400ms).machine, use.machine);
}

}  // namespace
}  // namespace convoy::machine
