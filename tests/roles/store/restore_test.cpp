// What a restore keeps, replaces and leaves out.

#include <gmock/gmock.h>

#include "roles/store/layout_change.h"
#include "roles/store/operated_store.h"

namespace convoy::store {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using testing::key;
using testing::OldValue;
using testing::OperatedStore;
using testing::Pages;
using ::testing::UnorderedElementsAre;

const PositionKey kAda{"ada", 7};
const PositionKey kAdasOther{"ada", 8};
constexpr Day kMonday = 20'003;
constexpr WallTime kMinute = 1min / 1us;

WallTime at(Day day, int hour) { return (day * 24h + hour * 1h) / 1us; }

Pages backup_of(const std::vector<std::pair<PositionKey, OldValue>>& records) {
  std::string page;
  for (const auto& [key, old] : records) append_entry(page, encode_key(key), old.upgraded(key));
  return {page};
}

// Its seed gives it its identity.
class Store : public OperatedStore {
 public:
  explicit Store(std::size_t shards = 1, std::uint32_t seed = 1) : OperatedStore(shards, seed) {
    set_day(kMonday);
  }

  void play_at(WallTime time, Frame frame, const PositionKey& key = kAda) {
    set_clock(time);
    play(frame, key);
  }
  void write_old(const PositionKey& key, const OldValue& old) { write(key, old.record(key)); }

  // They then outvote the clock of the operator and of `play`.
  void set_replicas_clocks(WallTime time) {
    for (auto& [name, node] : nodes) node.clock = time;
    world.run_for(1s);
  }
  // Runs `meanwhile` when the restore has read the ledger and the store, and is `activity`.
  Outcome restore_around(const Pages& backup, std::string_view activity,
                         const std::function<void()>& meanwhile) {
    BackupSummary summary{.in_ledger = ledger().erasures_under({})};
    for (const std::string& page : backup) summary.add(page);
    const auto next = [&, page = backup.begin()]() mutable {
      return page == backup.end() ? std::nullopt : std::optional(*page++);
    };
    Ledger file = ledger();
    testing::Host& host = world.host("restorer");
    testing::Operator<store::restore> job(host, seeds(), file, summary, next, RestoreConsent{true});
    job.session().set_clock(host.now(), clock());
    while (!job.session().activity().starts_with(activity)) world.run_for(100us);
    host.freeze();
    meanwhile();
    host.wake();
    EXPECT_TRUE(run_until([&] { return job.session().outcome().has_value(); }));
    return job.session().outcome().value_or(Outcome());
  }

  void take_snapshot() {
    world.run_for(3s);
    for (auto& [name, node] : nodes) snapshot_[name] = node.disk().contents;
  }
  void go_back() { restart(seeds(), snapshot_); }
  void bring_back_one_of_her_disks() {
    const Address name = her_shard().front();
    node(name).stop();
    node(name).disk().contents = snapshot_.at(name);
    node(name).start();
    world.run_for(40s);
  }
  void lose_her_shard() { restart(her_shard(), {}); }
  std::vector<Address> her_shard() {
    read(kAda);
    return shard(client.layout().route(slot_for("ada")).source);
  }

 private:
  using Disks = std::map<Address, testing::SimulatedDisk::Contents>;

  void restart(const std::vector<Address>& names, Disks disks) {
    for (const Address& name : names) node(name).stop();
    for (const Address& name : names) {
      node(name).disk().contents = disks[name];
      node(name).start();
    }
    ASSERT_TRUE(run_until_ready(names, 30s));
    restart_client();
  }

  Disks snapshot_;
};

enum class WrongClocks : std::uint8_t { kNone, kEdgesAndOperators, kAll };

// A cluster's life, in which its store is often lost. Students may come back before the restore.
class Chain {
 public:
  Chain(std::uint32_t seed, WrongClocks wrong) : random_(seed), wrong_(wrong) {}

  void step() {
    const PositionKey key{kStudents[random_below(random_, 2)],
                          static_cast<LectureId>(random_below(random_, 2))};
    tick(*store_);
    switch (random_below(random_, 8)) {
      case 0:
        store_->erase(key.student);
        return;
      case 1:
        return store_->play(++frame_, key, /*continues=*/false);
      case 2:
        now_ = at(++day_, 7);
        return store_->set_day(day_);
      case 3:
        earlier_ = store_->back_up();
        lost_since_earlier_ = false;
        return;
      case 4:
        return lose_store(key);
      default:
        return store_->play(++frame_, key);
    }
  }

  void expect_a_backup_to_give_the_same_answers() {
    tick(*store_);
    const Pages latest = store_->back_up();
    const std::unique_ptr<Store> copy = next_store();
    copy->restore(latest);
    for (const char* student : kStudents)
      EXPECT_EQ(exported(*copy, student), exported(*store_, student));
    for (const bool latest_first : {false, true}) {
      const std::unique_ptr<Store> both = next_store();
      if (latest_first) both->ledger_text.clear();  // The later backup's erasures must do.
      both->restore(latest_first ? latest : earlier_);
      both->restore(latest_first ? earlier_ : latest);
      for (const char* student : kStudents) {
        for (const LectureId lecture : {0, 1}) expect_the_same_place(*both, {student, lecture});
      }
    }
  }

 private:
  static constexpr std::array kStudents{"ada", "bob"};

  // The places behind the first are ordered by their times.
  nlohmann::json exported(Store& store, const char* student) const {
    nlohmann::json all = store.exported(student);
    for (nlohmann::json& row : all["positions"]) {
      if (wrong_ == WrongClocks::kAll) std::sort(row["others"].begin(), row["others"].end());
    }
    return all;
  }
  // With no right clock, nothing can tell which of two stores' places is the later.
  void expect_the_same_place(Store& other, const PositionKey& key) {
    SCOPED_TRACE(key.student + ' ' + std::to_string(key.lecture));
    const std::optional<Frame> place = store_->place(key);
    if (wrong_ == WrongClocks::kAll && lost_since_earlier_ && place) {
      EXPECT_THAT(other.places(key), ::testing::Contains(*place));
    } else {
      EXPECT_EQ(other.place(key), place);
    }
  }
  void tick(Store& store) {
    now_ += kMinute;
    if (wrong_ == WrongClocks::kEdgesAndOperators) store.set_replicas_clocks(now_);
    const WallTime any = at(kMonday - 500 + random_below(random_, 1000), 0);
    store.set_clock(wrong_ == WrongClocks::kNone ? now_ : any);
  }
  std::unique_ptr<Store> next_store() {
    auto next = std::make_unique<Store>(1 + random_below(random_, 2), random_());
    next->set_day(day_);
    tick(*next);
    next->ledger_text = store_->ledger_text;
    next->trusts_clocks = wrong_ == WrongClocks::kAll;  // Otherwise it must have no question.
    return next;
  }
  void lose_store(const PositionKey& key) {
    const Pages backup = store_->back_up();
    store_ = next_store();
    lost_since_earlier_ = true;
    if (random_below(random_, 2) == 0) store_->play(++frame_, key);
    EXPECT_TRUE(store_->try_to_restore(backup).success);
  }

  Random random_;
  WrongClocks wrong_;
  std::unique_ptr<Store> store_ = std::make_unique<Store>();
  Pages earlier_;
  bool lost_since_earlier_ = false;
  Day day_ = kMonday;
  WallTime now_ = at(kMonday, 7);
  Frame frame_ = 0;
};

using RestoringAfterAnyHistory = ::testing::TestWithParam<WrongClocks>;
INSTANTIATE_TEST_SUITE_P(Clocks, RestoringAfterAnyHistory,
                         ::testing::Values(WrongClocks::kNone, WrongClocks::kEdgesAndOperators,
                                           WrongClocks::kAll));

TEST_P(RestoringAfterAnyHistory, IntoAnEmptyStoreGivesItsSourcesAnswers) {
  for (std::uint32_t seed = 0; seed < 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Chain chain(seed, GetParam());
    for (int step = 1; step <= 40; ++step) {
      chain.step();
      if (step % 10 == 0) chain.expect_a_backup_to_give_the_same_answers();
    }
  }
}

TEST(Restoring, KeepsLaterSavesAndSaysWhatItLeftOut) {
  Store store;
  ASSERT_EQ(store.write_many(600), 600);
  const Pages backup = store.back_up();
  ASSERT_EQ(store.write_many(300, 2), 300);
  store.erase(key(599).student);
  EXPECT_EQ(store.try_to_restore(backup).message,
            "restored 299 positions\n"
            "left out 300 positions, as the store has later ones in their place\n"
            "left out 1 positions, as their students were erased\n"
            "the ledger ledger has 1 erased student, the last on 2024-10-07 at 06:00 UTC");
  EXPECT_EQ(store.read_many(600, 2), 300);
  EXPECT_EQ(store.read_many(600, 1), 299);
}

TEST(Restoring, IntoAStoreThatLostNothingOffersNoPlaceThatTheStudentWentOnFrom) {
  Store store;
  store.play(1000);
  const Pages backup = store.back_up();
  store.play(2000);
  store.restore(backup);
  EXPECT_THAT(store.places(), ElementsAre(2000));
}

TEST(Restoring, NoClockPutsAnotherStoresBackupAboveALiveSave) {
  Store store;
  store.play(1000);
  store.play(2000, kAda, /*continues=*/false);
  Store other(1, 2);
  other.play_at(at(kMonday + 1, 9), 50'000);
  const Pages earlier = other.back_up();
  other.play(60'000, kAda, /*continues=*/false);
  EXPECT_EQ(store.restore(earlier), "restored 0 positions\nkept 1 more below the store's own");
  store.restore(other.back_up());
  EXPECT_THAT(store.places(), ElementsAre(2000, 1000, 60'000, 50'000));
}

TEST(Restoring, PushesOutNoLivePlaceForAnEarlierOrAnotherStoresOne) {
  for (const bool own : {false, true}) {
    Store store;
    Store other(1, 2);
    Store& source = own ? store : other;
    source.write(kAda, PositionRecord{{{9, 1, 9000, at(kMonday, 5), /*client=*/7}}});
    const Pages backup = source.back_up();
    for (const Frame frame : {1, 2, 3, 4}) store.play(frame, kAda, /*continues=*/frame == 1);
    EXPECT_THAT(store.restore(backup), HasSubstr("left out 1 positions, as the store has later"));
    EXPECT_THAT(store.places(), ElementsAre(4, 3, 2, 1));
  }
}

TEST(Restoring, PushesOutNoPlaceThatTheStoreAndTheBackupBothHold) {
  for (const bool went_back : {false, true}) {
    Store store;
    for (const Frame frame : {1, 2, 3, 4}) store.play(frame, kAda, /*continues=*/false);
    store.take_snapshot();
    store.play(5);
    const Pages backup = store.back_up();
    // From outside, a restart is like a loss.
    store.world.run_for(1s);
    went_back ? store.go_back() : store.restart_client();
    if (!went_back) store.play(6);
    store.restore(backup);
    EXPECT_EQ(store.places(),
              (went_back ? std::vector<Frame>{5, 3, 2, 1} : std::vector<Frame>{6, 3, 2, 1}));
  }
}

TEST(Restoring, ALaterBackupsPlacePushesOutAnEarlierBackups) {
  Store lost(1, 2);
  for (const Frame frame : {1, 2, 3}) lost.play(frame, kAda, /*continues=*/false);
  const Pages monday = lost.back_up();
  lost.play(4, kAda, /*continues=*/false);
  Store store;
  store.play(5);
  store.restore(monday);
  EXPECT_THAT(store.restore(lost.back_up()), HasSubstr("ada, lecture 7: frame 1"));
  EXPECT_THAT(store.places(), ElementsAre(5, 4, 3, 2));
}

TEST(Restoring, NamesEveryPlaceThatDoesNotFit) {
  Store lost(1, 2);
  for (const Frame frame : {1, 2, 3, 4}) lost.play(frame, kAda, /*continues=*/false);
  Store store;
  for (const Frame frame : {5, 6}) store.play(frame, kAda, /*continues=*/false);
  EXPECT_EQ(store.restore(lost.back_up()),
            "restored 0 positions\nkept 1 more below the store's own\n"
            "left out 2 places, as only 4 fit in a lecture:\n  ada, lecture 7: frame 2, frame 1");
}

TEST(Restoring, DoesNotCallTheStoresEarlierPlacesLater) {
  Store store;
  for (const Frame frame : {1, 2, 3, 4}) store.play(frame, kAda, /*continues=*/false);
  Store other(1, 2);
  other.play_at(at(kMonday, 9), 9000);
  EXPECT_EQ(store.restore(other.back_up()),
            "restored 0 positions\nleft out 1 places, as only 4 fit in a lecture:\n"
            "  ada, lecture 7: frame 9000");
}

TEST(Restoring, NamesAPlaceOfTheStoresThatALaterOnePushesOut) {
  Store store;
  for (const Frame frame : {1, 2, 3, 4}) store.play(frame, kAda, /*continues=*/false);
  store.take_snapshot();
  store.play(5, kAda, /*continues=*/false);
  const Pages backup = store.back_up();
  store.go_back();
  EXPECT_THAT(store.restore(backup), HasSubstr("ada, lecture 7: frame 1"));
  EXPECT_THAT(store.places(), ElementsAre(5, 4, 3, 2));
}

TEST(Restoring, ABrowsersReloadsStillPushOutOnlyItsOwnPlaces) {
  const auto save = [](Store& store, Frame frame, std::uint32_t browser) {
    store.play(frame, kAda, /*continues=*/false, browser);
  };
  Store lost(1, 2);
  for (const std::uint32_t browser : {1, 2, 3, 4}) save(lost, 1000 * browser, browser << 20);
  Store store;
  store.restore(lost.back_up());
  for (Frame reload = 1; reload <= 10; ++reload) save(store, reload, 3 << 20);
  EXPECT_THAT(store.places(), ElementsAre(10, 4000, 2000, 1000));
}

// The first viewing went on for minutes after the second had begun and ended, in another store.
TEST(Restoring, BackupsOfUnrelatedStoresRankByTheirSaves) {
  Store one(1, 2);
  one.play_at(at(kMonday, 9), 1);
  one.save(kAda, PlaceUpdate{{1, 100, 12'500, at(kMonday, 9) + 8 * kMinute}});
  Store other(1, 3);
  other.play_at(at(kMonday, 9) + kMinute, 70);
  for (const bool later_first : {false, true}) {
    Store store;
    store.restore((later_first ? one : other).back_up(at(kMonday, 10)));
    store.restore((later_first ? other : one).back_up(at(kMonday, 10)));
    EXPECT_THAT(store.places(), ElementsAre(12'500, 70));
  }
}

TEST(Restoring, LosesNoSaveThatIsMadeMeanwhileNorItsOwnPlace) {
  Store lost(1, 2);
  lost.play(1000);
  BackupSummary summary;
  const Pages backup = lost.back_up();
  for (const std::string& page : backup) summary.add(page);
  for (std::uint32_t seed = 0; seed < 60; ++seed) {
    Store store(1, 3 + seed);
    Ledger ledger = store.ledger();
    const auto next = [&, page = backup.begin()]() mutable {
      return page == backup.end() ? std::nullopt : std::optional(*page++);
    };
    testing::Operator<store::restore> job(store.world.host("operator"), store.seeds(), ledger,
                                          summary, next, RestoreConsent{true});
    job.session().set_clock(store.world.host("operator").now(), store.clock());
    while (!job.session().activity().starts_with("writing")) store.world.run_for(100us);
    store.world.run_for(seed * 500us);
    store.play(70, kAda, /*continues=*/false);
    ASSERT_TRUE(store.run_until([&] { return job.session().outcome().has_value(); }));
    ASSERT_THAT(store.places(), ElementsAre(70, 1000)) << seed;
  }
}

TEST(Restoring, CopiesFacts) {
  const PositionKey name{"\037link", 0};
  Store lost(1, 2);
  lost.write(name, Fact{{{1, 5}}, kMonday});
  Store store;
  store.write(name, Fact{{{2, 6}}, kMonday});
  store.restore(lost.back_up());
  EXPECT_EQ(store.read(name).fact, (Fact{{{1, 5}, {2, 6}}, kMonday}));
}

// The snapshot has her save of 1000, and the backup one of 50,000.
class GoneBackInTime : public ::testing::Test {
 protected:
  GoneBackInTime() {
    store.play_at(at(kMonday, 9), 1000);
    store.take_snapshot();
  }

  Pages save_back_up_and_go_back(WallTime time = at(kMonday, 11)) {
    store.play_at(time, 50'000);
    Pages backup = store.back_up();
    store.go_back();
    return backup;
  }

  Store store{2};
};

TEST_F(GoneBackInTime, ARestorePutsTheLaterPlaceOverTheOneThatItContinued) {
  EXPECT_EQ(store.restore(save_back_up_and_go_back(at(kMonday, 9) + kMinute)),
            "restored 1 positions");
  EXPECT_THAT(store.places(), ElementsAre(50'000));
}

TEST_F(GoneBackInTime, WhatWasSavedSinceStaysOnTop) {
  const Pages backup = save_back_up_and_go_back();
  store.play(70);
  for (int run = 0; run < 2; ++run) {
    EXPECT_THAT(store.restore(backup), HasSubstr("kept 1 more below"));
    EXPECT_THAT(store.places(), ElementsAre(70, 50'000));
  }
}

TEST_F(GoneBackInTime, WhatWasSavedSinceStaysOnTopUnderAnEdgesSlowClock) {
  const Pages backup = save_back_up_and_go_back();
  store.set_replicas_clocks(at(kMonday, 12));
  store.play_at(at(kMonday - 9, 12), 70);
  store.restore(backup);
  EXPECT_THAT(store.places(), ElementsAre(70, 50'000));
}

TEST_F(GoneBackInTime, BothPlacesAreOfferedIfEveryClockIsSlow) {
  const Pages backup = save_back_up_and_go_back();
  for (const Frame viewings : {1, 2, 3}) {
    for (Frame frame = 1; frame <= viewings; ++frame) store.play_at(at(kMonday - 9, 12), frame);
    store.restore(backup);
    EXPECT_THAT(store.places(), UnorderedElementsAre(viewings, 50'000));
    store.go_back();
  }
}

TEST_F(GoneBackInTime, AListThatIsMadeDuringTheRestoreKeepsNoErasedPlace) {
  const Pages backup = store.back_up();
  store.erase("ada", at(kMonday, 10));
  store.go_back();
  // She plays after her slot was read, and before the erasure is written.
  store.restore_around(backup, "reading from a quorum of each shard (50",
                       [&] { store.play(70, kAda, /*continues=*/false); });
  EXPECT_THAT(store.places(), ElementsAre(70));
}

TEST_F(GoneBackInTime, BackupsGiveTheLatestPlaceInEitherOrder) {
  store.play_at(at(kMonday, 10), 2000);
  const Pages earlier = store.back_up();
  const Pages later = save_back_up_and_go_back();
  for (const bool later_first : {false, true}) {
    for (const bool lost : {false, true}) {
      lost ? store.lose_her_shard() : store.go_back();
      store.restore(later_first ? later : earlier);
      store.restore(later_first ? earlier : later);
      EXPECT_EQ(store.place(), 50'000);
    }
  }
}

TEST_F(GoneBackInTime, AnOldDiskThatReturnsAfterwardsUndoesNothing) {
  store.play_at(at(kMonday, 10), 50'000);
  const Pages backup = store.back_up();
  store.lose_her_shard();
  store.restore(backup);
  store.bring_back_one_of_her_disks();
  EXPECT_EQ(store.place(), 50'000);
}

TEST_F(GoneBackInTime, WhatWasSavedAfterAnErasureComesBackUnlessThereWasAnother) {
  store.erase("ada", at(kMonday, 10));
  store.take_snapshot();
  const Pages backup = save_back_up_and_go_back();
  EXPECT_EQ(store.restore(backup), "restored 1 positions");
  EXPECT_THAT(store.places(), ElementsAre(50'000));
  store.go_back();
  store.erase("ada");
  store.restore(backup);
  EXPECT_THAT(store.places(), IsEmpty());
}

TEST_F(GoneBackInTime, AnErasureDeletesWhatTheOldDisksHoldAndSparesWhatFollowedIt) {
  const Pages before = store.back_up();
  store.erase("ada", at(kMonday, 10));
  store.play_at(at(kMonday, 11), 70, kAdasOther);
  const Pages after = store.back_up();
  // From the ledger, and from a backup alone.
  for (const Pages* backup : {&before, &after}) {
    store.go_back();
    store.trusts_clocks = backup == &after;  // The earlier one shows the save to be earlier.
    store.restore(*backup);
    EXPECT_EQ(store.exported()["positions"].size(), backup == &after ? 1 : 0);
    EXPECT_THAT(store.exported()["opened"], IsEmpty());
    store.ledger_text.clear();
  }
  EXPECT_EQ(store.place(kAdasOther), 70);
}

TEST_F(GoneBackInTime, AnErasureTakesOnlyTheEarlierPlaceFromAListThatWasMadeSince) {
  const Pages backup = store.back_up();
  store.erase("ada", at(kMonday, 10));
  store.go_back();
  store.play(70, kAda, /*continues=*/false);
  ASSERT_THAT(store.places(), ElementsAre(70, 1000));
  store.restore(backup);
  EXPECT_THAT(store.places(), ElementsAre(70));
}

TEST_F(GoneBackInTime, NoOneWrongClockTimesASaveOrABackup) {
  const WallTime noon = at(kMonday, 12);
  for (const WallTime wrong : {at(kMonday, 3), at(kMonday, 20)}) {
    for (const bool own_is_wrong : {false, true}) {
      for (auto& [name, node] : store.nodes) node.clock = noon;
      for (const char* name : {"b0", "b1"}) store.node(name).clock = own_is_wrong ? noon : wrong;
      store.world.run_for(2s);
      const WallTime own = own_is_wrong ? wrong : noon;
      BackupSummary summary;
      for (const std::string& page : store.back_up(own)) summary.add(page);
      EXPECT_NEAR(summary.began, noon, kMinute);
      EXPECT_NEAR(store.client.agreed_epoch(store.client_host.now(), kAda, own), noon, kMinute);
    }
  }
}

TEST(Restoring, GivesAPlaceTheLatestDayOfAnyBackupAndNotTodays) {
  Store store;
  store.set_day(kMonday + 50);
  for (const Day day : {kMonday, Day{kMonday + 20}}) {
    store.restore(backup_of({{kAda, {at(kMonday, 9), 7, 1, 1000, day}}}));
    EXPECT_EQ(store.read(kAda).record.value().day, day);
  }
}

TEST(Restoring, LeavesOutWhatHasExpired) {
  Store store(2);
  store.erase();
  store.play(1000);
  store.play(1000, {"bob", 7});
  const Pages backup = store.back_up();
  for (auto& [name, node] : store.nodes) {
    node.retention_days = 5;
    node.start();
  }
  store.lose_her_shard();
  store.set_day(kMonday + 9);
  store.trusts_clocks = true;
  EXPECT_THAT(store.restore(backup), HasSubstr("2 positions, as they are older"));
  EXPECT_EQ(store.place(), std::nullopt);
}

TEST(Restoring, ARetiredNodeThatIsSeatedAgainUndoesNothing) {
  Store store(2);
  store.play(1000);
  const Address retired = store.her_shard()[2];
  store.node("spare");
  const auto left_over = store.node(retired).disk().contents.entries;
  store.run<change_layout>(Replacement{retired, "spare"}, 1);
  store.erase();
  store.node(retired).stop();
  store.node(retired).disk().contents.entries = left_over;
  store.node(retired).start();
  store.run<change_layout>(Replacement{"spare", retired}, 2);
  store.world.run_for(40s);
  EXPECT_EQ(store.place(), std::nullopt);
}

// She saved 1000, and was erased after the backup.
class Erased : public ::testing::TestWithParam<int> {
 protected:
  Erased() {
    store.play_at(at(kMonday, 9), 1000);
    store.play(1000, {"bob", 7});
    store.take_snapshot();
    backup = store.back_up(at(kMonday, 10));
    store.erase("ada", at(kMonday, 11));
    fresh.set_clock(at(kMonday, 12));
  }

  Store store{static_cast<std::size_t>(GetParam())};
  Store fresh{1, 2};
  Pages backup;
};

INSTANTIATE_TEST_SUITE_P(Shards, Erased, ::testing::Values(1, 2));

TEST_P(Erased, SheStaysSoWhenHerShardLosesEveryDiskAndAnOldOneReturns) {
  store.lose_her_shard();
  store.play(70, kAdasOther);
  EXPECT_THAT(store.try_to_restore(backup).message,
              HasSubstr("1 positions, as their students were erased"));
  EXPECT_EQ(store.place(), std::nullopt);
  store.bring_back_one_of_her_disks();
  EXPECT_EQ(store.place(), std::nullopt);
  EXPECT_EQ(store.place(kAdasOther), 70);
}

TEST_P(Erased, SheStaysSoInANewStoreWhichHandsTheErasureOn) {
  fresh.ledger_text = store.ledger_text;
  fresh.play(70);
  EXPECT_TRUE(fresh.try_to_restore(backup).success);
  EXPECT_THAT(fresh.places(), ElementsAre(70));
  EXPECT_EQ(fresh.place({"bob", 7}), 1000);
  Store third(1, 3);
  third.set_clock(at(kMonday, 13));
  third.restore(backup);
  third.restore(fresh.back_up());
  EXPECT_THAT(third.places(), ElementsAre(70));
}

TEST_P(Erased, ARestoreRefusesNoLedgerAndOneThatWasBegunLater) {
  for (const bool begun : {false, true}) {
    if (begun) fresh.back_up();
    EXPECT_THAT(fresh.try_to_restore(backup).message, HasSubstr("--without-ledger"));
    EXPECT_EQ(fresh.place({"bob", 7}), std::nullopt);
  }
  // The store itself has forgotten that it had one.
  store.go_back();
  store.ledger_text.clear();
  store.back_up();
  EXPECT_FALSE(store.try_to_restore(backup).success);
}

TEST_P(Erased, AStoreTakesNoSecondLedgerUnlessTheFirstIsLost) {
  store.ledger_text.clear();
  store.back_up();
  EXPECT_THAT(store.try_to_erase("bob").message, HasSubstr("--new-ledger"));
  EXPECT_EQ(store.place({"bob", 7}), 1000);
  EXPECT_EQ(store.ledger_text, "");
  EXPECT_TRUE(store.try_to_erase("bob", /*new_ledger=*/true).success);
  EXPECT_THAT(store.ledger().describe(), HasSubstr("2 erased students"));
}

TEST_P(Erased, ALedgerThatWasGivenUpForLostTakesNoMoreErasures) {
  const std::string found_again = std::exchange(store.ledger_text, "");
  EXPECT_TRUE(store.try_to_erase("carol", /*new_ledger=*/true).success);
  store.ledger_text = found_again;
  EXPECT_THAT(store.try_to_erase("bob").message, HasSubstr("nothing was erased"));
  EXPECT_EQ(store.place({"bob", 7}), 1000);
}

TEST_P(Erased, NothingIsErasedUntilTheLedgerHasIt) {
  store.ledger_is_full = true;
  EXPECT_EQ(store.try_to_erase("bob").message, "no room");
  EXPECT_EQ(store.place({"bob", 7}), 1000);
  EXPECT_EQ(store.ledger_text.find("ada"), std::string::npos);
}

TEST_P(Erased, AnotherShardsOutageStopsNoErasure) {
  const std::vector<Address> hers = store.her_shard();
  store.play(70);
  for (auto& [name, node] : store.nodes) {
    if (std::ranges::count(hers, name) == 0) node.stop();
  }
  EXPECT_EQ(store.erase(), "erased 1 position of ada");
}

TEST_P(Erased, AChangedLedgerIsRefused) {
  for (std::size_t i = 0; i + 1 < store.ledger_text.size(); ++i) {
    store.ledger_text[i] ^= 1;
    EXPECT_THROW(store.ledger(), std::runtime_error) << i;
    store.ledger_text[i] ^= 1;
  }
}

TEST(Restoring, AClockThatWasAheadNeitherSavesAnErasedPlaceNorErasesALaterOne) {
  Store store(2);
  store.play_at(at(kMonday, 20), 1000);
  const Pages backup = store.back_up(at(kMonday, 10));
  store.erase("ada", at(kMonday, 11));
  store.back_up();
  store.lose_her_shard();
  store.play_at(at(kMonday, 12), 70, kAdasOther);
  store.restore(backup);
  EXPECT_EQ(store.place(), std::nullopt);
  EXPECT_EQ(store.place(kAdasOther), 70);
}

TEST(Restoring, AnErasureCoversEveryEarlierBackupThoughTheClockWasSetBack) {
  for (const bool erased_in_the_new_store : {false, true}) {
    Store lost(1, 2);
    lost.play_at(at(kMonday, 20), 1000);
    const Pages backup = lost.back_up();
    if (!erased_in_the_new_store) lost.erase("ada", at(kMonday, 5));
    Store store;
    store.ledger_text = lost.ledger_text;
    if (erased_in_the_new_store) store.erase();
    EXPECT_THAT(store.restore(backup), HasSubstr("1 positions, as their students were erased"));
    EXPECT_THAT(store.places(), IsEmpty());
  }
}

TEST(Restoring, AnErasureUnderAFastClockCoversNoSaveInALaterStore) {
  Store lost(1, 2);
  lost.play(1000);
  const Pages backup = lost.back_up();
  lost.erase("ada", at(kMonday, 20));
  Store store;
  store.ledger_text = lost.ledger_text;
  store.play_at(at(kMonday, 9), 3000);
  const Pages before_the_restore = store.back_up();
  store.set_clock(at(kMonday, 21));
  store.restore(backup);
  EXPECT_THAT(store.places(), ElementsAre(3000));

  Store third(1, 3);
  third.ledger_text = store.ledger_text;
  third.restore(before_the_restore);
  third.restore(backup);
  EXPECT_THAT(third.places(), ElementsAre(3000));
}

TEST(Restoring, AnErasureThatIsDatedInTheFutureDeletesNoSaveAndIsNamed) {
  Store store(2);
  store.play(1000);
  const Pages backup = store.back_up();
  store.erase("ada", at(kMonday, 20));
  store.lose_her_shard();
  store.play_at(at(kMonday, 9), 3000);
  EXPECT_THAT(store.restore(backup), HasSubstr("dated in the future"));
  EXPECT_THAT(store.places(), ElementsAre(3000));
}

TEST(Restoring, AnErasureThatIsDatedInTheFutureStillShutsOutAnOldDisk) {
  Store store(2);
  store.play(1000);
  store.take_snapshot();
  const Pages backup = store.back_up();
  store.erase("ada", at(kMonday, 20));
  store.lose_her_shard();
  store.set_clock(at(kMonday, 9));
  EXPECT_THAT(store.restore(backup), HasSubstr("has not come back since: ada"));
  store.bring_back_one_of_her_disks();
  EXPECT_THAT(store.places(), IsEmpty());
}

TEST(Restoring, ABackupBesideAnOutdatedLedgerKeepsAStudentWhoCameBack) {
  for (const bool erased_again : {false, true}) {
    Store lost(1, 2);
    lost.back_up();
    const std::string copy = lost.ledger_text;
    lost.erase();
    lost.play_at(at(kMonday, 9), 2000);
    const std::string latest = std::exchange(lost.ledger_text, copy);
    const Pages backup = lost.back_up();
    lost.ledger_text = latest;
    if (erased_again) lost.erase("ada", at(kMonday, 5));
    Store store;
    store.set_clock(at(kMonday, 10));
    store.ledger_text = lost.ledger_text;
    store.restore(backup);
    EXPECT_EQ(store.place(), erased_again ? std::nullopt : std::optional<Frame>(2000));
  }
}

TEST(Restoring, ASecondErasureHoldsThoughTheStoreHadLostALaterDatedOne) {
  Store store(2);
  store.erase("ada", at(kMonday, 20));
  store.play(2000);
  const Pages backup = store.back_up();
  store.lose_her_shard();
  store.erase("ada", at(kMonday, 9));
  store.restore(backup);
  EXPECT_THAT(store.places(), IsEmpty());
}

TEST(Erasing, AgainAndAgainPutsOffNoLaterPressOfPlay) {
  Store store;
  for (int each = 0; each < 5; ++each) store.erase();
  EXPECT_LE(store.read(kAda).record.value().generation, store.clock() + kErasureMargin / 1us);
}

TEST(Restoring, CountsTheErasedPlacesThatItDeletes) {
  Store store;
  store.play(1000);
  store.take_snapshot();
  store.erase();
  const Pages backup = store.back_up();
  store.go_back();
  store.trusts_clocks = true;
  EXPECT_THAT(store.restore(backup), HasSubstr("deleted 1 places from the store"));
}

TEST(Restoring, AsksBeforeTheClocksAloneDeleteASave) {
  Store store(2);
  store.play(1000);
  store.play(500, {"bob", 7});
  const Pages backup = store.back_up();
  store.erase("ada", at(kMonday, 20));
  store.lose_her_shard();
  store.play_at(at(kMonday, 9), 3000);
  store.set_clock(at(kMonday, 21));
  const auto outcome = store.try_to_restore(backup);
  EXPECT_FALSE(outcome.success);
  EXPECT_THAT(outcome.message, HasSubstr("before or after their erasure: ada\n"));
  EXPECT_THAT(store.places(), ElementsAre(3000));
  EXPECT_EQ(store.place({"bob", 7}), 500);
  store.erase();
  store.restore(backup);
  EXPECT_THAT(store.places(), IsEmpty());
}

TEST(Restoring, AsksBeforeTheClocksAloneBringBackAnErasedStudent) {
  Store lost(1, 2);
  lost.play_at(at(kMonday, 20), 1000);
  lost.play(500, {"bob", 7});
  lost.back_up();
  const std::string ledger = std::exchange(lost.ledger_text, "");
  const Pages made_without_the_ledger = lost.back_up();
  lost.ledger_text = ledger;
  lost.erase("ada", at(kMonday, 5));
  Store store;
  store.ledger_text = lost.ledger_text;
  const auto outcome = store.try_to_restore(made_without_the_ledger);
  EXPECT_FALSE(outcome.success);
  EXPECT_THAT(outcome.message, HasSubstr("before or after their erasure: ada\n"));
  EXPECT_THAT(store.places(), IsEmpty());
  EXPECT_EQ(store.place({"bob", 7}), 500);
  store.trusts_clocks = true;
  store.restore(made_without_the_ledger);
  EXPECT_THAT(store.places(), ElementsAre(1000));
}

// Her press of Play is long past when its first save comes, and it knows of no erasure.
TEST(Restoring, AnErasureThatIsDatedInTheFutureDeletesNoFirstSaveDuringOrAfterIt) {
  for (const bool own : {false, true}) {
    for (const std::string_view moment :
         {"reading from a quorum of each shard (50", "writing", ""}) {
      Store first(2);
      first.play(1000);
      const Pages backup = first.back_up();
      first.erase("ada", at(kMonday + 300, 0));
      const Pages with_erasure = first.back_up();
      Store second(2, 2);
      second.ledger_text = first.ledger_text;
      Store& store = own ? first : second;
      store.lose_her_shard();
      store.set_clock(at(kMonday, 9));
      const auto save = [&] {
        store.save(kAda, PlaceUpdate{{.viewing = 5,
                                      .sequence = 1,
                                      .frame = 3000,
                                      .time = store.clock(),
                                      .generation = at(kMonday, 8)}});
      };
      if (!moment.empty()) store.restore_around(with_erasure, moment, save);
      store.restore(backup);
      if (moment.empty()) save();
      store.restore(with_erasure);
      EXPECT_THAT(store.places(), ElementsAre(3000)) << own << moment;
    }
  }
}

TEST(Restoring, GlancesThatWereMadeMeanwhileCostNoRealPlace) {
  Store lost(1, 2);
  lost.play(45'000);
  Store store;
  store.set_clock(at(kMonday, 9));
  for (const Frame frame : {100, 200, 300, 400}) {
    const WallTime now = store.clock();
    store.save(kAda, {.place = {frame, 1, frame, now, 1, 0, now, 50}, .played_after = now});
  }
  store.restore(lost.back_up());
  EXPECT_THAT(store.places(), ElementsAre(400, 300, 200, 45'000));
}

TEST(Restoring, BringsBackWhatWasPlayedButNotFromBeforeAnErasure) {
  const LectureCut cut{.frames = {0, 1000}};
  const auto watch = [&](Store& store, const PositionKey& key, PlayedRun run) {
    const WallTime now = store.clock();
    store.save(key, PlaceUpdate{.place = {run.end, 1, run.end, now, 0, 0, now},
                                .runs = PlayedRuns{run},
                                .cut = cut});
  };
  Store lost(1, 2);
  for (const char* student : {"ada", "bob"}) watch(lost, {student, 7}, {0, 500});
  const Pages backup = lost.back_up();
  lost.erase();
  Store store;
  store.set_clock(at(kMonday, 9));
  store.ledger_text = lost.ledger_text;
  for (const char* student : {"ada", "bob"}) watch(store, {student, 7}, {500, 950});
  store.restore(backup);
  EXPECT_TRUE(store.read({"bob", 7}).record.value().watched(cut));
  EXPECT_EQ(store.read(kAda).record.value().played(0), (PlayedRuns{{500, 950}}));
}

TEST(Restoring, AStudentWhoIsErasedWhileItRunsStaysErased) {
  Store lost(1, 2);
  lost.write_many(100);
  lost.play(1000, {"bob", 7});
  Store store;
  store.set_clock(at(kMonday, 12));
  store.ledger_text = lost.ledger_text;
  const auto outcome = store.restore_around(lost.back_up(), "writing", [&] { store.erase("bob"); });
  EXPECT_THAT(outcome.message, HasSubstr("1 positions, as their students were erased"));
  EXPECT_EQ(store.exported("bob")["positions"].size() + store.exported("bob")["opened"].size(), 0);
}

// 0.3.1 let one fast clock date a save, and her first erasure lies above that.
TEST(Restoring, ASecondErasureHoldsThoughTheFirstLiesInTheFuture) {
  Store store;
  store.write_old(kAda, {1, 1, 1, 1000, kMonday + 300});
  store.erase();
  store.play(2000);
  const Pages backup = store.back_up();
  store.set_day(kMonday + 1);
  store.erase();
  Store fresh(1, 2);
  fresh.set_day(kMonday + 2);
  fresh.ledger_text = store.ledger_text;
  fresh.restore(backup);
  EXPECT_THAT(fresh.places(), IsEmpty());
}

TEST(Restoring, AnErasureInANewStoreHoldsThoughTheLostOnesLiesInTheFuture) {
  for (const bool same_ledger : {false, true}) {
    Store lost(1, 2);
    lost.erase("ada", at(kMonday + 1, 9));
    lost.play(2000);
    const Pages backup = lost.back_up();
    Store store;
    if (same_ledger) store.ledger_text = lost.ledger_text;
    store.erase();
    EXPECT_EQ(store.try_to_restore(backup, true).success, same_ledger) << "otherwise it asks";
    EXPECT_THAT(store.places(), IsEmpty());
  }
}

TEST(Restoring, AnErasureInAnotherStoresBackupDeletesNoLiveSave) {
  Store store;
  store.play_at(at(kMonday, 9), 70);
  Store other(1, 2);
  other.play_at(at(kMonday, 9), 1000);
  store.restore(other.back_up());
  other.erase("ada", at(kMonday, 10));
  store.set_clock(at(kMonday, 11));
  store.restore(other.back_up());
  EXPECT_THAT(store.places(), ElementsAre(70));
}

// Releases before 0.4.0 counted their epochs, from 1 again over a restored record.
const OldValue kOldErasure{(1 << 20) + 4, 0, 0, kNoPosition, kMonday};
const OldValue kOldRestoredErasure{(1 << 20) + 4, 0, 0, kNoPosition, kMonday, true};
const OldValue kOldRestored{3, 5, 1, 3000, kMonday, true};
const OldValue kOldLive{1, 6, 1, 50'000, kMonday};

TEST(RestoringOldRecords, KeepsWhatWasSavedAfterARestoredErasure) {
  const Pages backup = backup_of({{erasure_key("ada"), kOldRestoredErasure}, {kAda, kOldLive}});
  for (const bool restored_by_that_release : {false, true}) {
    Store store;
    if (restored_by_that_release) store.write_old(erasure_key("ada"), kOldRestoredErasure);
    EXPECT_EQ(store.restore(backup), "restored 1 positions");
    EXPECT_EQ(store.place(), 50'000);
  }
}

TEST(RestoringOldRecords, TheLaterOfTwoBackupsIsOnTop) {
  const std::array in_order{kOldRestored, kOldLive, OldValue{900, 7, 1, 1, kMonday},
                            OldValue{1, 8, 1, 2, kMonday + 1},
                            OldValue{at(kMonday + 1, 9), 9, 1, 3, kMonday + 1}};
  for (std::size_t i = 1; i < in_order.size(); ++i) {
    for (const std::size_t first : {i - 1, i}) {
      Store store;
      store.restore(backup_of({{kAda, in_order[first]}}));
      store.restore(backup_of({{kAda, in_order[2 * i - 1 - first]}}));
      EXPECT_THAT(store.places(), ElementsAre(in_order[i].frame, in_order[i - 1].frame));
    }
  }
}

// 0.3.1 saved 1000, and the store then lost a save of 50,000 that Monday's backup holds.
std::vector<Frame> restored_over_a_counted_save(Day saved) {
  Store store;
  store.write_old(kAda, {1, 1, 1, 1000, saved});
  store.take_snapshot();
  store.set_clock(at(kMonday, 11));
  store.play(50'000, kAda, /*continues=*/false);
  const Pages backup = store.back_up();
  store.go_back();
  store.restore(backup);
  return store.places();
}

TEST(RestoringOldRecords, GoesAboveASaveOfAnEarlierDay) {
  EXPECT_THAT(restored_over_a_counted_save(kMonday - 1), ElementsAre(50'000, 1000));
}

// It tells only its day.
TEST(RestoringOldRecords, OffersBothIfTheStoresOwnMayBeFromAfterTheBackup) {
  EXPECT_THAT(restored_over_a_counted_save(kMonday), UnorderedElementsAre(50'000, 1000));
}

TEST(RestoringOldRecords, OffersBothOfUnrelatedStoresThatTellOnlyTheirTickets) {
  Store store;
  store.restore(backup_of({{kAda, {at(kMonday, 9), 1, 100, 12'500, kMonday}}}));
  store.restore(backup_of({{kAda, {at(kMonday, 9) + kMinute, 2, 1, 70, kMonday}}}));
  EXPECT_THAT(store.places(), UnorderedElementsAre(12'500, 70));
}

TEST(RestoringOldRecords, AnOldDiskDoesNotOutrankAnEarlierReleasesSaveThatWasRestored) {
  for (const bool names_its_store : {false, true}) {
    Store store(2);
    store.write_old(kAda, {1, 1, 1, 1000, kMonday});
    store.take_snapshot();
    const OldValue later{2, 2, 1, 50'000, kMonday};
    store.write_old(kAda, later);
    const Pages backup = names_its_store ? store.back_up() : backup_of({{kAda, later}});
    store.lose_her_shard();
    store.restore(backup);
    store.bring_back_one_of_her_disks();
    EXPECT_EQ(store.place(), 50'000);
  }
}

// The ledger begins with the first backup after the upgrade.
class ErasedByAnEarlierRelease : public ::testing::Test {
 protected:
  ErasedByAnEarlierRelease() {
    store.write_old(kAda, kOldLive);
    store.take_snapshot();
    store.write_old(erasure_key("ada"), kOldErasure);
    store.back_up();
    store.lose_her_shard();
  }

  Store store{2};
  const Pages before = backup_of({{kAda, kOldLive}});
};

TEST_F(ErasedByAnEarlierRelease, SheStaysErasedThroughARestoreAndAnOldDisk) {
  EXPECT_THAT(store.restore(before), HasSubstr("1 positions, as their students were erased"));
  EXPECT_EQ(store.place(), std::nullopt);
  store.bring_back_one_of_her_disks();
  EXPECT_EQ(store.place(), std::nullopt);
}

TEST_F(ErasedByAnEarlierRelease, WhatSheSavedLaterThatDayComesBack) {
  store.restore(before);
  for (const Frame frame : {70, 80}) {
    const OldValue save{kOldErasure.epoch + frame, frame, 1, frame, kMonday};
    EXPECT_EQ(store.restore(backup_of({{erasure_key("ada"), kOldErasure}, {kAdasOther, save}})),
              "restored 1 positions");
    EXPECT_EQ(store.place(kAdasOther), frame);
    EXPECT_EQ(store.place(), std::nullopt);
  }
}

TEST_F(ErasedByAnEarlierRelease, ABackupThatNamesNoStoreNeedsTheOperatorsWord) {
  EXPECT_THAT(store.try_to_restore(before).message, HasSubstr("does not name its store"));
}

}  // namespace
}  // namespace convoy::store
