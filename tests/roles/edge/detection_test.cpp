#include "roles/edge/bench.h"

namespace convoy::testing {
namespace {

class Detection : public EdgeBench {
 protected:
  std::uint64_t streams_opened() const {
    std::uint64_t opened = 0;
    for (const auto& [name, server] : servers) opened += server.stats().opened;
    return opened;
  }
};

TEST_F(Detection, ADeafServerIsGivenUpCountingFromWhenItLastListened) {
  start();
  const Client& client = play(0);
  world.run_for(1s);
  const Address deaf = server_of(client).address();
  world.cut("*", deaf);
  // TCP sends on for a while without acknowledgements, and then stalls.
  world.run_for(400ms);
  world.cut(deaf, "*");
  world.run_for(stream_link::kServerSilence - 400ms + 180ms);
  EXPECT_EQ(client.told<wire::Interrupted>().size(), 1U);
  EXPECT_NE(server_of(client).address(), deaf);
  EXPECT_TRUE(client.in_order());
  EXPECT_LE(client.longest_gap(), 205ms);
}

// Its servers let go a little before it would by its own clock, and its frames would then be stale.
TEST_F(Detection, AnEdgeThatWakesEitherGoesOnOrDetachesButNeverInterrupts) {
  start();
  for (Duration freeze = 600ms; freeze <= 900ms; freeze += 7ms) {
    const Client& client = play(0);
    world.run_for(1s + freeze);
    edge_host.freeze();
    world.run_for(freeze);
    edge_host.wake();
    world.run_for(1s);
    EXPECT_TRUE(client.told<wire::Interrupted>().empty()) << freeze / 1ms;
    EXPECT_TRUE(freeze > 650ms || client.told<wire::Detached>().empty()) << freeze / 1ms;
  }
}

TEST_F(Detection, AServerThatHearsLateIsKept) {
  start();
  const Client& client = play(0);
  world.run_for(1s);
  for (int time = 0; time < 10; ++time) {
    world.cut(edge_host.address(), server_of(client).address());
    world.run_for(600ms);
    world.heal_all();
    world.run_for(130ms);
  }
  EXPECT_TRUE(client.told<wire::Interrupted>().empty());
}

TEST_F(Detection, OrdersThatAStarvedEdgeWroteLateDoNotMakeItsServersDeaf) {
  start(1);
  const Client& client = play(0);
  world.run_for(1s);
  // It loses its CPU between stamping orders and writing them.
  world.cut(edge_host.address(), "stream0");
  const std::uint64_t sent = edge_host.bytes_sent();
  play(50'000);
  while (edge_host.bytes_sent() == sent) world.run_for(100us);
  world.run_for(5ms);
  edge_host.freeze();
  world.run_for(550ms);
  edge_host.wake();
  world.run_for(30ms);
  world.heal_all();
  world.run_for(1s);
  EXPECT_TRUE(client.told<wire::Interrupted>().empty());
  EXPECT_GT(client.frames.back().at, world.now() - 300ms);
}

TEST_F(Detection, ADeafEdgeEndsItsViewersConnectionsAndFreesItsSlots) {
  start();
  const Client& client = play(0);
  world.run_for(1s);
  world.cut("*", edge_host.address());
  world.run_for(stream_link::kServerSilence - 50ms);
  EXPECT_FALSE(client.closed);
  world.run_for(180ms);
  EXPECT_TRUE(client.closed);
  EXPECT_EQ(streams_served(), 0U);
  EXPECT_EQ(edge->viewers(), 0U);
}

TEST_F(Detection, AnEdgeWhoseServersDieDoesNotTakeItselfForDeaf) {
  start();
  Client& client = play(0);
  client.answers_interruptions = false;
  world.run_for(1s);
  for (auto& [name, server] : servers) world.host(name).kill();
  world.run_for(2s);
  EXPECT_EQ(client.told<wire::Detached>().at(0).reason, wire::DetachReason::kEdgeStalled);
  EXPECT_FALSE(client.closed);
}

TEST_F(Detection, APlayDoesNotHopBetweenServersThatAreAllSlow) {
  start(6);
  for (auto& [name, server] : servers) world.cut(name, edge_host.address());
  const Client& client = play(0);
  world.run_for(250ms);
  world.heal_all();
  world.run_for(20ms);
  EXPECT_FALSE(client.frames.empty());
  EXPECT_LE(streams_opened(), 2U);
}

TEST_F(Detection, AVictimWhoseAnswerWaitsUnreadIsNotDetached) {
  start();
  const Client& client = play(0);
  world.run_for(1s);
  server_of(client).kill();
  while (client.told<wire::Interrupted>().empty()) world.run_for(100us);
  edge_host.set_behind(true);
  world.run_for(450ms);
  edge_host.set_behind(false);
  world.run_for(1s);
  EXPECT_TRUE(client.told<wire::Detached>().empty());
  EXPECT_GT(client.frames.back().at, world.now() - 300ms);
}

TEST_F(Detection, AnEdgeThatGetsFewTurnsStillKeepsTheRate) {
  start();
  const Client& client = play(0);
  world.run_for(2s);
  const Frame before = client.next();
  for (int turn = 0; turn < 50; ++turn) {
    edge_host.freeze();
    world.run_for(399ms);
    edge_host.wake();
    world.run_for(1ms);
  }
  EXPECT_NEAR(client.next() - before, 20 * kFramesPerSecond, 10);
  EXPECT_TRUE(client.in_order());
}

TEST_F(Detection, FramesThatWaitedUnreadAreMadeUpFor) {
  start();
  const Client& client = play(0);
  world.run_for(2s);
  const Frame before = client.next();
  for (int turn = 0; turn < 20; ++turn) {
    edge_host.set_behind(true);
    world.run_for(400ms);
    edge_host.set_reading(true);
    world.run_for(1ms);
    edge_host.set_behind(false);
    world.run_for(599ms);
  }
  EXPECT_NEAR(client.next() - before, 20 * kFramesPerSecond, 10);
}

}  // namespace
}  // namespace convoy::testing
