#include "tools/load/alarms.h"

#include <gtest/gtest.h>

#include "base/core/random.h"

namespace convoy::load {
namespace {

TEST(Alarms, EachRingsOnceAtItsLatestTime) {
  Random random(1);
  for (const std::uint32_t count : {1, 2, 16, 17, 300}) {
    Alarms alarms(count);
    std::vector<Time> times(count, kNever);
    for (Time now; now < Time(2s); now += 1ms) {
      const auto changed = static_cast<std::uint32_t>(random_below(random, count));
      times[changed] = now + random_between(random, 0ms, count * 2ms);
      alarms.set(changed, times[changed]);
      std::vector<std::uint32_t> expected;
      for (std::uint32_t alarm = 0; alarm < count; ++alarm) {
        if (times[alarm] > now) continue;
        times[alarm] = kNever;
        expected.push_back(alarm);
      }
      std::vector<std::uint32_t> due;
      alarms.take_due(now, due);
      ASSERT_EQ(due, expected);
      ASSERT_GT(alarms.earliest(), now);
      ASSERT_LE(alarms.earliest(), std::ranges::min(times));
    }
  }
}

}  // namespace
}  // namespace convoy::load
