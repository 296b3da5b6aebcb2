#include "tools/local/sizing.h"

#include <gmock/gmock.h>

namespace convoy::local {
namespace {

TEST(SizeCluster, EveryFaultLeavesEnoughNodes) {
  Demand demand{.viewers = 9000};
  for (const char* role : {"edge", "edge", "stream", "director", "etcd"}) {
    demand.faults.push_back(parse_fault(std::string("1:kill:") + role));
  }
  const Sizing sizing = size_cluster(demand, 2);
  EXPECT_GE((sizing.shape.edges - 2) * sizing.edge_capacity * 0.8, demand.viewers);
  EXPECT_GE((sizing.shape.stream_servers - 1) * sizing.slots.front(), 2 * demand.viewers);
  EXPECT_EQ(sizing.shape.directors, 2);
  EXPECT_EQ(sizing.shape.etcd_members, 3);
}

TEST(SizeCluster, AnyTwoOfThreeZonesHoldEverybody) {
  const Sizing sizing = size_cluster({.viewers = 45'000, .zones = {.count = 3}}, 32);
  EXPECT_EQ(sizing.shape.edges % 3, 0);
  EXPECT_GE(sizing.shape.edges / 3 * 2 * sizing.edge_capacity * 4 / 5, 45'000);
  EXPECT_GE(sizing.shape.stream_servers / 3 * 2 * sizing.slots.front(), 2 * 45'000);
  EXPECT_EQ(sizing.shape.directors, 3);
  EXPECT_EQ(sizing.shape.etcd_members, 3);
}

TEST(SizeCluster, TheLargestZoneHoldsItsListedStudents) {
  const Sizing sizing =
      size_cluster({.viewers = 45'000, .zones = {.count = 3, .student_shares = {80, 10, 10}}}, 32);
  EXPECT_GE(sizing.shape.edges / 3 * sizing.edge_capacity * 4 / 5, 36'000);
}

TEST(SizeCluster, ZonesThatCannotBeLaidOutAreRefused) {
  for (const Demand& demand :
       {Demand{.faults = {parse_fault("1:kill:zone")}}, Demand{.edges = 2, .zones = {.count = 3}},
        Demand{.zones = {.count = 3, .round_trips_ms = {10, 25}}},
        Demand{.zones = {.count = 3, .student_shares = {50, 50}}}}) {
    EXPECT_THROW(size_cluster(demand, 8), std::invalid_argument);
  }
}

TEST(ZonePlan, GivesEachPairItsRoundTripAndEachZoneItsParts) {
  const ZonePlan plan{3, {10, 25, 40}, 80, {45, 30, 25}};
  const emulator::ZoneNetwork::RoundTrips expected{{{1, 2}, 10ms}, {{1, 3}, 25ms}, {{2, 3}, 40ms},
                                                   {{1, 4}, 80ms}, {{2, 4}, 80ms}, {{3, 4}, 80ms}};
  EXPECT_EQ(plan.round_trips(), expected);
  const std::vector<int> parts = plan.zones_of_parts();
  EXPECT_EQ(parts.size(), 20);
  EXPECT_EQ(std::ranges::count(parts, 1), 9);
  EXPECT_EQ(std::ranges::count(parts, 3), 5);
}

TEST(SizeCluster, AGivenTotalOfSlotsIsExact) {
  EXPECT_THAT(size_cluster({.viewers = 500, .total_slots = 100}, 8).slots,
              testing::ElementsAre(34, 33, 33));
  EXPECT_THAT(size_cluster({.viewers = 500, .total_slots = 1}, 8).slots, testing::ElementsAre(1));
  EXPECT_THROW(size_cluster({.stream_servers = 3, .total_slots = 2}, 8), std::invalid_argument);
}

TEST(SizeCluster, AGivenNumberOfEdgesIsAllNeeded) {
  const Sizing sizing = size_cluster({.viewers = 5000, .edges = 3}, 8);
  EXPECT_GE(3 * sizing.edge_capacity * 0.8, 5000);
  EXPECT_LT(2 * sizing.edge_capacity * 0.8, 5000);
}

TEST(SizeCluster, MoreCoresMeanMoreEdgesWithLessOnEach) {
  EXPECT_EQ(size_cluster({.viewers = 9000}, 2).shape.edges, 3);
  const Sizing roomy = size_cluster({.viewers = 9000}, 32);
  EXPECT_EQ(roomy.shape.edges, 6);
  EXPECT_LT(5 * roomy.edge_capacity * 0.8, 9000);
}

TEST(SizeCluster, SmallFramesFillEdgesFurtherAndLeaveRoomForALostOne) {
  Demand national{.viewers = 300'000, .faults = {parse_fault("1:freeze:edge")}, .frame_bytes = 128};
  const Sizing sizing = size_cluster(national, 32);
  EXPECT_GE((sizing.shape.edges - 1) * sizing.edge_capacity * 0.8, national.viewers);
  EXPECT_LT(2 * sizing.edge_capacity, 14'000);  // Each viewer may have a standby.
  EXPECT_EQ(sizing.edge_threads, 1);
  EXPECT_EQ(size_cluster({.viewers = 9900, .frame_bytes = 128}, 4).shape.edges, 3);
  national.frame_bytes = kRealFrameBytes;
  EXPECT_GT(size_cluster(national, 32).shape.edges, sizing.shape.edges * 3 / 2);
}

TEST(SizeCluster, EdgesGetTheThreadsTheyNeedFromHalfOfTheCores) {
  EXPECT_EQ(size_cluster({.viewers = 500}, 32).edge_threads, 1);
  EXPECT_EQ(size_cluster({.viewers = 9000, .edges = 2}, 32).edge_threads, 3);
  EXPECT_EQ(size_cluster({.viewers = 9000, .edges = 2}, 8).edge_threads, 2);
  EXPECT_EQ(size_cluster({.viewers = 9000, .edges = 2}, 2).edge_threads, 1);
}

TEST(ParseFault, TakesOnlyTheDocumentedForm) {
  EXPECT_EQ(parse_fault("7.5:freeze:etcd").at, 7500ms);
  EXPECT_EQ(parse_fault("30:stutter:edge").kind, "stutter");
  EXPECT_THROW(parse_fault("30:stutter:zone"), std::invalid_argument);
  for (const char* bad : {"", "5:kill", "-1:kill:edge", "5:cut:edge", "5:kill:db", "nan:kill:edge",
                          "5:kill:all", "5:restart:zone"}) {
    EXPECT_THROW(parse_fault(bad), std::invalid_argument) << bad;
  }
}

}  // namespace
}  // namespace convoy::local
