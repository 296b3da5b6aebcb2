#include "roles/room/capacity.h"

#include <gtest/gtest-spi.h>

namespace convoy {
namespace {

constexpr double kUsable = 0.8;

// One unit of work takes the whole resource on paper.
void run(Capacity& capacity, Duration length, double work, double share) {
  for (Duration time{}; time < length; time += 1s) capacity.calibrate(1s, {work, share, 1});
}

double room_of(const Capacity& capacity) { return 1 / capacity.load(1, Demand::kNew); }

TEST(Capacity, DoesNotGrowWithALightLoadThatIsMostlyWakeUps) {
  Capacity few(kUsable);
  Capacity many(kUsable);
  run(few, 5min, 0.03, 0.14);
  run(many, 5min, 0.15, 0.16);
  EXPECT_NEAR(room_of(few), room_of(many), 0.15 * room_of(many));
}

// As on virtual machines that are an eighth full, before and after a failure's victims come.
TEST(Capacity, IgnoresWhatNeighboursAddToALightLoad) {
  Capacity capacity(kUsable);
  for (const double share : {0.18, 0.28, 0.22, 0.26, 0.16}) {
    run(capacity, 4min, 0.11, share);
    EXPECT_DOUBLE_EQ(room_of(capacity), kUsable);
  }
}

TEST(Capacity, GrowsOnAMachineThatIsFasterThanTheList) {
  Capacity capacity(kUsable);
  run(capacity, 1min, 0.4, 0.2);
  EXPECT_NEAR(room_of(capacity), 2 * kUsable, 1e-6);
}

TEST(Capacity, IsNotClosedByABurstOnANodeThatWasAlmostIdle) {
  Capacity capacity(kUsable);
  run(capacity, 5min, 0.001, 0.03);
  run(capacity, 1s, 0.02, 0.08);
  EXPECT_GT(room_of(capacity), 0.9 * kUsable);
}

TEST(Capacity, DoesNotChargeARushOfRequestsToAYoungNodesFirstViewers) {
  Capacity capacity(kUsable);
  run(capacity, 1s, 0, 0);
  for (const double work : {0.01, 0.1, 0.2, 0.3}) {
    capacity.calibrate(250ms, {.done = work, .share = work + 0.4, .list_price = 1, .passing = 0.5});
    EXPECT_NEAR(room_of(capacity), kUsable, 1e-6);
  }
}

// As when it meets a rival, or touches its memory for the first time. At first that looks like slow
// cores.
TEST(Capacity, ReopensAYoungNodeSoonAfterOneCostlySecond) {
  Capacity capacity(kUsable);
  run(capacity, 1s, 0.02, 0.05);
  run(capacity, 1s, 0.04, 0.7);
  run(capacity, 3s, 0.02, 0.05);
  EXPECT_LT(capacity.load(0.1, Demand::kNew), 1);
  run(capacity, 8s, 0.02, 0.05);
  EXPECT_LT(capacity.load(0.1, Demand::kNew), 0.2);
}

// These are also the first readings of cores that stay slow, where it must refuse.
TEST(Capacity, KnownBugAYoungNodeRefusesJustAfterOneCostlySecond) {
  Capacity capacity(kUsable);
  run(capacity, 1s, 0.02, 0.05);
  run(capacity, 1s, 0.04, 0.7);
  const double load = capacity.load(0.1, Demand::kNew);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(load, 1), "load");
}

TEST(Capacity, FollowsWhatAHeavyLoadCosts) {
  Capacity capacity(kUsable);
  run(capacity, 5min, 0.2, 0.6);
  EXPECT_NEAR(room_of(capacity), kUsable / 3, 1e-6);
}

TEST(Capacity, FallsAtOnceRisesSlowlyAndForgetsACeilingThatNothingBoreOut) {
  Capacity capacity(kUsable);
  run(capacity, 1min, 0.01, 0.01);
  for (int found = 0; found < 2; ++found) capacity.lower(0.01, 0.005);
  EXPECT_DOUBLE_EQ(room_of(capacity), kUsable * 0.005);
  run(capacity, 1min, 0.004, 0.004);
  EXPECT_LT(room_of(capacity), 1.05 * kUsable * 0.005);
  run(capacity, 14min, 0.004, 0.004);
  EXPECT_NEAR(room_of(capacity), kUsable, 1e-6);
}

TEST(Capacity, ForgetsADoubtfulCeilingInTwoMinutesUnlessItIsFoundAgain) {
  Capacity once(kUsable);
  once.lower(0.01, 0.005);
  run(once, 10s, 0.004, 0.004);
  EXPECT_TRUE(once.in_doubt());
  Capacity twice = once;
  twice.lower(0.0052, 0.005);
  EXPECT_FALSE(twice.in_doubt());
  run(once, 110s, 0.004, 0.004);
  run(twice, 110s, 0.004, 0.004);
  EXPECT_NEAR(room_of(once), kUsable, 1e-6);
  EXPECT_LT(room_of(twice), 1.05 * 1.05 * kUsable * 0.005);
}

void run_with_time_to_spare(Capacity& capacity, Duration length, double work, double share) {
  for (Duration time{}; time < length; time += 250ms)
    capacity.calibrate(250ms, {.done = work, .share = share, .list_price = 1, .spare = true});
}

TEST(Capacity, ComesBackWithinSecondsOnceTheResourceLiesIdle) {
  Capacity capacity(kUsable);
  run(capacity, 1min, 0.2, 0.2);
  capacity.lower(0.2, 0.1);
  capacity.lower(0.07, 0.03);
  run(capacity, 10s, 0.02, 0.05);
  EXPECT_LT(room_of(capacity), 0.03);
  run_with_time_to_spare(capacity, 7s, 0.02, 0.05);
  EXPECT_GT(room_of(capacity), 0.3);
}

TEST(Capacity, StaysLowWhileItCouldNotCarryWhatItFailedTo) {
  Capacity capacity(kUsable);
  run(capacity, 3min, 0.4, 0.4);
  capacity.lower(0.4, 0.1);
  run_with_time_to_spare(capacity, 20s, 0.08, 0.4);
  EXPECT_LT(room_of(capacity), 0.09);
}

TEST(Capacity, WaitsLongerEachTimeThatIdlenessHasMisledIt) {
  Capacity capacity(kUsable);
  for (const Duration proof : {2s, 8s, 32s}) {
    capacity.lower(0.02, 0.01);
    run_with_time_to_spare(capacity, proof - 1s, 0.005, 0.01);
    EXPECT_LT(room_of(capacity), 0.01);
    run_with_time_to_spare(capacity, 4s, 0.005, 0.01);
    EXPECT_GT(room_of(capacity), 0.02);
  }
}

}  // namespace
}  // namespace convoy
