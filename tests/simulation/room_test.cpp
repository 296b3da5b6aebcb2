// Nobody is refused while the cluster has room.

#include <fmt/format.h>

#include "simulation/scenario.h"

namespace convoy::testing {
namespace {

using ::testing::IsEmpty;

Shape roomy_zones() {
  return {.edges = 7,
          .edge = {.capacity = 300},
          .stream_servers = 7,
          .slots = 300,
          .replicas = 5,
          .viewer_distance = 10ms,
          .tls = true,
          .zones = true,
          .listed = true};
}

// Its victims put every edge that is left far above the share that the director last gave it.
TEST(Room, ThoseWhoResumeAreServedWhenTheLargestZoneIsCutOffWithTheDirector) {
  constexpr Duration kFault = 12s;
  constexpr Duration kEnd = kFault + 12s;
  Simulation simulation(kSeed, roomy_zones());
  Cluster& cluster = simulation.cluster();
  for (const Zone zone : kZones) {
    TraceBuilder builder(kSeed + zone, fmt::format("s{}-", zone));
    for (int group = 0; group < share_of(zone); ++group) builder.add_cohort(7, 6s, group, 0);
    for (int pauser = 0; zone == kLargestZone && pauser < 40; ++pauser) {
      const std::uint32_t student = builder.add_student();
      builder.add(6s, student, Action::kPlay, pauser, 0);
      builder.add(8s, student, Action::kPause, pauser);
      builder.add(kFault + pauser * 100ms, student, Action::kResume, pauser);
    }
    simulation.add({.trace = builder.build(), .end = kEnd, .timeshift = 0s, .zone = zone});
  }
  for (DirectorNode& node : cluster.directors) {
    if (node.zone() == kLargestZone) continue;
    node.stop();
    simulation.at(8s, [&node] { node.start(); });
  }
  simulation.run_until(kFault);
  ASSERT_EQ(cluster.leader()->zone(), kLargestZone);
  cluster.strike_zone(kLargestZone, ZoneFault::kIsolate);
  finish_with_no_harm_to(simulation, {0, 1, 2});
  EXPECT_THAT(simulation.findings(0).refusals, IsEmpty());
}

}  // namespace
}  // namespace convoy::testing
