// Edges that are cut off from the position store.

#include "simulation/scenario.h"

namespace convoy::testing {
namespace {

void cut_from_two_replicas(Cluster& cluster, EdgeNode& edge) {
  for (const std::size_t index : {0, 1}) {
    cluster.cut(edge.name(), cluster.replicas[index].name(), edge);
  }
}

TEST(Stranded, AnEdgeThatCannotSaveGivesUpItsViewersAndTakesNoMore) {
  Simulation simulation(kSeed, {});
  Cluster& cluster = simulation.cluster();
  const std::size_t early = add_cohort(simulation, "c", 30, 40s, 0s);
  TraceBuilder builder(kSeed, "late");
  builder.add_cohort(30, 14s, 0, 600);
  const std::size_t late = simulation.add({builder.build(), 40s, 0s});
  simulation.run_until(7s);
  EdgeNode& edge = cluster.busiest_edge();
  cut_from_two_replicas(cluster, edge);
  const std::uint64_t admitted = edge->edge.stats().admitted;
  simulation.run_until(16s);
  EXPECT_EQ(edge.load(), 0);
  EXPECT_EQ(edge->edge.stats().admitted, admitted);
  cluster.kill(cluster.carrier_of(0));
  simulation.run_until(25s);
  cluster.repair(edge);
  simulation.run_until(30s);
  EXPECT_FALSE(edge->member.draining());
  finish_with_no_harm_to(simulation, {early, late});
  EXPECT_EQ(simulation.findings(early).rewinds + simulation.findings(late).rewinds, 0);
}

// Its handovers may take half of the free slots at a time, so they go in three rounds.
TEST(Stranded, AnEdgeOfLoneViewersInAFullClusterIsEmptyWithinSixSeconds) {
  Simulation simulation(kSeed, {.edges = 4, .stream_servers = 20, .slots = 30});
  Cluster& cluster = simulation.cluster();
  TraceBuilder builder(kSeed, "l");
  builder.add_loners(500, 1s, 3s, 100);
  const std::size_t audience = simulation.add({builder.build(), 20s});
  simulation.run_until(9s);
  EdgeNode& edge = cluster.busiest_edge();
  cut_from_two_replicas(cluster, edge);
  simulation.run_until(14700ms);
  EXPECT_EQ(edge.load(), 0);
  cluster.repair(edge);
  finish_with_no_harm_to(simulation, {audience});
}

TEST(Stranded, VictimsOfAStreamServerLeaveItRatherThanGoBack) {
  Simulation simulation(kSeed, {});
  Cluster& cluster = simulation.cluster();
  const std::size_t audience = add_cohort(simulation, "c", 30, 25s, 0s);
  simulation.run_until(7s);
  EdgeNode& edge = cluster.busiest_edge();
  cut_from_two_replicas(cluster, edge);
  while (!edge->member.stranded() && cluster.elapsed() < 15s) {
    simulation.run_until(cluster.elapsed() + 10ms);
  }
  ASSERT_GT(edge.load(), 0);
  cluster.kill(cluster.carrier_of(0));
  finish_with_no_harm_to(simulation, {audience});
  EXPECT_EQ(simulation.findings(audience).rewinds, 0);
}

TEST(Stranded, NobodyGoesBackHoweverSoonAfterTheCutTheStreamServerFails) {
  for (int trial = 0; trial < 64; ++trial) {
    SCOPED_TRACE(trial);
    Simulation simulation(kSeed + trial, {.edges = 2 + trial % 3});
    Cluster& cluster = simulation.cluster();
    const std::size_t audience = add_cohort(simulation, "c", 8, 20s, 0s);
    simulation.run_until(7s + trial * 37ms);
    EdgeNode& edge = cluster.busiest_edge();
    cut_from_two_replicas(cluster, edge);
    if (trial % 5 == 0) cluster.cut(edge.name(), cluster.replicas[2].name(), edge);
    simulation.run_until(cluster.elapsed() + trial / 2 * (trial / 2) * 4ms);
    StreamNode& server = cluster.carrier_of(0);
    trial % 2 == 0 ? cluster.kill(server) : cluster.freeze(server);
    finish_with_no_harm_to(simulation, {audience});
    EXPECT_EQ(simulation.findings(audience).rewinds, 0);
  }
}

TEST(Stranded, AnEdgeKnowsItInLittleOverTwoSeconds) {
  for (int trial = 0; trial < 8; ++trial) {
    Simulation simulation(kSeed + trial, {});
    Cluster& cluster = simulation.cluster();
    simulation.run_until(3s + trial * 130ms);
    cut_from_two_replicas(cluster, cluster.edges[0]);
    simulation.run_until(cluster.elapsed() + 2400ms);
    EXPECT_TRUE(cluster.edges[0]->member.stranded()) << trial;
  }
}

TEST(Stranded, NoEdgeIsDrainedWhenTheStoreGoesOrComesBackForAll) {
  Simulation simulation(kSeed, {});
  Cluster& cluster = simulation.cluster();
  const std::size_t audience = add_cohort(simulation, "c", 30, 60s, 0s);
  for (int tenth = 0; tenth < 550; ++tenth) {
    for (const std::size_t index : {0, 1}) {
      if (tenth % 137 == 30) cluster.freeze(cluster.replicas[index]);
      if (tenth % 137 == 93) cluster.repair(cluster.replicas[index]);
    }
    simulation.run_until(cluster.elapsed() + 100ms);
    for (const EdgeNode& edge : cluster.edges) ASSERT_FALSE(edge->member.draining()) << tenth;
  }
  finish_with_no_harm_to(simulation, {audience});
}

// It heals for all at once. TCP happens to resend one edge's probes then, and the others' later.
int edges_drained_as_a_cut_of_the_store_heals(Duration at, Duration backoff) {
  Simulation simulation(kSeed, {});
  Cluster& cluster = simulation.cluster();
  World& world = simulation.world();
  simulation.run_until(7s);
  for (const std::size_t index : {0, 1}) {
    const Address& replica = cluster.replicas[index].name();
    for (const EdgeNode& edge : cluster.edges) world.cut(edge.name(), replica);
    for (const StreamNode& relay : cluster.stream_servers) world.cut(relay.name(), replica);
  }
  simulation.run_until(at);
  for (const auto& replica : cluster.replicas) world.heal(cluster.edges[0].name(), replica.name());
  simulation.run_until(cluster.elapsed() + 10ms);
  world.heal_all_with_backoff(backoff);
  int most = 0;
  while (cluster.elapsed() < 17s) {
    simulation.run_until(cluster.elapsed() + 10ms);
    int drained = 0;
    for (const EdgeNode& edge : cluster.edges) drained += edge->member.stranded() ? 1 : 0;
    most = std::max(most, drained);
  }
  return most;
}

TEST(Stranded, NoHealthyEdgeIsDrainedAsACutOfTheStoreHeals) {
  int drained = 0;
  for (Duration at = 7900ms; at < 10400ms; at += 50ms) {  // Only a few moments show it.
    EXPECT_EQ(edges_drained_as_a_cut_of_the_store_heals(at, /*backoff=*/0s), 0) << at / 1ms;
    drained += edges_drained_as_a_cut_of_the_store_heals(at, /*backoff=*/1s);
  }
  EXPECT_EQ(drained, 0);
}

// Cuts the busiest edge off from some replicas, which the others still reach. Its viewers must
// stay, be saved, and go on from where they are when their stream server fails.
void expect_saves_after_a_cut(Simulation& simulation, std::size_t audience, std::size_t replicas) {
  Cluster& cluster = simulation.cluster();
  EdgeNode& edge = cluster.busiest_edge();
  for (std::size_t index = 0; index < replicas; ++index) {
    cluster.cut(edge.name(), cluster.replicas[index].name(), edge);
  }
  simulation.run_until(cluster.elapsed() + 3s);
  const store::ClientStats before = edge->store.stats();
  simulation.run_until(cluster.elapsed() + 10s);
  EXPECT_GT(edge.load(), 0);
  EXPECT_GE(edge->store.stats().writes, before.writes + edge.load());
  cluster.kill(cluster.carrier_of(0));
  simulation.run_until(cluster.elapsed() + 5s);
  EXPECT_EQ(edge->store.stats().failures, before.failures);
  cluster.repair(edge);
  simulation.run_until(cluster.elapsed() + 3s);
  EXPECT_EQ(edge->store.shards_reached(edge.host().now()), 1) << "it has left its relays";
  finish_with_no_harm_to(simulation, {audience});
  EXPECT_EQ(simulation.findings(audience).rewinds, 0);
}

TEST(Stranded, AnEdgeSavesThroughStreamServersWhileThereIsNoDirector) {
  for (const std::size_t replicas : {2, 3}) {
    Simulation simulation(kSeed, {});
    const std::size_t audience = add_cohort(simulation, "c", 30, 40s, 0s);
    simulation.run_until(7s);
    for (DirectorNode& director : simulation.cluster().directors) {
      simulation.cluster().kill(director);
    }
    expect_saves_after_a_cut(simulation, audience, replicas);
  }
}

TEST(Stranded, AnEdgeWhoseStreamServersAreCutOffTooSavesThroughAnotherEdge) {
  for (const int servers : {3, 4, 20}) {
    SCOPED_TRACE(servers);
    Simulation simulation(kSeed, {.stream_servers = servers});
    Cluster& cluster = simulation.cluster();
    const std::size_t audience = add_cohort(simulation, "c", 30, 40s, 0s);
    simulation.run_until(7s);
    for (DirectorNode& director : cluster.directors) cluster.kill(director);
    EdgeNode& edge = cluster.busiest_edge();
    for (const auto& replica : cluster.replicas) {
      cluster.cut(edge.name(), replica.name(), edge);
      for (auto& server : cluster.stream_servers)
        cluster.cut(server.name(), replica.name(), server);
    }
    simulation.run_until(12s);
    const store::ClientStats before = edge->store.stats();
    simulation.run_until(22s);
    ASSERT_GT(edge.load(), 0);
    EXPECT_EQ(edge->store.stats().failures, before.failures);
    EXPECT_GE(edge->store.stats().writes, before.writes + edge.load());
    cluster.kill(cluster.carrier_of(0));
    finish_with_no_harm_to(simulation, {audience});
    EXPECT_EQ(simulation.findings(audience).rewinds, 0);
  }
}

// To each edge this looks the same as the cut above.
TEST(Stranded, WithNoDirectorAndNoStoreEveryEdgeStillTakesNewcomers) {
  Simulation simulation(kSeed, {});
  Cluster& cluster = simulation.cluster();
  TraceBuilder builder(kSeed, "late");
  builder.add_cohort(30, 16s, 0, 600);
  const std::size_t late = simulation.add({builder.build(), 25s, 0s});
  simulation.run_until(7s);
  for (DirectorNode& director : cluster.directors) cluster.kill(director);
  for (auto& replica : cluster.replicas) cluster.kill(replica);
  simulation.run_until(20s);
  EXPECT_EQ(simulation.findings(late).screens_playing, 30);
}

TEST(Stranded, AnEdgeSavesThroughStreamServersWhileTheOthersLackRoom) {
  for (const std::size_t replicas : {2, 3}) {
    Simulation simulation(kSeed, {.edges = 2, .edge = {.capacity = 40}});
    TraceBuilder builder(kSeed, "l");
    builder.add_loners(50, 1s, 3s, 100);
    const std::size_t audience = simulation.add({builder.build(), 40s});
    simulation.run_until(7s);
    expect_saves_after_a_cut(simulation, audience, replicas);
  }
}

}  // namespace
}  // namespace convoy::testing
