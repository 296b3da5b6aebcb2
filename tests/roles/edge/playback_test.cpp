#include "roles/edge/bench.h"

namespace convoy::testing {
namespace {

using Playback = EdgeBench;
using wire::RefusalReason;

TEST_F(Playback, StartsAtOnceOnTheFrameAskedFor) {
  start();
  const Time asked = world.now();
  const Client& client = play(1234);
  world.run_for(20s);
  EXPECT_EQ(client.frames.at(0).frame, 1234U);
  EXPECT_LT(client.frames.at(0).at - asked, 10ms);
  EXPECT_TRUE(client.in_order());
  EXPECT_LT(client.worst_drift(), 0.03);
}

// The world's own generator would draw other viewers whenever nodes send one message more.
class NearbyViewers : public Playback, public ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Draws, NearbyViewers, ::testing::Range(1, 11));

TEST_P(NearbyViewers, EndOnOneStreamWithinThePromises) {
  start();
  Random random(GetParam());
  for (int i = 0; i < 30; ++i) {
    play(1000 + random_below(random, 100));
    world.run_for(random_between(random, 0s, 500ms));
  }
  world.run_for(400s);
  EXPECT_EQ(streams_served(), 1U);
  for (const Client& client : clients) {
    EXPECT_EQ(client.stream(), clients.front().stream());
    EXPECT_TRUE(client.in_order());
    EXPECT_LT(client.worst_drift(), 0.0415);
  }
}

TEST_F(Playback, SpeedsNeverShareAStream) {
  start();
  play(0);
  const Client& fast = connect({.lecture = 7, .frame = 0, .speed = 200});
  world.run_for(10s);
  EXPECT_EQ(streams_served(), 2U);
  EXPECT_NEAR(fast.frames.size(), 500, 12);
}

TEST_F(Playback, EndsAfterTheLastFrameAndCanSeekBack) {
  start();
  Client& client = play(kSyntheticFrames - 20);
  const Client& beyond = play(kSyntheticFrames + 5);
  world.run_for(2s);
  EXPECT_EQ(client.frames.size(), 20U);
  EXPECT_EQ(client.told<wire::Ended>().size(), 1U);
  EXPECT_EQ(beyond.told<wire::Ended>().size(), 1U);
  EXPECT_EQ(streams_served(), 0U);
  client.send(seek(client, 5));
  world.run_for(1s);
  EXPECT_EQ(client.frames.at(20).frame, 5U);
}

TEST_F(Playback, AStartBetweenKeyFramesGetsALeadIn) {
  start();
  const Client& client = connect({.lecture = 0, .frame = 60});
  world.run_for(1s);
  ASSERT_EQ(client.lead_in.size(), 10U);
  EXPECT_EQ(client.lead_in.front().frame, 50U);
  EXPECT_EQ(client.frames.at(0).frame, 60U);
}

TEST_F(Playback, HaltBeforeStopsOnThatFrame) {
  start();
  Client& client = play(0);
  world.run_for(1s);
  client.send(wire::Halt{103});
  world.run_for(10s);
  EXPECT_EQ(client.next(), 103U);
  EXPECT_EQ(streams_served(), 0U);
}

TEST_F(Playback, ARefusedSeekLeavesTheOldStreamPlaying) {
  start(1, 1);
  Client& client = play(0);
  play(0);
  world.run_for(1s);
  client.send(seek(client, 50'000));
  world.run_for(100ms);
  ASSERT_EQ(client.told<wire::Refused>().size(), 1U);
  EXPECT_EQ(client.told<wire::Refused>()[0].reason, RefusalReason::kNoSlot);
  EXPECT_GE(client.told<wire::Refused>()[0].retry, 1s);
  world.run_for(2s);
  EXPECT_GT(client.next(), 70U);
  EXPECT_TRUE(client.in_order());
}

TEST_F(Playback, WithNoSlotFreeARequestJoinsAStreamAboutToPass) {
  start(1, 1);
  const Client& first = play(0);
  world.run_for(2s);
  const Client& second = play(55);
  world.run_for(450ms);
  ASSERT_FALSE(second.frames.empty());
  EXPECT_EQ(second.frames[0].frame, 55U);
  EXPECT_EQ(second.stream(), first.stream());
}

TEST_F(Playback, APatientViewerWaitsForAPassingStreamAndElseGetsTheirOwn) {
  start();
  const Client& ahead = connect({.lecture = 7, .frame = 500, .patience = 60s});
  const Client& far = connect({.lecture = 7, .frame = 50'000, .patience = 30s});
  world.run_for(5s);
  const Client& behind = play(0);
  world.run_for(24s);
  EXPECT_EQ(streams_served(), 1U);
  EXPECT_EQ(ahead.frames.at(0).frame, 500U);
  EXPECT_EQ(ahead.stream(), behind.stream());
  EXPECT_TRUE(far.frames.empty());
  world.run_for(1100ms);
  EXPECT_EQ(far.frames.at(0).frame, 50'000U);
}

TEST_F(Playback, AContinueIsRefusedWithinTheTimeThatThePlayerHasLeft) {
  start();
  store.latency = 200ms;
  const Client& hurried = connect({.lecture = 7, .within = 80ms});
  const Client& other = play(std::nullopt);
  world.run_for(100ms);
  EXPECT_EQ(hurried.told<wire::Refused>().at(0).reason, RefusalReason::kNoQuorum);
  world.run_for(300ms);
  EXPECT_TRUE(hurried.frames.empty());
  EXPECT_FALSE(other.frames.empty());
}

TEST_F(Playback, ABadMessageClosesOnlyThatConnection) {
  start();
  Client& bad = play(0);
  const Client& good = play(0);
  world.run_for(1s);
  bad.send_text("{\"type\":");
  world.run_for(1s);
  EXPECT_EQ(bad.told<wire::Error>().at(0).code, "malformed");
  EXPECT_TRUE(bad.closed);
  EXPECT_GT(good.next(), 45U);
}

TEST_F(Playback, AFloodOfSeeksIsRefusedAndThenExpelled) {
  start();
  Client& client = play(0);
  world.run_for(5s);
  for (Frame i = 0; i < 300; ++i) client.send(seek(client, i * 100));
  world.run_for(1s);
  EXPECT_EQ(client.told<wire::Refused>().back().reason, RefusalReason::kTooManyRequests);
  EXPECT_EQ(client.told<wire::Error>().at(0).code, "flooding");
  EXPECT_EQ(streams_served(), 0U);
}

TEST_F(Playback, ASlowReaderIsDetachedWithNoFrameMissing) {
  start();
  Client& slow = play(0);
  const Client& companion = play(0);
  world.run_for(1s);
  slow.host.set_reading(false);
  world.run_for(30s);
  slow.host.set_reading(true);
  world.run_for(1s);
  EXPECT_EQ(slow.told<wire::Detached>().size(), 1U);
  EXPECT_TRUE(slow.in_order());
  EXPECT_LT(slow.next(), 600U);
  EXPECT_LT(companion.worst_drift(), 0.03);
}

TEST_F(Playback, AVanishedViewerFreesTheirSlot) {
  start();
  const Client& client = play(0);
  world.run_for(1s);
  world.isolate(client.host.address());
  world.run_for(22s);
  EXPECT_EQ(streams_served(), 0U);
  EXPECT_EQ(edge->viewers(), 0U);
}

// A listener holds back whatever follows a `tune` until it has the frames before that.
TEST_F(Playback, AListenerIsToldWhereItsChannelEndsBeforeTheLectureDoes) {
  struct Air : MulticastSender {
    bool reaches(LinkId) const override { return true; }
    std::optional<Channel> open() override { return Channel{.id = 1}; }
    void close(std::uint64_t) override {}
    void send(std::uint64_t, std::string_view) override {}
  } air;
  start(2, 100, {.multicast = &air});
  play(kSyntheticFrames - 75);
  const Client& listener = play(kSyntheticFrames - 75);
  for (const std::uint64_t channel : {0, 1}) {
    world.run_for(500ms);
    for (Client& client : clients) client.send(wire::Listen{channel});
  }
  world.run_for(3s);
  const auto ended = std::ranges::find_if(listener.messages(), [](const auto& message) {
    return std::holds_alternative<wire::Ended>(message);
  });
  ASSERT_NE(ended, listener.messages().end());
  const auto* tune = std::get_if<wire::Tune>(&*std::prev(ended));
  ASSERT_NE(tune, nullptr);
  EXPECT_EQ(tune->frame, kSyntheticFrames);
}

}  // namespace
}  // namespace convoy::testing
