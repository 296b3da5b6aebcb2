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

// A page's map is older than the edges'. The random weather leaves this moment alone.
void fail_the_only_edge_that_the_page_lists(Duration other_returns, bool freezes) {
  Simulation simulation(kSeed, {.edges = 2});
  Cluster& cluster = simulation.cluster();
  EdgeNode& newer = cluster.edges[0];
  EdgeNode& listed = cluster.edges[1];
  cluster.kill(newer);
  TraceBuilder builder(kSeed);
  builder.add_loners(10, 4s, 6s, 0);
  const std::size_t victims = simulation.add({builder.build(), 20s, 0s});
  simulation.run_until(other_returns);
  cluster.repair(newer);
  while (!cluster.in_every_map(newer) && cluster.elapsed() < 12s)
    simulation.run_until(cluster.elapsed() + 1ms);
  ASSERT_FALSE(simulation.page_lists(newer));
  freezes ? cluster.freeze(listed) : cluster.kill(listed);
  simulation.run_until(cluster.elapsed() + check::kRecoveryLimit);
  EXPECT_EQ(newer.load(), 10);
  EXPECT_EQ(simulation.findings(victims).screens_playing, 10);
  finish_with_no_harm_to(simulation, {victims});
}

TEST(PartialMap, VictimsFindAnEdgeThatThePageDoesNotListYet) {
  for (Duration moment = 8s; moment < 10s; moment += 250ms) {
    for (const bool freezes : {false, true}) {
      SCOPED_TRACE(::testing::Message() << "at " << moment / 1ms << ", frozen: " << freezes);
      fail_the_only_edge_that_the_page_lists(moment, freezes);
    }
  }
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
