#include "app/node/last_calls.h"

#include <gtest/gtest.h>

namespace convoy::node {
namespace {

TEST(LastCalls, AConnectionEndsADayAfterItsTokenExpired) {
  constexpr std::int64_t kClock = 1'800'000'000;
  constexpr std::uint64_t kSoon = kClock + 3600;
  constexpr std::uint64_t kLater = kClock + 7200;
  const Time start = Time() + 5h;
  LastCalls calls;
  for (const std::uint64_t expiry : {kSoon, kLater}) calls.note(start, kClock, expiry);
  int reviews = 0;
  calls.close_overdue(start + 25h - 1s, [&] { ++reviews; });
  EXPECT_EQ(reviews, 0);
  for (int repeat = 0; repeat < 2; ++repeat) {
    calls.close_overdue(start + 25h, [&] {
      ++reviews;
      EXPECT_TRUE(calls.is_over(start + 25h, kSoon));
      EXPECT_FALSE(calls.is_over(start + 25h, kLater));
    });
  }
  EXPECT_EQ(reviews, 1);
}

TEST(LastCalls, ATokenThatNeverExpiresEndsNothing) {
  for (const std::uint64_t never : {(1ULL << 53U) - 1, 1ULL << 63U, ~0ULL}) {
    LastCalls calls;
    calls.note(Time() + 5h, 1'800'000'000, never);
    EXPECT_FALSE(calls.is_over(Time() + 1000h, never));
  }
}

}  // namespace
}  // namespace convoy::node
