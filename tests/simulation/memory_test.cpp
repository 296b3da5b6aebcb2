// Clusters whose edges have memory.

#include "simulation/scenario.h"

namespace convoy::testing {
namespace {

constexpr Duration kFault = 16s;
constexpr Duration kEnd = 30s;
constexpr int kLectures = 12;
constexpr int kInAChain = 3;

// On each lecture three lone viewers follow each other, 6 s apart. Newcomers then fill every slot
// that they may, and more are refused throughout.
class Chains {
 public:
  Chains() {
    TraceBuilder chains(kSeed, "chain");
    for (int lecture = 0; lecture < kLectures; ++lecture) {
      for (int place = 0; place < kInAChain; ++place)
        chains.add_cohort(1, 1s + place * 6s + lecture * 20ms, lecture, 0);
    }
    followers = simulation.add({chains.build(), kEnd, /*timeshift=*/0s});
    TraceBuilder lone(kSeed, "lone");
    lone.add_loners(60, kFault - 2s, kFault - 1s, 100);
    lone.add_loners(20, kFault - 1s, kFault + 5s, 200);
    newcomers = simulation.add({lone.build(), kEnd});
    simulation.run_until(kFault);
    EXPECT_EQ(total(cluster, &EdgeStats::streams_from_memory), kLectures * (kInAChain - 1));
    EXPECT_GT(total(cluster, &EdgeStats::refused), 0);
  }

  EdgeNode& edge_with_most_from_memory() {
    return *std::ranges::max_element(cluster.edges, {}, [](const EdgeNode& node) {
      return node->edge.stats().streams_from_memory;
    });
  }
  void finish() {
    finish_with_no_harm_to(simulation, {followers, newcomers});
    EXPECT_THAT(simulation.findings(followers).refusals, ::testing::IsEmpty());
  }

  Simulation simulation{kSeed,
                        {.edge = {.memory_bytes = 100'000'000},
                         .stream_servers = 5,
                         .slots = 15,
                         .key_interval = 50}};
  Cluster& cluster = simulation.cluster();
  std::size_t followers = 0;
  std::size_t newcomers = 0;
};

TEST(MemoryWithFullSlots, OutlastsTheLossOfAnEdge) {
  for (const auto strike : {&Cluster::kill, &Cluster::freeze}) {
    Chains chains;
    (chains.cluster.*strike)(chains.edge_with_most_from_memory());
    chains.finish();
    EXPECT_GE(chains.simulation.verdict(chains.followers).victims, kLectures);
  }
}

TEST(MemoryWithFullSlots, OutlastsTheLossOfAStreamServer) {
  for (const auto strike : {&Cluster::kill, &Cluster::freeze}) {
    Chains chains;
    (chains.cluster.*strike)(chains.cluster.carrier_of(0));
    chains.finish();
    EXPECT_GT(chains.simulation.verdict(chains.followers).victims, 0);
  }
}

TEST(MemoryWithFullSlots, OutlastsTheDrainOfAnEdge) {
  Chains chains;
  chains.cluster.restart_gently(chains.edge_with_most_from_memory(), [] {});
  chains.finish();
  EXPECT_GT(chains.simulation.findings(chains.followers).handovers_completed, 0);
}

}  // namespace
}  // namespace convoy::testing
