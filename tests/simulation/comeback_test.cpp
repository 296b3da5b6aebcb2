// An overload does not outlast its cause.

#include "simulation/costs.h"

namespace convoy::testing {
namespace {

// With this cost, an edge holds about 100 viewers.
constexpr Machine::Cost kEdgeCost{1e-3, 0};

TEST(Comeback, ThoseWhoWereLetGoAreFedWithinTwentySecondsOfTheCoresReturn) {
  Simulation simulation(kSeed, {.edges = 2, .gauges = true});
  Cluster& cluster = simulation.cluster();
  const auto leave = [&cluster](double share) {
    for (EdgeNode& edge : cluster.edges) edge.host().machine().set_core(kEdgeCost, share);
  };
  leave(1);
  Returners{.groups = 40, .to = 10s, .back = 75s, .timeshift = 0s}.add_to(simulation);
  simulation.run_until(40s);
  const std::uint64_t before = total(cluster, &EdgeStats::fed_viewers);
  ASSERT_EQ(before, 40);
  leave(0.1);
  simulation.run_until(50s);
  ASSERT_LT(total(cluster, &EdgeStats::fed_viewers), before * 3 / 4);
  leave(1);
  simulation.run_until(70s);
  EXPECT_GE(total(cluster, &EdgeStats::fed_viewers), before * 9 / 10);
}

}  // namespace
}  // namespace convoy::testing
