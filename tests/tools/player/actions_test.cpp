#include "tools/player/player_fixture.h"

namespace convoy::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Actions = PlayerTest;

TEST_F(Actions, SavesAtTheFirstFrameEveryFiveSecondsAndAtTheStop) {
  watch(100, 200);
  EXPECT_EQ(shown, range(100, 300));
  player->stop(now());
  wait();
  ASSERT_EQ(a.saves.size(), 3);
  EXPECT_EQ(a.saves[0].position, 101);
  EXPECT_NEAR(a.saves[1].position, 226, 1);
  EXPECT_EQ(a.saves[2].position, 300);
  EXPECT_TRUE(player->idle());
  EXPECT_EQ(client.open_links(), 0);
}

TEST_F(Actions, LeavingBeforeTheFirstFrameSavesNothing) {
  make_player();
  player->play(now(), 7, 0);
  wait();
  a.admit();
  wait();
  player->stop(now());
  wait(10s);
  EXPECT_THAT(a.saves, IsEmpty());
}

TEST_F(Actions, ASharedStreamFillsTheBufferThroughAPause) {
  a.shared = true;
  watch(0, 50);
  player->pause(now());
  stream(a, 100);
  player->resume(now());
  stream(a, 50);
  player->skip(now(), -90);
  EXPECT_THAT(notes, ElementsAre("absorbed", "absorbed"));
  EXPECT_EQ(a.plays.size(), 1);
  EXPECT_THAT(a.halts, IsEmpty());
  EXPECT_EQ(shown.back(), shown[shown.size() - 2] + 1 - 90);
}

TEST_F(Actions, ASeekBackToWhatAFarSeekLeftNeedsNoStreamAtOnce) {
  watch(0, 500);
  player->seek(now(), 4000);
  wait();
  a.admit();
  stream(a, 50);
  player->seek(now(), 100);
  wait(2s);
  player->poll(now());  // The screen is lazy.
  EXPECT_THAT(notes, ElementsAre("absorbed"));
  EXPECT_NEAR(shown.back(), 150, 3);
  EXPECT_EQ(a.plays.back().frame, 500);
  EXPECT_GT(a.plays.back().patience, 10s);
}

TEST_F(Actions, EarlierVideoStartsAtOnceThoughItLiesAheadOfTheLastStream) {
  watch(4000, 500);
  player->seek(now(), 0);
  wait();
  a.admit();
  stream(a, 5);
  player->seek(now(), 4100);
  wait();
  EXPECT_EQ(shown.back(), 4100);
}

TEST_F(Actions, EarlierVideoGivesWayToTheBuffer) {
  watch(0, 400, 20s);
  player->seek(now(), 4000);
  wait();
  a.admit();
  stream(a, 450);
  player->seek(now(), 10);
  wait();
  EXPECT_THAT(notes, IsEmpty());
  EXPECT_EQ(a.plays.back().frame, 10);
}

TEST_F(Actions, AFullBufferHaltsItsStreamAndAsksAgainWithPatience) {
  a.shared = true;
  watch(0, 10, 20s);
  player->pause(now());
  stream(a, 600);
  EXPECT_EQ(a.halts.size(), 1);
  EXPECT_LE(player->buffered_frames(), 500);
  player->resume(now());
  wait(5500ms);
  ASSERT_EQ(a.plays.size(), 3);
  EXPECT_TRUE(a.plays[1].book);  // It got no answer.
  EXPECT_EQ(a.plays[2].frame, 10 + watermarks(500).full);
  EXPECT_GT(a.plays[2].patience, 5s);
}

TEST_F(Actions, AFullBufferKeepsTheSlotThatItHasBooked) {
  a.shared = true;
  watch(0, 10, 20s);
  player->pause(now());
  stream(a, 600);
  player->resume(now());
  wait();
  ASSERT_TRUE(a.plays.back().book);
  a.admit();
  wait(500ms);
  EXPECT_EQ(a.halts.size(), 1);
}

TEST_F(Actions, FramesThatComeDuringABookingDoNotPushTheSoughtOneOut) {
  a.shared = true;
  watch(0, 520, 20s);
  player->seek(now(), 22);
  wait();
  ASSERT_TRUE(a.plays.back().book);
  const std::size_t asked = a.plays.size();
  stream(a, 5);
  a.admit();
  wait(100ms);
  EXPECT_EQ(a.plays.size(), asked);
}

TEST_F(Actions, WithNoBufferAPauseHaltsAndAResumeAsksAgain) {
  a.shared = true;
  watch(0, 50, 0s);
  player->pause(now());
  stream(a, 2);
  player->resume(now());
  wait();
  EXPECT_EQ(a.halts.size(), 1);
  EXPECT_EQ(a.plays.back().frame, 50);
  a.admit();
  stream(a, 10);
  EXPECT_EQ(shown, range(0, 60));
  EXPECT_LE(player->buffered_frames(), 2);
}

TEST_F(Actions, ARefusedViewerDoesNotStartOnASecondOfVideo) {
  watch(0, 50);
  player->pause(now());
  player->resume(now());
  wait();
  a.refuse(wire::RefusalReason::kNoSlot);
  wait();
  player->skip(now(), -25);
  wait(100ms);
  EXPECT_THAT(notes, ::testing::Not(::testing::Contains("absorbed")));
  EXPECT_EQ(shown, range(0, 50));
}

TEST_F(Actions, ARefusedSeekLeavesTheOldStreamPlaying) {
  watch(0, 50);
  player->seek(now(), 5000);
  stream(a, 2);
  a.refuse(wire::RefusalReason::kNoSlot);
  stream(a, 100);
  EXPECT_THAT(notes, ElementsAre("no_slot"));
  EXPECT_EQ(shown, range(0, shown.size()));
  EXPECT_GE(shown.size(), 149);
  EXPECT_EQ(a.plays.size(), 2);
  EXPECT_LT(a.saves.back().position, 5000);
}

// No video was playing before it, so the player keeps it.
class ASeekThatOutlastsItsRefusal : public PlayerTest {
 protected:
  ASeekThatOutlastsItsRefusal() {
    watch(0, 50);
    player->pause(now());
    player->resume(now());
    player->seek(now(), 5000);
    wait(200ms);
    a.refuse(wire::RefusalReason::kNoSlot);
    wait();
  }
  void on_seek(Time, Frame target) override { notes.push_back(std::to_string(target)); }
  void expect_restated() { EXPECT_THAT(notes, ElementsAre("5000", "no_slot", "5000")); }
};

TEST_F(ASeekThatOutlastsItsRefusal, IsReportedAgainAtAPause) {
  player->pause(now());
  expect_restated();
}

TEST_F(ASeekThatOutlastsItsRefusal, IsReportedAgainAtAChangeOfSpeed) {
  player->set_speed(now(), 75);
  expect_restated();
}

TEST_F(ASeekThatOutlastsItsRefusal, IsReportedAgainAtAStop) {
  player->stop(now());
  expect_restated();
}

TEST_F(Actions, FramesOfAnOvertakenSeekAreNeverShown) {
  watch(0, 10);
  player->seek(now(), 5000);
  wait();
  a.admit();
  a.send_frames(1);
  player->skip(now(), 1000);
  wait();
  a.admit();
  stream(a, 2);
  EXPECT_THAT(std::vector(shown.begin() + 10, shown.end()), ElementsAre(6000, 6001));
}

TEST_F(Actions, ScrubbingStaysWithinTheEdgesLimitAndEndsAtTheLastTarget) {
  watch(0, 10);
  for (Frame target = 1000; target < 1300; ++target) {
    player->seek(now(), target);
    a.say(wire::Beat{});
    wait(10ms);
  }
  wait(120ms);
  EXPECT_LE(a.plays.size(), 20 + 3 * 10);
  EXPECT_EQ(a.plays.back().frame, 1299);
}

TEST_F(Actions, ASkipWaitsUntilTheSavedPositionIsKnown) {
  make_player();
  a.saved_position = 4000;
  player->play(now(), 7, std::nullopt, /*position_hint=*/10);
  player->skip(now(), 250);
  wait();
  a.admit();
  wait();
  EXPECT_EQ(a.plays.back().frame, 4250);
}

TEST_F(Actions, ContinuingJustAfterAStopStartsWhereItStopped) {
  watch(0, 60);
  a.acknowledges = false;
  player->stop(now());
  player->play(now(), 7, std::nullopt);
  wait();
  EXPECT_EQ(a.plays.back().frame, 60);
}

TEST_F(Actions, TheLastFrameEndsTheViewing) {
  watch(kLectureFrames - 5, 5);
  wait();
  EXPECT_THAT(notes, ElementsAre("ended"));
  EXPECT_EQ(a.saves.back().position, kLectureFrames);
  EXPECT_TRUE(player->idle());
}

TEST_F(Actions, AFinalRefusalEndsTheViewing) {
  make_player();
  player->play(now(), 7, 0);
  wait();
  a.refuse(wire::RefusalReason::kForbidden);
  wait(60s);
  EXPECT_TRUE(player->idle());
  EXPECT_EQ(dials.size(), 1);
}

class ScreenRate : public PlayerTest,
                   public ::testing::WithParamInterface<std::tuple<int, int, int>> {};

// The socket uses its whole margin: 4% of steering and 100 ms of jitter.
TEST_P(ScreenRate, StaysWithinFivePercent) {
  const auto [timeshift_s, percent, batch] = GetParam();
  const Duration period = from_seconds(0.04 * 100 / percent);
  watch(0, 0, std::chrono::seconds(timeshift_s));
  const Time start = now();
  for (int frame = 0; frame < 1500; frame += batch) {
    const Duration jitter = frame == 0 ? 0us : random_between(world.random(), 0ms, 98ms);
    world.at(start + frame * period + jitter,
             [this, period, count = batch] { a.send_frames(count, period); });
  }
  wait(1500 * period);
  ASSERT_GT(shown.size(), 1400);
  for (std::size_t from = 0, to = 0;; ++from) {
    while (to < shown.size() && shown_at[to] < shown_at[from] + 10s) ++to;
    if (to == shown.size()) break;
    ASSERT_NEAR((to - from) / to_seconds(shown_at[to] - shown_at[from]), 25, 1.25) << from;
  }
}

INSTANTIATE_TEST_SUITE_P(Player, ScreenRate,
                         ::testing::Combine(::testing::Values(0, 900),
                                            ::testing::Values(96, 100, 104),
                                            ::testing::Values(1, 6)));

}  // namespace
}  // namespace convoy::testing
