// The map lacks nodes that could serve, or marks them as not to be used.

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

}  // namespace
}  // namespace convoy::testing
