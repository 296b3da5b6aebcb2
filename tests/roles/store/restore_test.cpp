// What a restore keeps, replaces and leaves out.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "protocol/positions/clock_epoch.h"
#include "roles/store/layout_change.h"
#include "roles/store/operated_store.h"

namespace convoy::store {
namespace {

using ::testing::HasSubstr;
using testing::key;
using testing::OperatedStore;
using testing::Pages;
using Origin = PositionRecord::Origin;

const PositionKey kAda{"ada", 7};
constexpr Day kMonday = 20'003;

std::uint64_t epoch_at(Day day, int hour) { return (day * 24h + hour * 1h) / 1us; }

// As an edge does for a new viewing, whose id is its position here.
void play(OperatedStore& store, const PositionKey& key, Frame position, std::uint64_t clock) {
  const std::uint64_t highest = store.read(key).record.value_or(ticket_alone({})).highest_epoch();
  const Ticket ticket{signed_from(std::max(highest + 1, clock), key), position};
  store.write(key, {{ticket.epoch, position, 1}, position, Origin::kLive, ticket});
}

void lose_shard_of(OperatedStore& store, const StudentId& student) {
  const std::vector<Address> shard =
      OperatedStore::shard(store.client.layout().route(slot_for(student)).source);
  for (const Address& name : shard) store.node(name).stop();
  for (const Address& name : shard) {
    store.node(name).disk().contents = {};
    store.node(name).start();
  }
  ASSERT_TRUE(store.run_until_ready(shard, 30s));
}

Pages backup_of(const std::vector<std::pair<PositionKey, PositionRecord>>& records) {
  std::string page;
  for (const auto& [key, record] : records)
    append_entry(page, encode_key(key), encode_value(record));
  return {page};
}

// A cluster's life, in which its store is often lost. Students may come back before the restore,
// and the edges' clocks say anything.
class Chain {
 public:
  explicit Chain(std::uint32_t seed) : random_(seed) { replace_store(); }

  void step() {
    const PositionKey key{kStudents[random_below(random_, 2)],
                          static_cast<LectureId>(random_below(random_, 2))};
    switch (random_below(random_, 8)) {
      case 0:
        store_->erase(key.student, any_clock());
        return;
      case 1:
        store_->write(
            key, ticket_alone(
                     {store_->read(key).record.value_or(ticket_alone({})).highest_epoch() + 1, 1}));
        return;
      case 2:
        return store_->set_day(++day_);
      case 3:
        earlier_ = store_->back_up();
        return;
      case 4:
        return lose_store(key);
      default:
        return play(*store_, key, ++position_, any_clock());
    }
  }

  void expect_a_backup_to_give_the_same_answers() {
    const Pages latest = store_->back_up();
    OperatedStore copy;
    copy.restore(latest);
    for (const char* student : kStudents)
      EXPECT_EQ(copy.exported(student), store_->exported(student));
    for (const bool latest_first : {false, true}) {
      OperatedStore both;
      both.restore(latest_first ? latest : earlier_);
      both.restore(latest_first ? earlier_ : latest);
      for (const char* student : kStudents) {
        for (const LectureId lecture : {0, 1}) {
          EXPECT_EQ(both.place({student, lecture}), store_->place({student, lecture}))
              << student << ' ' << lecture;
        }
      }
    }
  }

 private:
  static constexpr std::array kStudents{"ada", "bob"};

  std::uint64_t any_clock() {
    return epoch_at(static_cast<Day>(kMonday - 500 + random_below(random_, 1000)), 0);
  }
  void replace_store() {
    store_ = std::make_unique<OperatedStore>(1 + random_below(random_, 2), random_());
    store_->set_day(day_);
    earlier_.clear();
  }
  void lose_store(const PositionKey& key) {
    const Pages backup = store_->back_up();
    replace_store();
    if (random_below(random_, 2) == 0) play(*store_, key, ++position_, any_clock());
    store_->restore(backup);
  }

  Random random_;
  std::unique_ptr<OperatedStore> store_;
  Pages earlier_;  // Of the present store.
  Day day_ = kMonday;
  Frame position_ = 0;
};

TEST(Restoring, IntoAnEmptyStoreGivesItsSourcesAnswersAfterAnyHistory) {
  for (std::uint32_t seed = 0; seed < 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Chain chain(seed);
    for (int step = 1; step <= 40; ++step) {
      chain.step();
      if (step % 10 == 0) chain.expect_a_backup_to_give_the_same_answers();
    }
  }
}

// Earlier releases counted epochs from 1 again over a restored record.
const PositionRecord kOldErasure{{(1 << 20) + 4}, kNoPosition, Origin::kRestored, {}, kMonday};
const PositionRecord kOldRestored{{3, 5, 1}, 3000, Origin::kRestored, {}, kMonday};
const PositionRecord kOldLive{{1, 6, 1}, 50'000, Origin::kLive, {1, 6}, kMonday};

TEST(Restoring, AnEarlierReleasesBackupKeepsWhatWasSavedAfterARestoredErasure) {
  const Pages backup = backup_of({{erasure_key("ada"), kOldErasure}, {kAda, kOldLive}});
  for (const bool restored_by_that_release : {false, true}) {
    OperatedStore store;
    if (restored_by_that_release) store.write(erasure_key("ada"), kOldErasure);
    EXPECT_EQ(store.restore(backup), "restored 1 positions");
    EXPECT_EQ(store.place(), 50'000);
  }
}

TEST(Restoring, OfAnEarlierReleasesTwoBackupsTheLaterWins) {
  for (const bool later_first : {false, true}) {
    OperatedStore store;
    store.restore(backup_of({{kAda, later_first ? kOldLive : kOldRestored}}));
    store.restore(backup_of({{kAda, later_first ? kOldRestored : kOldLive}}));
    EXPECT_EQ(store.place(), 50'000);
  }
}

TEST(Restoring, AnEarlierBackupUndoesNothingThatAnEarlierReleaseRestored) {
  OperatedStore store;
  store.write(kAda, kOldRestored);
  store.write(erasure_key("bob"), kOldErasure);
  store.restore(backup_of({{kAda, kOldLive}, {{"bob", 7}, kOldLive}}));
  EXPECT_EQ(store.place(), 3000);
  EXPECT_EQ(store.place({"bob", 7}), std::nullopt);
}

TEST(Restoring, OfTwoStoresBackupsTheLaterViewingWins) {
  PositionRecord counted = kOldLive;
  counted.version.epoch = 900;
  counted.position = 1;
  PositionRecord counted_a_day_later = kOldLive;
  ++counted_a_day_later.day;
  const PositionRecord timed{
      {epoch_at(kMonday + 1, 9), 7, 1}, 60'000, Origin::kLive, {}, kMonday + 1};
  OperatedStore store;
  for (const PositionRecord& later : {counted_a_day_later, timed}) {
    for (const PositionRecord& each : {counted, later, counted})
      store.restore(backup_of({{kAda, each}}));
    EXPECT_EQ(store.place(), later.position);
  }
}

class GoneBackInTime : public ::testing::Test {
 protected:
  GoneBackInTime() {
    store.set_day(kMonday);
    play(store, kAda, 1000, epoch_at(kMonday, 9));
    store.world.run_for(3s);
    for (auto& [name, node] : store.nodes) snapshot[name] = node.disk().contents;
  }

  Pages save_back_up_and_go_back(Day day) {
    return save_back_up_and_go_back(day, epoch_at(day, 11), epoch_at(day, 11));
  }

  Pages save_back_up_and_go_back(Day day, std::uint64_t saved, std::uint64_t backed_up) {
    store.set_day(day);
    play(store, kAda, 50'000, saved);
    Pages backup = store.back_up(backed_up);
    go_back();
    return backup;
  }

  void go_back() {
    for (auto& [name, node] : store.nodes) node.stop();
    for (auto& [name, node] : store.nodes) {
      node.disk().contents = snapshot.at(name);
      node.start();
    }
    EXPECT_TRUE(store.run_until_ready(store.seeds()));
  }

  OperatedStore store;
  std::map<Address, testing::SimulatedDisk::Contents> snapshot;
};

TEST_F(GoneBackInTime, ARestoreBringsBackTheLaterViewing) {
  for (const Day day : {kMonday, Day{kMonday + 1}}) {
    EXPECT_EQ(store.restore(save_back_up_and_go_back(day)), "restored 1 positions");
    EXPECT_EQ(store.place(), 50'000);
  }
}

TEST_F(GoneBackInTime, ARestoreKeepsWhatWasSavedSinceEvenUnderASlowClock) {
  for (const std::uint64_t clock : {epoch_at(kMonday, 12), epoch_at(kMonday - 9, 12)}) {
    const Day day = clock > epoch_at(kMonday, 0) ? kMonday : kMonday + 1;
    const Pages backup = save_back_up_and_go_back(day);
    play(store, kAda, 70, clock);
    EXPECT_THAT(store.restore(backup), HasSubstr("left out 1 positions, as the store has a later"));
    EXPECT_EQ(store.place(), 70);
  }
}

constexpr std::uint64_t kMinute = 1min / 1us;

TEST_F(GoneBackInTime, ALectureThatWasOnlyOpenedSinceDoesNotKeepTheOlderPlace) {
  const Pages backup = save_back_up_and_go_back(kMonday + 1);
  store.set_day(kMonday + 2);
  store.write(kAda, ticket_alone({epoch_at(kMonday + 2, 8), 5}));
  EXPECT_EQ(store.restore(backup), "restored 1 positions");
  EXPECT_EQ(store.place(), 50'000);
}

TEST_F(GoneBackInTime, AnEarlierBackupDoesNotUndoALaterOneOfTheStoredViewing) {
  const Pages earlier = save_back_up_and_go_back(kMonday);
  Pages later = store.back_up(epoch_at(kMonday, 14));
  later.push_back(backup_of({{kAda, {{epoch_at(kMonday, 13), 1000, 2}, 60'000}}}).front());
  store.restore(later);
  store.restore(earlier);
  EXPECT_EQ(store.place(), 60'000);
}

TEST_F(GoneBackInTime, WhatWasSavedAfterAnErasureComesBackUnlessThereWasAnother) {
  store.erase("ada", epoch_at(kMonday, 10));
  store.world.run_for(3s);
  for (auto& [name, node] : store.nodes) snapshot[name] = node.disk().contents;
  const Pages backup = save_back_up_and_go_back(kMonday);
  EXPECT_EQ(store.restore(backup), "restored 1 positions");
  EXPECT_EQ(store.place(), 50'000);
  save_back_up_and_go_back(kMonday);
  store.erase("ada", /*epoch_now=*/0);
  store.restore(backup);
  EXPECT_EQ(store.place(), std::nullopt);
}

TEST_F(GoneBackInTime, ALaterBackupOrdersTwoSavesOfOneMinute) {
  store.restore(save_back_up_and_go_back(kMonday, epoch_at(kMonday, 9) + 1, epoch_at(kMonday, 10)));
  EXPECT_EQ(store.place(), 50'000);
}

TEST_F(GoneBackInTime, NoOneWrongClockTimesATicketOrABackup) {
  const std::uint64_t noon = epoch_at(kMonday, 12);
  for (const std::uint64_t wrong : {epoch_at(kMonday, 3), epoch_at(kMonday, 20)}) {
    for (const bool own_is_wrong : {false, true}) {
      for (auto& [name, node] : store.nodes) node.clock = noon;
      if (!own_is_wrong) store.node("b0").clock = wrong;
      store.world.run_for(2s);
      const std::uint64_t own = own_is_wrong ? wrong : noon;
      BackupSummary summary;
      for (const std::string& page : store.back_up(own)) summary.add(page);
      EXPECT_NEAR(summary.began, noon, kMinute);
      EXPECT_NEAR(store.client.agreed_epoch(store.client_host.now(), kAda, own), noon, kMinute);
    }
  }
}

// An earlier release saved 1000. The store then lost a save of 50,000 that Monday's backup holds,
// and the lecture was opened before the restore.
std::optional<Frame> restored_over_an_earlier_releases_save(Day saved, Day retention_days,
                                                            std::uint64_t epoch = 1) {
  const std::uint64_t noon = epoch_at(kMonday, 12);
  OperatedStore store;
  for (auto& [name, node] : store.nodes) {
    node.retention_days = retention_days;
    node.start();
  }
  store.set_day(saved);
  store.write(kAda, {{epoch, 1, 1}, 1000});
  store.set_day(kMonday);
  Pages backup = store.back_up(noon);
  backup.insert(backup.begin(), backup_of({{kAda, {{noon - kMinute, 2, 1}, 50'000}}}).front());
  store.write(kAda, ticket_alone({noon + kMinute, 3}));
  store.restore(backup);
  return store.place();
}

TEST(Restoring, ReplacesAnEarlierReleasesSaveOfAnEarlierDayThoughTheLectureWasOpenedSince) {
  EXPECT_EQ(restored_over_an_earlier_releases_save(kMonday - 1, 0), 50'000);
}

// An earlier release's edge counts on from the ticket of a restored erasure, which tells no time.
TEST(Restoring, ReplacesItAlsoIfItsEpochWasCountedOnFromARestoredOne) {
  OperatedStore other;
  other.restore(backup_of({{erasure_key("ada"), kOldErasure}}));
  const std::uint64_t epoch = other.read(kAda).record.value().highest_ticket().epoch + 1;
  EXPECT_EQ(restored_over_an_earlier_releases_save(kMonday - 1, 0, epoch), 50'000);
}

// It could as well have been saved after the store went back, as it tells only its day.
TEST(KnownBug, ARestoreLeavesOutASaveIfTheStoresOwnMayBeFromAfterTheBackup) {
  for (const auto& [saved, retention_days] : {std::pair<Day, Day>(kMonday, 0), {kMonday - 1, 90}}) {
    const std::optional<Frame> place =
        restored_over_an_earlier_releases_save(saved, retention_days);
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(place, 50'000) << "it is left out", "it is left out");
  }
}

// The first viewing went on for minutes after the second had begun and ended, in another store.
TEST(KnownBug, BackupsOfUnrelatedStoresRankByTheirTicketsNotTheirSaves) {
  const std::uint64_t nine = epoch_at(kMonday, 9);
  OperatedStore store;
  store.restore(backup_of({{kAda, {{nine, 1, 100}, 12'500, Origin::kLive, {}, kMonday}}}));
  store.restore(backup_of({{kAda, {{nine + kMinute, 2, 1}, 70, Origin::kLive, {}, kMonday}}}));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(store.place(), 12'500) << "the earlier wins",
                          "the earlier wins");
}

TEST_F(GoneBackInTime, NoClockLetsAnotherStoresBackupDisplaceAStudentsSave) {
  OperatedStore other(1, 2);
  other.set_day(kMonday + 1);
  play(other, kAda, 50'000, epoch_at(kMonday + 1, 9));
  store.restore(other.back_up());
  EXPECT_EQ(store.place(), 1000);
}

TEST(Restoring, OfTwoBackupsOfOneSaveTheLaterDayCounts) {
  PositionRecord record{{epoch_at(kMonday, 9), 7, 1}, 1000, Origin::kLive, {}, kMonday};
  OperatedStore store;
  store.restore(backup_of({{kAda, record}}));
  record.day += 20;
  store.restore(backup_of({{kAda, record}}));
  EXPECT_EQ(store.read(kAda).record.value().day, record.day);
}

// She saves 1000 on Monday, and only opens the lecture on the next day.
class OpenedAgain : public ::testing::Test {
 protected:
  static constexpr Day kTuesday = kMonday + 1;

  OpenedAgain() {
    store.set_day(kMonday);
    play(store, kAda, 1000, epoch_at(kMonday, 9));
    saved = store.back_up(epoch_at(kMonday, 10));
    store.set_day(kTuesday);
    store.write(kAda, ticket_alone({epoch_at(kTuesday, 8), 5}));
    opened = store.back_up(epoch_at(kTuesday, 9));
  }

  OperatedStore store{2};
  Pages saved;
  Pages opened;
};

TEST_F(OpenedAgain, AnEarlierBackupDoesNotKeepALaterOneOut) {
  play(store, kAda, 50'000, epoch_at(kTuesday, 10));
  const Pages latest = store.back_up(epoch_at(kTuesday, 11));
  for (const bool from_the_first : {false, true}) {
    lose_shard_of(store, "ada");
    if (from_the_first) store.restore(saved);
    store.restore(opened);
    EXPECT_EQ(store.restore(latest), "restored 1 positions");
    EXPECT_EQ(store.place(), 50'000);
  }
}

TEST_F(OpenedAgain, TheLaterBackupsDayCounts) {
  lose_shard_of(store, "ada");
  store.restore(saved);
  store.restore(opened);
  EXPECT_EQ(store.read(kAda).record.value().day, kTuesday);
}

TEST(Restoring, AnErasureAboveAHighTicketDeletesNoSaveFromAfterItsLoss) {
  const PositionKey since{"ada", 8};
  OperatedStore store(2);
  store.set_day(kMonday);
  play(store, kAda, 1000, epoch_at(kMonday, 20));
  const Pages backup = store.back_up(epoch_at(kMonday, 10));
  store.erase("ada", epoch_at(kMonday, 11));
  lose_shard_of(store, "ada");
  play(store, since, 70, epoch_at(kMonday, 12));
  EXPECT_THAT(store.restore(backup), HasSubstr("lost the erasure of ada"));
  EXPECT_EQ(store.place(), std::nullopt);
  EXPECT_EQ(store.place(since), 70);
}

TEST(Restoring, AnErasuresCopyDeletesWhatOldDisksHoldOfTheSameDay) {
  OperatedStore store(2);
  store.set_day(kMonday);
  const Pages backup = store.back_up(epoch_at(kMonday, 8));
  play(store, kAda, 1000, epoch_at(kMonday, 9));
  const PositionRecord old = store.read(kAda).record.value();
  store.erase("ada", epoch_at(kMonday, 11));
  lose_shard_of(store, "ada");
  store.write(kAda, old);
  EXPECT_EQ(store.restore(backup), "restored 0 positions");
  EXPECT_EQ(store.place(), std::nullopt);
}

TEST(Restoring, AnErasureOutlivesEveryDiskOfItsShard) {
  const PositionKey since{"ada", 8};
  OperatedStore store(2);
  play(store, kAda, 1000, epoch_at(kMonday, 9));
  const Pages backup = store.back_up(epoch_at(kMonday, 10));
  store.erase("ada", epoch_at(kMonday, 11));
  lose_shard_of(store, "ada");
  play(store, since, 70, epoch_at(kMonday, 12));
  EXPECT_THAT(store.restore(backup), HasSubstr("1 positions, as their students were erased"));
  EXPECT_EQ(store.place(), std::nullopt);
  EXPECT_EQ(store.place(since), 70);
}

TEST(Restoring, AnErasureOutlivesTwoShardsThatAreLostInTurn) {
  OperatedStore store(2);
  play(store, kAda, 1000, 0);
  const Pages backup = store.back_up();
  store.erase();
  const Layout layout = store.client.layout();
  std::size_t other = 0;
  while (layout.route(slot_for(key(other).student)) == layout.route(slot_for("ada"))) ++other;
  for (const StudentId& student : {key(other).student, kAda.student}) {
    lose_shard_of(store, student);
    store.restore(backup);
    EXPECT_EQ(store.place(), std::nullopt);
  }
}

// That release counted its epochs, and made no copy of an erasure. Its backups name no store.
class ErasedByAnEarlierRelease : public ::testing::Test {
 protected:
  ErasedByAnEarlierRelease() {
    store.set_day(kMonday);
    store.write(kAda, kOldLive);
    erasure = store.write(erasure_key("ada"), erasure_above({kOldLive})).record.value();
  }

  void upgrade(const std::vector<Address>& nodes) {
    for (const Address& name : nodes) {
      store.node(name).start();
      ASSERT_TRUE(store.run_until_ready({name}));
    }
    store.world.run_for(1s);
  }

  // She has come back, and saved in another lecture.
  Pages backup_after(Frame position) const {
    const PositionRecord save{
        {erasure.version.epoch + position, position, 1}, position, Origin::kLive, {}, kMonday};
    return backup_of({{erasure_key("ada"), erasure}, {{"ada", 8}, save}});
  }

  OperatedStore store{3};
  PositionRecord erasure;
  const Pages before = backup_of({{kAda, kOldLive}});
};

TEST_F(ErasedByAnEarlierRelease, SheStaysErasedWhenHerShardIsLostAfterTheUpgrade) {
  upgrade(store.seeds());
  lose_shard_of(store, "ada");
  EXPECT_THAT(store.restore(before), HasSubstr("1 positions, as their students were erased"));
  EXPECT_EQ(store.place(), std::nullopt);
}

TEST_F(ErasedByAnEarlierRelease, AShardThatWasAwayGetsItsCopyWhenItIsBack) {
  const std::size_t own = store.client.layout().route(slot_for("ada")).source;
  const std::vector<Address> away = OperatedStore::shard((own + 1) % 3);
  for (const Address& name : away) store.node(name).stop();
  upgrade(OperatedStore::shard(own));
  for (const Address& name : away) store.node(name).start();
  store.world.run_for(10s);
  for (const PositionKey& copy : copies_of(erasure_key("ada"), store.client.layout()))
    EXPECT_TRUE(store.read(copy).record);
}

TEST_F(ErasedByAnEarlierRelease, ItsCopiesKeepOutNothingThatSheSavedAfterwards) {
  upgrade(store.seeds());
  lose_shard_of(store, "ada");
  store.restore(before);
  for (const Frame position : {70, 80}) {
    EXPECT_EQ(store.restore(backup_after(position)), "restored 1 positions");
    EXPECT_EQ(store.place({"ada", 8}), position);
    EXPECT_EQ(store.place(), std::nullopt);
  }
}

TEST_F(ErasedByAnEarlierRelease, NorDoTheCopiesThatARestoreMade) {
  store.restore(before);
  lose_shard_of(store, "ada");
  EXPECT_EQ(store.restore(backup_after(70)), "restored 1 positions");
  EXPECT_EQ(store.place({"ada", 8}), 70);
}

// Its command counted the erasure up from the ticket of an upgraded edge.
TEST_F(ErasedByAnEarlierRelease, NorDoThoseOfAnErasureThatTellsTheTime) {
  const PositionRecord timed{{signed_from(epoch_at(kMonday, 9), kAda), 1, 1}, 1000};
  erasure = store.write(erasure_key("ada"), erasure_above({timed})).record.value();
  upgrade(store.seeds());
  lose_shard_of(store, "ada");
  store.restore(backup_after(70));
  EXPECT_EQ(store.place({"ada", 8}), 70);
}

using KnownBugOfAnEarlierErasure = ErasedByAnEarlierRelease;

TEST_F(KnownBugOfAnEarlierErasure, AnOldDiskUndoesAnEarlierReleasesErasureThatWasMended) {
  testing::SimulatedStoreNode& node =
      store.node(OperatedStore::shard(store.client.layout().route(slot_for("bob")).source)[0]);
  const PositionKey bob{"bob", 7};
  store.write(bob, kOldLive);
  store.world.run_for(3s);
  const auto old_disk = node.disk().contents;
  store.write(erasure_key("bob"), erasure_above({kOldLive}));
  upgrade(store.seeds());
  lose_shard_of(store, "bob");
  store.restore(backup_of({{bob, kOldLive}}));
  ASSERT_EQ(store.place(bob), std::nullopt);
  node.stop();
  node.disk().contents = old_disk;
  node.start();
  store.world.run_for(40s);
  const std::optional<Frame> place = store.place(bob);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(place, std::nullopt) << "he is back", "he is back");
}

// Nothing is left of the erasure, so this is the same to the restore as if there had been none.
TEST(KnownBug, ARestoreUndoesAnErasureThatWasLostWithTheOnlyShard) {
  OperatedStore store(1);
  play(store, kAda, 1000, epoch_at(kMonday, 9));
  const Pages backup = store.back_up(epoch_at(kMonday, 10));
  store.erase("ada", epoch_at(kMonday, 11));
  lose_shard_of(store, "ada");
  store.restart_client();
  store.restore(backup);
  const std::optional<Frame> place = store.place();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(place, std::nullopt) << "she is back", "she is back");
}

// An earlier release's edge counts its tickets from 1.
TEST(Restoring, ALostErasureDeletesNoSaveThatMayBeLater) {
  const PositionKey since{"ada", 8};
  OperatedStore store(2);
  store.set_day(kMonday);
  play(store, kAda, 1000, epoch_at(kMonday, 9));
  const Pages backup = store.back_up(epoch_at(kMonday, 10));
  store.erase("ada", epoch_at(kMonday, 11));
  lose_shard_of(store, "ada");
  store.write(since, {{1, 1, 1}, 70});
  EXPECT_THAT(store.restore(backup), HasSubstr("lost the erasure of ada"));
  EXPECT_EQ(store.place(), std::nullopt);
  EXPECT_EQ(store.place(since), 70);
}

TEST(Restoring, AnotherShardsOutageStopsNoErasureButFailsTheCommandIfItLasts) {
  for (const bool lasts : {false, true}) {
    OperatedStore store(2);
    play(store, kAda, 1000, 0);
    const std::vector<Address> other =
        OperatedStore::shard(1 - store.client.layout().route(slot_for("ada")).source);
    for (const Address& name : other) store.node(name).stop();
    const testing::Operator<StudentData> job(store.world.host("operator"), store.seeds(),
                                             StudentData::Action::kErase, "ada",
                                             StudentData::Options{});
    store.world.run_for(5s);
    EXPECT_EQ(store.place(), std::nullopt);
    for (const Address& name : lasts ? std::vector<Address>() : other) store.node(name).start();
    store.world.run_for(30s);
    const Session::Outcome outcome = job.session().outcome().value();
    EXPECT_EQ(outcome.success, !lasts);
    EXPECT_THAT(outcome.message, HasSubstr("erased 1 position of ada"));
    EXPECT_EQ(outcome.message.find("run it again") != std::string::npos, lasts);
  }
}

TEST_F(GoneBackInTime, ABackupsErasureDeletesWhatTheOldDisksHoldAndKeepsWhatFollowedIt) {
  const PositionKey after{"ada", 8};
  store.erase("ada", epoch_at(kMonday, 10));
  play(store, after, 70, epoch_at(kMonday, 11));
  const Pages backup = store.back_up(epoch_at(kMonday, 12));
  go_back();
  EXPECT_EQ(store.restore(backup), "restored 1 positions");
  EXPECT_EQ(store.place(), std::nullopt);
  EXPECT_EQ(store.place(after), 70);
}

TEST(Restoring, ARetiredNodeThatIsSeatedAgainUndoesNothing) {
  OperatedStore store(2);
  store.write(kAda, {{1, 1, 1}, 1000});
  const Address retired =
      OperatedStore::shard(store.client.layout().route(slot_for("ada")).source)[2];
  store.node("spare");
  store.run<LayoutChange>(Replacement{retired, "spare"}, 1);
  store.node(retired).stop();
  const auto left_over = store.node(retired).disk().contents;
  store.node(retired).start();
  store.run<LayoutChange>(Replacement{"spare", retired}, 2);
  store.write(kAda, {{2, 2, 1}, 50'000});
  const Pages backup = store.back_up();
  lose_shard_of(store, "ada");
  store.restore(backup);
  store.run<LayoutChange>(Replacement{retired, "spare"}, 3);
  store.node(retired).stop();
  store.node(retired).disk().contents = left_over;
  store.node(retired).start();
  store.run<LayoutChange>(Replacement{"spare", retired}, 4);
  store.world.run_for(40s);
  EXPECT_EQ(store.place(), 50'000);
}

// Her shard loses every disk and is restored. Then one disk from before her last save returns.
std::optional<Frame> restored_under_an_old_disk(const std::function<void(OperatedStore&)>& save) {
  OperatedStore store(2);
  store.write(kAda, {{1, 1, 1}, 1000});
  store.world.run_for(3s);
  testing::SimulatedStoreNode& node =
      store.node(OperatedStore::shard(store.client.layout().route(slot_for("ada")).source)[0]);
  const auto old_disk = node.disk().contents;
  save(store);
  const Pages backup = store.back_up(epoch_at(kMonday, 11));
  lose_shard_of(store, "ada");
  store.restore(backup);
  node.stop();
  node.disk().contents = old_disk;
  node.start();
  store.world.run_for(40s);
  return store.place();
}

TEST(Restoring, AnOldDiskThatReturnsAfterwardsUndoesNothing) {
  const auto save = [](OperatedStore& store) { play(store, kAda, 50'000, epoch_at(kMonday, 10)); };
  EXPECT_EQ(restored_under_an_old_disk(save), 50'000);
}

// An edge of that release still runs between the two backups. She opens the lecture after the loss.
TEST(Restoring, AnEarlierReleasesSaveThatWasRestoredKeepsNoLaterBackupOut) {
  for (const Day first_saved : {Day{kMonday - 1}, kMonday}) {
    OperatedStore store(2);
    store.set_day(first_saved);
    store.write(kAda, {{1, 1, 1}, 1000});
    store.set_day(kMonday);
    const Pages earlier = store.back_up(epoch_at(kMonday, 10));
    store.write(kAda, {{2, 2, 1}, 50'000});
    const Pages later = store.back_up(epoch_at(kMonday, 11));
    lose_shard_of(store, "ada");
    store.write(kAda, ticket_alone({signed_from(epoch_at(kMonday, 12), kAda), 3}));
    store.restore(earlier);
    store.restore(later);
    EXPECT_EQ(store.place(), 50'000) << first_saved;
  }
}

TEST(Restoring, NorOneThatThatReleasesCommandMade) {
  OperatedStore store(2);
  store.set_day(kMonday - 1);
  store.write(kAda, {{1, 1, 1}, 1000});
  const Pages earlier = store.back_up(epoch_at(kMonday, 10));
  lose_shard_of(store, "ada");
  store.restore(earlier);
  store.restore(backup_of({{kAda, {{2, 2, 1}, 50'000, Origin::kLive, {}, kMonday}}}));
  EXPECT_EQ(store.place(), 50'000);
}

TEST(KnownBug, AnOldDiskOutranksAnEarlierReleasesSaveThatWasRestored) {
  const std::optional<Frame> place = restored_under_an_old_disk([](OperatedStore& store) {
    store.write(kAda, {{2, 2, 1}, 50'000});
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(place, 50'000) << "it went back", "it went back");
}

TEST(Restoring, AnExpiredSaveOfTheStoresOwnIsLeftOut) {
  OperatedStore store(2);
  store.set_day(kMonday);
  play(store, kAda, 1000, epoch_at(kMonday, 9));
  const Pages backup = store.back_up(epoch_at(kMonday, 11));
  for (auto& [name, node] : store.nodes) node.retention_days = 5;
  lose_shard_of(store, "ada");
  store.set_day(kMonday + 9);
  EXPECT_THAT(store.restore(backup), HasSubstr("1 positions, as they are older"));
  EXPECT_EQ(store.place(), std::nullopt);
}

TEST(Restoring, KeepsLaterSavesAndSaysWhatItLeftOut) {
  OperatedStore store;
  ASSERT_EQ(store.write_many(600), 600);
  const Pages backup = store.back_up();
  ASSERT_EQ(store.write_many(300, 2), 300);
  store.erase(key(599).student);
  EXPECT_EQ(store.restore(backup),
            "restored 299 positions\n"
            "left out 300 positions, as the store has a later one or a student's own\n"
            "left out 1 positions, as their students were erased");
  EXPECT_EQ(store.read_many(600, 2), 300);
  EXPECT_EQ(store.read_many(600, 1), 299);
}

}  // namespace
}  // namespace convoy::store
