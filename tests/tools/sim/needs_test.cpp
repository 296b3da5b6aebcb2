#include "tools/sim/needs.h"

#include <gtest/gtest.h>

namespace convoy::sim {
namespace {

// 20,000 viewers of 1.5 Mbit/s, in classes that each start a lecture of their own together.
ClusterNeeds needs_of_classes(std::uint32_t size, const Machines& machines = {},
                              std::uint32_t zones = 0) {
  Trace trace;
  for (std::uint32_t student = 0; student < 20'000; ++student) {
    trace.students.push_back(std::to_string(student));
    trace.rows.push_back({student / size * 1ms, student, student / size, 0, Action::kPlay});
  }
  Options options{.synthetic_frame_bytes = 7500, .to = 20s};
  const Report report = simulate(trace, options);
  options.zones.count = zones;
  return needs_of(trace, report, options, machines);
}

TEST(ClusterNeeds, FollowThePeakWithAFifthAndOneNodeToSpare) {
  const ClusterNeeds needs = needs_of_classes(2);
  EXPECT_EQ(needs.viewers, 20'000);
  EXPECT_EQ(needs.stream_servers, 43);  // 10,000 streams at 240 each, and one more.
  EXPECT_EQ(needs.shards, 1);
  EXPECT_NEAR(needs.last_hop_mbit_s, 31'600, 500);
  EXPECT_NEAR(needs.stream_servers_mbit_s, 15'800, 250);
  EXPECT_NEAR(needs.full_server_mbit_s, 474, 10);
  EXPECT_NEAR(needs.server_link_mbit_s, 558, 10);
  EXPECT_NEAR(needs.library_gb, 6750, 1);
  EXPECT_NEAR(needs.positions_gb, 0.0038, 0.0001);
}

TEST(ClusterNeeds, MergingSavesStreamServersButNotTheLastHop) {
  const ClusterNeeds needs = needs_of_classes(20);
  EXPECT_EQ(needs.stream_servers, 6);
  EXPECT_NEAR(needs.last_hop_mbit_s, 31'600, 500);
}

TEST(ClusterNeeds, EdgesFollowWhicheverRunsOutFirst) {
  EXPECT_EQ(needs_of_classes(2, {.edge_mbit_s = 10'000}).edges, 6);
  EXPECT_GT(needs_of_classes(2, {.edge_cores = 1, .edge_mbit_s = 10'000}).edges, 6);
}

TEST(ClusterNeeds, EdgesKeepAPlaceForThoseWhoPauseButNotForThoseWhoStop) {
  const auto edges_if_the_first_half = [](Action action) {
    Trace trace;
    for (std::uint32_t student = 0; student < 1000; ++student) {
      trace.students.push_back(std::to_string(student));
      trace.rows.push_back({student * 10ms, student, student, 0, Action::kPlay});
      if (student < 500) trace.rows.push_back({student * 10ms + 5ms, student, student, 0, action});
    }
    const Options options{.synthetic_frame_bytes = 7500, .to = 20s};
    return needs_of(trace, simulate(trace, options), options, {.edge_mbit_s = 100}).edges;
  };
  // A place takes 1.59 Mbit/s, so 43 fill four fifths of a room of 85.
  EXPECT_EQ(edges_if_the_first_half(Action::kPause), 24 + 1);
  EXPECT_EQ(edges_if_the_first_half(Action::kStop), 12 + 1);
}

TEST(ClusterNeeds, AClassThatNoEdgeCanHoldTakesAStreamOnEach) {
  Trace trace;
  for (std::uint32_t student = 0; student < 1000; ++student) {
    trace.students.push_back(std::to_string(student));
    trace.rows.push_back({0s, student, 7, 0, Action::kPlay});
  }
  const Options options{.synthetic_frame_bytes = 7500, .to = 20s};
  const ClusterNeeds needs = size_cluster(trace, simulate(trace, options), options,
                                          {.edge_mbit_s = 100, .server_slots = 1});
  // An edge holds 53 of them, so 19 streams. A fifth and one server are spare.
  EXPECT_GE(needs.stream_servers, 24 + 1);
}

TEST(ClusterNeeds, TwoOfThreeZonesCarryEverybody) {
  EXPECT_EQ(needs_of_classes(2, {}, /*zones=*/3).stream_servers, 63);
}

}  // namespace
}  // namespace convoy::sim
