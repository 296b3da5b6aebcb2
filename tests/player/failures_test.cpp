#include "player/player_fixture.h"

namespace convoy::testing {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Failures = PlayerTest;

TEST_F(Failures, ASilentEdgeIsHedgedAndTheLoserClosed) {
  make_player();
  a.host.freeze();
  player->play(now(), 7, 0);
  wait(140ms);
  EXPECT_THAT(b.plays, IsEmpty());
  wait(20ms);
  ASSERT_EQ(b.plays.size(), 1);
  b.admit();
  stream(b, 1);
  EXPECT_THAT(shown, ElementsAre(0));
  EXPECT_EQ(client.open_links(), 1);
}

TEST_F(Failures, AnEdgeThatBeatsButCannotHearIsHedged) {
  watch(0, 10);
  world.cut("client", "a");
  player->seek(now(), 5000);
  stream(a, 5);
  ASSERT_EQ(b.plays.size(), 1);
  EXPECT_EQ(b.plays[0].frame, 5000);
}

TEST_F(Failures, AnOldViewingsUnansweredSaveNeverOutlivesANewerOne) {
  watch(0, 10);
  a.acknowledges = false;
  player->play(now(), 7, 500);
  wait();
  a.acknowledges = true;
  a.admit();
  stream(a, 10);
  player->stop(now());
  wait();
  player->play(now(), 7, std::nullopt);
  wait();
  EXPECT_EQ(a.plays.back().frame, std::nullopt);
}

TEST_F(Failures, AFullEdgeSendsThePlayerToTheNextAtOnce) {
  make_player();
  player->play(now(), 7, 0);
  wait();
  a.refuse(wire::RefusalReason::kEdgeFull);
  wait();
  ASSERT_EQ(b.plays.size(), 1);
  EXPECT_THAT(notes, IsEmpty());
  b.refuse(wire::RefusalReason::kEdgeFull, 2s);
  wait(2s);
  EXPECT_THAT(notes, ElementsAre("edge_full"));
  EXPECT_EQ(a.plays.size(), 1);
  wait(1100ms);
  EXPECT_EQ(a.plays.size(), 2);
}

TEST_F(Failures, AVictimNamesItsStreamAndPlaceToTheSuccessor) {
  watch(0, 50);
  a.host.freeze();
  wait(750ms);
  ASSERT_EQ(b.plays.size(), 1);
  const wire::Play& play = b.plays[0];
  EXPECT_EQ(play.reason, wire::PlayReason::kRecover);
  EXPECT_EQ(play.frame, 50);
  EXPECT_EQ(play.stream, 5);
  EXPECT_EQ(play.viewing, 77);
  EXPECT_EQ(play.save.value_or(wire::Save{}).position, 50);
  EXPECT_EQ(play.acknowledged, 1);
}

TEST_F(Failures, APlayerThatIsBehindWithItsReadingKeepsItsEdge) {
  watch(0, 10);
  client.set_behind(true);
  stream(a, 30);
  client.set_behind(false);
  stream(a, 5);
  EXPECT_EQ(received, range(0, 45));
  EXPECT_THAT(b.plays, IsEmpty());
  wait(700ms);
  EXPECT_EQ(b.plays.size(), 1);
}

TEST_F(Failures, APlayerThatIsBehindWithItsReadingAsksNoSecondEdge) {
  make_player();
  player->play(now(), 7, 0);
  wait();
  client.set_behind(true);
  a.admit();
  stream(a, 60);
  client.set_behind(false);
  wait();
  EXPECT_EQ(received, range(0, 60));
  EXPECT_EQ(dials.size(), 1);
}

TEST_F(Failures, AfterAStallNoFrameIsShownPastTheAcknowledgedPosition) {
  watch(0, 50);
  a.acknowledges = false;
  a.say(wire::Interrupted{50});
  wait(400ms);
  stream(a, 5);
  EXPECT_EQ(shown, range(0, 50));
  a.acknowledge();
  stream(a, 10);
  EXPECT_EQ(shown, range(0, 60));
}

TEST_F(Failures, WithNoQuorumAStalledViewerGoesBackAndSaysSo) {
  watch(0, 50);
  a.acknowledges = false;
  a.say(wire::Interrupted{50});
  wait(400ms);
  stream(a, 5);
  a.say(wire::Unsaved{a.saves.back().sequence, wire::UnsavedReason::kNoQuorum});
  wait();
  EXPECT_THAT(notes, ElementsAre("interrupted", "rewound"));
  a.admit();
  stream(a, 1);
  EXPECT_EQ(shown.back(), 1);
}

TEST_F(Failures, AnEdgeThatGoesBackTooLittleIsNotFollowed) {
  watch(0, 50);
  a.acknowledges = false;
  a.say(wire::Interrupted{50});
  a.say(wire::Rewound{30});
  wait();
  EXPECT_EQ(a.plays.back().reason, wire::PlayReason::kRecover);
  EXPECT_EQ(a.plays.back().frame, 1);
}

TEST_F(Failures, AResumeDoesNotWaitForAFrameThatADeadEdgeOwes) {
  a.shared = true;
  watch(0, 50);
  a.host.freeze();
  player->pause(now());
  player->resume(now());
  wait(200ms);
  ASSERT_FALSE(b.plays.empty());
  EXPECT_EQ(b.plays.back().frame, 50);
}

TEST_F(Failures, AnExpiredTokenBacksOffAndIsReplaced) {
  watch(0, 10);
  present_token.clear();
  a.host.kill();
  wait(60s);
  EXPECT_GT(dials.size(), 20);
  EXPECT_LT(dials.size(), 80);
  present_token = "renewed";
  wait(4300ms);
  EXPECT_FALSE(b.plays.empty());
}

TEST_F(Failures, AnEdgeThatAdmitsAndDropsStartsNoStorm) {
  watch(0, 10);
  b.host.kill();
  for (std::size_t answered = 0; now() < shown_at.front() + 30s; wait()) {
    if (std::exchange(answered, a.plays.size()) == a.plays.size()) continue;
    a.admit();
    a.send_frames(1);
    a.host.close(a.link);
  }
  EXPECT_GT(a.plays.size(), 5);
  EXPECT_LT(a.plays.size(), 25);
}

TEST_F(Failures, AnEdgeThatDropsALinkForSavingStartsNoStorm) {
  watch(0, 10);
  b.host.kill();
  a.acknowledges = false;
  player->stop(now());
  a.host.close(a.link);
  for (std::size_t answered = 1; now() < shown_at.front() + 25s; wait()) {
    if (std::exchange(answered, a.plays.size()) == a.plays.size()) continue;
    a.admit();
    a.host.close(a.link);
  }
  EXPECT_GT(a.plays.size(), 5);
  EXPECT_LT(a.plays.size(), 25);
}

TEST_F(Failures, ASeekThatIsAdmittedAndGetsNoFrameIsAskedElsewhereInTime) {
  watch(0, 10);
  player->seek(now(), 5000);
  wait();
  a.admit();
  a.host.freeze();
  wait(200ms);
  ASSERT_FALSE(b.plays.empty());
  EXPECT_EQ(b.plays.back().reason, wire::PlayReason::kSeek);
  EXPECT_TRUE(b.plays.back().after_failure);
  b.admit();
  stream(b, 1);
  EXPECT_EQ(shown.back(), 5000);
}

TEST_F(Failures, AResumeDuringARecoveryAsksAsAVictim) {
  a.shared = true;
  watch(0, 10);
  player->pause(now());
  a.say(wire::Interrupted{10});
  wait();
  player->resume(now());
  wait();
  EXPECT_TRUE(a.plays.back().after_failure);
}

TEST_F(Failures, AVictimWhoseBandHasNoEdgeLeftAsksAnotherBands) {
  bands = {{0, {"a", "dead"}}, {5000, {"b", "a"}}};
  watch(0, 10);
  a.host.kill();
  wait(20ms);
  ASSERT_FALSE(b.plays.empty());
  EXPECT_EQ(b.plays.back().reason, wire::PlayReason::kRecover);
}

TEST_F(Failures, AnEdgeThatStayedSilentThroughOneRoundIsAskedLastInTheNext) {
  a.host.freeze();
  make_player();
  player->play(now(), 7, 0);
  wait(200ms);
  b.refuse(wire::RefusalReason::kEdgeFull);
  wait(300ms);
  player->seek(now(), 100);
  wait();
  EXPECT_EQ(b.plays.back().frame, 100);
}

TEST_F(Failures, APausedPlaceIsSavedWhileItsResumeKeepsBeingRefused) {
  watch(0, 10);
  a.host.freeze();
  player->pause(now());
  wait(100ms);
  player->resume(now());
  wait(200ms);
  for (std::size_t answered = 0; now() < shown_at.back() + 5s; wait()) {
    if (std::exchange(answered, b.plays.size()) == b.plays.size()) continue;
    b.plays.back().feed ? b.refuse(wire::RefusalReason::kNoSlot) : b.admit();
  }
  ASSERT_FALSE(b.saves.empty());
  EXPECT_EQ(b.saves.back().position, 10);
}

TEST_F(Failures, AViewerWhoWaitedWithLittleVideoSavesBeforeGoingOn) {
  watch(0, 300);
  player->skip(now(), -250);
  wait();
  ASSERT_GT(a.plays.back().patience, 0s);
  a.admit();
  for (int beat = 0; beat < 22; ++beat) {
    a.say(wire::Beat{});
    wait(300ms);
  }
  a.host.kill();
  wait();
  EXPECT_EQ(b.plays.back().reason, wire::PlayReason::kRecover);
  EXPECT_TRUE(b.plays.back().save);
}

TEST_F(Failures, RefusalsBeforeAStartDoNotDelayARecoveryAfterIt) {
  make_player();
  player->play(now(), 7, 0);
  for (std::size_t refusals = 0; refusals < 6; ++refusals) {
    while (a.plays.size() == refusals) wait();
    a.refuse(wire::RefusalReason::kNoSlot);
  }
  while (a.plays.size() == 6) wait();
  a.admit();
  stream(a, 2);
  a.host.kill();
  wait();
  ASSERT_FALSE(b.plays.empty());
  EXPECT_EQ(b.plays.back().reason, wire::PlayReason::kRecover);
}

TEST_F(Failures, AFirstSaveGetsLongerThanALaterOneBeforeItsEdgeIsGivenUp) {
  a.acknowledges = false;
  watch(0, 100);
  EXPECT_THAT(notes, IsEmpty());
  a.acknowledge();
  stream(a, 100);
  EXPECT_THAT(notes, ElementsAre("silent"));
}

TEST_F(Failures, ASecondEdgeIsToldHowLittleTimeIsLeft) {
  make_player();
  client.set_distance(40ms);
  player->play(now(), 7, std::nullopt);
  wait(300ms);
  EXPECT_EQ(a.plays.back().within, 300ms);
  EXPECT_LT(b.plays.back().within, 250ms);
}

TEST_F(Failures, ASupersededViewingPlaysOnAndSavesNoMore) {
  watch(0, 10);
  a.say(wire::Unsaved{1, wire::UnsavedReason::kSuperseded});
  stream(a, 300);
  player->stop(now());
  wait();
  EXPECT_EQ(shown, range(0, 310));
  EXPECT_EQ(a.saves.size(), 1);
}

TEST_F(Failures, AStopIsSavedThroughAnotherEdge) {
  watch(0, 10);
  a.host.freeze();
  player->stop(now());
  wait(2600ms);
  ASSERT_EQ(b.plays.size(), 1);
  EXPECT_FALSE(b.plays[0].feed);
  b.admit();
  wait();
  EXPECT_EQ(b.saves.back().position, 10);
  EXPECT_TRUE(player->idle());
}

TEST_F(Failures, AGapInTheFramesNeverReachesTheScreen) {
  watch(0, 10);
  ++a.next;
  stream(a, 1);
  EXPECT_THAT(notes, Contains("out_of_order"));
  EXPECT_EQ(shown, range(0, 10));
  EXPECT_EQ(b.plays.back().frame, 10);
}

TEST_F(Failures, AHandoverJoinsTwoSocketsIntoOneRun) {
  watch(0, 10);
  a.say(wire::Handover{"b", 5, 15, 200ms});
  wait();
  b.admit();
  b.send_frames(1);
  wait();
  ASSERT_EQ(a.halts.size(), 1);
  EXPECT_EQ(a.halts[0].before, 15);
  stream(a, 4);
  a.send_frames(3);
  wait(80ms);
  stream(b, 4);
  EXPECT_EQ(received, range(0, 20));
  EXPECT_THAT(notes, IsEmpty());
  EXPECT_EQ(client.open_links(), 1);
}

TEST_F(Failures, AnOldEdgeThatGoesBackDuringAHandoverIsLeft) {
  watch(0, 10);
  a.say(wire::Handover{"b", 5, 15, 200ms});
  wait();
  b.admit();
  wait();
  a.say(wire::Rewound{1});
  a.next = 1;
  stream(a, 1);
  EXPECT_EQ(received, range(0, 10));
  EXPECT_EQ(b.plays.back().reason, wire::PlayReason::kRecover);
  EXPECT_EQ(b.plays.back().frame, 10);
}

TEST_F(Failures, AHandoverOntoAnotherScheduleIsDropped) {
  watch(0, 10);
  a.say(wire::Handover{"b", 5, 35, 1s});
  wait();
  b.plays.back().due_in -= 200ms;
  b.admit();
  stream(a, 30);
  EXPECT_THAT(a.halts, IsEmpty());
  EXPECT_EQ(received, range(0, 40));
}

TEST_F(Failures, AHandoverAdmittedTooLateIsDropped) {
  watch(0, 10);
  a.say(wire::Handover{"b", 5, 11, 40ms});
  stream(a, 2);
  b.admit();
  stream(a, 8);
  EXPECT_THAT(a.halts, IsEmpty());
  EXPECT_EQ(received, range(0, 20));
  EXPECT_EQ(client.open_links(), 1);
}

}  // namespace
}  // namespace convoy::testing
