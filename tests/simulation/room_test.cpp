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

std::uint64_t count_failed_offers(const Simulation& simulation) {
  std::uint64_t failed = 0;
  for (std::size_t audience = 0; audience < kZones.size(); ++audience) {
    const check::Findings& findings = simulation.findings(audience);
    failed += findings.handovers_offered - findings.handovers_completed;
  }
  return failed;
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
  while (cluster.leader() == nullptr) simulation.run_until(cluster.elapsed() + 100ms);
  const std::uint64_t failed_offers = count_failed_offers(simulation);
  finish_with_no_harm_to(simulation, {0, 1, 2});
  EXPECT_THAT(simulation.findings(0).refusals, IsEmpty());
  EXPECT_EQ(count_failed_offers(simulation), failed_offers) << "to edges that are only awaited";
}

// No edge knows which servers share a machine, but it asks none second that has fallen silent.
TEST(Room, NobodyNoticesMachinesOfStreamServersThatStallInTurn) {
  constexpr Duration kEnd = 30s;
  constexpr std::size_t kMachines = 3;
  Simulation simulation(kSeed, {.stream_servers = 12, .viewer_distance = 20ms, .tls = true});
  TraceBuilder builder(kSeed);
  builder.add_loners(300, 0s, kEnd - 1s, 0);
  simulation.add({.trace = builder.build(), .end = kEnd});
  auto& servers = simulation.cluster().stream_servers;
  for (int stall = 1; stall * 1s < kEnd; ++stall) {
    for (std::size_t index = stall % kMachines; index < servers.size(); index += kMachines) {
      Host& host = servers[index].host();
      simulation.at(stall * 1s, [&host] { host.freeze(); });
      simulation.at(stall * 1s + stall * 20ms, [&host] { host.wake(); });
    }
  }
  finish_with_no_harm_to(simulation, {0});
  EXPECT_THAT(simulation.findings(0).refusals, IsEmpty());
  EXPECT_THAT(simulation.findings(0).outages, IsEmpty());
}

}  // namespace
}  // namespace convoy::testing
