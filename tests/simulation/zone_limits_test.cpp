// What is left open in journal/bugs/severed-or-alone.md.

#include <gtest/gtest-spi.h>

#include "simulation/scenario.h"

namespace convoy::testing {
namespace {

TEST(KnownBug, TheLastZoneRefusesItsFirstNewcomerOnce) {
  Simulation simulation(kSeed, {.stream_servers = 3, .zones = true});
  TraceBuilder builder(kSeed);
  builder.add_loners(1, 5s, 6s, 0);
  const std::size_t audience = simulation.add({builder.build(), 20s});
  for (const Zone zone : {2, 3}) simulation.cluster().strike_zone(zone, ZoneFault::kFreeze);
  simulation.run_until(9s);
  const check::Findings& findings = simulation.findings(audience);
  EXPECT_EQ(findings.screens_playing, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(findings.refusals, ::testing::IsEmpty()), "refusals");
}

// The quorum goes with it, so promise 4 demands that they go back, but within 3 s.
TEST(KnownBug, TheViewersOfTheLargerOfTwoZonesGoBackLate) {
  Simulation simulation(kSeed, {.edges = 7,
                                .stream_servers = 7,
                                .replicas = 5,
                                .zones = true,
                                .two_zones = true,
                                .listed = true});
  TraceBuilder builder(kSeed);
  builder.add_loners(50, 0s, 5s, 0);
  const std::size_t audience =
      simulation.add({.trace = builder.build(), .end = 20s, .zone = kLargestZone});
  simulation.run_until(10s);
  simulation.cluster().strike_zone(kLargestZone, ZoneFault::kFreeze);
  simulation.run_until(19s);
  const check::Findings& findings = simulation.findings(audience);
  EXPECT_EQ(findings.screens_playing, 50);
  EXPECT_EQ(findings.rewinds, 50);
  EXPECT_THAT(findings.examples, ::testing::IsEmpty());
  const Duration slowest = simulation.verdict(audience).aftermaths.at(10s).slowest_recovery;
  EXPECT_LT(slowest, 6s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(slowest, check::kRecoveryLimit), "slowest");
}

TEST(SeveredZone, DoesNotServeThoseWhoWaitAtAFullCluster) {
  Simulation simulation(kSeed, {.stream_servers = 3, .slots = 20, .zones = true});
  Cluster& cluster = simulation.cluster();
  TraceBuilder builder(kSeed);
  builder.add_loners(55, 0s, 6s, 0);
  simulation.add({builder.build(), 50s});
  simulation.run_until(10s);
  cluster.strike_zone(kLargestZone, ZoneFault::kSever);
  simulation.run_until(30s);
  const EdgeNode& severed = cluster.edges.front();
  const std::uint64_t unsaved = severed.load();
  const std::uint64_t saved = severed->edge.stats().saved;
  cluster.repair_zone(kLargestZone);
  simulation.run_until(40s);
  EXPECT_GE(severed->edge.stats().saved, saved + unsaved);
  EXPECT_EQ(unsaved, 0);
}

}  // namespace
}  // namespace convoy::testing
