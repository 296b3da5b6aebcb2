#include "roles/edge/streams/brake.h"

#include "base/core/random.h"
#include "roles/edge/bench.h"

namespace convoy::testing {
namespace {

TEST(Brake, HoldsEachFrameUntilTheLatestTimeOfAnyBeforeIt) {
  Random random(1);
  for (int run = 0; run < 200; ++run) {
    Brake brake;
    std::vector<Time> expected(30, Time::min());
    for (int hold = 0; hold < 12; ++hold) {
      const Frame frame = random_below(random, expected.size());
      const Time until(random_between(random, 1us, 20us));
      brake.hold(frame, until);
      for (Frame i = frame; i < expected.size(); ++i) expected[i] = std::max(expected[i], until);
    }
    for (Frame frame = 0; frame < expected.size(); ++frame) {
      ASSERT_EQ(brake.until(frame), expected[frame]);
    }
    const auto held = std::ranges::upper_bound(expected, Time(10us));
    ASSERT_EQ(brake.first_held(Time(10us)),
              held == expected.end() ? Brake::kNoFrame : held - expected.begin());
  }
}

class Braking : public EdgeBench {
 protected:
  Client& reporting(Frame frame) {
    return connect(
        {.request = 1, .lecture = 7, .frame = frame, .reports = true, .few_beats = true});
  }
  static double rate_of(const Client& client) {
    const auto& from = client.frames[50];
    return (client.frames.back().frame - from.frame) /
           to_seconds(client.frames.back().at - from.at);
  }
};

TEST_F(Braking, APlayerThatDoesNotReportRunsFastOnlyWithinAStandingMargin) {
  start();
  Client& silent = play(0);
  play(200);
  Client& braked = connect({.request = 1, .lecture = 8, .frame = 0, .reports = true});
  connect({.request = 1, .lecture = 8, .frame = 200});
  world.run_for(60s);
  EXPECT_NEAR(rate_of(silent), 25 * 1.013, 0.03);
  EXPECT_NEAR(rate_of(braked), 25 * 1.045, 0.03);
}

TEST_F(Braking, LongMessagesNeedNoBeatsBetweenThem) {
  start();
  Client& client = reporting(0);
  world.run_for(2s);
  const std::uint64_t before = edge->stats().messages_sent;
  world.run_for(10s);
  EXPECT_NEAR(edge->stats().messages_sent - before, 21, 1);
  EXPECT_LT(client.longest_gap(), 470ms);
}

TEST_F(Braking, AFalseReportHoldsBackItsSenderAloneAndNotForLong) {
  start();
  Client& liar = reporting(0);
  Client& classmate = reporting(0);
  world.run_for(11s);
  liar.send(wire::Late{1, {liar.next() - 200, UINT32_MAX, 0}, {wire::kLargestInteger, 5, 5}});
  liar.send(wire::Late{.hold = {liar.next() + 50}, .hold_for = {1h}});
  world.run_for(20s);
  EXPECT_LE(classmate.longest_gap(), 470ms);
  EXPECT_GT(liar.longest_gap(), 800ms);
  EXPECT_LT(liar.longest_gap(), 930ms);
  EXPECT_TRUE(liar.in_order());
  EXPECT_EQ(liar.next(), classmate.next());
  EXPECT_EQ(streams_served(), 1);
}

// The player may have gone back by another step than the edge, and sends its holds anew.
TEST_F(Braking, HoldsFromBeforeARecoveryDoNotHoldBackItsFrames) {
  start();
  Client& client = play(500);
  world.run_for(1s);
  client.send(wire::Late{.hold = {550}, .hold_for = {9s}});
  wire::Play again = seek(client, 520);
  again.reason = wire::PlayReason::kRecover;
  client.send(again);
  world.run_for(5s);
  EXPECT_GT(client.next(), 600U);
  EXPECT_LT(client.longest_gap(), 450ms);
}

TEST_F(Braking, AReportFromBeforeASkipDoesNotHoldBackTheNewRun) {
  start();
  Client& client = reporting(0);
  world.run_for(3s);
  wire::Play skip = seek(client, client.next() + 250);
  skip.reports = true;
  client.send(skip);
  world.run_for(50ms);
  client.send(wire::Late{1, {70}, {wire::stamp_of(edge_host.now())}});
  world.run_for(12s);
  EXPECT_LE(client.longest_gap(), 470ms);
}

}  // namespace
}  // namespace convoy::testing
