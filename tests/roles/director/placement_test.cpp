#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "support/audience/audience_model.h"

namespace convoy::testing {
namespace {

constexpr LectureId kLecture = 20'000;
constexpr std::uint32_t kCapacity = 3000;
constexpr std::uint32_t kParty = 10;

void arrive(AudienceModel& model, double viewers, int seconds, bool at_start) {
  for (int second = 0; second < seconds; ++second) {
    model.add(kLecture, viewers / seconds, at_start);
    model.step();
  }
}

AudienceModel settled_lecture(int edges, double viewers) {
  AudienceModel model(edges, kCapacity, kParty, 1);
  arrive(model, viewers, 20, false);
  model.run(90);
  model.totals = {};
  return model;
}

TEST(Placement, LeavesSmallLecturesToHashing) {
  EXPECT_TRUE(settled_lecture(5, 5).router().map().placements.empty());
}

TEST(Placement, KeepsALectureOnOneEdgeWhileThatIsLight) {
  AudienceModel model(10, kCapacity, kParty, 1);
  arrive(model, 280, 100, false);
  EXPECT_DOUBLE_EQ(model.fullest_over_mean(), 10);
  EXPECT_EQ(model.totals.handed_over, 0);
}

TEST(Placement, LeavesALightEdgesLectureToOneHeir) {
  AudienceModel model = settled_lecture(3, 100);
  const NodeName owner = model.router().map().placements.at({kLecture}).bands[0].owners[0];
  model.kill_edge(owner);
  model.run(10);
  EXPECT_DOUBLE_EQ(model.fullest_over_mean(), 2);
}

TEST(Placement, SpreadsAClusterThatHasFarMoreRoomThanViewers) {
  AudienceModel model(16, 10 * kCapacity, kParty, 1);
  for (int second = 0; second < 200; ++second) {
    if (second == 100) model.totals = {};
    model.add_catalogue(200);
    model.step();
  }
  EXPECT_LT(model.totals.peak_over_mean, 1.35);
}

TEST(Placement, PassesARushOnSoThatFewViewersMove) {
  AudienceModel model(12, kCapacity, kParty, 1);
  arrive(model, 20'000, 600, true);
  EXPECT_LT(model.totals.peak_fill, 0.85);
  EXPECT_LT(model.fullest_over_mean(), 1.35);
  EXPECT_LT(model.totals.handed_over, 2000);
  // Those from the first minutes are small, as the shares were.
  EXPECT_LT(model.bands(kLecture), 110);
}

TEST(Placement, KeepsUpWithAThousandArrivalsASecond) {
  AudienceModel model(12, kCapacity, kParty, 1);
  arrive(model, 20'000, 20, false);
  model.run(10);
  EXPECT_LE(model.totals.peak_fill, 1.0);
  EXPECT_LT(model.fullest_edge(), 0.81);
  EXPECT_LT(model.totals.handed_over, 5000);
}

TEST(Placement, GivesAHerdSeveralOwnersOnlyWhileItArrives) {
  AudienceModel model(12, kCapacity, kParty, 1);
  const auto most_owners = [&model] {
    std::size_t most = 0;
    for (const auto& band : model.router().bands({kLecture})) most = std::max(most, band.owners);
    return most;
  };
  arrive(model, 15'000, 5, true);
  EXPECT_GE(most_owners(), 3);
  EXPECT_TRUE(model.router().map().placements.at({kLecture}).herd);
  EXPECT_LT(model.totals.peak_fill, 0.8);
  model.run(2);
  EXPECT_EQ(most_owners(), 1);
}

TEST(Placement, GivesThePhasesAheadOfAHerdToEdgesThatHaveNoneOfIt) {
  AudienceModel model(12, kCapacity, kParty, 1);
  arrive(model, 15'000, 5, true);
  const GroupPlacement& placement = model.router().map().placements.at({kLecture});
  const auto owners_at = [&](Frame seconds) {
    const Frame phase =
        (placement.herd.value_or(0) + seconds * kFramesPerSecond) % placement.frames;
    const auto after = std::ranges::upper_bound(placement.bands, phase, {}, &Band::start);
    return (after == placement.bands.begin() ? placement.bands.back() : *(after - 1)).owners;
  };
  EXPECT_NE(owners_at(20), owners_at(200));
  for (const Frame seconds : {20, 200}) {
    ASSERT_EQ(owners_at(seconds).size(), 1);
    EXPECT_EQ(std::ranges::count(owners_at(0), owners_at(seconds).front()), 0);
  }
}

TEST(Placement, LeavesThePhasesAheadOfAHerdWithTheirOwnersWhileTheyAreNearlyEmpty) {
  AudienceModel model(4, kCapacity, 1, 1);
  model.run(20);
  arrive(model, 2000, 3, true);
  const auto owners_ahead = [&model] {
    const GroupPlacement& placement = model.router().map().placements.at({kLecture});
    std::vector<std::size_t> owners;
    for (const Frame seconds : {20, 200}) {
      const Frame phase =
          (placement.herd.value_or(0) + seconds * kFramesPerSecond) % placement.frames;
      owners.push_back(band_of(model.router().bands({kLecture}), phase).edges.front());
    }
    return owners;
  };
  const std::vector<std::size_t> given = owners_ahead();
  model.run(40);
  EXPECT_EQ(owners_ahead(), given);
}

TEST(Placement, HoldsStillUnderASteadyAudience) {
  AudienceModel model = settled_lecture(12, 20'000);
  model.run(600);
  EXPECT_LT(model.totals.handed_over, 1000);
}

TEST(Placement, CarriesOnFromAStandingMap) {
  AudienceModel model = settled_lecture(12, 20'000);
  AudienceModel unbroken = settled_lecture(12, 20'000);
  model.forget_history();
  model.run(9);
  unbroken.run(9);
  EXPECT_EQ(model.router().map(), unbroken.router().map());
  EXPECT_EQ(model.totals.handed_over, unbroken.totals.handed_over);
  model.run(51);
  EXPECT_EQ(model.totals.handed_over, 0);
}

TEST(Placement, IsNotMisledByViewersWhomTwoEdgesReport) {
  const auto handed_over = [](int overlap_seconds) {
    AudienceModel model(12, kCapacity, kParty, 1);
    model.handover_seconds = overlap_seconds;
    arrive(model, 12'000, 400, false);
    return model.totals.handed_over;
  };
  EXPECT_LT(handed_over(3), handed_over(0) * 5 / 4);
}

TEST(Placement, LeavesRoomForAnyEdgesViewers) {
  for (const int edges : {3, 12}) {
    for (int victim = 0; victim < edges; ++victim) {
      AudienceModel model = settled_lecture(edges, edges * kCapacity * 0.55);
      model.kill_edge("edge-" + std::to_string(victim));
      EXPECT_LE(model.fullest_edge(), 1.0) << victim << " of " << edges;
    }
  }
}

AudienceModel night_in_zones(int edges, std::uint64_t seed, int zones = 3) {
  AudienceModel model(edges, kCapacity, kParty, seed, zones);
  const double viewers = edges * kCapacity * 0.55;
  for (int second = 0; second < 100; ++second) {
    model.add_catalogue(viewers * 0.75 / 100);
    model.step();
  }
  arrive(model, viewers / 4, 200, true);
  return model;
}

// The others are then 83% full on average.
TEST(Placement, LeavesRoomForAnyZonesViewers) {
  for (const int edges : {6, 12, 30}) {
    for (const int zone : {1, 2, 3}) {
      AudienceModel model = night_in_zones(edges, zone);
      model.kill_zone("zone-" + std::to_string(zone));
      EXPECT_LE(model.fullest_edge(), 1.0) << "zone " << zone << " of " << edges << " edges";
    }
  }
}

TEST(KnownBug, HeirsChangeOftenUnderASteadyAudience) {
  AudienceModel model = night_in_zones(12, 1, 3);
  model.run(60);
  model.totals = {};
  model.run(600);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(model.totals.standbys_moved, 4000), "standbys_moved");
  EXPECT_LT(model.totals.standbys_moved, 8000);
}

TEST(Placement, NamedHeirsMoveFewerStandbysThanHashedOnes) {
  const auto moved = [](int zones) {
    AudienceModel model = night_in_zones(12, 1, zones);
    model.run(300);
    return model.totals.standbys_moved;
  };
  EXPECT_LT(moved(3), moved(0));
}

TEST(Placement, GathersAShrinkingAudienceAndThenForgetsIt) {
  AudienceModel model = settled_lecture(12, 20'000);
  const std::size_t bands = model.bands(kLecture);
  model.thin(0.98);
  model.run(61);
  EXPECT_LT(model.bands(kLecture), bands / 4);
  model.thin(0.95);
  model.run(30);
  EXPECT_EQ(model.bands(kLecture), 1);
  model.thin(1);
  model.run(31);
  EXPECT_TRUE(model.router().map().placements.empty());
}

TEST(Placement, HoldsReleaseNightOnFortyEdges) {
  AudienceModel model(40, kCapacity, kParty, 1);
  for (int second = 0; second < 300; ++second) {
    model.add_catalogue(70'000.0 / 300);
    model.step();
  }
  arrive(model, 20'000, 600, true);
  // The mean is 75%, and newcomers are refused from 97.5%.
  EXPECT_LT(model.totals.peak_fill, 0.93);
  EXPECT_LT(model.totals.handed_over, 3000);
}

TEST(Placement, SharesOutARushThatFillsAnEdgesRoomEverySecond) {
  AudienceModel model(60, kCapacity, kParty, 1);
  for (int second = 0; second < 100; ++second) {
    model.add_catalogue(1150);
    model.step();
  }
  model.run(30);
  model.totals = {};
  arrive(model, 20'000, 60, true);
  EXPECT_LT(model.totals.peak_fill, 1.0);
}

}  // namespace
}  // namespace convoy::testing
