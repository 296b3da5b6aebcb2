// More students than fit, for a while.

#include <gtest/gtest-spi.h>

#include "simulation/costs.h"

namespace convoy::testing {
namespace {

TEST(KnownBug, AnEarlierViewerWhoIsAloneLosesTheSlotToANewerClass) {
  Simulation simulation(kSeed, {.stream_servers = 4, .slots = 30});
  Cluster& cluster = simulation.cluster();
  const std::size_t earlier =
      Returners{.groups = 50, .first_lecture = 100, .to = 2s, .back = 45s}.add_to(simulation);
  const std::size_t newer =
      Returners{
          .prefix = "class", .groups = 30, .in_group = 4, .from = 4s, .to = 5500ms, .back = 45s}
          .add_to(simulation);
  for (Node* server : {&cluster.stream_servers[0], &cluster.stream_servers[1]}) {
    simulation.at(8s, [&cluster, server] { cluster.kill(*server); });
    simulation.at(20s, [&cluster, server] { cluster.repair(*server); });
  }
  simulation.run_until(30s);
  EXPECT_EQ(total(cluster, &EdgeStats::fed_viewers), 170);
  EXPECT_EQ(finish_with_only(simulation, newer, {}, 0s), 0);
  const auto left_out = finish_with_only(simulation, earlier, {"after the failure at 8.000 s"}, 9s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(left_out, 0), "left_out");
}

// An edge goes by what the servers last said, and a rush's streams merge all the time.
TEST(KnownBug, ARushIsRefusedSlotsThatMergesHaveJustFreed) {
  constexpr std::uint64_t kForNewcomers = 19 * 50;
  constexpr int kLoners = 820;
  constexpr int kRush = 1500;
  constexpr Duration kRushEnd = 3400ms;
  // An edge names a wait of up to 3 s, and a player that nobody calls adds up to half of that.
  constexpr Duration kAllPlay = kRushEnd + 4500ms + 100ms;
  Simulation simulation(kSeed, {.edges = 12, .stream_servers = 20, .slots = 50});
  Cluster& cluster = simulation.cluster();
  TraceBuilder lone(kSeed, "lone");
  lone.add_loners(kLoners, 1s, 2s, 100);
  const std::size_t loners = simulation.add({lone.build(), kAllPlay + 500ms});
  TraceBuilder builder(kSeed);
  Random random(kSeed);
  for (int viewer = 0; viewer < kRush; ++viewer)
    builder.add_cohort(1, random_between(random, 3s, kRushEnd), 0, 0);
  const std::size_t rush = simulation.add({builder.build(), kAllPlay + 500ms});

  std::uint64_t least_taken = kForNewcomers;
  std::map<std::string, std::uint64_t> refusals;
  for (Duration time = 3s; time < kAllPlay; time += 2ms) {
    simulation.run_until(time);
    if (std::exchange(refusals, simulation.findings(rush).refusals) == refusals) continue;
    EXPECT_LE(time, kRushEnd + promise::kStart) << "Somebody was refused a second time.";
    std::uint64_t millislots = 0;
    for (const StreamNode& node : cluster.stream_servers)
      millislots += node->server.stats().used_millislots;
    least_taken = std::min(least_taken, millislots / 1000);
  }
  EXPECT_EQ(simulation.findings(rush).screens_playing, kRush);
  finish_with_no_harm_to(simulation, {loners, rush});
  EXPECT_GE(least_taken, 0.97 * kForNewcomers);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(least_taken, kForNewcomers), "least_taken");
}

// The proxy's handshakes take 5 s in all.
TEST(KnownBug, ViewersWaitForTheirHandshakesAfterAProxysRestart) {
  constexpr int kViewers = 300;
  Simulation simulation(kSeed,
                        {.slots = 200, .tls = true, .handshake = 5000ms / kViewers, .proxy = true});
  Cluster& cluster = simulation.cluster();
  const std::size_t viewers =
      Returners{.groups = kViewers, .to = 30s, .back = 70s, .spread = 30s}.add_to(simulation);
  simulation.run_until(40s);
  for (EdgeNode& edge : cluster.edges) cluster.kill(edge);
  simulation.run_until(42s);
  for (EdgeNode& edge : cluster.edges) cluster.repair(edge);
  simulation.run_until(52s);
  EXPECT_EQ(total(cluster, &EdgeStats::fed_viewers), kViewers);
  finish_with_only(simulation, viewers, {"after the failure at 40.000 s"}, 41s);
  const Duration slowest = simulation.verdict(viewers).aftermaths.at(40s).slowest_recovery;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(slowest, 2s + check::kRecoveryLimit), "slowest");
}

}  // namespace
}  // namespace convoy::testing
