#include "roles/edge/bench.h"

namespace convoy::testing {
namespace {

class Failure : public EdgeBench {
 protected:
  void merge_viewers(int count) {
    start();
    for (int i = 0; i < count; ++i) play(1000 + i % 3);
    world.run_for(30s);
    ASSERT_EQ(streams_served(), 1U);
  }
  Client& recover(Frame frame, StreamId stream) {
    return connect({.lecture = 7,
                    .frame = frame,
                    .reason = wire::PlayReason::kRecover,
                    .viewing = 5,
                    .stream = stream,
                    .save = wire::Save{.sequence = 1, .position = frame, .played = 100},
                    .acknowledged = frame - 100});
  }
};

TEST_F(Failure, AKilledServerIsReplacedBeforeTheHeldFramesRunOut) {
  merge_viewers(20);
  server_of(clients.front()).kill();
  world.run_for(20s);
  for (const Client& client : clients) {
    EXPECT_EQ(client.told<wire::Saved>().at(0).position,
              client.told<wire::Interrupted>().at(0).frame);
    EXPECT_TRUE(client.in_order());
    EXPECT_LE(client.longest_gap(), 205ms);
    EXPECT_LE(client.fullest_window(), 262);
    EXPECT_GT(client.frames.back().at, world.now() - 300ms);
  }
  EXPECT_EQ(edge->stats().streams, 1U);
}

// A merge may leave a viewer waiting for a few frames, like one who has video in hand.
class FailureInAMerge : public Failure, public ::testing::WithParamInterface<Frame> {};

TEST_P(FailureInAMerge, InterruptsOneWhoCameWithPatience) {
  start();
  for (const Frame first : {1000 + GetParam(), Frame{1025}}) {
    play(first);
    world.run_for(100ms);
    connect({.lecture = 7, .frame = first + 6, .patience = 10min});
    world.run_for(900ms);
  }
  while (edge->stats().merges == 0 && clients.front().next() < 3000) world.run_for(1ms);
  ASSERT_EQ(edge->stats().merges, 1U);
  world.run_for(3ms);
  server_of(clients.front()).kill();
  world.run_for(3s);
  for (const Client& client : clients) EXPECT_GT(client.frames.back().at, world.now() - 1s);
  for (const Client& client : clients) EXPECT_EQ(client.told<wire::Interrupted>().size(), 1U);
}

INSTANTIATE_TEST_SUITE_P(FramesApart, FailureInAMerge, ::testing::Range<Frame>(10, 20));

TEST_F(Failure, AFrozenServerCostsUnderASecondEvenWithASilentCompanion) {
  merge_viewers(20);
  clients.back().answers_interruptions = false;
  Host& frozen = server_of(clients.front());
  frozen.freeze();
  world.run_for(5s);
  frozen.wake();
  world.run_for(5s);
  const Client& silent = clients.back();
  EXPECT_EQ(silent.next(), silent.told<wire::Interrupted>().at(0).frame);
  EXPECT_EQ(silent.told<wire::Detached>().at(0).reason, wire::DetachReason::kSlowReader);
  for (const Client& client : clients) {
    if (&client == &silent) continue;
    EXPECT_TRUE(client.in_order());
    EXPECT_LT(client.longest_gap(), 1s);
    EXPECT_GT(client.frames.back().at, world.now() - 300ms);
  }
  EXPECT_EQ(streams_served(), 1U);
}

TEST_F(Failure, ASupersededViewerOwesNoAnswerAndGoesOn) {
  start();
  Client& laptop = play(0, "ana");
  world.run_for(100ms);
  laptop.save(2);
  world.run_for(100ms);
  Client& phone = play(5000, "ana");
  world.run_for(100ms);
  phone.send(wire::Save{.sequence = 1, .position = 5002, .claim = true});
  world.run_for(100ms);
  laptop.save(10);
  world.run_for(1s);
  ASSERT_EQ(laptop.told<wire::Unsaved>().at(0).reason, wire::UnsavedReason::kSuperseded);
  laptop.answers_interruptions = false;
  server_of(laptop).kill();
  world.run_for(2s);
  EXPECT_TRUE(laptop.told<wire::Detached>().empty());
  EXPECT_LE(laptop.longest_gap(), 205ms);
  EXPECT_GT(laptop.frames.back().at, world.now() - 300ms);
}

TEST_F(Failure, ARecoveredStreamGoesOnBatching) {
  merge_viewers(20);
  server_of(clients.front()).kill();
  world.run_for(500ms);
  const EdgeStats before = edge->stats();
  world.run_for(4s);
  const EdgeStats after = edge->stats();
  EXPECT_GT(after.frames_sent - before.frames_sent,
            4 * (after.messages_sent - before.messages_sent));
}

TEST_F(Failure, FramesWaitForTheAcknowledgement) {
  merge_viewers(1);
  Client& client = clients.front();
  client.save(1);
  world.run_for(100ms);
  const Duration held =
      stream_link::kLead + stream_link::kMostTicksInRun * stream_link::kTick - 20ms;
  store.latency = held + 100ms;
  server_of(client).kill();
  world.run_for(held);
  EXPECT_EQ(client.told<wire::Saved>().size(), 1U);
  EXPECT_EQ(client.next(), client.told<wire::Interrupted>().at(0).frame);
  world.run_for(300ms);
  EXPECT_GT(client.next(), client.told<wire::Saved>().at(1).position);
}

TEST_F(Failure, WithNoSlotAnywhereVictimsAreToldAndGivenOneTimeToRetry) {
  directory.reserve = 0;
  start(2, /*slots=*/1);
  const Client& one = play(0);
  const Client& other = play(0);
  world.run_for(1s);
  play(50'000);
  world.run_for(4s);
  server_of(one).kill();
  world.run_for(2s);
  EXPECT_EQ(one.told<wire::Detached>().at(0).reason, wire::DetachReason::kNoSlot);
  EXPECT_EQ(one.told<wire::Detached>().at(0).retry, other.told<wire::Detached>().at(0).retry);
}

TEST_F(Failure, AnEdgeThatReachesNoServerSendsItsViewersElsewhere) {
  start();
  Client& watching = play(0);
  world.run_for(1s);
  for (auto& [name, server] : servers) world.cut(name, edge_host.address());
  world.run_for(400ms);
  watching.send(wire::Beat{});
  world.run_for(stream_link::kServerSilence - 200ms);
  const Client& late = play(0);
  world.run_for(10ms);
  EXPECT_EQ(watching.told<wire::Detached>().at(0).reason, wire::DetachReason::kEdgeStalled);
  EXPECT_EQ(late.told<wire::Refused>().at(0).reason, wire::RefusalReason::kEdgeFull);
}

TEST_F(Failure, AnEdgeThatReachesOnlyFullServersDoesNotSpeakForTheOthers) {
  start(3, 10);
  for (Frame i = 0; i < 18; ++i) play(i * 4000);
  world.run_for(1s);
  for (const char* name : {"stream1", "stream2"}) world.cut(name, edge_host.address());
  world.run_for(5s);
  int detached = 0;
  for (const Client& client : clients) {
    for (const wire::Detached& word : client.told<wire::Detached>()) {
      ++detached;
      EXPECT_LE(word.retry, 2 * promise::kVictimRetry);
    }
  }
  EXPECT_EQ(detached, 8);
  const Client& late = play(89'000);
  world.run_for(400ms);
  EXPECT_EQ(late.told<wire::Refused>().at(0).reason, wire::RefusalReason::kEdgeFull);
  EXPECT_FALSE(late.told<wire::Refused>()[0].everywhere);
}

TEST_F(Failure, ASaveThatCrossesInterruptedIsNoAnswerToIt) {
  start();
  Client& client = play(0);
  client.answers_interruptions = false;
  world.run_for(1s);
  server_of(client).kill();
  world.run_for(5ms);
  client.save(2);
  world.run_for(1s);
  EXPECT_LE(client.next(), client.told<wire::Interrupted>().at(0).frame) << "it is detached first";
  EXPECT_EQ(client.told<wire::Detached>().at(0).reason, wire::DetachReason::kSlowReader);
}

TEST_F(Failure, APlayGoesRoundAServerThatSpeaksButCannotHear) {
  start();
  world.cut(edge_host.address(), "stream0");
  const Client& client = play(0);
  world.run_for(200ms);
  EXPECT_FALSE(client.frames.empty());
  EXPECT_EQ(client.told<wire::Source>().at(0).server, "stream1");
}

TEST_F(Failure, HeldFramesLeaveOnScheduleAndTheFirstMissingOneWaits) {
  start();
  store.latency = 900ms;
  const Client& client = play(0);
  world.run_for(1s);
  server_of(client).kill();
  world.run_for(850ms);
  EXPECT_EQ(client.next(), client.told<wire::Interrupted>().at(0).frame);
  EXPECT_NEAR(to_seconds(client.frames.back().at - client.frames.front().at), 1.4, 0.1);
}

TEST_F(Failure, ABrakeOutlastsTheLossOfAServer) {
  start();
  Client& client = connect({.request = 1, .lecture = 7, .frame = 0, .reports = true});
  world.run_for(1s);
  const Time until = world.now() + 4500ms;
  client.send(wire::Late{.hold = {130}, .hold_for = {4500ms}});
  world.run_for(1s);
  server_of(client).kill();
  world.run_for(5s);
  EXPECT_GE(client.frames.at(130).at, until);
}

TEST_F(Failure, AViewerWhoHaltsWithinTheHeldFramesIsNotInterrupted) {
  start();
  Client& client = play(0);
  world.run_for(1s);
  const Frame boundary = client.next() + 6;
  client.send(wire::Halt{boundary});
  world.run_for(5ms);
  server_of(client).kill();
  world.run_for(1s);
  EXPECT_TRUE(client.told<wire::Interrupted>().empty());
  EXPECT_EQ(client.next(), boundary);
}

TEST_F(Failure, CompanionsFromADeadEdgeShareOneStreamFromTheirOwnFrames) {
  start();
  for (Frame i = 0; i < 50; ++i) {
    recover(5000 + (i + 3) % 6, 42);
    world.run_for(10ms);
  }
  world.run_for(1s);
  EXPECT_EQ(servers.at("stream0").stats().opened + servers.at("stream1").stats().opened, 1U);
  for (const Client& client : clients) {
    EXPECT_EQ(client.frames.at(0).frame, client.told<wire::Saved>().at(0).position);
    EXPECT_TRUE(client.in_order());
  }
}

TEST_F(Failure, AStragglerWhoComesFirstNeitherDelaysNorScattersTheCompanions) {
  start();
  recover(4960, 42);
  for (int i = 0; i < 20; ++i) recover(5000, 42);
  world.run_for(400ms);
  for (const Client& client : clients) EXPECT_FALSE(client.frames.empty());
  EXPECT_EQ(streams_served(), 2U);
}

TEST_F(Failure, WithNoQuorumStalledCompanionsGoBackTogether) {
  start();
  store.quorum = false;
  recover(5000, 42);
  recover(5003, 42);
  world.run_for(2s);
  for (const Client& client : clients) {
    EXPECT_EQ(client.told<wire::Rewound>().at(0).frame, 4900U);
    EXPECT_EQ(client.frames.at(0).frame, 4900U);
  }
  EXPECT_EQ(streams_served(), 1U);
}

// As the players of 0.4.0 come back when they were let go, and those of 0.5.0 after their own
// outage.
TEST_F(Failure, KnownBugAPlayerThatNamesNoEdgeIsTakenForAVictim) {
  start();
  store.quorum = false;
  const Client& client = recover(5000, 42);
  world.run_for(2s);
  EXPECT_EQ(client.told<wire::Rewound>().size(), 1U);
  EXPECT_EQ(client.frames.at(0).frame, 4900U) << "mended: this should now expect 5000";
  EXPECT_TRUE(client.in_order());
}

TEST_F(Failure, AnEdgeThatHasJustBeenCutOffDoesNotBlameTheStore) {
  start();
  connect({.lecture = 7, .frame = 0, .feed = false});
  for (const auto& [name, server] : servers) world.cut(name, "*");
  world.run_for(3s);
  for (const auto& [name, server] : servers) world.heal(name, "*");
  world.run_for(300ms);
  store.quorum = false;
  store.gives_up_after = promise::kLongestAnswer;
  const Client& client = recover(5000, 42);
  world.run_for(500ms);
  EXPECT_EQ(client.told<wire::Ticket>().size(), 1U);
  EXPECT_TRUE(client.told<wire::Rewound>().empty());
}

struct Witnessed : FakeDirectory {
  std::optional<Address> spare_edge(std::uint64_t) const override { return "other"; }
  bool outage_confirmed(Time) const override { return confirmed; }
  std::optional<wire::EdgeHealth> health_of(Time, const Address&, Time) const override {
    return verdict;
  }

  bool confirmed = false;
  std::optional<wire::EdgeHealth> verdict;
};

class AmongOtherEdges : public Failure {
 protected:
  void SetUp() override {
    add_server("stream", library, 100);
    others.servers = directory.servers;
    edge.emplace(edge_host, store, others, library, EdgeSettings{.sign = sign}, 1);
    edge_host.listen_for_viewers(*edge);
    edge_host.add_actor(*edge);
    world.run_for(100ms);
    store.quorum = false;
    store.gives_up_after = promise::kLongestAnswer;
  }
  void TearDown() override { edge.reset(); }

  Witnessed others;
};

TEST_F(AmongOtherEdges, OneThatWasCutOffBlamesTheStoreOnlyIfASoundOneDoes) {
  connect({.lecture = 7, .frame = 0, .feed = false});
  for (const bool confirmed : {false, true}) {
    others.confirmed = confirmed;
    world.cut("stream", "*");
    world.run_for(3s);
    world.heal("stream", "*");
    world.run_for(300ms);
    const Client& client = recover(5000, 42);
    world.run_for(500ms);
    EXPECT_EQ(client.told<wire::Ticket>().size(), confirmed ? 0U : 1U);
    EXPECT_EQ(client.told<wire::Rewound>().size(), confirmed ? 1U : 0U);
  }
}

TEST_F(AmongOtherEdges, AFailedSaveIsTriedAgainUntilThereIsAVerdict) {
  wire::Play play{.lecture = 7, .frame = 5000, .reason = wire::PlayReason::kRecover, .viewing = 5};
  play.save = wire::Save{1, 5000};
  play.acknowledged = 4900;
  play.silent = "other";
  others.confirmed = true;
  const Client& client = connect(play);
  world.run_for(700ms);
  EXPECT_TRUE(client.told<wire::Unsaved>().empty() && client.frames.empty());
  others.verdict = wire::EdgeHealth::kFailed;
  world.run_for(400ms);
  EXPECT_EQ(client.told<wire::Unsaved>().at(0).silent, wire::EdgeHealth::kFailed);
  EXPECT_EQ(client.told<wire::Rewound>().at(0).frame, 4900U);
}

// The window that began with frame 4750 is full after twelve more frames, whichever they are.
TEST_F(Failure, ARewindKeepsTheBrakeThatARecoveryBrought) {
  start();
  store.quorum = false;
  Client& client = recover(5000, 42);
  while (client.told<wire::Admitted>().empty()) world.run_for(1ms);
  const Time full_until = world.now() + 1900ms;
  client.send(wire::Late{.hold = {5012}, .hold_for = {1900ms}});
  world.run_for(3s);
  ASSERT_EQ(client.frames.at(12).frame, 4912U);
  EXPECT_GE(client.frames[12].at, full_until);
}

// A player that is recovering takes `no_quorum` for an outage, and goes back by itself.
TEST_F(Failure, AVictimWhoIsSentToAnEdgeThatCanSaveHearsOfNoLaterFailure) {
  start();
  store.quorum = false;
  directory.others_save = true;
  Client& client = recover(5000, 42);
  world.run_for(500ms);
  client.save(5000);
  world.run_for(3s);
  EXPECT_EQ(client.told<wire::Detached>().at(0).reason, wire::DetachReason::kEdgeStalled);
  EXPECT_TRUE(client.told<wire::Rewound>().empty());
  EXPECT_EQ(edge->stats().unsaved, 2U);
  EXPECT_EQ(client.told<wire::Unsaved>().size(), 1U);
}

TEST_F(Failure, ASaveThatIsMerelySlowRewindsNobody) {
  start();
  store.gives_up_after = 3s;
  store.latency = 1800ms;  // The save outlasts the gathering.
  const Client& client = recover(5000, 42);
  world.run_for(3s);
  EXPECT_TRUE(client.told<wire::Rewound>().empty());
  EXPECT_TRUE(client.frames.empty());
  EXPECT_EQ(client.told<wire::Detached>().size(), 1U);
  EXPECT_EQ(client.told<wire::Saved>().at(0).position, 5000U);
}

TEST_F(Failure, ALatecomerToAGatheringGetsTimeToSave) {
  start();
  store.latency = 200ms;
  for (int i = 0; i < 12; ++i) {
    recover(5000, 42);
    world.run_for(100ms);
  }
  world.run_for(2s);
  for (const Client& client : clients) {
    EXPECT_TRUE(client.told<wire::Rewound>().empty());
    EXPECT_TRUE(client.told<wire::Detached>().empty());
    EXPECT_EQ(client.frames.at(0).frame, 5000U);
  }
}

TEST_F(Failure, AnEdgeThatIsBehindWithItsReadingKeepsItsServers) {
  start();
  const Client& client = play(0);
  world.run_for(1s);
  edge_host.set_behind(true);
  world.run_for(stream_link::kServerSilence + 100ms);
  EXPECT_EQ(edge->stats().stream_servers, 2U);
  edge_host.set_behind(false);
  world.run_for(1s);
  EXPECT_TRUE(client.told<wire::Interrupted>().empty());
  EXPECT_TRUE(client.in_order());
  EXPECT_GT(client.frames.back().at, world.now() - 300ms);
}

TEST_F(Failure, AWokenEdgeSendsNoStaleFrame) {
  merge_viewers(2);
  edge_host.freeze();
  world.run_for(3s);
  const Frame before = clients.front().next();
  edge_host.wake();
  world.run_for(2s);
  EXPECT_EQ(clients.front().next(), before);
  EXPECT_EQ(clients.front().told<wire::Detached>().at(0).reason, wire::DetachReason::kEdgeStalled);
  EXPECT_EQ(streams_served(), 0U);
}

TEST_F(Failure, AShortFreezeIsFollowedByNoBurst) {
  start();
  const Client& client = play(0);
  world.run_for(2s);
  edge_host.freeze();
  world.run_for(550ms);
  const Frame before = client.next();
  edge_host.wake();
  world.run_for(190ms);
  EXPECT_EQ(client.next(), before + 5) << "one ordinary batch, which covers 200 ms";
  world.run_for(2s);
  EXPECT_GE(client.next(), before + 50);
  EXPECT_TRUE(client.in_order());
}

TEST_F(Failure, ADrainingServerEmptiesUnnoticed) {
  start();
  for (Frame i = 0; i < 80; ++i) play(i * 1000);
  world.run_for(12s);
  directory.servers[0].draining = true;
  ++directory.changes;
  world.run_for(12s);
  EXPECT_EQ(servers.at("stream0").stats().streams, 0U);
  for (const Client& client : clients) {
    EXPECT_TRUE(client.told<wire::Interrupted>().empty());
    EXPECT_TRUE(client.in_order());
    EXPECT_LT(client.worst_drift(), 0.0415);
  }
}

TEST_F(Failure, ADrainingEdgeNamesTheFrameAndItsTime) {
  merge_viewers(1);
  const Client& client = clients.front();
  directory.drain_to = "other";
  while (client.told<wire::Handover>().empty()) world.run_for(1ms);
  const wire::Handover offer = client.told<wire::Handover>()[0];
  const Time due = world.now() + offer.due_in;
  world.run_for(3s);
  const auto frame = std::ranges::find(client.frames, *offer.frame, &Client::Received::frame);
  ASSERT_NE(frame, client.frames.end());
  EXPECT_NEAR(to_seconds(frame->at - due), 0, 0.005);
}

TEST_F(Failure, ADrainGivesAStreamOnlyToThoseWhoWerePromisedOne) {
  start();
  const Client& paused = connect({.lecture = 7, .frame = 500, .patience = 1h});
  const Client& playing = connect({.lecture = 8, .frame = 500, .patience = 1min});
  world.run_for(1s);
  directory.drain_to = "other";
  world.run_for(3s);
  EXPECT_TRUE(paused.frames.empty());
  EXPECT_EQ(paused.told<wire::Detached>().size(), 1U);
  EXPECT_FALSE(playing.frames.empty());
  EXPECT_EQ(streams_served(), 1U);
}

// Pairs meet at all moments of the half second after the freeze.
TEST_F(Failure, NoMergeMovesViewersToAServerThatHasFallenSilent) {
  start();
  for (LectureId lecture = 1; lecture <= 45; ++lecture) {
    for (const Frame turn : {lecture % 2, 1 - lecture % 2})
      connect({.lecture = lecture, .frame = 1000 + 10 * turn, .reports = true});
    world.run_for(20ms);
  }
  while (edge->stats().merges < 10) world.run_for(10ms);
  world.host("stream0").freeze();
  world.run_for(250ms);
  std::vector<const Client*> spared;
  for (const Client& client : clients) {
    if (client.told<wire::Source>().back().server == "stream1") spared.push_back(&client);
  }
  ASSERT_GT(spared.size(), 20U);
  world.run_for(3s);
  for (const Client* client : spared) EXPECT_TRUE(client->told<wire::Interrupted>().empty());
}

TEST_F(Failure, AHandedOverStreamStartsOnTheOldSchedule) {
  start();
  const Time due = world.now() + 1200ms;
  for (Duration left = 1200ms; left > 900ms; left -= 100ms) {
    connect({.lecture = 7,
             .frame = 800,
             .reason = wire::PlayReason::kHandover,
             .viewing = 5,
             .stream = 42,
             .due_in = left});
    world.run_for(100ms);
  }
  world.run_for(2s);
  EXPECT_EQ(streams_served(), 1U);
  for (const Client& client : clients) {
    EXPECT_EQ(client.frames.at(0).frame, 800U);
    EXPECT_NEAR(to_seconds(client.frames.at(0).at - due), 0, 0.005);
  }
}

}  // namespace
}  // namespace convoy::testing
