#include "tools/check/scripted_viewer.h"

namespace convoy::check {
namespace {

using Start = ScriptedViewer;

TEST_F(Start, TheLimitIs500Milliseconds) {
  play(0, 500ms);
  seek(900, 501ms);
  EXPECT_THAT(violations(), ElementsAre(broke("start", "a seek got its first frame after 501 ms")));
  EXPECT_EQ(findings.first_frame.total, 2);
  EXPECT_EQ(findings.first_frame.max, 501ms);
}

TEST_F(Start, AFrameThatNeverComesIsCaught) {
  events.on_play(now, kLecture, 0, speed);
  now += 1min;
  EXPECT_THAT(violations(), ElementsAre(broke("start", "a play still had no frame")));
}

TEST_F(Start, AnOvertakenActionIsOwedNothingOnlyWithinTheLimit) {
  events.on_play(now, kLecture, 0, speed);
  now += 400ms;
  events.on_seek(now, 100);
  now += 600ms;
  seek(200);
  EXPECT_THAT(violations(), ElementsAre(broke("start", "a seek still had no frame after 600 ms")));
  EXPECT_EQ(findings.overtaken, 1);
}

TEST_F(Start, ActionsServedFromTheBufferAreCountedApart) {
  play(100);
  events.on_seek(now, 100);
  events.on_absorbed(now);
  events.on_shown(now, 100, payload_of(100));
  EXPECT_THAT(violations(), IsEmpty());
  EXPECT_EQ(findings.first_frame.total, 1);
  EXPECT_EQ(findings.first_frame_from_buffer.total, 1);
}

TEST_F(Start, GoingOnAtTheOldSpeedGainsNoTime) {
  play(100);
  events.on_speed(now, 125);
  events.on_seek(now, next);
  events.on_speed_deferred(now += 420ms, speed);
  events.on_absorbed(now);
  now += 400ms;
  show_first_frame();
  EXPECT_THAT(violations(), ElementsAre(broke("start", "a seek got its first frame after 820 ms")));
}

TEST_F(Start, AFasterSpeedIsOwedItsAnswerWhileTheOldOnePlays) {
  play(100);
  const auto ask = [&](Duration wait) {
    events.on_speed(now, 125);
    events.on_speed_deferred(now += 420ms, speed);
    events.on_absorbed(now);
    show_first_frame();
    flow(wait);
  };
  for (const Duration wait : {40ms, 2000ms}) {
    ask(wait);
    events.on_refused(now, "no_slot", 1s);
  }
  ask(1s);
  events.on_speed(now, speed = 125);
  show_first_frame();
  EXPECT_THAT(violations(), ElementsAre(broke("start", "was refused after 2420 ms"),
                                        broke("start", "at the chosen speed after 1420 ms")));
}

TEST_F(Start, ARefusalMustBePromptAndGiveATimeToRetry) {
  const auto refuse = [&](Duration after, const char* reason, Duration retry) {
    events.on_play(now, kLecture, 0, speed);
    now += after;
    events.on_refused(now, reason, retry);
    now += 1s;
  };
  refuse(10ms, "no_slot", 1s);
  refuse(10ms, "not_found", 0s);
  refuse(700ms, "no_slot", 1s);
  refuse(10ms, "no_slot", 0s);
  refuse(10ms, "unreachable", 1s);
  EXPECT_THAT(violations(), ElementsAre(broke("start", "was refused after 700 ms"),
                                        broke("start", "without a time to retry"),
                                        broke("start", "had reached no edge")));
  EXPECT_EQ(findings.refusals["no_slot"], 3);
}

TEST_F(Start, ARefusedSeekLeavesTheOldStreamPlaying) {
  play(0);
  events.on_seek(now, 5000);
  events.on_refused(now, "no_slot", 1s);
  flow(12s);
  EXPECT_EQ(judge(findings, {}).violations.total(), 0);
  events.on_seek(now, 5000);
  events.on_refused(now, "no_slot", 1s);
  shows = saves = false;
  flow(2s);
  EXPECT_THAT(violations(), ElementsAre(broke("rate", "no frame on the screen")));
}

TEST(Histogram, QuantilesAreWithinOnePercentAndNeverLow) {
  Histogram halves[2];
  for (int sample = 1; sample <= 100'000; ++sample) halves[sample % 2].add(sample * 7us);
  halves[0].add(halves[1]);
  for (const double share : {0.5, 0.99, 0.999, 1.0}) {
    EXPECT_GE(halves[0].quantile(share), from_seconds(0.7 * share));
    EXPECT_LE(halves[0].quantile(share), from_seconds(0.707 * share));
  }
  EXPECT_EQ(Histogram{}.quantile(0.5), 0s);
}

}  // namespace
}  // namespace convoy::check
