#include "edge/bench.h"
#include "edge/viewing_id.h"

namespace convoy::testing {
namespace {

class Saving : public EdgeBench {
 protected:
  Saving() { start(); }

  Client& watch_and_save(Frame position) {
    Client& client = play(position, "ana");
    world.run_for(100ms);
    client.save(position);
    world.run_for(2s);
    return client;
  }
  // Starts while the store has no quorum, so the claim is still to be made.
  Client& start_in_an_outage(Frame position) {
    store.quorum = false;
    Client& client = watch_and_save(position);
    store.quorum = true;
    return client;
  }
  static std::uint64_t id_of(const Client& client) {
    return client.told<wire::Admitted>().at(0).viewing;
  }
  Client& play_after(const Client& previous, Frame position) {
    Client& client =
        connect({.request = 1, .lecture = 7, .frame = position, .viewing = id_of(previous)}, "ana");
    world.run_for(100ms);
    return client;
  }
  // The same viewing on a new connection, as after its edge has died.
  Client& reconnect(const Client& old) {
    Client& client = connect(seek(old, 0), "ana");
    client.sequence = old.sequence;
    world.run_for(100ms);
    return client;
  }
  void save(Client& client, Frame position) {
    client.save(position);
    world.run_for(100ms);
  }
  Frame continues_at() {
    const Client& client = play(std::nullopt, "ana");
    world.run_for(100ms);
    return client.frames.at(0).frame;
  }
};

TEST_F(Saving, ContinuesFromTheLatestPositionNotTheLargest) {
  EXPECT_EQ(continues_at(), 0U);
  watch_and_save(5000).save(300);
  world.run_for(100ms);
  EXPECT_EQ(continues_at(), 300U);
  EXPECT_EQ(continues_at(), 300U) << "a play that saves nothing leaves the position alone";
}

TEST_F(Saving, AFinishedLectureStartsOver) {
  watch_and_save(5000).save(kSyntheticFrames);
  world.run_for(100ms);
  EXPECT_EQ(continues_at(), 0U);
}

TEST_F(Saving, ASecondDeviceSupersedesTheFirst) {
  Client& first = watch_and_save(100);
  watch_and_save(900);
  first.save(200);
  world.run_for(100ms);
  EXPECT_EQ(first.told<wire::Unsaved>().at(0).reason, wire::UnsavedReason::kSuperseded);
  EXPECT_EQ(continues_at(), 900U);
}

TEST_F(Saving, AClaimDelayedByAnOutageDoesNotDisplaceANewerViewing) {
  store.quorum = false;
  Client& first = watch_and_save(100);
  EXPECT_TRUE(first.told<wire::Saved>().empty());
  store.quorum = true;
  watch_and_save(900);
  first.save(200);
  world.run_for(100ms);
  EXPECT_EQ(continues_at(), 900U);
}

TEST_F(Saving, ANewViewingWinsAfterTheClockJumpsBack) {
  watch_and_save(100);
  directory.clock_error = -30min;
  watch_and_save(900);
  EXPECT_EQ(continues_at(), 900U);
}

TEST_F(Saving, ALateClaimGivesWayToAViewingThatBeganAfterTheClockWentBack) {
  Client& first = start_in_an_outage(100);
  directory.clock_error = -30min;
  watch_and_save(900);
  save(reconnect(first), 200);
  EXPECT_EQ(continues_at(), 900U);
}

TEST_F(Saving, ALateClaimGivesWayToAViewingThatBeganWhileTheClockWasAhead) {
  Client& first = start_in_an_outage(100);
  directory.clock_error = 5h;
  watch_and_save(900);
  directory.clock_error = 0h;
  save(first, 200);
  EXPECT_EQ(continues_at(), 900U);
}

TEST_F(Saving, ALateClaimGivesWayAfterASetbackThatTheClockHasSinceMadeUp) {
  Client& first = start_in_an_outage(100);
  directory.clock_error = -5s;
  watch_and_save(900);
  world.run_for(10s);
  save(first, 200);
  EXPECT_EQ(continues_at(), 900U);
}

TEST_F(Saving, AClaimWhoseWriteFailedIsJudgedAgain) {
  Client& first = play(100, "ana");
  world.run_for(100ms);
  first.save(100);
  world.run_for(3ms);  // The read is under way.
  store.quorum = false;
  world.run_for(2s);
  store.quorum = true;
  directory.clock_error = -30min;
  watch_and_save(900);
  save(first, 200);
  EXPECT_EQ(continues_at(), 900U);
}

TEST_F(Saving, APlayersEarlierViewingGivesWayEvenToAnIdFromTheFuture) {
  Client& first = play(100, "ana");
  world.run_for(100ms);
  directory.clock_error = 5h;
  save(play_after(first, 900), 900);
  directory.clock_error = 0h;
  save(first, 200);
  EXPECT_EQ(continues_at(), 900U);
}

TEST_F(Saving, ALateClaimOutranksThePlayersEarlierViewingsWhateverTheClock) {
  const Client& saved = watch_and_save(100);
  const Client& latest = play_after(play_after(saved, 500), 900);
  directory.clock_error = -30min;
  save(reconnect(latest), 900);
  EXPECT_EQ(continues_at(), 900U);
}

TEST_F(Saving, ALateClaimWinsOverAnOlderViewingWhileTheClockIsSteady) {
  watch_and_save(100);
  save(start_in_an_outage(900), 950);
  EXPECT_EQ(continues_at(), 950U);
}

TEST_F(Saving, ALateClaimWinsOverAViewingFromBeforeTheClockWentBack) {
  watch_and_save(100);
  directory.clock_error = -30min;
  world.run_for(1s);
  save(start_in_an_outage(900), 950);
  EXPECT_EQ(continues_at(), 950U);
}

TEST_F(Saving, ALateClaimGivesWayToAPlayerWhoseIdsHavePassedTheClock) {
  const Client& other_device = watch_and_save(100);
  directory.clock_error = -30min;
  world.run_for(1s);
  Client& late = start_in_an_outage(500);
  save(play_after(other_device, 900), 900);
  save(late, 550);
  EXPECT_EQ(continues_at(), 900U);
}

TEST_F(Saving, ALateClaimTakesAnEmptyRecordWhateverTheClock) {
  Client& client = start_in_an_outage(900);
  directory.clock_error = -30min;
  save(client, 950);
  EXPECT_EQ(continues_at(), 950U);
}

TEST(ViewingId, OutranksThePlayersPreviousOneWhateverTheClock) {
  ViewingIds ids(7);
  const std::uint64_t first = ids.next(100h, 0);
  const std::uint64_t second = ids.next(1h, first);
  EXPECT_GT(second, first);
  EXPECT_TRUE(ViewingIds::same_player(first, second));
  EXPECT_FALSE(ViewingIds::same_player(first, ids.next(100h, 0)));
  EXPECT_EQ(ids.next(1h, wire::kLargestInteger), wire::kLargestInteger);
}

TEST(ViewingId, DiffersForPlayersWithOneTagWhoStartTogether) {
  const std::uint64_t one = ViewingIds(7).next(1h, 0);
  const std::uint64_t other = ViewingIds(7).next(2h, 0);
  ViewingIds ids(0);
  EXPECT_NE(ids.next(3h, one), ids.next(3h, other));
}

TEST_F(Saving, WithoutAQuorumContinuingIsRefusedNotGuessed) {
  watch_and_save(100);
  store.quorum = false;
  const Client& client = play(std::nullopt, "ana");
  world.run_for(400ms);
  EXPECT_EQ(client.told<wire::Refused>().at(0).reason, wire::RefusalReason::kNoQuorum);
  EXPECT_TRUE(client.frames.empty());
}

}  // namespace
}  // namespace convoy::testing
