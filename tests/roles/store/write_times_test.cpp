#include "adapters/rocksdb/write_times.h"

#include <gtest/gtest.h>

namespace convoy::store {
namespace {

class DiskWrites : public ::testing::Test {
 protected:
  bool slow_after(int writes, Duration each) {
    for (int write = 0; write < writes; ++write, now += each) times.note(now, now + each);
    return times.slow(now);
  }

  WriteTimes times;
  Time now{1000s};
};

TEST_F(DiskWrites, AreSlowOnlyWhileEveryOneIs) {
  EXPECT_FALSE(slow_after(100, 200ms));
  EXPECT_FALSE(slow_after(6, 450ms));
  EXPECT_TRUE(slow_after(1, 450ms));
  EXPECT_FALSE(times.slow(now + 2s));
  EXPECT_FALSE(slow_after(1, 5ms));
}

TEST_F(DiskWrites, AreNotSlowForAHiccup) { EXPECT_FALSE(slow_after(2, 10s)); }

}  // namespace
}  // namespace convoy::store
