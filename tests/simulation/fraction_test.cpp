// The fifth promise on a real edge. tests/tools/sim judges the planner alone.

#include "tools/check/fraction.h"
#include "simulation/scenario.h"
#include "tools/trace/workload.h"

namespace convoy::testing {
namespace {

TEST(Fraction, AnEdgeThatIsNearlyFullKeepsTheBoundOfBrief) {
  constexpr double kViewers = 2500;
  constexpr double kLinkRate = kViewers * 2900;  // Admission books 87% of it.
  constexpr Duration kSteady = 300s;
  constexpr Duration kEnd = kSteady + 60s;
  Simulation simulation(kSeed, {.edges = 1, .stream_servers = 2, .slots = 10'000, .gauges = true});
  EdgeNode& node = simulation.cluster().edges[0];
  node.host().machine().set_link(kLinkRate, kLinkRate);
  simulation.add(
      {make_workload({.name = "steady-brief", .scale = kViewers / 20'000, .until = kEnd}), kEnd,
       /*timeshift=*/0s});

  double streams = 0;
  double bound = 0;
  for (Duration time = kSteady; time < kEnd; time += 1s) {
    simulation.run_until(time);
    const EdgeStats stats = node->edge.stats();
    streams += static_cast<double>(stats.streams);
    bound += check::bound_of_habit("brief", false).value().early * std::sqrt(stats.fed_viewers);
  }
  EXPECT_LE(streams, bound);
}

}  // namespace
}  // namespace convoy::testing
