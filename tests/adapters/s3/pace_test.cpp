#include "adapters/s3/pace.h"

#include <gtest/gtest.h>

#include "base/core/time.h"

namespace convoy::s3 {
namespace {

TEST(PaceTest, ABlankNowAndThenIsLifeOnlyWhereOneByteIsEnough) {
  Pace::Clock::time_point now;
  Pace completion(60s, 1, now);
  Pace write(60s, 60'000, now);
  for (int blanks = 1; blanks <= 100; ++blanks) {
    now += 10s;
    EXPECT_FALSE(completion.stalled(blanks, now));
    EXPECT_EQ(write.stalled(blanks, now), blanks >= 6);
  }
  EXPECT_FALSE(completion.stalled(100, now + 59s));
  EXPECT_TRUE(completion.stalled(100, now + 60s));
}

}  // namespace
}  // namespace convoy::s3
