#include "edge/bench.h"
#include "edge/viewing.h"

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

TEST(ViewingId, OutranksThePlayersPreviousOneWhateverTheClock) {
  const std::uint64_t first = Viewing::new_id(100h, 0, 0);
  EXPECT_GT(Viewing::new_id(1h, first, 0), first);
  EXPECT_EQ(Viewing::new_id(1h, wire::kLargestInteger, 0), wire::kLargestInteger);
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
