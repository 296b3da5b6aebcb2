// Failures of many edges at once, in which the work that waits must not make more work.

#include "simulation/scenario.h"

namespace convoy::testing {
namespace {

constexpr int kViewers = 300;

std::size_t add_loners(Simulation& simulation, Duration from, Duration to, Duration end) {
  TraceBuilder builder(kSeed);
  builder.add_loners(kViewers, from, to, 0);
  return simulation.add({builder.build(), end});
}

std::uint64_t fed(Cluster& cluster) { return total(cluster, &EdgeStats::fed_viewers); }

class OutageOfEverything : public ::testing::TestWithParam<bool> {};

TEST_P(OutageOfEverything, EndsWithinTwoSecondsAndOneAndAHalfTimesTheHandshakes) {
  const bool proxy = GetParam();
  constexpr Duration kHandshakes = 5s;
  Simulation simulation(kSeed, {.slots = 200,
                                .tls = true,
                                .handshake = kHandshakes / kViewers * (proxy ? 1 : 3),
                                .proxy = proxy});
  Cluster& cluster = simulation.cluster();
  add_loners(simulation, 1s, 16s, 45s);
  simulation.run_until(18s);
  ASSERT_EQ(fed(cluster), kViewers);
  for (Node* node : cluster.nodes()) cluster.kill(*node);
  simulation.run_until(22s);
  for (Node* node : cluster.nodes()) {
    if (node->role() != NodeRole::kEdge) cluster.repair(*node);
  }
  simulation.run_until(30s);
  for (EdgeNode& edge : cluster.edges) cluster.repair(edge);
  simulation.run_until(30s + 2s + kHandshakes * 3 / 2);
  EXPECT_EQ(fed(cluster), kViewers);
}

INSTANTIATE_TEST_SUITE_P(DirectAndProxied, OutageOfEverything, ::testing::Bool());

TEST(Stampede, VictimsMakeNoMoreHandshakesWhileEveryStreamServerIsDown) {
  Simulation simulation(kSeed, {.edges = 8, .slots = 200});
  Cluster& cluster = simulation.cluster();
  const std::size_t audience = add_loners(simulation, 1s, 3s, 30s);
  simulation.run_until(5s);
  for (StreamNode& server : cluster.stream_servers) cluster.kill(server);
  simulation.run_until(15s);
  const std::uint64_t connections = simulation.findings(audience).connections;
  simulation.run_until(25s);
  EXPECT_LT(simulation.findings(audience).connections, connections + kViewers);
}

// The first edge tells the two thirds that it cannot take to wait for up to 15 s.
TEST(Stampede, ThoseWhomTheFirstEdgeRefusedPlaySoonAfterTheOthersAreBack) {
  constexpr int kCrowd = 3000;
  Shape shape{.edges = 4, .slots = 200};
  shape.edge.capacity = kCrowd / 3;
  Simulation simulation(kSeed, shape);
  Cluster& cluster = simulation.cluster();
  TraceBuilder builder(kSeed);
  for (int lecture = 0; lecture < 30; ++lecture) builder.add_cohort(kCrowd / 30, 6s, lecture, 0);
  const std::size_t audience = simulation.add({builder.build(), 30s});
  for (int edge = 1; edge < 4; ++edge) cluster.kill(cluster.edges[edge]);
  simulation.run_until(8s);
  ASSERT_EQ(fed(cluster), kCrowd / 3);
  for (EdgeNode& edge : cluster.edges) cluster.repair(edge);
  simulation.run_until(12s);
  EXPECT_EQ(simulation.findings(audience).screens_playing, kCrowd);
}

class AThirdOfTheEdges : public ::testing::TestWithParam<std::tuple<int, bool>> {};

TEST_P(AThirdOfTheEdges, FreezeInTheOrderOfARouteAndBreakNoPromise) {
  const auto [edges, with_directors] = GetParam();
  Simulation simulation(kSeed, {.edges = edges, .tls = true});
  Cluster& cluster = simulation.cluster();
  TraceBuilder builder(kSeed);
  builder.add_cohort(5, 1s, 0, 5000);
  // A start has time for six edges.
  if (edges / 3 < 6) builder.add_cohort(1, 5300ms, 0, 9000);
  const std::size_t audience = simulation.add({builder.build(), 12s});
  simulation.run_until(5s);
  const std::vector<Address> named =
      simulation.page().route(simulation.world().now(), {}, "s0", 5000).named_edges(edges / 3);
  for (Node* node : cluster.nodes()) {
    if (std::ranges::count(named, node->name()) == 0 &&
        !(with_directors && node->role() == NodeRole::kDirector))
      continue;
    cluster.freeze(*node);
    simulation.at(11s, [&cluster, node] { cluster.repair(*node); });
  }
  finish_with_no_harm_to(simulation, {audience});
  EXPECT_THAT(simulation.findings(audience).refusals, ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Stampede, AThirdOfTheEdges,
                         ::testing::Combine(::testing::Values(12, 33), ::testing::Bool()));

// Their handshakes would take 4.5 s.
TEST(Stampede, VictimsWithStandbysMakeNoHandshakeAndDelayNoStart) {
  Shape shape{.edges = 2, .slots = 200, .tls = true, .handshake = 30ms};
  shape.edge.standbys_from = 0;
  Simulation simulation(kSeed, shape);
  Cluster& cluster = simulation.cluster();
  const std::size_t audience = add_loners(simulation, 1s, 20s, 46s);
  TraceBuilder builder(kSeed, "new");
  builder.add_cohort(1, 41100ms, 0, 0);
  const std::size_t newcomer = simulation.add({builder.build(), 46s});
  simulation.run_until(41s);
  const std::uint64_t connections = simulation.findings(audience).connections;
  cluster.kill(cluster.busiest_edge());
  simulation.run_until(42s);
  EXPECT_EQ(fed(cluster), kViewers + 1);
  EXPECT_LT(simulation.findings(audience).connections, connections + kViewers / 20);
  finish_with_no_harm_to(simulation, {audience, newcomer});
}

TEST(Stampede, StandbysMakeWayAtAnEdgesLimitOnConnections) {
  Shape shape{.edges = 2, .slots = 200};
  shape.edge.standbys_from = 0;
  shape.edge.most_connections = 200;
  Simulation simulation(kSeed, shape);
  const std::size_t audience = add_loners(simulation, 1s, 5s, 27s);
  simulation.run_until(26s);
  EXPECT_EQ(simulation.machine_of(audience).open_links(), 400);
  finish_with_no_harm_to(simulation, {audience});
}

TEST(Stampede, AStandbyWhosePlayerHasVanishedIsClosed) {
  Shape shape{.edges = 2};
  shape.edge.standbys_from = 0;
  Simulation simulation(kSeed, shape);
  const auto links = [&edges = simulation.cluster().edges] {
    return edges[0].host().open_links() + edges[1].host().open_links();
  };
  const std::size_t audience = add_cohort(simulation, "s", 3, 200s);
  simulation.run_until(100s);
  EXPECT_EQ(simulation.findings(audience).connections, 6);
  const std::size_t before = links();
  simulation.machine_of(audience).freeze();
  simulation.run_until(171s);
  EXPECT_EQ(links(), before - 6);
}

TEST(Stampede, EdgesThatAreAllToldToStopServeOnAndHandTheirViewersToTheLast) {
  Simulation simulation(kSeed, {.slots = 200});
  Cluster& cluster = simulation.cluster();
  const std::size_t audience = add_cohort(simulation, "early", 100, 30s);
  const std::size_t newcomers = add_loners(simulation, 6s, 13s, 30s);
  simulation.run_until(5s);
  for (EdgeNode& edge : cluster.edges) edge.begin_drain();
  simulation.run_until(14s);
  EXPECT_THAT(simulation.findings(newcomers).refusals, ::testing::IsEmpty());
  for (const std::size_t index : {0, 1}) {
    ASSERT_EQ(cluster.edges[index]->edge.viewers(), 0U);
    cluster.kill(cluster.edges[index]);
  }
  simulation.run_until(15s);
  EXPECT_FALSE(cluster.edges[2]->member.turns_newcomers_away());
  cluster.repair(cluster.edges[0]);
  simulation.run_until(17s);
  EXPECT_DOUBLE_EQ(cluster.edges[2]->member.drain_share(), 1);
  EXPECT_TRUE(cluster.edges[2]->member.turns_newcomers_away());
  simulation.run_until(25s);
  EXPECT_EQ(cluster.edges[2]->edge.viewers(), 0U);
  finish_with_no_harm_to(simulation, {audience, newcomers});
}

TEST(Stampede, EdgesThatAreAllToldToStopTakeTurnsIfTheLastIsFull) {
  Simulation simulation(kSeed, {.edge = {.capacity = kViewers / 2}, .slots = 200});
  Cluster& cluster = simulation.cluster();
  const std::size_t audience = add_loners(simulation, 1s, 4s, 20s);
  simulation.run_until(5s);
  for (EdgeNode& edge : cluster.edges) edge.begin_drain();
  simulation.run_until(15s);
  EXPECT_DOUBLE_EQ(cluster.edges[0]->member.drain_share(), 1.0 / 3);
  EXPECT_DOUBLE_EQ(cluster.edges[1]->member.drain_share(), 2.0 / 3);
  EXPECT_DOUBLE_EQ(cluster.edges[2]->member.drain_share(), 1);
  finish_with_no_harm_to(simulation, {audience});
}

}  // namespace
}  // namespace convoy::testing
