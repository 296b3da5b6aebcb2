#include "roles/edge/viewers/intent.h"

#include <gtest/gtest.h>

namespace convoy {
namespace {

using enum wire::PlayReason;

TEST(Intent, FollowsFromThePlaysFields) {
  EXPECT_EQ(intent_of({.reason = kStart}), Intent::kJump);
  EXPECT_EQ(intent_of({.reason = kSeek}), Intent::kJump);
  EXPECT_EQ(intent_of({.reason = kSeek, .patience = 5s, .book = true}), Intent::kBooking);
  EXPECT_EQ(intent_of({.reason = kSeek, .patience = 5s}), Intent::kRefill);
  EXPECT_EQ(intent_of({.reason = kSeek, .after_failure = true}), Intent::kRetry);
  EXPECT_EQ(intent_of({.reason = kRecover}), Intent::kRecovery);
  EXPECT_EQ(intent_of({.reason = kHandover}), Intent::kHandover);
  EXPECT_EQ(intent_of({.reason = kHandover, .feed = false}), Intent::kPausedHandover);
  EXPECT_EQ(intent_of({.reason = kRecover, .feed = false}), Intent::kSaving);
}

TEST(Intent, IgnoresFieldsThatDoNotGoWithTheReason) {
  EXPECT_EQ(intent_of({.reason = kStart, .after_failure = true}), Intent::kJump);
  EXPECT_EQ(intent_of({.reason = kSeek, .book = true}), Intent::kJump);
  EXPECT_EQ(intent_of({.reason = kRecover, .patience = 5s, .book = true}), Intent::kRecovery);
  EXPECT_EQ(intent_of({.reason = kHandover, .patience = 5s}), Intent::kHandover);
}

TEST(Origin, IsApartFromWhatIsAsked) {
  EXPECT_EQ(origin_of({.reason = kStart, .feed = false, .after_failure = true}), Origin::kStart);
  EXPECT_EQ(origin_of({.reason = kHandover}), Origin::kViewing);
  EXPECT_EQ(origin_of({.reason = kSeek, .after_failure = true, .patience = 5s}), Origin::kFailure);
  EXPECT_EQ(origin_of({.reason = kRecover}), Origin::kFailure);
}

}  // namespace
}  // namespace convoy
