#include "simulation/scenario.h"

// An edge that hears again after the store has lost its quorum. The answers that were held for it
// say that the store serves.

namespace convoy::testing {
namespace {

void expect_none_stranded_until(Simulation& simulation, Duration end) {
  Cluster& cluster = simulation.cluster();
  while (cluster.elapsed() < end) {
    simulation.run_until(cluster.elapsed() + 10ms);
    for (const EdgeNode& edge : cluster.edges) ASSERT_FALSE(edge->member.stranded());
  }
}

// A second edge stays deaf, so a victim who is sent on may lose time there too.
void expect_victims_to_move_once(Duration deaf_from, Duration deaf_for) {
  Simulation simulation(kSeed,
                        {.edges = 5, .latency = 10ms, .jitter = 200us, .viewer_distance = 40ms});
  Cluster& cluster = simulation.cluster();
  TraceBuilder builder(kSeed);
  builder.add_loners(30, 2s, 7s, 0);
  const std::size_t audience = simulation.add({builder.build(), 18s, 0s});
  simulation.run_until(deaf_from);
  EdgeNode& first = cluster.busiest_edge();
  EdgeNode& second = cluster.edges[&first == &cluster.edges[1] ? 0 : 1];
  cluster.cut("*", first.name(), first);
  simulation.at(deaf_from + deaf_for, [&] { cluster.repair(first); });
  simulation.at(deaf_from + 170ms, [&] { cluster.cut("*", second.name(), second); });
  simulation.at(15s, [&] { cluster.repair(second); });
  for (const std::size_t index : {0, 1}) {
    simulation.at(deaf_from + 200ms, [&, index] { cluster.freeze(cluster.replicas[index]); });
    simulation.at(15s, [&, index] { cluster.repair(cluster.replicas[index]); });
  }
  expect_none_stranded_until(simulation, 14s);
  finish_with_no_harm_to(simulation, {audience});
  EXPECT_GT(simulation.findings(audience).rewinds, 0);
  EXPECT_EQ(total(cluster, &EdgeStats::recovered), simulation.findings(audience).rewinds);
}

TEST(DeafEdge, ItsOldNewsOfTheStoreSendsNoVictimOnAndStrandsNoOtherEdge) {
  for (Duration from = 9s; from < 9500ms; from += 100ms) {
    for (const Duration length : {1100ms, 1400ms, 1700ms}) {
      SCOPED_TRACE(::testing::Message() << "from " << from / 1ms << " for " << length / 1ms);
      expect_victims_to_move_once(from, length);
    }
  }
}

// The next edge on some victims' route is cut off, so they have no time to be sent on.
TEST(DeafEdge, OneThatWakesReportsNoQuorumThatIsGone) {
  Simulation simulation(kSeed, {.edges = 5, .latency = 10ms, .viewer_distance = 30ms, .tls = true});
  Cluster& cluster = simulation.cluster();
  TraceBuilder builder(kSeed);
  builder.add_loners(200, 1s, 5s, 0);
  const std::size_t audience = simulation.add({builder.build(), 16s, 0s});
  simulation.run_until(8s);
  EdgeNode& sleeper = cluster.edges[0];
  // Holds back the replies to one round of probes.
  for (const StoreNode& replica : cluster.replicas)
    cluster.cut(replica.name(), sleeper.name(), sleeper);
  simulation.run_until(8520ms);
  cluster.freeze(sleeper);
  for (const std::size_t index : {0, 1}) cluster.kill(cluster.replicas[index]);
  cluster.isolate(cluster.edges[1]);
  simulation.at(9600ms, [&] { cluster.repair(sleeper); });
  simulation.at(14s, [&] {
    for (Node* node : cluster.nodes()) cluster.repair(*node);
  });
  finish_with_no_harm_to(simulation, {audience});
}

TEST(DeafEdge, OneWhoseAnswersAreOnlySlowIsNotStranded) {
  for (const Duration delay : {300ms, 480ms}) {
    Simulation simulation(kSeed, {});
    Cluster& cluster = simulation.cluster();
    EdgeNode& slow = cluster.edges[0];
    for (const StoreNode& replica : cluster.replicas) {
      simulation.world().way(replica.name(), slow.name()).delay = delay;
    }
    expect_none_stranded_until(simulation, 10s);
  }
}

TEST(DeafEdge, SendsAwayAViewerWhoseLastSaveItHolds) {
  Simulation simulation(kSeed, {});
  Cluster& cluster = simulation.cluster();
  add_cohort(simulation, "class", 3, 12s);
  TraceBuilder builder(kSeed, "leaver");
  const std::uint32_t student = builder.add_student();
  builder.add(1s, student, Action::kPlay, 0, 0);
  builder.add(4100ms, student, Action::kStop, 0);
  const std::size_t leaver = simulation.add({builder.build(), 12s});
  simulation.run_until(4101ms);
  EdgeNode& edge = cluster.busiest_edge();
  cluster.cut("*", edge.name(), edge);
  simulation.run_until(4101ms + check::kRecoveryLimit);
  EXPECT_EQ(simulation.findings(leaver).connections, 2);
  EXPECT_EQ(simulation.findings(leaver).acknowledgement.total, 2);
}

}  // namespace
}  // namespace convoy::testing
