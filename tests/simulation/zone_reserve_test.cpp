// Seven stream servers of 50 slots stand three, two and two. So 200 slots outlast the largest zone.

#include "simulation/scenario.h"

namespace convoy::testing {
namespace {

constexpr Duration kFault = 12s;
constexpr Duration kEnd = kFault + 14s;

// Whether the zone is frozen or killed, and whether every director fails with it.
class ZoneReserveInUse : public ::testing::TestWithParam<std::tuple<bool, bool>> {
 protected:
  std::size_t add_loners(int viewers, Duration from, Duration to) {
    TraceBuilder builder(kSeed, "s" + std::to_string(lectures) + "-");
    builder.add_loners(viewers, from, to, std::exchange(lectures, lectures + viewers));
    return simulation.add({builder.build(), kEnd});
  }
  void lose_the_largest_zone() {
    const auto [freezes, with_directors] = GetParam();
    simulation.run_until(kFault);
    Cluster& cluster = simulation.cluster();
    for (Node* node : cluster.nodes()) {
      if (node->role() == NodeRole::kDirector ? with_directors : node->zone() == kLargestZone)
        freezes ? cluster.freeze(*node) : cluster.kill(*node);
    }
    simulation.at(kEnd - 1s, [&cluster] {
      for (Node* node : cluster.nodes()) cluster.repair(*node);
    });
  }

  Simulation simulation{
      kSeed, {.edges = 7, .stream_servers = 7, .slots = 50, .replicas = 5, .zones = true}};
  LectureId lectures = 0;
};

TEST_P(ZoneReserveInUse, VictimsGetItThoughNewcomersAskForEverySlot) {
  const std::size_t early = add_loners(170, 0s, 4s);
  add_loners(200, 5s, 9s);
  lose_the_largest_zone();
  finish_with_no_harm_to(simulation, {early});
  EXPECT_GT(simulation.verdict(early).victims, 50);
  EXPECT_THAT(simulation.peak_streams(kFault - 1s, kFault),
              ::testing::AllOf(::testing::Ge(185), ::testing::Le(200)));
}

TEST_P(ZoneReserveInUse, NobodyIsRefusedWhileTheZonesThatAreLeftHaveRoom) {
  const std::size_t early = add_loners(110, 0s, 4s);
  const std::size_t late = add_loners(30, kFault, kFault + 8s);
  lose_the_largest_zone();
  finish_with_no_harm_to(simulation, {early, late});
  EXPECT_THAT(simulation.findings(late).refusals, ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Table, ZoneReserveInUse,
                         ::testing::Combine(::testing::Bool(), ::testing::Bool()));

}  // namespace
}  // namespace convoy::testing
