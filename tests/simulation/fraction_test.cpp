// The fifth promise on a real edge. tests/tools/sim judges the planner alone.

#include "tools/check/fraction.h"
#include "simulation/scenario.h"
#include "tools/trace/workload.h"

namespace convoy::testing {
namespace {

constexpr double kViewers = 2500;

// The streams of `brief` in its sixth minute, over their bound. No other promise may break.
double share_of_the_bound(const std::function<void(Machine&)>& limit) {
  constexpr Duration kSteady = 300s;
  constexpr Duration kEnd = kSteady + 60s;
  Simulation simulation(kSeed, {.edges = 1, .stream_servers = 2, .slots = 10'000, .gauges = true});
  EdgeNode& node = simulation.cluster().edges[0];
  limit(node.host().machine());
  const std::size_t audience = simulation.add(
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
  finish_with_no_harm_to(simulation, {audience});
  return streams / bound;
}

TEST(Fraction, AnEdgeThatIsNearlyFullKeepsTheBoundOfBrief) {
  constexpr double kLinkRate = kViewers * 2900;  // Admission books 87% of it.
  EXPECT_LE(share_of_the_bound([](Machine& edge) { edge.set_link(kLinkRate, kLinkRate); }), 1);
}

TEST(Fraction, AnEdgeWhoseCoreIsNearlyFullKeepsTheBoundOfBrief) {
  EXPECT_LE(share_of_the_bound([](Machine& edge) { edge.set_core({43e-6, 0}); }), 1);
}

}  // namespace
}  // namespace convoy::testing
