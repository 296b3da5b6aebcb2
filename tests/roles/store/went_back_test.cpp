// Viewings that save through an edge while every disk of the store is put back to a snapshot.

#include <gmock/gmock.h>

#include <boost/endian/conversion.hpp>

#include "protocol/positions/clock_epoch.h"
#include "protocol/positions/old_formats.h"
#include "roles/edge/saving/position_writer.h"
#include "roles/store/operated_store.h"

namespace convoy::store {
namespace {

const PositionKey kAda{"ada", 7};
constexpr Day kToday = 20'003;

using ::testing::ElementsAre;

// As 0.3.1 stored it, with a counted epoch, and as it is migrated.
PositionRecord old_save(const PositionKey& key, std::uint64_t epoch, std::uint64_t viewing,
                        Frame frame, Day day) {
  std::string bytes = "\2";
  const auto append = [&](auto... numbers) {
    (boost::endian::native_to_big_inplace(numbers), ...);
    (bytes.append(reinterpret_cast<const char*>(&numbers), sizeof numbers), ...);
  };
  append(epoch, viewing, viewing, frame, std::uint8_t{2}, epoch, viewing, day);
  return decode_value(upgraded_value(encode_key(key), bytes).value()).value();
}

struct Tab {
  std::uint64_t viewing = 0;
  std::uint64_t sequence = 0;
  std::uint64_t epoch = 0;
  std::uint64_t rank = 0;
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
    store.set_day(kToday);
    if (earlier_release) {
      first.sequence = first.epoch = 1;
      store.write(kAda, old_save(kAda, first.epoch, first.viewing, 1000, *earlier_release));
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

  // On a new connection. It takes up an offer, and says whether it is now first.
  bool save(Tab& tab, Frame position, bool claim = false) {
    wire::EdgeMessage answer;
    std::shared_ptr<PositionWriter> writer;
    const auto send = [&](Time now) {
      if (!writer) {
        writer = std::make_shared<PositionWriter>(
            now, static_cast<PositionStore&>(*this), kAda, tab.viewing,
            [&](Time, const wire::EdgeMessage& got) { answer = got; });
      }
      writer->save(now, {.sequence = ++tab.sequence,
                         .position = position,
                         .epoch = tab.epoch,
                         .claim = claim,
                         .rank = tab.rank});
    };
    store.await(send);
    if (const auto* offer = std::get_if<wire::Ticket>(&answer)) {
      tab.epoch = offer->epoch;
      store.await(send);
    }
    const auto* saved = std::get_if<wire::Saved>(&answer);
    if (saved != nullptr) std::tie(tab.epoch, tab.rank) = std::pair(saved->epoch, saved->rank);
    return saved != nullptr;
  }

  // A new second tab plays after it, today.
  void go_back_to_an_earlier_releases_erasure(Day day) {
    store.write(erasure_key("ada"), old_save(erasure_key("ada"), 1 << 20, 0, kNoPosition, day));
    second = {3};
    go_back_after_the_second_saves();
  }

  std::vector<Frame> places() {
    std::vector<Frame> frames;
    for (const Place& place : store.read(kAda).record.value().shown())
      frames.push_back(place.frame);
    return frames;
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
  void submit(Time now, Request request, Callback done) override {
    store.client.submit(now, std::move(request), std::move(done));
  }
  WallTime clock(Time, const PositionKey&) const override { return clock(); }

  std::map<Address, testing::SimulatedDisk::Contents> snapshot_;
};

class WentBack : public ::testing::Test, public TwoTabs {};

TEST_F(WentBack, ARestorePutsItsSaveAboveOneOfSecondsBeforeTheBackup) {
  store.restore(backup);
  EXPECT_THAT(places(), ElementsAre(50'000, 1000));
}

// The first tab was left open, and its place is first again.
TEST_F(WentBack, ARestoreKeepsOnTopWhatWasSavedSince) {
  ASSERT_TRUE(save(first, 70));
  store.restore(backup);
  EXPECT_THAT(places(), ElementsAre(70, 50'000));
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
  EXPECT_THAT(places(), ElementsAre(70, 50'125));
}

TEST(WentBackUnderSlowClocks, ItGivesWayToASaveMadeSinceWhetherOrNotItReturnsItsRank) {
  for (const bool returns_rank : {false, true}) {
    TwoTabs tabs;
    tabs.slow_by = 1h;
    if (!returns_rank) tabs.second.rank = 0;
    ASSERT_TRUE(tabs.save(tabs.first, 70));
    EXPECT_FALSE(tabs.save(tabs.second, 50'125)) << returns_rank;
    EXPECT_THAT(tabs.places(), ElementsAre(70, 50'125)) << returns_rank;
  }
}

TEST(WentBackToAnEarlierRelease, TheOnlyDeviceSavesOnOverItsSave) {
  for (const Day day : {Day{kToday - 1}, kToday}) {
    for (const Day retention_days : {0, 90}) {
      TwoTabs tabs(day, retention_days);
      EXPECT_TRUE(tabs.save(tabs.second, 50'125)) << day << ' ' << retention_days;
      EXPECT_THAT(tabs.places(), ElementsAre(50'125, 1000));
    }
  }
}

TEST(WentBackToAnEarlierRelease, ItGivesWayIfThatViewingHasSavedSince) {
  TwoTabs tabs(kToday - 1);
  ASSERT_TRUE(tabs.save(tabs.first, 70));
  EXPECT_FALSE(tabs.save(tabs.second, 50'125));
  EXPECT_THAT(tabs.places(), ElementsAre(70, 50'125));
}

TEST(WentBackToAnEarlierRelease, TheOnlyDeviceSavesOnOverItsErasure) {
  for (const Day day : {Day{kToday - 1}, kToday}) {
    for (const Day retention_days : {0, 90}) {
      TwoTabs tabs(kToday - 1, retention_days);
      tabs.go_back_to_an_earlier_releases_erasure(day);
      EXPECT_TRUE(tabs.save(tabs.second, 50'125)) << day << ' ' << retention_days;
      EXPECT_THAT(tabs.places(), ElementsAre(50'125));
    }
  }
}

TEST(WentBackToAnEarlierRelease, OverSuchAnErasureItGivesWayToWhateverIsSavedOrErasedSince) {
  for (std::uint32_t seed = 0; seed < 300; ++seed) {
    Random random(seed);
    TwoTabs tabs(kToday - 1, random_below(random, 2) == 0 ? 0 : 90);
    tabs.go_back_to_an_earlier_releases_erasure(kToday - 1);
    bool rival = false;
    Tab other{8};
    for (std::uint64_t steps = random_below(random, 5); steps > 0; --steps) {
      const std::uint64_t kind = random_below(random, 5);
      rival = rival || kind < 2;
      if (kind == 0) tabs.store.erase("ada", tabs.clock());
      if (kind == 1) tabs.save(other, 70, /*claim=*/true);
      if (kind == 2)
        tabs.store.write(kAda, PositionRecord{.progress = {{.watched = tabs.clock()}}});
      if (kind == 3) tabs.store.restore(tabs.backup);
      if (kind == 4) tabs.store.node("a0").start();
      ASSERT_TRUE(tabs.store.run_until_ready({"a0"}));
    }
    EXPECT_EQ(tabs.save(tabs.second, 50'125), !rival) << seed;
  }
}

TEST_F(WentBack, OneReplicasRestartCostsNoNewRank) {
  // The first is dated before the answer that shows the loss, so the second renews the rank too.
  for (const Frame frame : {50'100, 50'125}) ASSERT_TRUE(save(second, frame));
  const auto rank = [&] { return store.read(kAda).record.value().shown().front().rank; };
  const std::uint64_t before = rank();
  store.world.run_for(1s);
  store.node("a0").start();
  ASSERT_TRUE(store.run_until_ready({"a0"}));
  ASSERT_TRUE(save(second, 50'250));
  EXPECT_EQ(rank(), before);
}

}  // namespace
}  // namespace convoy::store
