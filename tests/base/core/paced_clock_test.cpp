#include "base/core/paced_clock.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace convoy {
namespace {

constexpr Duration kDay = 24h;
constexpr Duration kWeek = 7 * kDay;
constexpr Duration kStart = 20'000 * kDay;

struct Machine {
  Duration run_for(Duration time) {
    now += time;
    wall += time;
    return clock.read(now, wall);
  }
  Duration jump(Duration by) {
    wall += by;
    return run_for({});
  }
  void restart() {
    clock = {kWeek, clock.memory()};
    now = {};
  }

  Time now{};
  Duration wall = kStart;
  PacedClock clock{kWeek, {kStart}};
  Duration first = run_for({});
};

TEST(PacedClock, FollowsAClockThatIsRight) {
  Machine machine;
  for (int hour = 0; hour < 1000; ++hour) {
    const Duration reading = machine.run_for(1h);
    ASSERT_EQ(reading, machine.wall);
  }
}

TEST(PacedClock, TakesNoNoticeOfAJumpThatIsMended) {
  Machine machine;
  EXPECT_EQ(machine.jump(60 * kDay), kStart);
  EXPECT_EQ(machine.run_for(kDay), kStart + kDay);
  EXPECT_EQ(machine.jump(-60 * kDay), kStart + kDay);
  EXPECT_EQ(machine.run_for(kWeek), kStart + kDay + kWeek);
}

TEST(PacedClock, BelievesAJumpThatHasStoodForThePeriodThroughRestarts) {
  Machine machine;
  machine.run_for(3 * kDay);
  machine.wall += 60 * kDay;
  for (int day = 0; day < 7; ++day) {
    machine.restart();
    EXPECT_EQ(machine.run_for({}), kStart + (3 + day) * kDay);
    machine.run_for(kDay);
  }
  EXPECT_EQ(machine.clock.memory().proven, machine.wall);
}

TEST(PacedClock, WithNoMemoryWaitsForAWholePeriod) {
  Machine machine{.clock = {kWeek, {}}};
  EXPECT_LT(machine.run_for(kWeek - 1s), kWeek);
  EXPECT_EQ(machine.run_for(1s), kStart + kWeek);
}

TEST(PacedClock, CallsNothingOldThatIsNotAndCatchesUpOnceTheClockIsLeftAlone) {
  for (unsigned seed = 0; seed < 50; ++seed) {
    std::mt19937 random(seed);
    Machine machine;
    Duration real{};
    std::vector<std::pair<Duration, Duration>> made;  // Really, and by the wall clock.
    for (int step = 0; step < 200; ++step) {
      if (random() % 10 == 0) machine.restart();
      machine.jump(random() % 10 == 0 ? (static_cast<int>(random() % 41) - 20) * kDay : 0s);
      made.emplace_back(real, machine.wall);
      const Duration time = static_cast<int>(random() % 30) * 1h;
      real += time;
      const Duration reading = machine.run_for(time);
      for (const auto& [really, dated] : made) {
        ASSERT_TRUE(reading - dated < kWeek || real - really >= kWeek) << seed;
      }
    }
    for (int day = 0; day < 15; ++day) machine.run_for(kDay);
    EXPECT_EQ(machine.clock.memory().proven, machine.wall) << seed;
  }
}

}  // namespace
}  // namespace convoy
