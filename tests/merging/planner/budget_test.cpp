#include "merging/planner/budget.h"

#include <gtest/gtest.h>

namespace convoy {
namespace {

// The manual's figures, which have one decimal.
TEST(Budget, SteersNoHarderAtAnySpeedThanTheManualSays) {
  for (const SpeedPercent speed : kSpeeds) {
    const Budget budget({}, speed);
    for (const Duration lead : {Duration{}, kShortLead, kLongestLead}) {
      EXPECT_LT(budget.course({}, Heading::kFast, lead).drift, 0.0455) << speed;
      EXPECT_GT(budget.course({}, Heading::kSlow, lead).drift, -0.0225) << speed;
      EXPECT_LT(budget.course({.unbraked = true}, Heading::kFast, lead).drift, 0.0215) << speed;
    }
  }
}

}  // namespace
}  // namespace convoy
