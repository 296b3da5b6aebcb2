#include "adapters/machine/machine_gauges.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/core/clock.h"

namespace convoy::machine {
namespace {

TEST(MachineGauges, CountOwnBytesOnLoopback) {
  MachineGauges::Own own;
  const Time start = monotonic_now();
  MachineGauges gauges(start, "127.0.0.1", 8, 1, [&own] { return own; });
  own.bytes_sent = 1'000'000;
  const Usage usage = gauges.read(start + 2s);
  EXPECT_DOUBLE_EQ(usage.bytes_per_second, 500'000);
  EXPECT_DOUBLE_EQ(usage.link_bytes_per_second, 1'000'000);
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
  MachineGauges gauges(start, "127.0.0.1", 0, 1, [&own] { return own; });
  run_for_200_ms();
  EXPECT_NEAR(gauges.read(start + 200ms).processor, 1, 0.1);
  run_for_200_ms();
  own.greeting_seconds = 0.2;
  EXPECT_LT(gauges.read(start + 400ms).processor, 0.1);
  EXPECT_LT(gauges.read(start + 600ms).processor, 0.1);
}

}  // namespace
}  // namespace convoy::machine
