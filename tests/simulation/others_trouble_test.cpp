// Trouble on somebody else's link, or a longer way, is no shortage of a node's own.

#include "simulation/scenario.h"

namespace convoy::testing {
namespace {

using ::testing::IsEmpty;

constexpr std::size_t kFrameBytes = 5000;
constexpr double kViewerRate = kFramesPerSecond * kFrameBytes;
constexpr Duration kTrouble = 15s;
constexpr Duration kEnd = 45s;

class OthersTrouble {
 public:
  explicit OthersTrouble(int edges)
      : simulation(kSeed,
                   {.edges = edges, .slots = 300, .frame_bytes = kFrameBytes, .gauges = true}) {}

  std::size_t add(const std::string& name, int viewers, Duration from = 0s, Duration to = 3s) {
    TraceBuilder builder(kSeed, name);
    builder.add_loners(viewers, from, to, std::exchange(lectures_, lectures_ + viewers));
    return simulation.add({builder.build(), kEnd});
  }
  std::size_t add_newcomers() { return add("new", 30, kTrouble - 1s, kEnd - 5s); }
  void expect_served(std::initializer_list<std::size_t> audiences) {
    finish_with_no_harm_to(simulation, audiences);
    for (const std::size_t audience : audiences) {
      EXPECT_THAT(simulation.findings(audience).outages, IsEmpty());
      EXPECT_THAT(simulation.findings(audience).refusals, IsEmpty());
    }
  }
  std::uint64_t let_go(const EdgeNode& edge) const {
    return edge->edge.stats().let_go_for.of(wire::Shortage::kLink) +
           edge->edge.stats().let_go_for.of(wire::Shortage::kSlots);
  }

  Simulation simulation;
  Cluster& cluster = simulation.cluster();
  World& world = simulation.world();

 private:
  LectureId lectures_ = 1;
};

class LongerRoute : public ::testing::TestWithParam<int> {};

TEST_P(LongerRoute, ToEveryViewerClosesNoEdge) {
  OthersTrouble scene(1);
  const std::size_t viewers = scene.add("v", 20);
  const std::size_t newcomers = scene.add_newcomers();
  scene.simulation.run_until(kTrouble);
  for (const std::size_t audience : {viewers, newcomers})
    scene.simulation.machine_of(audience).set_distance(GetParam() * 1ms);
  scene.expect_served({viewers, newcomers});
}

INSTANTIATE_TEST_SUITE_P(OthersTrouble, LongerRoute, ::testing::Values(10, 35, 60));

TEST(OthersTrouble, ALongerRouteToOneEdgeClosesNoServer) {
  OthersTrouble scene(3);
  const std::size_t viewers = scene.add("v", 180);
  const std::size_t newcomers = scene.add_newcomers();
  scene.simulation.run_until(kTrouble);
  for (Node& server : scene.cluster.stream_servers)
    scene.world.way(server.name(), scene.cluster.edges[0].name()).delay = 100ms;
  scene.expect_served({viewers, newcomers});
  for (const auto& server : scene.cluster.stream_servers)
    EXPECT_EQ(server->server.stats().refused, 0);
}

TEST(OthersTrouble, LateAcknowledgementsCloseNoEdge) {
  OthersTrouble scene(1);
  const std::size_t viewers = scene.add("v", 30, 1s, 30s);
  scene.world.way(scene.cluster.edges[0].name(), scene.simulation.machine_of(viewers).address())
      .acknowledges_after = 100ms;
  scene.expect_served({viewers});
}

TEST(OthersTrouble, ACampusOutageCostsNobodyTheirPlace) {
  OthersTrouble scene(1);
  const std::size_t campus = scene.add("campus", 90);
  const std::size_t home = scene.add("home", 10, 3s, 4s);
  const std::size_t newcomers = scene.add_newcomers();
  scene.simulation.run_until(kTrouble);
  scene.world.isolate(scene.simulation.machine_of(campus).address());
  scene.simulation.run_until(kTrouble + 1500ms);
  scene.world.heal_all();
  scene.expect_served({home, newcomers});
  EXPECT_EQ(scene.let_go(scene.cluster.edges[0]), 0);
}

class NarrowWay : public ::testing::TestWithParam<int> {};

// One viewer's own link, or a campus's, carries half of what it needs.
TEST_P(NarrowWay, CostsTheOthersNothing) {
  OthersTrouble scene(1);
  const std::size_t slow = scene.add("slow", GetParam());
  const std::size_t others = scene.add("v", 10, 3s, 4s);
  const std::size_t newcomers = scene.add_newcomers();
  scene.simulation.run_until(kTrouble);
  const Address& edge = scene.cluster.edges[0].name();
  const Address& behind = scene.simulation.machine_of(slow).address();
  scene.world.way(edge, behind).bytes_per_second = GetParam() * kViewerRate / 2;
  scene.simulation.run_until(kTrouble + 10s);
  scene.world.way(edge, behind) = {};
  scene.expect_served({others, newcomers});
}

INSTANTIATE_TEST_SUITE_P(OthersTrouble, NarrowWay, ::testing::Values(1, 90));

TEST(OthersTrouble, AnEdgeWhoseWayInIsNarrowShedsAloneAndItsRoomReturns) {
  OthersTrouble scene(3);
  scene.add("v", 180);
  const std::size_t newcomers = scene.add("new", 90, kTrouble + 15s, kEnd - 5s);
  EdgeNode& narrow = scene.cluster.edges[0];
  scene.simulation.run_until(kTrouble);
  const double each = static_cast<double>(narrow->edge.stats().streams) * kViewerRate /
                      static_cast<double>(scene.cluster.stream_servers.size());
  for (Node& server : scene.cluster.stream_servers)
    scene.world.way(server.name(), narrow.name()).bytes_per_second = 0.7 * each;
  scene.simulation.run_until(kTrouble + 10s);
  EXPECT_GT(scene.let_go(narrow), 0);
  for (Node& server : scene.cluster.stream_servers)
    scene.world.way(server.name(), narrow.name()) = {};
  EXPECT_EQ(scene.let_go(scene.cluster.edges[1]) + scene.let_go(scene.cluster.edges[2]), 0);
  for (const auto& server : scene.cluster.stream_servers)
    EXPECT_EQ(server->server.report().room, 300);
  scene.expect_served({newcomers});
}

}  // namespace
}  // namespace convoy::testing
