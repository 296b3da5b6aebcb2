// No step of a wall clock deletes a place, or brings an erased one back.

#include <gmock/gmock.h>

#include "roles/store/layout_change.h"
#include "roles/store/operated_store.h"
#include "roles/store/retention.h"
#include "roles/store/rocks_disk_fixture.h"

namespace convoy::store {
namespace {

using ::testing::ElementsAre;

const PositionKey kAda{"ada", 7};
constexpr Day kToday = 20'000;
constexpr Duration kSweepOfAllSlots = 70min;

class ClockSteps : public ::testing::Test {
 protected:
  ClockSteps() {
    for (auto& [name, node] : store.nodes) node.retention_days = 30;
    restart();
    store.set_day(kToday);
  }

  void restart() {
    for (auto& [name, node] : store.nodes) node.start();
    EXPECT_TRUE(store.run_until_ready(store.seeds()));
  }
  // She has come back to this lecture often, for a year.
  void save_in_an_old_record() {
    store.write(kAda, PositionRecord{{{.viewing = 9,
                                       .sequence = 1,
                                       .frame = 1000,
                                       .time = store.clock(),
                                       .generation = epoch_of_day(kToday - 365)}}});
  }

  testing::OperatedStore store;
};

TEST_F(ClockSteps, AJumpOfEveryClockHidesAndDeletesNothingEvenAcrossARestart) {
  const PositionKey link{"\037link", 0};
  store.play(1000);
  store.write(link, Fact{{{1, 1}}, kToday + 1});
  store.step_clocks_to(kToday + 60);
  EXPECT_EQ(store.place(), 1000);
  restart();
  store.world.run_for(kSweepOfAllSlots);
  store.step_clocks_to(kToday);
  EXPECT_EQ(store.place(), 1000);
  EXPECT_TRUE(store.read(link).fact);
  store.set_day(kToday + 31);
  EXPECT_EQ(store.place(), std::nullopt);
}

TEST_F(ClockSteps, DisksThatAreReplacedDuringAJumpDoNotBelieveIt) {
  store.play(1000);
  store.step_clocks_to(kToday + 60);
  for (auto& [name, node] : store.nodes) {
    node.stop();
    node.disk().contents = {};
    node.start();
    store.world.run_for(5s);
  }
  EXPECT_EQ(store.place(), 1000);
}

TEST_F(ClockSteps, AShardThatIsAddedDuringAJumpDoesNotBelieveIt) {
  constexpr std::size_t kKeys = 50;
  ASSERT_EQ(store.write_many(kKeys), kKeys);
  const std::vector<Address> added = testing::StoreCluster::shard(1);
  for (const Address& address : added) store.node(address).retention_days = 30;
  store.step_clocks_to(kToday + 60);
  for (const Address& address : added) store.node(address).start();
  store.run<change_layout>(added, 1U);
  store.world.run_for(5s);
  EXPECT_EQ(store.read_many(kKeys), kKeys);
}

TEST_F(ClockSteps, AfterAJumpThatStandsEachPlaceLastsItsDays) {
  store.play(1000);
  store.step_clocks_to(kToday + 60);
  const auto pass = [&](int days) {
    for (auto& [name, node] : store.nodes) node.days_passed += days;
    store.step_clocks_to(store.node("a0").today + days);
  };
  pass(29);
  EXPECT_EQ(store.place(), 1000);
  store.play(2000, {"bob", 7});
  pass(2);
  EXPECT_EQ(store.place(), std::nullopt);
  pass(28);
  EXPECT_EQ(store.place({"bob", 7}), 2000);
  pass(1);
  EXPECT_EQ(store.place({"bob", 7}), std::nullopt);
}

TEST_F(ClockSteps, AReplicaWhoseClockIsSlowDatesItsCopyByTheOthers) {
  store.node("c0").today = kToday - 180;
  store.world.run_for(4s);
  for (const char* peer : {"a0", "b0"}) store.world.cut("client", peer);
  save_in_an_old_record();
  EXPECT_EQ(day_of(store.node("c0").disk().contents.entries.at(encode_key(kAda))), kToday);
}

TEST_F(ClockSteps, OneReplicasBlankDoesNotBeatTheOthersCopies) {
  store.play(1000);
  store.world.run_for(4s);
  Value& copy = store.node("c0").disk().contents.entries.at(encode_key(kAda));
  PositionRecord blanked = decode_value(copy).value();
  blanked.rows.front().frame = kNoPosition;
  copy = encode_value(blanked);
  store.world.cut("client", "a0");
  EXPECT_EQ(store.place(), 1000);
}

// As when the day ends between the reading of a record and its writing back.
TEST_F(ClockSteps, ARecordWithAPlaceThatHasJustExpiredIsStoredWithoutIt) {
  PlaceRows rows{{9, 1, 1000, store.clock()}, {8, 1, 500, epoch_of_day(kToday - 31)}};
  rows.back().day = kToday - 31;
  EXPECT_TRUE(store.write(kAda, PositionRecord{rows}).quorum);
  EXPECT_THAT(store.places(), ElementsAre(1000));
}

TEST_F(ClockSteps, ASaveDuringAJumpLastsItsDaysOnceTheClocksAreMended) {
  store.step_clocks_to(kToday + 600);
  save_in_an_old_record();
  store.step_clocks_to(kToday);
  store.world.run_for(kSweepOfAllSlots);
  store.set_day(kToday + 30);
  EXPECT_EQ(store.place(), 1000);
  store.set_day(kToday + 32);
  EXPECT_EQ(store.place(), std::nullopt);
}

// A record from a jump is dated anew. By a slow clock, it would expire when that is mended.
TEST_F(ClockSteps, ANewDiskDatesNothingAnewByClocksThatHaveSteppedBack) {
  testing::SimulatedDisk disk(store.world.host("new"), store.world.random());
  static constexpr Day kSlow = kToday - 100;
  const auto clocks = [] { return RetentionSettings::Clocks{.wall = kSlow * 24h}; };
  Retention retention(disk, {.days = 30, .clocks = clocks}, {});
  pb::Reply reply;
  reply.set_today(kSlow);
  reply.set_first_day_wanted(kSlow - 30);
  reply.set_day_proven(kSlow);
  reply.set_latest_day_proven(kToday);
  for (const std::size_t peer : {1, 2}) retention.hear({}, Shard(3), 0, peer, reply, 0);
  const PositionRecord fast{.rows = {{9, 1, 1000, epoch_of_day(kToday)}}, .day = kToday + 200};
  std::string entries;
  append_entry(entries, encode_key(kAda), encode_value(fast));
  disk.merge(entries, [](auto&&...) {});
  store.world.run_for(1s);
  EXPECT_EQ(decode_value(disk.contents.entries.at(encode_key(kAda))).value().redated, kToday);
}

TEST_F(ClockSteps, StepsBackOfEveryClockDeleteNothing) {
  save_in_an_old_record();
  for (const int behind : {200, 100}) {
    store.step_clocks_to(kToday - behind);
    store.world.run_for(kSweepOfAllSlots);
  }
  store.step_clocks_to(kToday);
  EXPECT_EQ(store.place(), 1000);
}

TEST_F(ClockSteps, AStepBackDatesNoSaveUntilItHasStoodForThePeriod) {
  store.set_day(kToday - 200);
  store.play(1000);
  EXPECT_EQ(store.read(kAda).record.value().day, kToday);
  store.set_day(kToday - 169);
  store.play(1000, {"bob", 7});
  EXPECT_EQ(store.read({"bob", 7}).record.value().day, kToday - 169);
}

TEST_F(ClockSteps, ThePlaceThatWasSavedFirstIsPushedOutThoughAClockWasFast) {
  const WallTime right = store.clock();
  store.set_clock(right + 30min / 1us);
  store.play(2000);
  store.set_clock(right);
  for (const Frame frame : {3000, 4000}) store.play(frame, kAda, /*continues=*/false);
  store.save(kAda, PlaceUpdate{{2000, 2, 2500, store.clock()}});
  for (const Frame frame : {5000, 6000}) store.play(frame, kAda, /*continues=*/false);
  EXPECT_THAT(store.places(), ElementsAre(6000, 5000, 2500, 4000));
}

using ExpiryOnDisk = RocksDiskTest;

TEST_F(ExpiryOnDisk, APlaceThatWasOnlyReadWhileItWasHiddenIsShownAgain) {
  const Value saved = encode_value(PositionRecord{.rows = {{9, 1, 1000}}, .day = 100});
  const auto answer_to = [&](const Value& value) {
    std::string entries;
    append_entry(entries, encode_key(kAda), value);
    return parse_value(merge(entries).value());
  };
  answer_to(saved);
  disk->set_expiry({130, 130, 160});
  EXPECT_EQ(answer_to(kAbsent), kAbsent);
  disk->set_expiry({70, 70, 100});
  EXPECT_EQ(answer_to(kAbsent), saved);
}

}  // namespace
}  // namespace convoy::store
