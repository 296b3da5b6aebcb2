#include "tools/player/player_fixture.h"
#include "tools/player/saver.h"

namespace convoy::testing {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Failures = PlayerTest;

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
  wait(705ms);
  EXPECT_EQ(b.plays.size(), 1);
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

TEST_F(Failures, AStalledScreenWaitsWhileALaterSaveOfAnEarlierFrameIsOnItsWay) {
  watch(0, 50);
  a.acknowledges = false;
  player->seek(now(), 5000);
  wait();
  a.admit();
  a.say(wire::Interrupted{5003});
  wait();
  const wire::Save place = a.saves.back();
  stream(a, 3);
  ASSERT_LT(a.saves.back().position, place.position);
  a.say(wire::Saved{place.sequence, place.position});
  wait(300ms);
  stream(a, 5);
  EXPECT_EQ(shown.back(), 5002);
  a.acknowledge();
  stream(a, 10);
  EXPECT_GT(shown.back(), 5010);
}

TEST_F(Failures, ASaveThatWaitsBehindALongLeadInCostsNoConnection) {
  watch(0, 124);
  a.acknowledges = false;
  player->seek(now(), 5030);
  wait();
  a.admit();
  player->pause(now());
  player->resume(now());
  wait();
  a.admit();
  for (Frame frame = 5000; frame < 5030; ++frame) {
    a.send({.lead_in = true, .first = frame, .period = 40ms, .payloads = {"x"}});
    wait(100ms);
  }
  EXPECT_NE(a.closed, a.link);
  EXPECT_THAT(b.plays, IsEmpty());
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

// A second save would wait out the store again, which a recovery has no time for.
TEST_F(Failures, AnEdgeThatWakesWithNoQuorumCostsOneWaitForTheStore) {
  watch(0, 50);
  a.acknowledges = false;
  wait(750ms);
  a.send_frames(19);
  stream(a, 25);
  a.say(wire::Unsaved{a.saves.back().sequence, wire::UnsavedReason::kNoQuorum});
  wait();
  EXPECT_THAT(notes, ElementsAre("silent", "rewound"));
  EXPECT_EQ(a.plays.back().frame, 1);
  EXPECT_FALSE(a.plays.back().save);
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

TEST_F(Failures, AnEdgeThatFailedIsAskedLastByTheNextViewingToo) {
  watch(0, 10);
  a.host.close(a.link);
  wait();
  const std::size_t asked = a.plays.size();
  player->play(now(), 7, 500);
  wait();
  EXPECT_EQ(a.plays.size(), asked);
  EXPECT_EQ(b.plays.back().frame, 500);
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

TEST_F(Failures, AnEdgeThatLeavesASaveUnansweredIsGivenUp) {
  a.acknowledges = false;
  watch(0, 50);
  EXPECT_THAT(notes, IsEmpty());
  stream(a, 50);
  EXPECT_THAT(notes, ElementsAre("silent"));
}

TEST_F(Failures, OnlyAPlayerThatIsPlayingTakesUpATicket) {
  a.acknowledges = false;
  watch(0, 10);
  EXPECT_TRUE(a.saves.back().claim);
  a.say(wire::Ticket{a.saves.back().sequence, 8});
  wait();
  EXPECT_EQ(a.saves.back().epoch, 8);
  player->pause(now());
  wait();
  a.say(wire::Ticket{a.saves.back().sequence, 12});
  wait();
  EXPECT_EQ(a.saves.size(), 4);
  EXPECT_EQ(a.saves.back().epoch, 8);
  EXPECT_FALSE(a.saves.back().claim);
}

TEST_F(Failures, TheLastSaveIsAwaitedAndAClaimIsNot) {
  watch(0, 10);
  a.acknowledges = false;
  player->pause(now());
  wait();
  EXPECT_FALSE(a.saves.back().awaited);
  a.say(wire::Unsaved{.sequence = a.saves.back().sequence,
                      .reason = wire::UnsavedReason::kSuperseded,
                      .kept = true});
  wait();
  player->resume(now());
  wait();
  a.admit();
  stream(a, 5);
  EXPECT_TRUE(a.saves.back().claim);
  EXPECT_FALSE(a.saves.back().awaited);
  a.acknowledge();
  a.acknowledges = true;
  stream(a, 130);
  EXPECT_FALSE(a.saves.back().awaited);
  player->stop(now());
  wait();
  EXPECT_TRUE(a.saves.back().awaited);
}

TEST_F(Failures, SavesNameThePlaceThatTheyContinueAndTheirPressUntilOneIsStored) {
  a.acknowledges = false;
  a.saved_position = 100;
  make_player();
  player->play(now(), 7, std::nullopt);
  wait();
  a.admit();
  stream(a, 25);
  player->pause(now());
  wait();
  EXPECT_FALSE(a.saves.back().claim);
  EXPECT_EQ(a.saves.back().from, 100);
  EXPECT_GE(a.saves.back().pressed_ago, 1s);
  a.say(wire::Saved{a.saves.back().sequence, a.saves.back().position, 7});
  wait();
  player->seek(now(), 110);
  wait();
  EXPECT_EQ(a.saves.back().position, 110);
  EXPECT_EQ(a.saves.back().from, std::nullopt);
  EXPECT_EQ(a.saves.back().pressed_ago, std::nullopt);
}

TEST_F(Failures, APressIsDatedHoweverOldItIs) {
  struct : LinkHandler {
    void on_message(Time, LinkId, Encoding, std::string_view) override {}
    void on_close(Time, LinkId) override {}
  } links;
  player::Context context{client, links, *this, *this, {}, Random(1)};
  player::Saver saver(context, 7);
  saver.press(now());
  EXPECT_EQ(saver.take(now() + 25h).pressed_ago, 25h);
}

TEST_F(Failures, ASupersededViewingWhosePlaceIsKeptSavesOnWithNoClaim) {
  a.acknowledges = false;
  watch(0, 10);
  a.say(wire::Unsaved{1, wire::UnsavedReason::kSuperseded, 900, /*kept=*/true, 41});
  a.acknowledges = true;
  stream(a, 130);
  ASSERT_EQ(a.saves.size(), 2);
  EXPECT_FALSE(a.saves.back().claim);
  EXPECT_EQ(a.saves.back().epoch, 41);
}

TEST_F(Failures, ASupersededViewingClaimsAgainWhenPlayIsPressed) {
  a.shared = true;
  watch(0, 10);
  a.say(wire::Unsaved{1, wire::UnsavedReason::kSuperseded});
  stream(a, 100);
  player->pause(now());
  stream(a, 100);
  player->resume(now());
  stream(a, 10);
  EXPECT_EQ(a.saves.size(), 2);
  EXPECT_TRUE(a.saves.back().claim);
}

TEST_F(Failures, AnErasedViewingPlaysOnAndSavesNoMore) {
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

TEST_F(Failures, ASlowHandshakeDoesNotShiftAHandoversSchedule) {
  watch(0, 10);
  b.host.freeze();
  a.say(wire::Handover{"b", 5, 47, 1500ms});
  stream(a, 15);
  b.host.wake();
  wait();
  b.admit();
  wait();
  ASSERT_EQ(a.halts.size(), 1);
  EXPECT_EQ(a.halts[0].before, 47);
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
