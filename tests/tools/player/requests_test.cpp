// Which edge a player asks, and when it asks again.

#include "tools/player/player_fixture.h"

namespace convoy::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class Requests : public PlayerTest {
 protected:
  void make_distant_player() {
    player = std::make_unique<Player>(client, *this, *this, PlayerSettings{.round_trip = 80ms}, 1);
    client.add_actor(*player);
    client.set_distance(40ms);
  }
  // With TLS. Returns once the first edge has the request.
  void play_from_afar() {
    make_distant_player();
    client.use_tls();
    player->play(now(), 7, 0);
    wait(210ms);
  }
};

TEST_F(Requests, ASilentEdgeIsHedgedAndTheLoserClosed) {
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

TEST_F(Requests, AnEdgeThatBeatsButCannotHearIsHedged) {
  watch(0, 10);
  world.cut("client", "a");
  player->seek(now(), 5000);
  stream(a, 5);
  ASSERT_EQ(b.plays.size(), 1);
  EXPECT_EQ(b.plays[0].frame, 5000);
}

TEST_F(Requests, ARefusalIsReportedByItsCause) {
  make_player();
  player->play(now(), 7, 0);
  for (auto* edge : {&a, &b}) {
    wait();
    edge->say(wire::Refused{.request = edge->plays.at(0).request,
                            .reason = wire::RefusalReason::kEdgeFull,
                            .retry = 2s,
                            .cause = wire::Cause::kNoStreamServer});
  }
  wait(1s);
  EXPECT_THAT(notes, ElementsAre("no_stream_server"));
}

TEST_F(Requests, AFullEdgeSendsThePlayerToTheNextAtOnce) {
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

TEST_F(Requests, APlayerThatIsBehindWithItsReadingAsksNoSecondEdge) {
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

TEST_F(Requests, AResumeDoesNotWaitForAFrameThatADeadEdgeOwes) {
  a.shared = true;
  watch(0, 50);
  a.host.freeze();
  player->pause(now());
  player->resume(now());
  wait(200ms);
  ASSERT_FALSE(b.plays.empty());
  EXPECT_EQ(b.plays.back().frame, 50);
}

TEST_F(Requests, AnExpiredTokenBacksOffAndIsReplaced) {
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

TEST_F(Requests, AnEdgeThatAdmitsAndDropsStartsNoStorm) {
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

TEST_F(Requests, AnEdgeThatDropsALinkForSavingStartsNoStorm) {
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

TEST_F(Requests, ASeekThatIsAdmittedAndGetsNoFrameIsAskedElsewhereInTime) {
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

TEST_F(Requests, AVictimWhoseBandHasNoEdgeLeftAsksAnotherBands) {
  bands = {{0, {"a", "dead"}}, {5000, {"b", "a"}}};
  watch(0, 10);
  a.host.kill();
  wait(20ms);
  ASSERT_FALSE(b.plays.empty());
  EXPECT_EQ(b.plays.back().reason, wire::PlayReason::kRecover);
}

TEST_F(Requests, AnEdgeThatStayedSilentThroughOneRoundIsAskedLastInTheNext) {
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

TEST_F(Requests, RefusalsBeforeAStartDoNotDelayARecoveryAfterIt) {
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

TEST_F(Requests, ASecondEdgeIsToldHowLittleTimeIsLeft) {
  make_player();
  client.set_distance(40ms);
  player->play(now(), 7, std::nullopt);
  wait(300ms);
  EXPECT_EQ(a.plays.back().within, 300ms);
  EXPECT_LT(b.plays.back().within, 250ms);
}

TEST_F(Requests, ALateRefusalByTheFirstEdgeGivesTheSilentSecondOneNoMoreTime) {
  ScriptedEdge third{world, "c"};
  bands = {{0, {"a", "b", "c"}}};
  watch(0, 10);
  a.say(wire::Detached{wire::DetachReason::kSlowReader});
  wait(750ms);
  ASSERT_EQ(b.plays.size(), 1U);
  a.say(wire::Refused{a.plays.back().request, wire::RefusalReason::kEdgeFull, 200ms});
  wait(150ms);
  EXPECT_EQ(third.plays.size(), 1U);
}

TEST_F(Requests, ADistantViewerWhoseFirstFrameDoesNotComeAsksARivalInTime) {
  play_from_afar();
  a.admit();
  stream(a, 25);
  const std::size_t asked = b.plays.size();
  player->seek(now(), 5000);
  wait(45ms);
  a.admit();
  // The rival's stream and its way back need the rest of the half second.
  wait(405ms);
  EXPECT_EQ(b.plays.size(), asked + 1);
}

TEST_F(Requests, AnOpenConnectionTakesNoHandshakeFromTheEdgesTime) {
  play_from_afar();
  EXPECT_LT(a.plays.back().within, 250ms);
  a.admit();
  stream(a, 25);
  player->seek(now(), 5000);
  wait(45ms);
  EXPECT_EQ(a.plays.back().within, 300ms);
}

TEST_F(Requests, ARivalOnAKeptConnectionIsLeftTimeForItsAnswerToComeBack) {
  make_distant_player();
  a.host.freeze();
  player->play(now(), 7, std::nullopt);
  while (b.plays.empty()) wait();
  b.refuse(wire::RefusalReason::kNoQuorum);
  while (b.plays.size() == 1) wait();
  // It is asked 220 ms after the first edge, and the round trip is 80 ms.
  EXPECT_LE(b.plays.back().within, promise::kStart - 300ms);
}

TEST_F(Requests, ARefusedPlayAsksAgainByANewRoute) {
  bands = {{0, {"a"}}};
  make_player();
  player->play(now(), 7, std::nullopt);
  wait();
  a.refuse(wire::RefusalReason::kNoQuorum);
  wait();
  bands = {{0, {"a", "b"}}};
  a.host.freeze();
  wait(2s);
  EXPECT_EQ(b.plays.size(), 1U);
}

class ALateAdmission : public Requests {
 protected:
  // Edge `a` admits and is cut off at once. Edge `b` needs `work` to answer a request that stands.
  Duration time_to_first_frame(Time acted, Duration work) {
    a.admit();
    wait(100ms);
    const std::size_t withdrawn = b.plays.size() - (b.closed == b.link ? 0 : 1);
    while (b.plays.size() == withdrawn && now() < acted + 1s) wait(1ms);
    EXPECT_EQ(b.plays.size(), withdrawn + 1);
    wait(work);
    b.admit();
    stream(b, 5);
    const auto first = std::ranges::find(shown, 5000) - shown.begin();
    return shown_at.at(first) - acted;
  }
};

// The handshake with the route's owner is nearly over by then.
TEST_F(ALateAdmission, ASeekIsOnTimeIfThePresentEdgeWinsItAndIsCutOff) {
  bands = {{0, {"a", "b"}}, {4000, {"b", "a"}}};
  play_from_afar();
  a.admit();
  stream(a, 25);
  const Time acted = now();
  player->seek(acted, 5000);
  wait(195ms);
  ASSERT_EQ(a.plays.back().frame, 5000U);
  EXPECT_LE(time_to_first_frame(acted, 5ms), promise::kStart);
}

TEST_F(ALateAdmission, AStartIsOnTimeIfASlowEdgeAdmitsItAndIsCutOff) {
  make_distant_player();
  const Time acted = now();
  player->play(acted, 7, 5000);
  wait(160ms);
  EXPECT_LE(time_to_first_frame(acted, 80ms), promise::kStart);
}

}  // namespace
}  // namespace convoy::testing
