// Viewings that save through an edge while every disk of the store is put back to a snapshot.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "protocol/positions/clock_epoch.h"
#include "roles/edge/position_writer.h"
#include "roles/store/operated_store.h"

namespace convoy::store {
namespace {

const PositionKey kAda{"ada", 7};
constexpr Day kToday = 20'003;

struct Tab {
  std::uint64_t viewing = 0;
  std::uint64_t sequence = 0;
  std::uint64_t epoch = 0;
};

// The disks have the first tab's save. The backup has the second's.
class TwoTabs : private PositionStore {
 public:
  // `earlier_release` is the day on which that made the first tab's save, if it did.
  explicit TwoTabs(std::optional<Day> earlier_release = {}, Day retention_days = 0) {
    if (retention_days != 0) {
      for (auto& [name, node] : store.nodes) {
        node.retention_days = retention_days;
        node.start();
      }
    }
    store.set_day(earlier_release.value_or(kToday));
    if (earlier_release) {
      save_through_an_earlier_release(first, 1000);
      store.set_day(kToday);
    } else {
      EXPECT_TRUE(save(first, 1000, /*claim=*/true));
    }
    go_back_after_the_second_saves();
  }

  void go_back_after_the_second_saves() {
    store.world.run_for(3s);
    for (auto& [name, node] : store.nodes) snapshot_[name] = node.disk().contents;
    EXPECT_TRUE(save(second, 50'000, /*claim=*/true));
    store.world.run_for(1s);
    backup = store.back_up(clock());
    for (auto& [name, node] : store.nodes) node.stop();
    for (auto& [name, node] : store.nodes) {
      node.disk().contents = snapshot_.at(name);
      node.start();
    }
    EXPECT_TRUE(store.run_until_ready(store.seeds()));
  }

  // On a new connection. It takes up an offer, and says whether it was acknowledged.
  bool save(Tab& tab, Frame position, bool claim = false) {
    wire::EdgeMessage answer;
    const auto writer =
        std::make_shared<PositionWriter>(static_cast<PositionStore&>(*this), kAda, tab.viewing,
                                         [&](Time, const wire::EdgeMessage& got) { answer = got; });
    store.await([&](Time now) {
      writer->save(now, {++tab.sequence, position, {}, tab.epoch, claim});
    });
    if (const auto* offer = std::get_if<wire::Ticket>(&answer)) {
      tab.epoch = offer->epoch;
      return save(tab, position, claim);
    }
    const auto* saved = std::get_if<wire::Saved>(&answer);
    if (saved != nullptr) tab.epoch = saved->epoch;
    return saved != nullptr;
  }

  // It proposes nothing, and counts a ticket up when its own is not the highest.
  void save_through_an_earlier_release(Tab& tab, Frame position) {
    for (int tries = 0; tries < 3; ++tries) {
      const PositionRecord save{{tab.epoch, tab.viewing, ++tab.sequence}, position};
      const Ticket highest = store.write(kAda, save).record.value().highest_ticket();
      if (highest == save.owner()) return;
      tab.epoch = highest.epoch + 1;
      store.write(kAda, ticket_alone({tab.epoch, tab.viewing}));
    }
    FAIL() << "it is never acknowledged";
  }

  // It counts the erasure's epoch up from her records.
  void erase_through_an_earlier_release() {
    store.write(erasure_key("ada"),
                erasure_above({store.read(kAda).record.value_or(ticket_alone({}))}));
  }

  // A new second tab plays after it, today.
  void go_back_to_an_earlier_releases_erasure(Day day) {
    store.set_day(day);
    erase_through_an_earlier_release();
    store.set_day(kToday);
    second = {3};
    go_back_after_the_second_saves();
  }

  std::uint64_t clock() const {
    return epoch_of_day(kToday) + (12h - slow_by + store.world.now().time_since_epoch()) / 1us;
  }

  testing::OperatedStore store;
  Tab first{1};
  Tab second{2};
  testing::Pages backup;
  Duration slow_by{};

 private:
  void read(Time now, const PositionKey& key, Time deadline, Callback done) override {
    store.client.read(now, key, deadline, std::move(done));
  }
  void write(Time now, const PositionKey& key, const PositionRecord& record,
             Callback done) override {
    store.client.write(now, key, record, std::move(done));
  }
  std::uint64_t epoch_by_the_clock(Time, const PositionKey&) const override { return clock(); }

  std::map<Address, testing::SimulatedDisk::Contents> snapshot_;
};

class WentBack : public ::testing::Test, public TwoTabs {};

TEST_F(WentBack, ARestoreReplacesASaveOfSecondsBeforeTheBackup) {
  EXPECT_EQ(store.restore(backup), "restored 1 positions");
  EXPECT_EQ(store.place(), 50'000);
}

// The first tab was left open, and its ticket is the store's highest again.
TEST_F(WentBack, ARestoreKeepsWhatWasSavedSinceUnderATicketFromBefore) {
  ASSERT_TRUE(save(first, 70));
  store.restore(backup);
  EXPECT_EQ(store.place(), 70);
}

TEST_F(WentBack, ARestoreKeepsWhatAnEarlierReleasesEdgeSavedSince) {
  Tab third{3};
  for (Tab* tab : {&first, &third}) {
    save_through_an_earlier_release(*tab, 70 + tab->viewing);
    EXPECT_THAT(store.restore(backup), ::testing::HasSubstr("may have been saved since"));
    EXPECT_EQ(store.place(), 70 + tab->viewing);
  }
}

TEST_F(WentBack, TheOnlyDeviceThatPlaysSavesOn) {
  EXPECT_TRUE(save(second, 50'125));
  EXPECT_EQ(store.place(), 50'125);
  EXPECT_FALSE(save(first, 70));
}

TEST_F(WentBack, ItDoesSoOverAnErasureThatItFollowed) {
  store.erase("ada", clock());
  second = {4};
  go_back_after_the_second_saves();
  EXPECT_TRUE(save(second, 50'125));
  EXPECT_EQ(store.place(), 50'125);
}

TEST_F(WentBack, ItGivesWayToAnErasureMadeSince) {
  store.erase("ada", clock());
  EXPECT_FALSE(save(second, 50'125));
  EXPECT_EQ(store.place(), std::nullopt);
}

TEST_F(WentBack, ItGivesWayToASaveMadeSince) {
  ASSERT_TRUE(save(first, 70));
  EXPECT_FALSE(save(second, 50'125));
  EXPECT_EQ(store.place(), 70);
}

TEST_F(WentBack, ItDoesSoThoughEveryClockIsNowSlow) {
  slow_by = 1h;
  ASSERT_TRUE(save(first, 70));
  EXPECT_FALSE(save(second, 50'125));
  EXPECT_EQ(store.place(), 70);
}

TEST_F(WentBack, ItGivesWayToAnEarlierReleasesSave) {
  save_through_an_earlier_release(first, 70);
  EXPECT_FALSE(save(second, 50'125));
}

TEST(WentBackToAnEarlierRelease, TheOnlyDeviceSavesOnOverASaveOfAnEarlierDay) {
  for (const Day retention_days : {0, 90}) {
    TwoTabs tabs(kToday - 1, retention_days);
    tabs.store.world.run_for(4s);
    EXPECT_TRUE(tabs.save(tabs.second, 50'125)) << retention_days;
    EXPECT_EQ(tabs.store.place(), 50'125);
  }
}

TEST(WentBackToAnEarlierRelease, ItGivesWayIfThatViewingHasSavedSince) {
  TwoTabs tabs(kToday - 1);
  tabs.save_through_an_earlier_release(tabs.first, 70);
  EXPECT_FALSE(tabs.save(tabs.second, 50'125));
  EXPECT_EQ(tabs.store.place(), 70);
}

// It tells only its day, and so might have been made since.
TEST(KnownBug, AnEarlierReleasesSaveOnOldDisksSupersedesTheOnlyDevice) {
  TwoTabs tabs(/*earlier_release=*/kToday);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(tabs.save(tabs.second, 50'125)) << "superseded",
                          "superseded");
}

TEST(WentBackToAnEarlierRelease, TheOnlyDeviceSavesOnOverAnErasureOfAnEarlierDay) {
  for (const Day retention_days : {0, 90}) {
    TwoTabs tabs(kToday - 1, retention_days);
    tabs.go_back_to_an_earlier_releases_erasure(kToday - 1);
    EXPECT_TRUE(tabs.save(tabs.second, 50'125)) << retention_days;
    EXPECT_EQ(tabs.store.place(), 50'125);
  }
}

TEST(WentBackToAnEarlierRelease, OverSuchAnErasureItGivesWayToWhateverIsSavedOrErasedSince) {
  for (std::uint32_t seed = 0; seed < 300; ++seed) {
    Random random(seed);
    TwoTabs tabs(kToday - 1, random_below(random, 2) == 0 ? 0 : 90);
    tabs.go_back_to_an_earlier_releases_erasure(kToday - 1);
    bool rival = false;
    bool opened = false;
    Tab old{8};
    for (std::uint64_t steps = random_below(random, 5); steps > 0; --steps) {
      const std::uint64_t kind = random_below(random, 6);
      rival = rival || kind < 3;
      opened = opened || kind == 3;
      if (kind == 0) tabs.erase_through_an_earlier_release();
      if (kind == 1) tabs.store.erase("ada", tabs.clock());
      if (kind == 2) tabs.save_through_an_earlier_release(old, 70);
      if (kind == 3) tabs.store.write(kAda, ticket_alone({signed_from(tabs.clock(), kAda), 9}));
      if (kind == 4) tabs.store.restore(tabs.backup);
      if (kind == 5) tabs.store.node("a0").start();
      ASSERT_TRUE(tabs.store.run_until_ready({"a0"}));
    }
    // An opening moves the day, and then either answer may come.
    if (opened && !rival) continue;
    EXPECT_EQ(tabs.save(tabs.second, 50'125), !rival) << seed;
  }
}

TEST(WentBackToAnEarlierRelease, ItGivesWayIfThatReleaseHasErasedHerSince) {
  TwoTabs tabs(kToday);
  tabs.erase_through_an_earlier_release();
  EXPECT_FALSE(tabs.save(tabs.second, 50'125));
  EXPECT_EQ(tabs.store.place(), std::nullopt);
}

// The disks then hold the same records as if it was made since.
TEST(KnownBug, AnEarlierReleasesErasureOnOldDisksSupersedesTheOnlyDevice) {
  TwoTabs tabs(kToday);
  tabs.go_back_to_an_earlier_releases_erasure(kToday);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(tabs.save(tabs.second, 50'125)) << "superseded",
                          "superseded");
}

// Its epoch is counted up from the old disks' ticket, and so tells a time before the loss.
TEST(KnownBug, ADeviceSavesOnOverAnErasureThatAnEarlierReleasesCommandMadeSince) {
  TwoTabs tabs;
  tabs.erase_through_an_earlier_release();
  EXPECT_EQ(tabs.store.place(), std::nullopt);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(tabs.save(tabs.second, 50'125)) << "saved", "saved");
}

TEST_F(WentBack, OneReplicasRestartCostsNoTicket) {
  ASSERT_TRUE(save(second, 50'125));
  const std::uint64_t epoch = second.epoch;
  store.world.run_for(1s);
  store.node("a0").start();
  ASSERT_TRUE(store.run_until_ready({"a0"}));
  ASSERT_TRUE(save(second, 50'250));
  EXPECT_EQ(second.epoch, epoch);
}

}  // namespace
}  // namespace convoy::store
