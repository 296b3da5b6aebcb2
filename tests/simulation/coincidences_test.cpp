#include <gtest/gtest-spi.h>

#include "simulation/scenario.h"

// Two faults that meet on one viewer.

namespace convoy::testing {
namespace {

EdgeNode* successor_in(Cluster& cluster) {
  const auto found = std::ranges::find_if(
      cluster.edges, [](const EdgeNode& edge) { return edge->edge.stats().recovered > 0; });
  return found == cluster.edges.end() ? nullptr : &*found;
}

// The successor is cut off as its stream begins. A second later its frames come all at once, with
// the word that it has lost its servers, and a third edge goes on from there.
std::vector<std::string> broken_after_a_successors_burst() {
  std::vector<std::string> broken;
  for (Duration length = 980ms; length <= 1040ms; length += 10ms) {
    Simulation simulation(kSeed, {.edges = 4, .latency = 3ms, .viewer_distance = 40ms});
    Cluster& cluster = simulation.cluster();
    const std::size_t audience = add_cohort(simulation, "c", 5, 25s);
    simulation.run_until(9s);
    EdgeNode& first = cluster.busiest_edge();
    cluster.cut("*", first.name(), first);
    simulation.at(20s, [&] { cluster.repair(first); });
    EdgeNode* second = nullptr;
    while (cluster.elapsed() < 12s &&
           (second == nullptr || (*second)->edge.stats().frames_sent == 0)) {
      simulation.run_until(cluster.elapsed() + 1ms);
      second = successor_in(cluster);
    }
    if (second == nullptr) return {"no edge took the victims"};
    cluster.cut(second->name(), "*", *second);
    simulation.at(cluster.elapsed() + length, [&] { cluster.repair(*second); });
    finish_with_no_harm_to(simulation, {});
    EXPECT_GT(simulation.findings(audience).frames_shown, 0);
    std::ranges::copy(simulation.broken_promises(audience), std::back_inserter(broken));
  }
  return broken;
}

// It begins with the burst.
constexpr const char* kTooSlow =
    "^rate at 1[01]\\.[0-9]+ s: -[5-8]\\.[0-9]+% from nominal at the socket";

TEST(Coincidences, ABurstFromASuccessorOverfillsNoWindowAtTheNextEdge) {
  EXPECT_THAT(broken_after_a_successors_burst(),
              ::testing::Each(::testing::ContainsRegex(kTooSlow)));
}

// The third edge's holds end a round trip late.
TEST(KnownBug, TheWindowAfterABurstFromASuccessorIsTooSlow) {
  const std::vector<std::string> broken = broken_after_a_successors_burst();
  EXPECT_THAT(broken, ::testing::Each(::testing::ContainsRegex(kTooSlow)));
  EXPECT_THAT(broken, ::testing::Contains(::testing::ContainsRegex(kTooSlow)));
}

// Each wait comes on top of the last: for the first edge, for the second, and for the store.
TEST(Coincidences, AVictimOfTwoEdgesAndTheQuorumGoesOnInTime) {
  for (const Duration quorum_lost : {1000ms, 9000ms, 9700ms}) {
    for (const Duration second_fails : {9000ms, 9700ms, 10050ms}) {
      Simulation simulation(kSeed, {.latency = 3ms, .viewer_distance = 40ms, .tls = true});
      Cluster& cluster = simulation.cluster();
      TraceBuilder builder(kSeed);
      builder.add_loners(30, 2s, 7s, 0);
      const std::size_t audience = simulation.add({builder.build(), 16s, 0s});
      const auto freeze = [&](Duration from, Node& node) {
        simulation.at(from, [&] { cluster.freeze(node); });
        simulation.at(15s, [&] { cluster.repair(node); });
      };
      freeze(quorum_lost, cluster.replicas[0]);
      freeze(quorum_lost, cluster.replicas[1]);
      freeze(9s, cluster.edges[0]);
      freeze(second_fails, cluster.edges[1]);
      finish_with_no_harm_to(simulation, {audience});
      // Those who began without a quorum have no position to go back to.
      EXPECT_EQ(simulation.findings(audience).rewinds > 0, quorum_lost > 2s);
    }
  }
}

// The booking takes the recovery's place, and is owed no frame until the buffer runs low.
TEST(Coincidences, AVictimWhoSpeedsUpFromTheBufferPlaysOn) {
  Simulation simulation(kSeed, {.viewer_distance = 40ms});
  TraceBuilder builder(kSeed);
  const std::uint32_t student = builder.add_student();
  builder.add(1s, student, Action::kPlay, 0, 0);
  builder.add_cohort(2, 1s, 0, 0);  // So that the stream goes on after the skip.
  builder.add(14s, student, Action::kSkip, 0, -10 * 25);
  builder.add(15100ms, student, Action::kSpeed, 0, 125);
  const std::size_t audience = simulation.add({builder.build(), 35s});
  simulation.run_until(15s);
  simulation.cluster().kill(simulation.cluster().busiest_edge());
  finish_with_no_harm_to(simulation, {audience});
  EXPECT_GT(simulation.findings(audience).frames_shown, 2 * 800 + 900);
}

// The other edge has come back with no director to list it.
TEST(Coincidences, APlayFindsAnEdgeThatIsBackUnlistedWhileTheOnlyListedOneIsDeaf) {
  Simulation simulation(kSeed, {.edges = 2});
  Cluster& cluster = simulation.cluster();
  TraceBuilder builder(kSeed);
  builder.add_cohort(1, 12100ms, 0, 0);
  const std::size_t audience = simulation.add({builder.build(), 20s});
  simulation.at(3s, [&] { cluster.kill(cluster.edges[0]); });
  simulation.at(7s, [&] {
    for (DirectorNode& director : cluster.directors) cluster.kill(director);
    cluster.repair(cluster.edges[0]);
  });
  simulation.at(12s, [&] { cluster.cut("*", cluster.edges[1].name(), cluster.edges[1]); });
  simulation.at(13100ms, [&] { cluster.repair(cluster.edges[1]); });
  finish_with_no_harm_to(simulation, {audience});
}

TEST(KnownBug, AStartIsLateWhileTheFirstSixEdgesOfItsRouteAreFrozen) {
  Simulation simulation(kSeed, {.edges = 18, .tls = true});
  Cluster& cluster = simulation.cluster();
  TraceBuilder builder(kSeed);
  builder.add_cohort(1, 5100ms, 0, 0);
  const std::size_t audience = simulation.add({builder.build(), 10s});
  simulation.run_until(5s);
  const std::vector<Address> named =
      simulation.page().route(simulation.world().now(), {}, "s0", 0).named_edges(6);
  for (EdgeNode& edge : cluster.edges) {
    if (std::ranges::count(named, edge.name()) != 0) cluster.freeze(edge);
  }
  simulation.run_until(9s);
  const check::PromiseCounts broken = simulation.verdict(audience).violations;
  const auto late = broken[check::Promise::kStart];
  EXPECT_EQ(broken.total(), late);
  EXPECT_EQ(simulation.findings(audience).screens_playing, 1);
  EXPECT_LT(simulation.findings(audience).first_frame.max, promise::kRecovery);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late, 0), "late");
}

// As in seed 1408202. Small edges, so that many seeks go to another than the viewer's own.
TEST(Coincidences, ASeekIsOnTimeThoughItsEdgeDiesWhileAnotherIsFrozen) {
  for (std::uint32_t seed = 1; seed <= 12; ++seed) {
    Simulation simulation(seed, {.edges = 4,
                                 .edge = {.capacity = 20},
                                 .latency = 1ms,
                                 .jitter = 2ms,
                                 .viewer_distance = 40ms,
                                 .tls = true});
    Cluster& cluster = simulation.cluster();
    TraceBuilder builder(seed);
    for (int viewer = 0; viewer < 30; ++viewer) {
      const std::uint32_t student = builder.add_student();
      builder.add(1s, student, Action::kPlay, viewer % 3, 0);
      builder.add(6902ms - viewer * 3ms, student, Action::kSeek, viewer % 3, 1000 + viewer * 2900);
    }
    const std::size_t audience = simulation.add({builder.build(), 9s});
    simulation.run_until(5715ms);
    EdgeNode& own = cluster.busiest_edge();
    EdgeNode& frozen = cluster.edges[seed % 4];
    if (&own == &frozen) continue;
    cluster.freeze(frozen);
    simulation.at(6905ms, [&] { cluster.kill(own); });
    simulation.run_until(10s);
    EXPECT_THAT(simulation.broken_promises(audience), ::testing::IsEmpty()) << seed;
  }
}

// The faults of seed 4401491.
TEST(Coincidences, AStartIsOnTimeThoughAServerAndThenAnEdgeGoDeaf) {
  for (int seed = 1; seed <= 12; ++seed) {
    Simulation simulation(seed, {.edges = 2 + seed % 3,
                                 .stream_servers = 2 + seed % 2,
                                 .latency = 10ms,
                                 .jitter = 10ms,
                                 .viewer_distance = 40ms});
    Cluster& cluster = simulation.cluster();
    TraceBuilder builder(seed);
    builder.add_loners(12, 2860ms, 2960ms, 0);
    const std::size_t audience = simulation.add({builder.build(), 6s});
    const auto deafen = [&](Node& node) { cluster.cut("*", node.name(), node); };
    simulation.at(3s, [&] { deafen(cluster.stream_servers[0]); });
    simulation.at(3252ms, [&] { deafen(cluster.edges[0]); });
    simulation.run_until(7s);
    EXPECT_THAT(simulation.broken_promises(audience), ::testing::IsEmpty()) << seed;
  }
}

// Two edges go deaf, and the last replica of the shard dies while their viewers move. If another
// replica returns just after, the two have never served together.
std::vector<std::string> broken_as_the_last_replica_dies(bool another_returns) {
  Simulation simulation(kSeed,
                        {.edges = 4, .latency = 10ms, .jitter = 10ms, .viewer_distance = 40ms});
  Cluster& cluster = simulation.cluster();
  TraceBuilder builder(kSeed);
  builder.add_loners(60, 1s, 4s, 0);
  const std::size_t audience = simulation.add({builder.build(), 18s, 0s});
  const auto deafen = [&](Node& node) { cluster.cut("*", node.name(), node); };
  simulation.run_until(6s);
  cluster.kill(cluster.replicas[1]);
  deafen(cluster.replicas[2]);
  // This edge does not see the return, so it believes that others can save.
  cluster.cut(cluster.edges[2].name(), cluster.replicas[2].name(), cluster.replicas[1]);
  simulation.at(8900ms, [&] { deafen(cluster.edges[1]); });
  simulation.at(9s, [&] { deafen(cluster.edges[0]); });
  simulation.at(10500ms, [&] { cluster.kill(cluster.replicas[0]); });
  if (another_returns) simulation.at(10770ms, [&] { cluster.repair(cluster.replicas[2]); });
  simulation.at(15s, [&] {
    for (Node* node : cluster.nodes()) cluster.repair(*node);
  });
  simulation.finish();
  return simulation.broken_promises(audience);
}

TEST(Coincidences, TwoReplicasThatServeInTurnAreNoQuorumAndDelayNoRecovery) {
  EXPECT_THAT(broken_as_the_last_replica_dies(/*another_returns=*/false), ::testing::IsEmpty());
  EXPECT_THAT(broken_as_the_last_replica_dies(/*another_returns=*/true), ::testing::IsEmpty());
}

}  // namespace
}  // namespace convoy::testing
