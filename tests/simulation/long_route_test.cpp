// A lecture on so many edges that its viewers are sent only a part of its route.

#include <future>

#include "protocol/routing/short_route.h"
#include "simulation/scenario.h"

namespace convoy::testing {
namespace {

std::size_t size_of(const wire::Route& route) {
  return wire::encode(wire::EdgeMessage(route)).size();
}

constexpr int kViewers = 900;

// Returns how many viewers are still on the wrong edge 10 s after the last seek.
std::size_t seek_far_and_crash(std::uint32_t seed, bool lists_owners) {
  Shape shape{.edges = 64, .stream_servers = 12, .slots = 200, .unlike_edge_names = !lists_owners};
  shape.edge.capacity = 28;
  Simulation simulation(seed, shape);
  Cluster& cluster = simulation.cluster();
  TraceBuilder builder(seed);
  Random random(seed);
  for (int viewer = 0; viewer < kViewers; ++viewer) {
    const std::uint32_t student = builder.add_student();
    const auto anywhere = [&] { return static_cast<std::int32_t>(random_below(random, 80'000)); };
    builder.add(random_between(random, 1s, 60s), student, Action::kPlay, 0, anywhere());
    if (viewer % 3 == 0)
      builder.add(random_between(random, 70s, 80s), student, Action::kSeek, 0, anywhere());
  }
  const std::size_t audience = simulation.add({builder.build(), 105s, 0s});
  const auto misplaced_viewers = [&] {
    std::size_t viewers = 0;
    for (EdgeNode& node : cluster.edges) {
      const Time now = node.host().now();
      for (const StreamSample& stream : node->edge.sample_streams(now)) {
        // Older streams stay where they are when the map changes.
        if (stream.age < 20s &&
            node->member.better_edge(now, stream.group, stream.lecture_frames, stream.position))
          viewers += stream.viewers;
      }
    }
    return viewers;
  };

  simulation.run_until(80s);
  constexpr std::size_t kLeastBandBytes = 40;
  EXPECT_GT(cluster.edges[0]->member.router().bands({}).size() * kLeastBandBytes,
            2 * kMaxRouteBytes);
  for (EdgeNode& node : cluster.edges) {
    EXPECT_LE(size_of(node->member.route(node.host().now(), {}, kSyntheticFrames)), kMaxRouteBytes);
  }
  if (lists_owners) {
    EXPECT_LT(misplaced_viewers(), kViewers / 30);
  } else {
    EXPECT_GT(misplaced_viewers(), kViewers / 30);
  }
  simulation.run_until(90s);
  const std::size_t misplaced = misplaced_viewers();
  cluster.kill(cluster.busiest_edge());
  finish_with_no_harm_to(simulation, {audience});
  EXPECT_GT(simulation.verdict(audience).victims, 0);
  EXPECT_THAT(simulation.findings(audience).refusals, ::testing::IsEmpty());
  return misplaced;
}

// The bands move meanwhile, so one run's count lies anywhere from 2 to 17.
TEST(LongRoute, FarSeeksFindTheirEdgesAndACrashHarmsNobody) {
  std::vector<std::future<std::size_t>> runs;
  for (const std::uint32_t seed : {kSeed, kSeed + 1, kSeed + 2}) {
    runs.push_back(std::async(std::launch::async, seek_far_and_crash, seed, false));
  }
  std::size_t misplaced = 0;
  for (auto& run : runs) misplaced += run.get();
  EXPECT_LT(misplaced, runs.size() * kViewers / 60);
}

TEST(LongRoute, AListOfOwnersLeadsFarSeeksStraightThere) {
  seek_far_and_crash(kSeed, /*lists_owners=*/true);
}

}  // namespace
}  // namespace convoy::testing
