#include <gtest/gtest-spi.h>

#include "roles/edge/bench.h"

// Key frames that come at once, on an edge's link and on a viewer's own.

namespace convoy::testing {
namespace {

class KeyFrames : public EdgeBench {
 protected:
  static constexpr double kRate = 50e6 / 8;

  KeyFrames() {
    edge_host.machine().set_link(kRate, kRate);
    start(2, 500, {.gauges = &edge_host.machine()});
    world.run_for(1s);
  }

  void hand_over(LectureId lecture, Frame frame, Duration due_in) {
    connect({.lecture = lecture,
             .frame = frame,
             .reason = wire::PlayReason::kHandover,
             .viewing = 5,
             .stream = 42,
             .due_in = due_in});
  }
};

// By the lecture's largest frame they would need over 1.3 links. They take two thirds of one.
TEST_F(KeyFrames, ThatAreFarSmallerThanTheLecturesLargestCloseNoEdge) {
  for (Frame i = 0; i < 100; ++i) {
    hand_over(BenchLibrary::kOlderSlide, 500 * i, 1s);
    world.run_for(20ms);
  }
  world.run_for(20s);
  ASSERT_EQ(edge->stats().fed_viewers, 100U);
  const Client& beside = connect({.lecture = BenchLibrary::kOlderSlide, .frame = 70'010});
  world.run_for(500ms);
  EXPECT_FALSE(beside.frames.empty());
  for (Client& client : clients) client.close();
  world.run_for(500ms);
  const Client& after = connect({.lecture = BenchLibrary::kOlderSlide, .frame = 10});
  world.run_for(500ms);
  EXPECT_FALSE(after.frames.empty());
}

TEST_F(KeyFrames, OfAClassThatIsHandedOverInStepWithAnotherAreSoonApart) {
  for (int i = 0; i < 18; ++i) connect({.lecture = BenchLibrary::kSlide, .frame = 0});
  world.run_for(11500ms);
  // The first has run 1% fast.
  for (int i = 0; i < 18; ++i) hand_over(BenchLibrary::kSlide, 325, 1370ms);
  world.run_for(6s);
  for (Client& client : clients) client.frames.clear();
  world.run_for(40s);
  ASSERT_EQ(edge->stats().fed_viewers, 36U);
  for (const Client& client : clients) {
    EXPECT_TRUE(client.in_order());
    EXPECT_LT(client.worst_drift(), 0.05);
    EXPECT_LE(client.fullest_window(), 262);
    EXPECT_LT(client.longest_gap(), 500ms);
  }
}

// At double speed a key frame comes each second, and takes half of that on these links.
TEST_F(KeyFrames, ThatAViewersLinkCarriesInTimeMakeNoSlowReader) {
  for (Frame i = 0; i < 20; ++i) {
    const Client& client =
        connect({.lecture = BenchLibrary::kSlide, .frame = 4000 * i, .speed = 200});
    world.way("edge", client.host.address()).bytes_per_second = 160e3;
    world.run_for(150ms);
  }
  world.run_for(20s);
  EXPECT_EQ(edge->stats().fed_viewers, 20U);
  EXPECT_EQ(edge->stats().detached, 0U);
}

// As a thousand on 1 Gbit/s. The simulator has no links, and merges them all.
TEST_F(KeyFrames, KnownBugKeepAHerdInSeveralStreams) {
  for (int i = 0; i < 50; ++i) {
    connect({.lecture = BenchLibrary::kSlide, .frame = 0});
    world.run_for(60ms);
  }
  world.run_for(2min);
  const std::uint64_t streams = streams_served();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(streams, 1U), "streams");
  EXPECT_LE(streams, 8U);
  // Nothing but the link keeps them apart.
  edge_host.machine().set_link(20 * kRate, 20 * kRate);
  world.run_for(2min);
  EXPECT_EQ(streams_served(), 1U);
  EXPECT_EQ(edge->stats().fed_viewers, 50U);
  for (const Client& client : clients) EXPECT_LT(client.worst_drift(), 0.05);
}

}  // namespace
}  // namespace convoy::testing
