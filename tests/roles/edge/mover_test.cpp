#include "roles/edge/moves/mover.h"

#include <gtest/gtest.h>

namespace convoy {
namespace {

constexpr Time kStart(100s);
constexpr Mover::Candidate kOldClass{.viewers = 400, .age = 1h, .placed = true};

TEST(Mover, SendsHomeOnlySmallStraysThatCouldMerge) {
  const auto offered = [](const Mover::Candidate& stream) {
    Mover mover;
    mover.begin_round(kStart, {});
    return mover.viewers_to_offer(stream);
  };
  const auto stray = [](std::size_t viewers, Duration age, bool placed) {
    return Mover::Candidate{.viewers = viewers, .age = age, .placed = placed, .stray = true};
  };
  EXPECT_EQ(offered(stray(1, 5s, true)), 1);
  EXPECT_EQ(offered(stray(8, 1h, true)), 8);
  EXPECT_EQ(offered(stray(2, 5s, false)), 2);
  EXPECT_EQ(offered(stray(1, 5s, false)), 0);
  EXPECT_EQ(offered(stray(1, 1s, true)), 0);
  EXPECT_EQ(offered(stray(9, 5s, true)), 0);
  EXPECT_EQ(offered({.viewers = 1, .age = 5s, .placed = true}), 0);
  EXPECT_EQ(offered({1, 5s, true, /*moved_here=*/true, /*stray=*/true}), 0);
}

TEST(Mover, LooksForStraysAmongTheLastRoundsStreamsOrOlderOnesIfCrowded) {
  Mover mover;
  mover.begin_round(kStart, {});
  mover.begin_round(kStart + 700ms, {});
  EXPECT_TRUE(mover.is_new(700ms));
  EXPECT_FALSE(mover.is_new(701ms));
  mover.begin_round(kStart + 1200ms, {.surplus = 1});
  EXPECT_TRUE(mover.is_new(3s));
  EXPECT_FALSE(mover.is_new(4s));
}

std::size_t offered_in(Duration time, const Mover::Orders& orders) {
  Mover mover;
  std::size_t offered = 0;
  for (Time now = kStart; now < kStart + time; now += Mover::kRound) {
    mover.begin_round(now, orders);
    while (const std::size_t count = mover.viewers_to_offer(kOldClass)) {
      mover.on_offer(count);
      offered += count;
    }
  }
  return offered;
}

TEST(Mover, PacesACrowdedEdgeAndADrain) {
  EXPECT_NEAR(offered_in(60s, {.surplus = 5000}), 6000, 100);
  EXPECT_NEAR(offered_in(60s, {.draining = true}), 30'000, 500);
}

// It is named within 10 s, and has 20 s to be rid of them.
TEST(Mover, OffersASickEdgesViewersWithinSixSecondsHoweverManyTheyAre) {
  EXPECT_NEAR(offered_in(6s, {.draining = true, .sick = 9000}), 9000, kOldClass.viewers);
  EXPECT_EQ(offered_in(6s, {.draining = true, .sick = 100}), offered_in(6s, {.draining = true}));
}

TEST(Mover, MovesAStreamASecondTimeOnlyToDrain) {
  const Mover::Candidate moved{.viewers = 5, .age = 1min, .moved_here = true};
  Mover mover;
  mover.begin_round(kStart, {.surplus = 100});
  EXPECT_EQ(mover.viewers_to_offer(moved), 0);
  mover.begin_round(kStart + 1s, {.draining = true});
  EXPECT_EQ(mover.viewers_to_offer(moved), 5);
}

TEST(Mover, OffersASurplusOnceBeforeItCouldHaveHeardOfTheOutcome) {
  EXPECT_EQ(offered_in(2 * Mover::kOfferLife, {.surplus = 30}), 30);
}

TEST(Mover, SpreadsASeveredEdgesOffersEvenlyOverTheLifeOfTwo) {
  for (const std::size_t viewers : {3000, 30'000}) {
    Mover mover;
    std::size_t offered = 0;
    for (Time now = kStart; now <= kStart + 2 * Mover::kOfferLife; now = mover.next_round()) {
      const std::size_t before = offered;
      mover.begin_round(now, {.severed = viewers - offered});
      for (; offered < viewers && mover.viewers_to_offer({.viewers = 1}) > 0; ++offered)
        mover.on_offer(1);
      EXPECT_LE(offered - before, viewers / 60);
      EXPECT_EQ(mover.awaits_turn(viewers / 2), now < kStart + Mover::kOfferLife);
    }
    EXPECT_EQ(offered, viewers);
  }
}

TEST(Mover, BacksOffWhileViewersStayButNeverHoldsUpADrain) {
  Mover mover;
  const auto offered = [&mover](Time now, const Mover::Orders& orders) {
    mover.begin_round(now, orders);
    return mover.viewers_to_offer(kOldClass);
  };
  Time now = kStart;
  for (const Duration pause : {2s, 4s, 8s, 16s, 32s, 60s, 60s}) {
    mover.on_outcome(now, /*went=*/false);
    EXPECT_EQ(offered(now, {.draining = true}), 400);
    now += pause;
    EXPECT_EQ(offered(now - 1ms, {.surplus = 9}), 0);
    EXPECT_EQ(offered(now, {.surplus = 9}), 9);
  }
  mover.on_outcome(now, /*went=*/true);
  mover.on_outcome(now, /*went=*/false);
  EXPECT_EQ(offered(now + 2s, {.surplus = 9}), 9);
}

}  // namespace
}  // namespace convoy
