#include "tools/check/scripted_viewer.h"

namespace convoy::check {
namespace {

class Failure : public ScriptedViewer {
 protected:
  void SetUp() override {
    play(0);
    flow(22s);
    server.at = edge.at = elapsed();
  }

  void interrupt(Duration gap, bool saved_first = true) {
    events.on_feed_lost(now + 100ms, "interrupted");
    now += gap;
    if (saved_first) save();
    events.on_served_by(now, "edge:1", "stream-2");
    deliver();
  }

  Fault server{.kind = "kill", .role = "stream", .node = "stream-1"};
  Fault edge{.kind = "freeze", .role = "edge", .node = "edge-1", .address = "edge:1"};
  const std::vector<Address> shard{"a", "b", "c"};
  const Fault replica{.kind = "kill", .role = "store", .node = "store-1", .shard = shard};
  const Fault second_replica{.kind = "kill", .role = "store", .node = "store-2", .shard = shard};
};

TEST_F(ScriptedViewer, AListedStudentsFramesAndStartsAreCountedByZone) {
  rules.own_edges = {"edge:1"};
  play(0);
  flow(1s);
  events.on_served_by(now, "edge:2", "stream-1");
  flow(2s);
  EXPECT_EQ(findings.listed_frames.all.sum(0s, 1min), 76);
  EXPECT_EQ(findings.listed_frames.own.sum(0s, 1min), 26);
  for (const char* edge : {"edge:1", "edge:2", "edge:2"}) {
    events.on_seek(now, 500);
    events.on_asked(now, edge);
    events.on_answered(now, edge, now, 0s);
    admit(500, false, edge);
    show_first_frame();
  }
  EXPECT_EQ(findings.listed_starts.all.sum(0s, 1min), 3);
  EXPECT_EQ(findings.listed_starts.own.sum(0s, 1min), 1);
}

TEST_F(Failure, OfTheServingNodeBreaksTheRun) {
  interrupt(1500ms);
  flow(15s);
  const Verdict result = verdict({server});
  EXPECT_EQ(result.violations.total(), 0);
  EXPECT_EQ(result.excused[Promise::kRate], 2);
  EXPECT_EQ(result.victims, 1);
  EXPECT_EQ(result.recovery.max, 1500ms);
}

TEST_F(Failure, OfAZoneTellsItsOwnViewersFromThoseOfOtherEdges) {
  interrupt(1500ms);
  flow(15s);
  const Fault other_edge{.role = "edge", .node = "edge-9", .address = "edge:9", .at = server.at};
  const Aftermath bystander = verdict({server, other_edge}).aftermaths.at(server.at);
  EXPECT_EQ(bystander.victims_on_sound_edges, 1);
  EXPECT_EQ(bystander.longest_freeze, 1500ms);
  EXPECT_EQ(bystander.saved_again, 0s);
  EXPECT_EQ(verdict({server, edge}).aftermaths.at(server.at).victims_on_sound_edges, 0);
}

TEST_F(Failure, OfManyNodesAtOnceGivesNoMoreTime) {
  interrupt(3100ms);
  flow(15s);
  EXPECT_THAT(violations({server, edge, replica}),
              ElementsAre(broke("resume", "no frame for 3.100 s")));
}

TEST_F(Failure, IsFollowedUntilSavesAreAcknowledgedAgain) {
  acknowledges = false;
  flow(12s);
  acknowledges = true;
  save();
  flow(15s);
  const Fault later{.role = "director", .node = "director-1", .at = elapsed() - 5s};
  const Verdict result = verdict({edge, later});
  EXPECT_EQ(result.aftermaths.at(edge.at).saved_again, 12s);
  EXPECT_EQ(result.aftermaths.at(later.at).saved_again, 0s);
  const Fault over{.role = "director", .node = "director-1", .at = 5s, .until = 10s};
  EXPECT_EQ(verdict({over}).aftermaths.at(5s).saved_again, 0s);
}

TEST_F(Failure, IsNotChargedWithALaterSaveThatIsOnlySlow) {
  const auto saved_again_after_one_of = [this](Duration time) {
    acknowledges = false;
    save();
    const auto [slow, position] = std::pair(sequence, next);
    flow(time);
    events.on_saved(now, slow, position);
    return Duration(findings.breaks_in_saving.max(0s, elapsed()));
  };
  EXPECT_EQ(saved_again_after_one_of(1200ms), 0s);
  EXPECT_GT(findings.slow_saves.max(0s, elapsed()), 0);
  EXPECT_GT(saved_again_after_one_of(3200ms), 0s);
}

TEST_F(Failure, IsNotChargedWithAWaitThatBeganAfterItsEnd) {
  const Fault over{.role = "director", .node = "director-1", .at = 5s, .until = elapsed()};
  acknowledges = false;
  flow(200ms);
  save();
  flow(2s);
  acknowledges = true;
  save();
  flow(15s);
  EXPECT_EQ(verdict({over}).aftermaths.at(5s).saved_again, 0s);
  EXPECT_GT(verdict({over}).aftermaths.at(5s).last_slow_save, over.until - over.at);
}

TEST_F(Failure, ARefusalIsCountedInItsSecond) {
  events.on_seek(now, 9000);
  events.on_refused(now, "full", 1s);
  EXPECT_EQ(findings.refusals_by_time.sum(22s, 23s), 1);
}

TEST_F(Failure, AFreezeCountsAlthoughNoFrameEndsIt) {
  now += 4s;
  EXPECT_EQ(verdict({edge}).aftermaths.at(edge.at).longest_freeze, 4s);
}

TEST_F(Failure, AServersWordExcusesNothing) {
  interrupt(800ms);
  flow(15s);
  EXPECT_EQ(verdict().violations[Promise::kRate], 2);
  EXPECT_EQ(verdict().unexplained_outages, 1);
  EXPECT_GT(verdict().worst_socket_rate, 0.07);
  EXPECT_LT(verdict({server}).worst_socket_rate, 0.001);
  EXPECT_EQ(verdict().victims, 0);
}

TEST_F(Failure, OfAnotherNodeOrAtAnotherTimeExcusesNothing) {
  interrupt(800ms);
  flow(15s);
  const auto broken = [&](const Fault& fault) { return verdict({fault}).violations.total(); };
  EXPECT_EQ(broken(server), 0);
  EXPECT_EQ(broken({.node = "stream-9", .address = "edge:9", .at = server.at}), 2);
  EXPECT_EQ(broken({.node = "stream-1", .at = server.at - 4s}), 2);
  EXPECT_EQ(broken({.node = "stream-1", .at = server.at + 2s}), 2);
}

TEST_F(Failure, DoesNotExcuseWhatFollowsTheRecovery) {
  interrupt(200ms);
  for (int frame = 0; frame < 20; ++frame) deliver();
  flow(15s);
  EXPECT_THAT(violations({server}), ElementsAre(broke("rate", "+6.40%"), broke("rate", "+6.40%"),
                                                broke("rate", "+8.00%"), broke("rate", "+8.00%")));
}

TEST_F(Failure, OfAStreamServerExcusesNoWindowWithTooManyFrames) {
  shows = false;
  for (int frame = 0; frame < 20; ++frame) deliver();
  interrupt(800ms);
  flow(15s);
  EXPECT_THAT(violations({server}), Contains(broke("rate", "+8.0% by count")));
}

TEST_F(Failure, NorDoesTheSilenceAfterItHideOne) {
  shows = false;
  for (int frame = 0; frame < 20; ++frame) deliver();
  interrupt(1500ms);
  EXPECT_THAT(violations({server}), Contains(broke("rate", "+8.0% by count")));
}

TEST_F(Failure, HeldFramesAreNoRecovery) {
  events.on_feed_lost(now, "interrupted");
  flow(520ms);
  now += 2600ms;
  save();
  events.on_served_by(now, "edge:1", "stream-2");
  flow(1s);
  EXPECT_THAT(violations({server}), ElementsAre(broke("resume", "no frame for 3.160 s")));
}

TEST_F(Failure, AnUnnoticedFailoverStillNeedsThePlaceAcknowledged) {
  events.on_feed_lost(now, "interrupted");
  flow(200ms);
  events.on_served_by(now, "edge:1", "stream-2");
  flow(1s);
  EXPECT_THAT(violations({server}), ElementsAre(broke("resume", "went on from frame 551")));
}

TEST_F(Failure, ADoubtedEdgeThatSpeaksAgainIsJudgedOnTheScreen) {
  events.on_feed_lost(now + 740ms, "silent");
  now += 780ms;
  deliver();
  EXPECT_THAT(violations({edge}), ElementsAre(broke("resume", "went on from frame 551")));
}

TEST_F(Failure, ItsBacklogBelongsToTheFailureAndWhatFollowsDoesNot) {
  events.on_feed_lost(now + 740ms, "silent");
  now += 780ms;
  save();
  for (int frame = 0; frame < 19; ++frame) deliver();
  flow(200ms);
  for (int frame = 0; frame < 13; ++frame) deliver();
  flow(15s);
  EXPECT_THAT(violations({edge}), Contains(broke("rate", "by count")));
}

TEST_F(Failure, TwoStallsInARowEachNeedTheirOwn) {
  now += 600ms;
  flow(10s);
  const Fault again{.address = "edge:1", .at = elapsed()};
  now += 600ms;
  flow(15s);
  EXPECT_THAT(violations({edge, again}), IsEmpty());
  EXPECT_THAT(violations({edge}), Contains(broke("rate", "from nominal")));
  EXPECT_THAT(violations({again}), Contains(broke("rate", "from nominal")));
}

TEST_F(Failure, OfTheEdgeAsItSentTheRecoverysFirstFrameExcusesAShortStall) {
  interrupt(50ms);
  edge.at = elapsed() - 50ms;
  now += 600ms;
  flow(15s);
  EXPECT_THAT(violations({server, edge}), IsEmpty());
  EXPECT_THAT(violations({server}), Contains(broke("rate", "from nominal")));
  edge.at -= 200ms;
  EXPECT_THAT(violations({server, edge}), Contains(broke("rate", "from nominal")));
}

TEST_F(Failure, MayComeWhileTheLastRecoverysFramesAreInFlight) {
  interrupt(200ms);
  edge.at = elapsed() - 20ms;
  events.on_feed_lost(now + 700ms, "silent");
  now += 800ms;
  save();
  admit(next, true, "edge:2");
  flow(15s);
  EXPECT_THAT(violations({server, edge}), IsEmpty());
  EXPECT_THAT(violations({{.node = "stream-1", .at = server.at - 900ms}}),
              Contains(broke("rate", "")));
}

TEST_F(Failure, ThatHeldUpARecoveryExcusesNothingByItsEnd) {
  interrupt(1500ms);
  const Duration arrived = elapsed();
  events.on_feed_lost(now + 700ms, "silent");
  now += 800ms;
  save();
  admit(next, true, "edge:2");
  flow(15s);
  for (const char* kind : {"cut", "freeze", "kill"}) {
    const Fault brief{.kind = kind, .address = "edge:1", .at = arrived - 1200ms, .until = arrived};
    EXPECT_GT(verdict({server, brief}).violations[Promise::kRate], 0) << kind;
  }
}

TEST_F(Failure, DoesNotExcuseASkippedFrame) {
  ++next;
  interrupt(200ms);
  EXPECT_EQ(verdict({server}).violations[Promise::kOrder], 2);
}

TEST_F(Failure, RecoveryMustTakeAtMostThreeSeconds) {
  events.on_feed_lost(now + 700ms, "silent");
  now += 3100ms;
  save();
  admit(next, true, "edge:2");
  flow(1s);
  EXPECT_THAT(violations({edge}), ElementsAre(broke("resume", "no frame for 3.140 s")));
}

TEST_F(Failure, AVictimWhoNeverRecoversIsCaught) {
  now += 1min;
  EXPECT_THAT(violations({edge}), ElementsAre(broke("resume", "no frame for 60.000 s")));
}

TEST_F(Failure, AVictimWhoTurnsToABufferThatRunsOutMustStillGoOnInTime) {
  events.on_feed_lost(now, "closed");
  events.on_seek(now, next -= 50);
  events.on_feed_halted(now);
  admit(next + 50, false, "edge:2");
  next -= 50;
  events.on_absorbed(now);
  receives = false;
  show_first_frame();
  flow(1960ms);
  now += 8s;
  receives = true;
  deliver();
  EXPECT_THAT(violations({edge}), ElementsAre(broke("resume", "no frame for 9.960 s")));
}

TEST_F(Failure, ThePlaceMustBeAcknowledgedBeforeTheViewerGoesOn) {
  interrupt(300ms, false);
  EXPECT_THAT(violations({server}),
              ElementsAre(broke("resume",
                                "from frame 551 after a failure, with the acknowledged "
                                "position 501")));
}

TEST_F(Failure, AnEdgesWordThatThereIsNoQuorumExcusesNothing) {
  shows = false;
  deliver();
  events.on_feed_lost(now, "interrupted");
  events.on_unsaved(now, 99, /*superseded=*/false);
  events.on_served_by(now, "edge:1", "stream-2");
  deliver();
  EXPECT_THAT(violations({server}), ElementsAre(broke("resume", "went on from frame")));
  EXPECT_THAT(violations({server, replica, second_replica}), IsEmpty());
}

TEST_F(Failure, APlayerMayHoldTheScreenUntilItsPlaceIsAcknowledged) {
  shows = false;
  interrupt(300ms, false);
  now += 10ms;
  save(next - 1);
  events.on_shown(now, next - 1, payload_of(next - 1));
  EXPECT_THAT(violations({server}), IsEmpty());
  EXPECT_EQ(verdict({server}).recovery.max, 310ms);
}

TEST_F(Failure, ARewindNeedsAFailureAndNoQuorumAndMayNotPassTheAcknowledgedPosition) {
  events.on_feed_lost(now, "interrupted");
  now += 400ms;
  events.on_rewound(now, next = 501);
  flow(1s);
  const auto broken = [&](const std::vector<Fault>& faults) {
    return judge(findings, faults).violations;
  };
  EXPECT_EQ(broken({server, replica, second_replica}).total(), 0);
  EXPECT_EQ(broken({server, replica})[Promise::kOrder], 1);
  EXPECT_EQ(broken({replica, second_replica})[Promise::kOrder], 1);
  events.on_feed_lost(now, "interrupted");
  events.on_rewound(now, next = 502);
  EXPECT_THAT(violations({server}), Contains(broke("resume", "past the acknowledged position")));
}

TEST_F(Failure, ALateRewindIsALateRecoveryAndNoWrongFrame) {
  events.on_feed_lost(now + 100ms, "interrupted");
  events.on_feed_halted(now + 200ms);
  now += 4500ms;
  events.on_rewound(now, next = 480);
  events.on_feed_started(now, next, kNormalSpeed, 90'000, /*recovery=*/true);
  events.on_served_by(now, "edge:1", "stream-2");
  deliver();
  const auto broken = [&](const std::vector<Fault>& faults) {
    return judge(findings, faults).violations;
  };
  EXPECT_THAT(violations({server, replica, second_replica}),
              ElementsAre(broke("resume", "no frame for 4.5")));
  EXPECT_EQ(broken({server, replica})[Promise::kOrder], 1);
  EXPECT_EQ(broken({replica, second_replica})[Promise::kOrder], 1);
}

TEST_F(Failure, ASaveOfTheRewoundPlaceCountsAndTheNextIsStillOwed) {
  events.on_feed_lost(now, "interrupted");
  events.on_rewound(now, next = 480);
  save();
  saves = false;
  flow(5s);
  EXPECT_EQ(judge(findings, {{server, replica, second_replica}}).violations.total(), 0);
  flow(1s);
  EXPECT_THAT(violations({server, replica, second_replica}),
              ElementsAre(broke("resume", "without a save")));
}

TEST_F(Failure, ARefusedSeekAfterARewindGoesOnFromTheRewoundFrame) {
  events.on_feed_lost(now, "interrupted");
  events.on_rewound(now, next = 480);
  events.on_seek(now, 9000);
  events.on_refused(now, "no_slot", 1s);
  flow(1s);
  EXPECT_THAT(violations({server, replica, second_replica}), IsEmpty());
}

TEST_F(Failure, DoesNotExcuseALateStart) {
  seek(9000, 900ms);
  EXPECT_THAT(violations({edge}), Contains(broke("start", "a seek got its first frame")));
}

}  // namespace
}  // namespace convoy::check
