#include <fstream>
#include <nlohmann/json.hpp>

#include "base/core/file.h"
#include "protocol/positions/clock_epoch.h"
#include "roles/store/layout_change.h"
#include "roles/store/operated_store.h"
#include "roles/store/rocks_disk_fixture.h"

// Exports, erasures and the retention period.

namespace convoy::store {
namespace {

using nlohmann::json;
using testing::SimulatedDisk;
using testing::StoreCluster;

const PositionKey kAda{"ada", 7};

PositionRecord saved_at(WallTime generation, Frame position, std::uint64_t sequence = 1) {
  return {{{.viewing = 1000 + generation,
            .sequence = sequence,
            .frame = position,
            .rank = generation,
            .generation = generation}}};
}

// It holds no place.
PositionRecord left_at(WallTime generation) {
  return {
      .rows = {{.viewing = 1, .frame = kNoPosition, .time = generation, .generation = generation}}};
}

class Store : public testing::OperatedStore {
 public:
  using OperatedStore::OperatedStore;

  std::size_t disks_that_name_ada() {
    return std::ranges::count_if(nodes, [](auto& each) {
      const SimulatedDisk::Contents& disk = each.second.disk().contents;
      const auto names = [](std::string_view text) { return text.find("ada") != text.npos; };
      return std::ranges::any_of(disk.entries, [&](auto& entry) { return names(entry.first); }) ||
             std::ranges::any_of(disk.log, [&](auto& entry) { return names(entry.second.second); });
    });
  }
};

class Erasure : public ::testing::Test {
 protected:
  Erasure() {
    store.write(kAda, saved_at(50, 1000));
    store.write({"ada", 8}, saved_at(3, 25));
    store.write({"ada", 9}, left_at(2));
    store.write({"bob", 7}, saved_at(1, 77));
    store.world.run_for(3s);
  }

  Store store;
};

TEST_F(Erasure, AnExportListsOneStudentsRecordsAndAnErasureLeavesNone) {
  store.set_clock(epoch_of_day(20'000));
  store.play(50, kAda, /*continues=*/false);
  EXPECT_EQ(store.exported(), json::parse(R"({"student": "ada", "positions": [
      {"lecture": 7, "frame": 50, "seconds": 2.0, "time": "2024-10-04T00:00:00Z", "day": null,
       "others": [{"frame": 1000, "seconds": 40.0, "time": null}]},
      {"lecture": 8, "frame": 25, "seconds": 1.0, "time": null, "day": null}],
      "opened": [{"lecture": 9, "day": null}]})"));
  EXPECT_EQ(store.erase(), "erased 2 positions of ada");
  EXPECT_EQ(store.exported(), json::parse(R"({"student": "ada", "positions": [], "opened": []})"));
  EXPECT_EQ(store.place(), std::nullopt);
  EXPECT_EQ(store.place({"bob", 7}), 77);
  store.world.run_for(5s);
  EXPECT_EQ(store.disks_that_name_ada(), 0);
}

TEST_F(Erasure, AnExportAlsoShowsWhatWasPlayedAndThePlacesThatAreNotOffered) {
  store.write(kAda, PositionRecord{.progress = {{.runs = {{0, 900, 50}}, .watched = 50}}});
  store.play(2000);
  const json lecture = store.exported()["positions"][0];
  EXPECT_EQ(lecture["not_offered"],
            json::parse(R"([{"frame":1000, "seconds":40.0, "time":null}])"));
  EXPECT_EQ(lecture["played"], json::parse("[[0, 900]]"));
  EXPECT_EQ(lecture["watched"], true);
  store.erase();
  store.play(30);
  for (const char* field : {"not_offered", "played", "watched"})
    EXPECT_FALSE(store.exported()["positions"][0].contains(field)) << field;
}

TEST_F(Erasure, SurvivesAnOldDiskAndAReplicaThatWasAway) {
  const SimulatedDisk::Contents old = store.node("a0").disk().contents;
  store.node("c0").stop();
  store.erase();
  store.node("a0").stop();
  store.node("a0").disk().contents = old;
  store.node("a0").start();
  store.node("c0").start();
  ASSERT_TRUE(store.run_until_ready(store.seeds()));
  store.world.run_for(10s);
  EXPECT_EQ(store.disks_that_name_ada(), 0);
  store.node("b0").stop();
  EXPECT_EQ(store.place(), std::nullopt);
}

TEST_F(Erasure, FindsNoStudentLeftOnAReplacedNodeThoughThatWasAway) {
  store.node("new");
  store.node("c0").stop();
  store.run<change_layout>(Replacement{"c0", "new"}, 1);
  store.erase();
  store.node("new").host().freeze();
  store.node("c0").start();
  store.world.run_for(10s);
  EXPECT_FALSE(store.node("c0").disk().contents.entries.empty()) << "its successor must serve";
  store.node("new").host().wake();
  store.world.run_for(10s);
  EXPECT_EQ(store.disks_that_name_ada(), 0);
}

// So it is with the new shard of a move that was interrupted, too.
TEST_F(Erasure, HerSaveIsAnsweredWhileOneOfTheTwoThatAnswerHasNotHeardOfIt) {
  store.set_day(20'000);
  for (const char* other : {"operator", "a0", "b0"}) store.world.cut(other, "c0");
  store.erase();
  store.node("a0").stop();
  const auto result = store.save({"ada", 99}, PlaceUpdate{{1, 2, 300}});
  EXPECT_TRUE(result.quorum);
  EXPECT_EQ(result.place(), std::nullopt);
}

TEST_F(Erasure, ASecondOneIsWrittenBackToAReplicaThatKnowsOnlyTheFirst) {
  store.erase();
  store.play(30);
  store.world.run_for(3s);
  for (const char* other : {"operator", "a0", "b0"}) store.world.cut(other, "c0");
  store.erase();
  store.node("a0").stop();
  EXPECT_EQ(store.place(), std::nullopt);
  store.world.heal_all();
  store.node("a0").start();
  store.world.run_for(15s);
  EXPECT_EQ(store.disks_that_name_ada(), 0);
}

TEST_F(Erasure, HoldsWhileOneOfTheTwoThatAnswerHasNotHeardOfIt) {
  store.world.cut("operator", "c0");
  store.world.cut("a0", "c0");
  store.world.cut("b0", "c0");
  store.erase();
  store.node("a0").stop();
  EXPECT_EQ(store.place(), std::nullopt);
  store.world.heal("operator", "c0");
  EXPECT_EQ(store.exported()["positions"], json::array());
  store.world.heal_all();
  store.node("a0").start();
  store.world.run_for(15s);
  EXPECT_EQ(store.disks_that_name_ada(), 0);
}

TEST_F(Erasure, AViewingThatPlaysOnStoresNothingAndANewOneDoes) {
  store.erase();
  const auto answer =
      store.save(kAda, PlaceUpdate{{1050, 2, 1125}}).record.value_or(PositionRecord());
  EXPECT_EQ(answer.place(), std::nullopt);
  EXPECT_GT(answer.erased, 50);
  store.write({"ada", 10}, left_at(1));
  store.world.run_for(5s);
  EXPECT_EQ(store.disks_that_name_ada(), 0);

  store.play(30);
  EXPECT_EQ(store.place(), 30);
  EXPECT_EQ(store.erase(), "erased 1 position of ada");
  EXPECT_EQ(store.place(), std::nullopt);
}

TEST_F(Erasure, SurvivesTheRestoreOfAnEarlierBackupAndANewShard) {
  const auto before = store.back_up();
  store.erase();
  for (const std::size_t shard : {1, 2, 3}) {
    for (const Address& address : StoreCluster::shard(shard)) store.node(address);
    store.run<change_layout>(StoreCluster::shard(shard), 1);
    store.restore(before);
    EXPECT_EQ(store.place(), std::nullopt);
  }
  store.world.run_for(5s);
  EXPECT_EQ(store.disks_that_name_ada(), 0);
}

TEST_F(Erasure, OutlivesEitherShardsDisksAfterAMove) {
  const auto before = store.back_up();
  store.erase();
  for (const Address& address : StoreCluster::shard(1)) store.node(address);
  store.run<change_layout>(StoreCluster::shard(1), 1);
  for (const std::size_t shard : {0, 1}) {
    const std::vector<Address> lost = StoreCluster::shard(shard);
    for (const Address& address : lost) store.node(address).stop();
    for (const Address& address : lost) {
      store.node(address).disk().contents = {};
      store.node(address).start();
    }
    ASSERT_TRUE(store.run_until_ready(lost));
    store.restore(before);
    EXPECT_EQ(store.place(), std::nullopt);
  }
}

TEST_F(Erasure, TravelsInABackupAndSparesWhatCameAfterIt) {
  const auto before = store.back_up();
  store.erase();
  store.play(30);
  const auto after = store.back_up();
  for (const bool erasure_first : {false, true}) {
    Store fresh(1, 2);
    fresh.set_clock(store.clock() + 1min / 1us);
    fresh.write({"ada", 11}, saved_at(1, 5));
    fresh.restore(erasure_first ? after : before);
    fresh.restore(erasure_first ? before : after);
    EXPECT_EQ(fresh.place(), 30);
    EXPECT_EQ(fresh.place({"ada", 8}), std::nullopt);
    EXPECT_EQ(fresh.place({"ada", 11}), 5);
  }
}

TEST_F(Erasure, LeavesNothingForABackupThatALaggingReplicaHelpsToGive) {
  const auto before = store.node("c0").disk().contents.entries;
  for (const char* peer : {"a0", "b0"}) store.world.cut(peer, "c0");
  store.erase();
  store.world.run_for(1s);
  store.node("c0").disk().contents.entries = before;
  store.world.cut("operator", "a0");
  for (const std::string& page : store.back_up()) EXPECT_EQ(page.find("ada"), page.npos);
}

TEST_F(Erasure, CoversAViewingThatBeginsWhileItRuns) {
  Ledger ledger = store.ledger();
  const testing::Operator<erase_student> job(store.world.host("operator"), store.seeds(),
                                             Student{"ada"}, ledger, false);
  while (!job.session().activity().starts_with("writing")) store.world.run_for(100us);
  store.world.host("operator").freeze();
  store.write({"ada", 12}, saved_at(std::uint64_t{1} << 50, 5));
  store.world.host("operator").wake();
  ASSERT_TRUE(store.run_until([&] { return job.session().outcome().has_value(); }));
  EXPECT_EQ(store.place({"ada", 12}), std::nullopt);
}

class RetentionPeriod : public ::testing::Test {
 protected:
  RetentionPeriod() {
    store.write({"undated", 1}, saved_at(1, 5));
    store.world.run_for(3s);
    set_day(20'000);
    store.write(kAda, saved_at(50, 1000));
  }

  void set_day(Day day) { store.set_day(day); }
  void keep_30_days(const std::vector<Address>& replicas) { keep(30, replicas); }
  void keep(Day days, const std::vector<Address>& replicas) {
    for (const Address& name : replicas) {
      store.node(name).retention_days = days;
      store.node(name).start();
      ASSERT_TRUE(store.run_until_ready({name}));
    }
    store.world.run_for(4s);
  }

  Store store;
};

TEST_F(RetentionPeriod, APositionLastsItsDaysFromTheLastWriteAndIsThenDeleted) {
  EXPECT_EQ(store.exported()["positions"][0]["day"], "2024-10-04");
  keep_30_days(store.seeds());
  set_day(20'010);
  store.write({"bob", 7}, saved_at(1, 77));
  set_day(20'030);
  EXPECT_EQ(store.place(), 1000);
  const SimulatedDisk::Contents old = store.node("a0").disk().contents;
  set_day(20'031);
  EXPECT_EQ(store.place(), std::nullopt);
  EXPECT_EQ(store.place({"bob", 7}), 77);
  store.world.run_for(70min);
  EXPECT_EQ(store.disks_that_name_ada(), 0);

  store.play(30);
  store.node("a0").stop();
  store.node("a0").disk().contents = old;
  store.node("a0").start();
  store.world.run_for(10s);
  store.node("b0").stop();
  EXPECT_EQ(store.place(), 30);
}

TEST_F(RetentionPeriod, AKeptPlaceLastsItsDaysFromItsOwnSave) {
  keep_30_days(store.seeds());
  store.play(70);
  set_day(20'020);
  store.play(80, kAda, /*continues=*/false);
  set_day(20'030);
  EXPECT_THAT(store.places(), ::testing::ElementsAre(80, 70));
  set_day(20'031);
  EXPECT_THAT(store.places(), ::testing::ElementsAre(80));
  store.world.run_for(70min);
  EXPECT_FALSE(store.exported()["positions"][0].contains("others"));
}

TEST_F(RetentionPeriod, AFactGoesAfterItsOwnDayThoughNoPeriodIsSet) {
  const PositionKey name{"\037link", 0};
  store.write(name, Fact{{{1, 1}}, 20'001});
  for (const Day day : {20'001, 20'002}) {
    set_day(day);
    store.world.run_for(70min);
    EXPECT_EQ(store.node("a0").disk().contents.entries.contains(encode_key(name)), day == 20'001);
  }
}

TEST_F(RetentionPeriod, ARecordWithNoDayStartsToAgeWhenThePeriodIsSet) {
  keep_30_days(store.seeds());
  store.world.run_for(70min);
  set_day(20'030);
  EXPECT_EQ(store.place({"undated", 1}), 5);
  set_day(20'031);
  EXPECT_EQ(store.place({"undated", 1}), std::nullopt);
}

TEST_F(RetentionPeriod, ARestoreAndAMovePassOverWhatHasExpired) {
  const auto backup = store.back_up();
  keep_30_days(store.seeds());
  set_day(20'031);
  const auto asked = store.try_to_restore(backup);
  EXPECT_FALSE(asked.success) << "the clocks may be fast";
  EXPECT_THAT(asked.message, ::testing::HasSubstr("31 days old, so all of it has expired"));
  store.trusts_clocks = true;
  store.restore(backup);
  EXPECT_EQ(store.place(), std::nullopt);
  for (const Address& address : StoreCluster::shard(1)) store.node(address).retention_days = 30;
  set_day(20'031);
  for (const Address& address : StoreCluster::shard(1)) store.node(address).start();
  store.run<change_layout>(StoreCluster::shard(1), 1);
  EXPECT_EQ(store.place(), std::nullopt);
}

TEST_F(RetentionPeriod, NothingGoesUntilAllThreeReplicasAgree) {
  set_day(21'000);
  keep_30_days({"a0", "b0"});
  store.world.cut("client", "c0");
  EXPECT_EQ(store.place(), 1000);
  store.node("c0").today = 20'000;
  keep_30_days({"c0"});
  EXPECT_EQ(store.place(), 1000);
  set_day(21'000);
  EXPECT_EQ(store.place(), std::nullopt);
}

TEST_F(RetentionPeriod, AnExpiredPositionOnAReplicaThatLagsNeverDisplacesANewOne) {
  keep_30_days(store.seeds());
  set_day(20'030);
  store.node("c0").today = 20'031;
  store.world.run_for(4s);
  for (const char* peer : {"a0", "b0"}) store.world.cut(peer, "c0");
  set_day(20'031);
  store.world.cut("client", "c0");
  EXPECT_EQ(store.place(), std::nullopt);
  store.play(30);
  store.world.heal("client", "c0");
  store.world.run_for(3s);
  store.write(kAda, left_at(1));
  store.world.heal_all();
  store.world.run_for(10s);
  EXPECT_EQ(store.place(), 30);
}

class SavedAfterExpiry : public RetentionPeriod {
 protected:
  SavedAfterExpiry() {
    keep_30_days(store.seeds());
    old = store.node("c0").disk().contents;
    set_day(20'031);
  }

  SimulatedDisk::Contents old;
};

TEST_F(SavedAfterExpiry, ABackupHasTheNewPlaceThoughALaggingReplicaHoldsTheOld) {
  for (const char* other : {"client", "a0", "b0"}) store.world.cut(other, "c0");
  store.play(30);
  store.world.cut("operator", "a0");
  Store fresh(1, 2);
  fresh.restore(store.back_up());
  EXPECT_EQ(fresh.place(), 30);
}

TEST_F(SavedAfterExpiry, ReplacingAReplicaThatAPowerCutKilledRevivesTheShard) {
  store.play(30);
  for (auto& [name, node] : store.nodes) node.stop();
  store.node("new").retention_days = 30;
  for (const char* name : {"a0", "b0", "new"}) store.node(name).start();
  set_day(20'031);
  store.run<change_layout>(Replacement{"c0", "new", /*accept_loss=*/true}, 1);
  EXPECT_EQ(store.place(), 30);
}

TEST_F(SavedAfterExpiry, AnOldDiskAfterAPowerCutDoesNotReviveTheOldPlace) {
  store.play(30);
  for (auto& [name, node] : store.nodes) node.stop();
  store.node("c0").disk().contents = old;
  for (const char* name : {"a0", "c0", "b0"}) {
    store.node(name).start();
    store.world.run_for(3s);
  }
  ASSERT_TRUE(store.run_until_ready(store.seeds()));
  EXPECT_EQ(store.place(), 30);
}

TEST_F(RetentionPeriod, ALongerOneTakesEffectOnceAllThreeHaveRestarted) {
  const auto backup = store.back_up();
  set_day(20'010);
  store.trusts_clocks = true;
  for (const Day longer : {300, 0}) {
    keep(3, store.seeds());
    store.world.run_for(70min);
    EXPECT_THAT(store.restore(backup), ::testing::HasSubstr("older than store.retention_days"));
    keep(longer, {"a0", "b0"});
    store.restore(backup);
    EXPECT_EQ(store.place(), std::nullopt);
    keep(longer, {"c0"});
    store.restore(backup);
    EXPECT_EQ(store.place(), 1000);
  }
}

TEST_F(RetentionPeriod, OneSlowClockRevivesNothingWhenAllThreeRestart) {
  keep_30_days(store.seeds());
  set_day(20'031);
  store.node("c0").today = 19'000;
  for (auto& [name, node] : store.nodes) node.stop();
  for (auto& [name, node] : store.nodes) node.start();
  ASSERT_TRUE(store.run_until_ready(store.seeds()));
  EXPECT_EQ(store.place(), std::nullopt);
}

TEST_F(RetentionPeriod, ANodeThatIsSeatedAgainBringsNoOldPeriodBack) {
  const auto backup = store.back_up();
  store.node("spare");
  set_day(20'010);
  for (const bool restarted : {true, false}) {
    keep(3, {"a0", "b0", "c0"});
    store.run<change_layout>(Replacement{"c0", "spare"}, 1);
    keep(300, {"a0", "b0", "spare"});
    store.restore(backup);
    ASSERT_EQ(store.place(), 1000);
    if (restarted) store.node("c0").start();
    store.run<change_layout>(Replacement{"spare", "c0"}, 2);
    store.world.run_for(5s);
    EXPECT_EQ(store.place(), 1000) << restarted;
  }
}

TEST_F(RetentionPeriod, NorDoTwoThatJoinANewShardThoughOneHasTheOldConfig) {
  ASSERT_EQ(store.write_many(20), 20);
  const auto backup = store.back_up();
  for (const Address name : {"d", "e", "f"}) store.node(name);
  set_day(20'010);
  keep(3, {"a0", "b0", "c0"});
  store.run<change_layout>(Replacement{"b0", "d"}, 1);
  store.run<change_layout>(Replacement{"c0", "e"}, 2);
  keep(300, {"a0", "d", "e"});
  store.restore(backup);
  ASSERT_EQ(store.read_many(20), 20);
  for (const Address name : {"b0", "f"}) {
    store.node(name).retention_days = 300;
    store.node(name).start();
  }
  store.run<change_layout>(std::vector<Address>{"b0", "c0", "f"}, 3);
  store.world.run_for(5s);
  EXPECT_EQ(store.read_many(20), 20);
}

TEST_F(RetentionPeriod, OneWrongClockDatesNoSave) {
  keep_30_days(store.seeds());
  Frame position = 0;
  for (const Day wrong : {23'650, 16'350}) {
    store.node("c0").today = wrong;
    store.world.run_for(4s);
    store.play(++position);
    store.world.run_for(4s);
    EXPECT_EQ(store.exported()["positions"][0]["day"], "2024-10-04");
  }
}

TEST_F(RetentionPeriod, ADayInTheFutureKeepsNoPositionLonger) {
  const PositionKey misdated{"misdated", 1};
  PositionRecord record = saved_at(3, 77);
  record.day = 23'650;
  store.write(misdated, record);
  keep_30_days(store.seeds());
  store.world.run_for(70min);
  set_day(20'030);
  EXPECT_EQ(store.place(misdated), 77);
  set_day(20'032);
  EXPECT_EQ(store.place(misdated), std::nullopt);
}

TEST_F(RetentionPeriod, ThreeSlowClocksAgeNoPosition) {
  keep_30_days(store.seeds());
  set_day(15'000);
  store.world.run_for(70min);
  set_day(20'030);
  EXPECT_EQ(store.place(), 1000);
}

TEST_F(RetentionPeriod, AnyWriteKeepsAnEarlierReleasesSaveWhileThreeClocksAreSlow) {
  keep_30_days(store.seeds());
  for (const Day day : {20'025, 20'050}) {
    set_day(day);
    store.write(kAda, left_at(epoch_of_day(day)));
  }
  set_day(20'040);
  EXPECT_EQ(store.place(), 1000);
}

TEST_F(RetentionPeriod, AGenerationFromAFastClockKeepsNoPositionLonger) {
  keep_30_days(store.seeds());
  store.write(kAda, left_at(epoch_of_day(23'650)));
  set_day(20'031);
  EXPECT_EQ(store.place(), std::nullopt);
}

TEST_F(RetentionPeriod, AReplicaThatHearsNoPeerGoesByItsOwnClock) {
  for (const Address& from : store.seeds()) {
    for (const Address& to : store.seeds()) store.world.cut(from, to);
  }
  store.world.run_for(2min);
  set_day(20'001);
  store.play(30);
  EXPECT_EQ(store.exported()["positions"][0]["day"], "2024-10-05");
}

class ErasureOnDisk : public RocksDiskTest {
 protected:
  static constexpr std::string_view kName = "Zq7-Xylophone-Wq9";

  static std::string packed(const PositionKey& key, const PositionRecord& record) {
    std::string entries;
    append_entry(entries, encode_key(key), encode_value(record));
    return entries;
  }
  std::optional<Frame> write_back_the_old_save() {
    return decode_value(parse_value(merge(saved).value()).value()).value().place();
  }
  // Keys share their first bytes with their neighbours, and blocks are compressed.
  bool files_name_the_student() const {
    return std::ranges::any_of(std::filesystem::directory_iterator(folder.path()), [](auto& file) {
      try {
        return read_file(file).find("Xylophone") != std::string::npos;
      } catch (const std::exception&) {
        return true;  // A compaction is still at work.
      }
    });
  }
  // It then closes the disk, so that no compaction deletes a file as it is being read.
  void await_purge() {
    for (const Time end = net::EventLoop::now() + 20s;
         files_name_the_student() && net::EventLoop::now() < end;) {
      await<bool>([&](auto done) { disk->forget_changes(~0ULL, done); });
    }
    disk.reset();
  }

  const std::string saved = packed({std::string(kName), 7}, saved_at(50, 1000));
  const std::string erasure = packed(erasure_key(kName), erasure_at(51));
};

TEST_F(ErasureOnDisk, LeavesNoTraceInTheFiles) {
  ASSERT_TRUE(merge(saved));
  open();
  ASSERT_TRUE(merge(packed({std::string(kName), 8}, saved_at(2, 5))));
  ASSERT_TRUE(files_name_the_student());
  ASSERT_TRUE(merge(erasure));
  EXPECT_EQ(scan(kEverything, 1000).entries, erasure);
  await_purge();
  EXPECT_FALSE(files_name_the_student());
}

TEST_F(ErasureOnDisk, LeavesNoTraceOfAStudentWhosePlacesHadExpired) {
  PositionRecord dated = saved_at(50, 1000);
  dated.day = 100;
  ASSERT_TRUE(merge(packed({std::string(kName), 7}, dated)));
  disk->set_expiry({101, 101, 131});
  ASSERT_TRUE(await<bool>([&](auto done) { disk->sweep(slot_for(kName), done); }));
  ASSERT_TRUE(files_name_the_student());
  ASSERT_TRUE(merge(erasure));
  await_purge();
  EXPECT_FALSE(files_name_the_student());
}

TEST_F(ErasureOnDisk, HoldsAfterARestartAndASalvage) {
  ASSERT_TRUE(merge(saved));
  open();
  ASSERT_TRUE(merge(erasure));
  open();
  EXPECT_EQ(write_back_the_old_save(), std::nullopt);
  disk.reset();
  std::filesystem::remove(folder.path() / "CURRENT");
  open();
  EXPECT_EQ(scan(kEverything, 1000).entries, erasure);
  EXPECT_EQ(write_back_the_old_save(), std::nullopt);
}

TEST_F(ErasureOnDisk, TakesWithItTheFilesThatASalvageKept) {
  std::filesystem::create_directory(folder.path() / "damaged");
  std::ofstream(folder.path() / "damaged" / "000008.sst") << kName;
  ASSERT_TRUE(merge(erasure));
  EXPECT_FALSE(std::filesystem::exists(folder.path() / "damaged"));
}

TEST_F(ErasureOnDisk, ASalvageDoesNotPutAnExpiredPlaceOverANewOne) {
  const PositionKey student{std::string(kName), 7};
  PositionRecord expired = saved_at(50, 1000);
  expired.day = 100;
  ASSERT_TRUE(merge(packed(student, expired)));
  open();
  disk->set_expiry({101, 101, 131});
  ASSERT_TRUE(merge(packed(student, saved_at(1, 30))));
  disk.reset();
  std::filesystem::remove(folder.path() / "CURRENT");
  open();
  EXPECT_EQ(
      decode_value(unpack_trusted(scan(kEverything, 1000).entries).at(0).value).value().place(),
      30);
}

TEST_F(ErasureOnDisk, ASweepDeletesWhatHasExpired) {
  PositionRecord dated = saved_at(50, 1000);
  dated.day = 100;
  ASSERT_TRUE(merge(packed({std::string(kName), 7}, dated)));
  for (const Day first_day : {100, 101}) {
    disk->set_expiry({first_day, first_day, 130});
    EXPECT_TRUE(await<bool>([&](auto done) { disk->sweep(slot_for(kName), done); }));
    EXPECT_EQ(scan(kEverything, 1000).entries.empty(), first_day == 101);
  }
}

}  // namespace
}  // namespace convoy::store
