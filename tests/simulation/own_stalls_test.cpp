// Trouble must not make a node do more work.

#include "simulation/costs.h"

namespace convoy::testing {
namespace {

std::uint64_t messages_with_stalls_of(Duration length) {
  Simulation simulation(kSeed, {.edges = 1});
  Cluster& cluster = simulation.cluster();
  Returners{.groups = 60, .to = 3s, .back = 60s, .timeshift = 0s}.add_to(simulation);
  Host& host = cluster.edges.front().host();
  for (Duration from = 5s; from < 20s && length > 0s; from += 3100ms) {
    simulation.at(from, [&host] { host.freeze(); });
    simulation.at(from + length, [&host] { host.wake(); });
  }
  simulation.run_until(35s);
  const std::uint64_t before = total(cluster, &EdgeStats::messages_sent);
  simulation.run_until(55s);
  return total(cluster, &EdgeStats::messages_sent) - before;
}

TEST(OwnStalls, DoNotMakeAnEdgeSendMoreMessages) {
  EXPECT_LE(messages_with_stalls_of(200ms), messages_with_stalls_of(0s) * 11 / 10);
}

}  // namespace
}  // namespace convoy::testing
