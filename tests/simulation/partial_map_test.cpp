// The map lacks nodes that could serve, or marks them as not to be used.

#include "roles/director/leader.h"
#include "simulation/scenario.h"

namespace convoy::testing {
namespace {

// It is nobody's failure, so no promise is excused.
void cut_from_directors(Simulation& simulation, const Node& node) {
  for (const DirectorNode& director : simulation.cluster().directors) {
    simulation.world().cut(node.name(), director.name());
    simulation.world().cut(director.name(), node.name());
  }
}

TEST(PartialMap, VictimsGoOnFromServersThatTheDirectorCannotHear) {
  Simulation simulation(kSeed, {.stream_servers = 3});
  const std::size_t audience = add_cohort(simulation, "c", 5, 20s, 0s);
  simulation.run_until(4s);
  Cluster& cluster = simulation.cluster();
  StreamNode& carrier = cluster.carrier_of(0);
  for (const StreamNode& server : cluster.stream_servers) {
    if (&server != &carrier) cut_from_directors(simulation, server);
  }
  simulation.run_until(10s);
  cluster.kill(carrier);
  simulation.run_until(13s);
  EXPECT_EQ(simulation.findings(audience).screens_playing, 5);
  finish_with_no_harm_to(simulation, {audience});
}

TEST(PartialMap, NewcomersGetTheSlotsOfServersThatTheDirectorCannotHear) {
  Simulation simulation(kSeed, {.stream_servers = 4, .slots = 20});
  for (const int server : {1, 2, 3})
    cut_from_directors(simulation, simulation.cluster().stream_servers[server]);
  TraceBuilder builder(kSeed);
  builder.add_loners(50, 6s, 10s, 0);
  const std::size_t audience = simulation.add({builder.build(), 14s});
  finish_with_no_harm_to(simulation, {audience});
  EXPECT_THAT(simulation.findings(audience).refusals, ::testing::IsEmpty());
}

TEST(PartialMap, AServerThatReturnsWhileThereIsNoDirectorIsUsed) {
  Simulation simulation(kSeed, {.stream_servers = 2});
  const std::size_t audience = add_cohort(simulation, "c", 5, 24s, 0s);
  Cluster& cluster = simulation.cluster();
  simulation.run_until(4s);
  cluster.kill(cluster.stream_servers[0]);
  simulation.run_until(8s);
  for (DirectorNode& director : cluster.directors) cluster.kill(director);
  cluster.repair(cluster.stream_servers[0]);
  simulation.run_until(14s);
  cluster.kill(cluster.stream_servers[1]);
  simulation.run_until(17s);
  EXPECT_GT(cluster.stream_servers[0].load(), 0);
  EXPECT_EQ(simulation.findings(audience).screens_playing, 5);
  finish_with_no_harm_to(simulation, {audience});
}

// Whether the other edge freezes or is killed, and whether every director fails with it.
class BesideADrainedEdge : public ::testing::TestWithParam<std::tuple<bool, bool>> {};

TEST_P(BesideADrainedEdge, TheLastEdgesVictimsGoOnThereAndLeaveWhenItIsBack) {
  const auto [freezes, with_directors] = GetParam();
  Simulation simulation(kSeed, {.edges = 2});
  Cluster& cluster = simulation.cluster();
  EdgeNode& last = cluster.edges[0];
  const EdgeNode& drained = cluster.edges[1];
  const std::size_t audience = add_cohort(simulation, "c", 5, 40s, 0s);
  const DirectorNode& leader = *cluster.leader();
  ASSERT_EQ(
      leader->director.leader()->roster().order_drain(leader.host().now(), drained.name(), true),
      std::nullopt);
  simulation.run_until(10s);
  ASSERT_EQ(drained.load(), 0);
  freezes ? cluster.freeze(last) : cluster.kill(last);
  for (DirectorNode& director : cluster.directors) {
    if (with_directors) cluster.kill(director);
  }
  simulation.run_until(13s);
  EXPECT_EQ(drained.load(), 5);
  EXPECT_EQ(simulation.findings(audience).screens_playing, 5);
  simulation.run_until(18s);
  for (Node* node : cluster.nodes()) cluster.repair(*node);
  simulation.run_until(35s);
  EXPECT_EQ(drained.load(), 0);
  finish_with_no_harm_to(simulation, {audience});
}

INSTANTIATE_TEST_SUITE_P(Table, BesideADrainedEdge,
                         ::testing::Combine(::testing::Bool(), ::testing::Bool()));

}  // namespace
}  // namespace convoy::testing
