#include "tools/local/machine_use.h"

#include <gtest/gtest.h>

namespace convoy::local {
namespace {

// Of four cores one is busy, but from 17 to 22 s two are, and the host has the other two.
MachineUse::Summary summary_of(int first_second, int last_second) {
  MachineUse use;
  machine::CoreTimes times;
  for (int second = first_second; second <= last_second; ++second) {
    use.add(Time(second * 1s), times);
    const bool squeezed = second >= 17 && second < 22;
    times.busy += squeezed ? 2 : 1;
    times.idle += squeezed ? 0 : 3;
    times.stolen += squeezed ? 2 : 0;
  }
  return use.summary();
}

TEST(MachineUse, FindsTheWorstTenSecondsWhereverTheyStart) {
  const MachineUse::Summary summary = summary_of(0, 50);
  EXPECT_DOUBLE_EQ(summary.busy_cores, 1.1);
  EXPECT_DOUBLE_EQ(summary.peak_busy_cores, 1.5);
  EXPECT_DOUBLE_EQ(summary.peak_stolen_share, 0.25);
}

TEST(MachineUse, TakesAShorterRunAsAWhole) {
  const MachineUse::Summary summary = summary_of(16, 20);
  EXPECT_DOUBLE_EQ(summary.peak_busy_cores, 1.75);
  EXPECT_DOUBLE_EQ(summary.peak_stolen_share, 0.375);
}

}  // namespace
}  // namespace convoy::local
