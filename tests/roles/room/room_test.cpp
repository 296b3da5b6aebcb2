#include "roles/room/room.h"

#include <gtest/gtest-spi.h>

#include <cmath>

#include "roles/room/paths.h"

namespace convoy::testing {
namespace {

TEST(Room, ShedsASecondTimeOnlyByAWholeSecondOfMeasurement) {
  constexpr double kRate = 8 * kFramesPerSecond;
  Paths paths(8);
  Room room(paths, nullptr, {.least_links = 8, .delay = 60ms});
  Room::Carried carried{.flowing = {.bytes = kRate * Paths::kMessageBytes, .frames = kRate}};
  const auto sheds_within = [&](Duration length) {
    for (const Time end = paths.now + length; paths.now < end;) {
      for (const auto& [link, way] : paths.ways) room.links().offer(paths.now, link);
      paths.step();
      carried.frames += paths.ways.size();
      if (room.look(paths.now, carried)) return true;
    }
    return false;
  };
  ASSERT_FALSE(sheds_within(30s));
  paths.set_shares(0.5);
  ASSERT_TRUE(sheds_within(3s));
  // It measures anew once those who were shed have had time to go.
  EXPECT_FALSE(sheds_within(3s + 900ms));
  EXPECT_TRUE(sheds_within(1s));
}

// A room whose one link falls to `share` after 30 s, as it is at its verdict.
struct Narrowed {
  // From 0.8 s after that, only `staying` of its viewers are on a stream.
  explicit Narrowed(double share, double staying = 1) {
    constexpr Work kAll{.bytes = 1, .frames = 100 * kFramesPerSecond};
    Room::Carried carried;
    const Time narrows = paths.now + 30s;
    do {
      paths.set_shares(paths.now < narrows ? 1 : share);
      room.links().offer(paths.now, 1);
      paths.step();
      waited = paths.now - narrows;
      carried.flowing = kAll * (waited < 800ms ? 1 : staying);
      carried.frames += std::llround(carried.flowing.frames * to_seconds(Paths::kStep));
    } while (!room.look(paths.now, carried) && waited < 10s);
  }

  Paths paths{1};
  Room room{paths, nullptr, {.least_links = 1, .delay = 60ms}};
  Duration waited{};
};

// Its players dial anew, which keeps itself going on a link that is three quarters full.
TEST(Room, LeavesAQuarterOfACollapsedLinkFree) {
  EXPECT_GT(Narrowed(0.48).room.overload({.bytes = 0.75 * 0.48}).link, 1);
}

TEST(Room, IsNoSmallerBecauseItsPlayersWereDiallingAnew) {
  EXPECT_NEAR(Narrowed(0.48, 0.5).room.overload({.bytes = 1}).link,
              Narrowed(0.48).room.overload({.bytes = 1}).link, 0.01);
}

TEST(Room, WaitsOutAHiccupBeforeItSheds) {
  const Duration waited = Narrowed(0.64).waited;
  EXPECT_GT(waited, 2s);
  EXPECT_LT(waited, 3s);
}

class RoomOnAFullLink : public ::testing::Test {
 protected:
  RoomOnAFullLink() { sheds_within(30s); }

  bool sheds_within(Duration length, bool with_victims = false) {
    for (const Time end = paths.now + length; paths.now < end;) {
      for (const auto& [link, way] : paths.ways) room.links().offer(paths.now, link);
      paths.step();
      ++carried.frames;
      if (with_victims) room.expect_victims(paths.now);
      if (room.look(paths.now, carried)) return true;
    }
    return false;
  }

  Paths paths{8};
  Room room{paths, nullptr, {.least_links = 8, .delay = 60ms}};
  Room::Carried carried{.flowing = {.bytes = 1, .frames = kFramesPerSecond}};
};

TEST_F(RoomOnAFullLink, GivesAVerdictThoughItsPlayersKeepDiallingAnew) {
  bool shed = false;
  for (int round = 0; round < 3 && !shed; ++round) {
    for (auto& [link, way] : paths.ways) {
      room.links().drop(link);
      way = {};
    }
    sheds_within(1200ms, /*with_victims=*/true);
    paths.set_shares(0.4);
    shed = sheds_within(2s, /*with_victims=*/true);
  }
  EXPECT_TRUE(shed);
}

TEST_F(RoomOnAFullLink, StaysClosedWhileAQueueThatCannotGrowDropsPackets) {
  for (auto& [link, way] : paths.ways) {
    way.delay = 160ms;
    way.loses = true;
  }
  sheds_within(20s);
  EXPECT_EQ(room.guard(), Shortage::kLink);
  for (auto& [link, way] : paths.ways) way.loses = false;
  sheds_within(5s);
  EXPECT_EQ(room.guard(), Shortage::kNone);
}

TEST_F(RoomOnAFullLink, TakesLossWithNoQueueForNoTrouble) {
  for (auto& [link, way] : paths.ways) way.loses = true;
  EXPECT_FALSE(sheds_within(20s));
  EXPECT_EQ(room.guard(), Shortage::kNone);
}

struct FixedGauges : Gauges {
  Usage read(Time) override { return usage; }
  Usage usage;
};

// Whether a room sheds after so many turns of 600 ms, in which it has used this share of its core.
bool sheds_after_long_turns(int turns, double share) {
  Paths paths(0);
  FixedGauges gauges;
  gauges.usage = {.processor = share, .saturated = true, .cores = 1};
  Room room(paths, &gauges, {.least_links = 8});
  bool shed = false;
  for (int turn = 0; turn < turns; ++turn)
    shed = room.look(paths.now += 600ms, {.flowing = {.processor = 0.5, .frames = 1000}}) || shed;
  return room.look(paths.now += 600ms, {}) || shed;
}

TEST(Room, ShedsWhenTurnAfterTurnIsTooLongButNotForStallsOfItsMachine) {
  EXPECT_TRUE(sheds_after_long_turns(3, 1));
  EXPECT_FALSE(sheds_after_long_turns(2, 1));
  EXPECT_FALSE(sheds_after_long_turns(10, 0.05));
}

// The load after a minute in which half of each resource was booked, and a tenth was used.
Room::Load load_while_less_is_sent(double spared_processor) {
  Paths paths(0);
  FixedGauges gauges;
  gauges.usage = {
      .processor = 0.1, .cores = 1, .bytes_per_second = 1e5, .link_bytes_per_second = 1e6};
  Room room(paths, &gauges, {.least_links = 8});
  Room::Carried carried{.flowing = {.processor = 0.5, .bytes = 5e5, .frames = 1000},
                        .spared_processor = spared_processor};
  for (const Time end = paths.now + 1min; paths.now < end; carried.frames += 40) {
    paths.step();
    room.look(paths.now, carried);
  }
  return room.load(carried.flowing, Demand::kNew);
}

// A room whose link also carries another program's traffic. All are shares of the link.
class SharedLink {
 public:
  explicit SharedLink(double own)
      : carried_{.flowing = {.bytes = own * kRate, .frames = kFramesPerSecond}} {
    run(10s, 0);
  }

  void carry(double own) { carried_.flowing.bytes = own * kRate; }
  void run(Duration length, double others) {
    gauges_.usage = {.bytes_per_second = carried_.flowing.bytes + others * kRate,
                     .link_bytes_per_second = kRate};
    for (const Time end = paths_.now + length; paths_.now < end; ++carried_.frames) {
      paths_.step();
      room_.look(paths_.now, carried_);
    }
  }
  double load_of_half(Demand demand) const { return room_.load({.bytes = kRate / 2}, demand).link; }

 private:
  static constexpr double kRate = 1e6;

  Paths paths_{0};
  FixedGauges gauges_;
  Room room_{paths_, &gauges_, {}};
  Room::Carried carried_;
};

void expect_room_to_return_after_others_traffic(double own, double copy, double within) {
  SharedLink link(own);
  const double before = link.load_of_half(Demand::kNew);
  link.run(20s, copy);
  EXPECT_NEAR(link.load_of_half(Demand::kNew), 0.5 / (0.85 - copy), 0.05);
  link.run(15s, 0);
  EXPECT_NEAR(link.load_of_half(Demand::kNew), before, within);
}

TEST(Room, SetsAnotherProgramsTrafficAsideOnlyWhileItLasts) {
  expect_room_to_return_after_others_traffic(0.02, 0.6, 0.01);
}

// Its first second goes into the price, until the mean of the last few shows it.
TEST(Room, DoesSoThoughItIsLessThanItsOwn) {
  expect_room_to_return_after_others_traffic(0.4, 0.3, 0.02);
}

TEST(Room, KeepsNoOwedDemandOutForACopyThatTakesWhateverIsFree) {
  SharedLink link(0.2);
  link.run(20s, 0.8);
  EXPECT_LT(link.load_of_half(Demand::kOwed), 1);
}

TEST(Room, NorOnceThatCopyHasEnded) {
  SharedLink link(0.2);
  const double before = link.load_of_half(Demand::kOwed);
  link.run(20s, 0.8);
  link.run(1s, 0);
  EXPECT_NEAR(link.load_of_half(Demand::kOwed), before, 0.02);
}

TEST(Room, KeepsVictimsFromOverfillingALinkThatAnotherProgramUsesSteadily) {
  SharedLink link(0.2);
  link.run(20s, 0.55);
  EXPECT_GT(link.load_of_half(Demand::kOwed), 1);
  // Those who fit leave it so little room that the traffic could pass for a copy.
  link.carry(0.37);
  link.run(20s, 0.55);
  EXPECT_GT(link.load_of_half(Demand::kOwed), 1);
}

// Its gauges read what they do for a copy that would give way. Newcomers are kept out either way.
TEST(Room, KnownBugTakesVictimsOnALinkThatAnotherProgramFillsFromItsStart) {
  SharedLink link(0.2);
  link.run(20s, 0.7);
  EXPECT_GT(link.load_of_half(Demand::kNew), 1);
  const double owed = link.load_of_half(Demand::kOwed);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(owed, 1), "owed");
  link.run(20s, 0);
  EXPECT_LT(link.load_of_half(Demand::kNew), 1);
}

TEST(Room, TakesAStillSlideForNoWiderLink) {
  EXPECT_NEAR(load_while_less_is_sent(0).link, 0.5 / 0.85, 0.01);
}

TEST(Room, KeepsTheProcessorTimeThatMulticastSaves) {
  EXPECT_NEAR(load_while_less_is_sent(0.4).processor, 0.5 / 0.8, 0.01);
}

class RoomWithALongerRoute : public ::testing::Test {
 protected:
  // For how much of it the guard is closed, while so many more viewers come in each second.
  Duration run(Duration length, double newcomers) {
    Duration closed{};
    for (const Time end = paths.now + length; paths.now < end;) {
      for (const auto& [link, way] : paths.ways) room.links().offer(paths.now, link);
      paths.step();
      const bool open = room.guard() == Shortage::kNone;
      closed += open ? 0s : Paths::kStep;
      carried.flowing.frames += open ? newcomers * kFramesPerSecond * to_seconds(Paths::kStep) : 0;
      carried.frames += std::llround(carried.flowing.frames * to_seconds(Paths::kStep));
      EXPECT_FALSE(room.look(paths.now, carried));
    }
    return closed;
  }
  void lengthen() {
    for (auto& [link, way] : paths.ways) way.delay = 120ms;
  }

  Paths paths{8};
  Room room{paths, nullptr, {.least_links = 8, .delay = 60ms}};
  Room::Carried carried;
};

TEST_F(RoomWithALongerRoute, RefusesNobodyInASteepRush) {
  EXPECT_EQ(run(8s, 15), 0s);
  lengthen();
  EXPECT_EQ(run(24s, 15), 0s);
}

TEST_F(RoomWithALongerRoute, RefusesNobodyWhileItFillsSlowly) {
  run(40s, 15);
  lengthen();
  EXPECT_EQ(run(20s, 15), 0s);
}

// As when a cut heals.
TEST_F(RoomWithALongerRoute, BlamesNoTimeoutOnAMomentOfLateFrames) {
  run(8s, 15);
  lengthen();
  run(1s, 0);
  carried.late = true;
  run(Paths::kStep, 0);
  carried.late = false;
  run(1s, 0);
  EXPECT_FALSE(room.backlogged());
}

TEST_F(RoomWithALongerRoute, TakesNoStallOfItsOwnForADelay) {
  for (auto& [link, way] : paths.ways) way.delay = Paths::kStep;
  run(8s, 15);
  paths.now += 300ms;
  EXPECT_EQ(run(2s, 15), 0s);
}

}  // namespace
}  // namespace convoy::testing
