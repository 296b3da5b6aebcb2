#include <fmt/ranges.h>
#include <gtest/gtest-spi.h>

#include "simulation/costs.h"

namespace convoy::testing {
namespace {

// On a machine of their own.
std::size_t add_viewers(Simulation& simulation, const std::string& prefix, int viewers, Duration at,
                        std::int32_t frame, Duration end) {
  TraceBuilder builder(kSeed, prefix);
  for (int i = 0; i < viewers; ++i) builder.add(at, builder.add_student(), Action::kPlay, 0, frame);
  return simulation.add({builder.build(), end, 0s});
}

std::string broken_promises_of(Simulation& simulation, const std::vector<std::size_t>& audiences) {
  simulation.finish();
  std::string broken;
  for (const std::size_t audience : audiences) {
    broken += fmt::format("{}", fmt::join(simulation.broken_promises(audience), "\n"));
  }
  return broken;
}

// Viewers chase a class, each behind a queue that stands from then on and ends at once.
std::string broken_when_queues_vanish(Duration begins, bool proxied) {
  Simulation simulation(kSeed, {});
  add_viewers(simulation, "class", 40, 1s, 175, 90s);
  std::vector<std::size_t> chasers;
  for (Duration ends = 40s; ends < 75s; ends += 1700ms) {
    chasers.push_back(add_viewers(simulation, fmt::format("{}-", chasers.size()), 1, 1s, 0, 90s));
    Host& machine = simulation.machine_of(chasers.back());
    if (proxied) machine.use_proxy();
    simulation.at(begins, [&machine] { machine.set_distance(100ms); });
    simulation.at(ends, [&machine] { machine.set_distance(0s); });
  }
  std::string broken = broken_promises_of(simulation, chasers);
  for (const std::size_t chaser : chasers) expect_only(simulation, chaser, {"from nominal"}, 75s);
  return broken;
}

TEST(Margins, ALongQueueThatVanishesOverfillsNoWindow) {
  EXPECT_EQ(broken_when_queues_vanish(0s, /*proxied=*/false), "");
  EXPECT_EQ(broken_when_queues_vanish(5s, /*proxied=*/false), "");
}

TEST(KnownBug, BehindAProxyALongQueueThatVanishesOverfillsAWindow) {
  const std::string broken = broken_when_queues_vanish(0s, /*proxied=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(broken, ""), "from nominal");
}

// The second handshake alone takes 360 ms.
TEST(Margins, ADistantStartThatMeetsAFrozenEdgeAndAFrozenReplicaIsOnTime) {
  Simulation simulation(kSeed, {.edges = 2, .viewer_distance = 60ms, .tls = true});
  TraceBuilder builder(kSeed);
  for (LectureId lecture = 0; lecture < 40; ++lecture) {
    builder.add(700ms + lecture * 15ms, builder.add_student(), Action::kPlay, lecture);
  }
  const std::size_t viewers = simulation.add({builder.build(), 5s});
  simulation.run_until(1s);
  simulation.cluster().freeze(simulation.cluster().edges[0]);
  simulation.cluster().freeze(simulation.cluster().replicas[0]);
  simulation.at(4s, [&] {
    simulation.cluster().repair(simulation.cluster().edges[0]);
    simulation.cluster().repair(simulation.cluster().replicas[0]);
  });
  EXPECT_EQ(broken_promises_of(simulation, {viewers}), "");
}

TEST(KnownBug, ADelayOfMoreThanTheBudgetBreaksTheRate) {
  Simulation simulation(kSeed, {});
  const std::size_t viewer = Returners{.back = 50s}.add_to(simulation);
  simulation.run_until(20s);
  simulation.world().isolate(simulation.machine_of(viewer).address());
  simulation.run_until(20s + 600ms);
  simulation.world().heal_all();
  const auto broken = finish_with_only(simulation, viewer, {"from nominal at the socket"}, 31s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(broken, 0), "broken");
}

TEST(KnownBug, AStartIsLateWhileItsPathIsOut) {
  Simulation simulation(kSeed, {});
  const std::size_t viewer = Returners{.from = 5s, .back = 30s}.add_to(simulation);
  simulation.run_until(5s - 1ms);
  simulation.world().isolate(simulation.machine_of(viewer).address());
  simulation.run_until(6s);
  simulation.world().heal_all();
  const auto broken = finish_with_only(simulation, viewer, {"a play got its first frame"}, 6s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(broken, 0), "broken");
}

TEST(KnownBug, RefusalsAreLateWhenNewcomersComeFasterThanHandshakes) {
  Shape shape{.edges = 1, .tls = true};
  shape.edge.capacity = 10;
  Simulation simulation(kSeed, shape);
  simulation.cluster().edges[0].host().machine().set_handshake_time(5ms);
  const std::size_t playing =
      Returners{.prefix = "p", .groups = 5, .first_lecture = 1000, .from = 0s, .back = 30s}.add_to(
          simulation);
  TraceBuilder builder(kSeed);
  builder.add_loners(900, 1s, 4s, 0);
  const std::size_t newcomers = simulation.add({builder.build(), 10s});
  EXPECT_EQ(finish_with_only(simulation, playing, {}, 0s), 0);
  const auto broken = expect_only(simulation, newcomers, {"refus"}, 10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(broken, 0), "broken");
}

// Stands for a proxy that is short of processor time, and takes its handshakes in turn.
TEST(KnownBug, AStartWaitsBehindTheHandshakesOfAFailuresVictims) {
  Simulation simulation(kSeed, {.edges = 2, .tls = true});
  Cluster& cluster = simulation.cluster();
  const std::size_t victims =
      Returners{.prefix = "class", .in_group = 60, .back = 20s}.add_to(simulation);
  const std::size_t newcomer = add_viewers(simulation, "new", 1, 5100ms, 5000, 15s);
  simulation.run_until(5s);
  for (EdgeNode& edge : cluster.edges) edge.host().machine().set_handshake_time(15ms);
  cluster.kill(cluster.busiest_edge());
  simulation.at(15s, [&] {
    for (EdgeNode& edge : cluster.edges) edge.host().machine().set_handshake_time(0s);
  });
  EXPECT_EQ(finish_with_only(simulation, victims, {}, 0s), 0);
  const auto broken = expect_only(simulation, newcomer, {"a play got its first frame after"}, 6s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(broken, 0), "broken");
}

}  // namespace
}  // namespace convoy::testing
