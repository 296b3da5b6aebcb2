// Faults under which the cluster breaks a promise of time, and for which no fix is known. Each test
// shows that, and that it is all: no frame or place is wrong, and the cluster heals unaided.
// journal/bugs/capacity-that-vanishes.md has the reasons.

#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenario.h"

namespace convoy::testing {
namespace {

using check::Promise;

constexpr std::size_t kFrameBytes = 1000;
// Each of these holds about 100 viewers who have a stream to themselves.
constexpr double kLinkRate = 100 * 25.7 * kFrameBytes;
constexpr Machine::Cost kEdgeCost{30e-6, 0.175e-6};
const Shape kMeasured{.slots = 10'000, .frame_bytes = kFrameBytes, .gauges = true};

constexpr Duration kBegins = 40s;
constexpr Duration kEnds = kBegins + 20s;
// A node that has shed twice takes this long to try its old room again.
constexpr Duration kRoomReturns = 16min;

Shape with_edges(int edges, Shape shape) {
  shape.edges = edges;
  return shape;
}

// Viewers who watch alone meet a fault from kBegins to kEnds. In the end they stop and continue,
// which checks their places.
class Ordeal {
 public:
  // From `healing` after the fault's end, all must play and no promise may break.
  Ordeal(const Shape& shape, Duration healing)
      : simulation(kSeed, shape), healed_(kEnds + healing) {}

  std::size_t add(int viewers, Duration from = 0s, Duration to = kBegins - 10s) {
    TraceBuilder builder(kSeed, fmt::format("a{}-", audiences_++));
    for (int viewer = 0; viewer < viewers; ++viewer) {
      const LectureId lecture = viewers_++;
      const std::uint32_t student = builder.add_student();
      builder.add(random_between(random_, from, to), student, Action::kPlay, lecture, 0);
      builder.add(end() + 1s, student, Action::kStop, lecture);
      builder.add(end() + random_between(random_, 3s, 8s), student, Action::kPlay, lecture);
    }
    return simulation.add({builder.build(), end() + 10s});
  }
  void between(std::function<void()> begin, std::function<void()> end) {
    simulation.at(kBegins, std::move(begin));
    simulation.at(kEnds, std::move(end));
  }
  void set_links(double share, double stated = 1) {
    for (EdgeNode& edge : cluster.edges)
      edge.host().machine().set_link(share * kLinkRate, stated * kLinkRate);
  }
  void set_cores(double share) {
    for (EdgeNode& edge : cluster.edges) edge.host().machine().set_core(kEdgeCost, share);
  }

  // That promise breaks, and no others but `also`.
  void expect_to_cost_only_time(Promise cost, std::set<Promise> also = {}) {
    also.insert(cost);
    simulation.run_until(end());
    std::int64_t playing = 0;
    for (std::size_t audience = 0; audience < audiences_; ++audience)
      playing += simulation.findings(audience).screens_playing;
    EXPECT_EQ(playing, viewers_);
    simulation.finish();
    EXPECT_THAT(simulation.broken_invariants(), ::testing::IsEmpty());
    std::uint64_t broken = 0;
    for (std::size_t audience = 0; audience < audiences_; ++audience) {
      const check::Findings& findings = simulation.findings(audience);
      EXPECT_EQ(findings.rewinds, 0);
      EXPECT_EQ(findings.continues, findings.students);
      const check::Verdict verdict = simulation.verdict(audience);
      for (const check::Violation& violation : verdict.examples) {
        EXPECT_TRUE(also.contains(violation.promise)) << check::describe(violation);
        EXPECT_LT(std::max(violation.time, violation.until), healed_) << check::describe(violation);
      }
      broken += verdict.violations[cost];
    }
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(broken, 0), "broken");
  }

  Simulation simulation;
  Cluster& cluster = simulation.cluster();

 private:
  Duration end() const { return healed_ + 15s; }

  Random random_{kSeed};
  Duration healed_;
  std::size_t audiences_ = 0;
  int viewers_ = 0;
};

TEST(KnownBug, ALinkThatShrinksCostsOnlyTime) {
  for (const double share : {0.5, 0.15}) {
    Ordeal ordeal(with_edges(1, kMeasured), kRoomReturns);
    ordeal.set_links(1);
    ordeal.add(65);
    ordeal.between([&] { ordeal.set_links(share); }, [&] { ordeal.set_links(1); });
    ordeal.expect_to_cost_only_time(Promise::kRate, {Promise::kResume});
  }
}

TEST(KnownBug, ARushOnOverstatedLinksCostsOnlyTime) {
  Ordeal ordeal(with_edges(2, kMeasured), kRoomReturns);
  ordeal.set_links(0.3, /*stated=*/3);
  ordeal.add(20);
  ordeal.add(100, kBegins, kBegins + 2s);
  ordeal.simulation.at(kEnds, [&] { ordeal.set_links(3, 3); });
  ordeal.expect_to_cost_only_time(Promise::kRate, {Promise::kStart, Promise::kResume});
}

TEST(KnownBug, AnEdgeWithFewViewersShedsNoneWhichCostsOnlyTime) {
  Ordeal ordeal(with_edges(1, kMeasured), 30s);
  ordeal.set_links(1);
  ordeal.add(6);
  ordeal.between([&] { ordeal.set_links(0.04); }, [&] { ordeal.set_links(1); });
  ordeal.expect_to_cost_only_time(Promise::kRate);
}

TEST(KnownBug, ABottleneckThatOneViewerIsSparedCostsOnlyTime) {
  Ordeal ordeal(with_edges(1, kMeasured), 30s);
  const std::size_t most = ordeal.add(40);
  const std::size_t spared = ordeal.add(1);
  World::Way& way = ordeal.simulation.world().way(ordeal.cluster.edges[0].name(),
                                                  ordeal.simulation.machine_of(most).address());
  ordeal.between([&] { way.bytes_per_second = 0.3 * kLinkRate; },
                 [&] { way.bytes_per_second = 0; });
  ordeal.expect_to_cost_only_time(Promise::kRate);
  EXPECT_THAT(ordeal.simulation.broken_promises(spared), ::testing::IsEmpty());
}

TEST(KnownBug, CoresThatAllShrinkToAFifthCostOnlyTime) {
  Ordeal ordeal(with_edges(3, kMeasured), kRoomReturns);
  ordeal.set_cores(1);
  ordeal.add(135);
  ordeal.between([&] { ordeal.set_cores(0.2); }, [&] { ordeal.set_cores(1); });
  ordeal.expect_to_cost_only_time(Promise::kRate, {Promise::kResume});
}

TEST(KnownBug, AZoneThatFailsOnFullCoresCostsOnlyTime) {
  for (const ZoneFault fault : {ZoneFault::kKill, ZoneFault::kFreeze, ZoneFault::kSever}) {
    SCOPED_TRACE(name_of(fault));
    Shape shape = kMeasured;
    shape.stream_servers = 3;
    shape.zones = shape.tls = true;
    shape.handshake = 40ms;
    Ordeal ordeal(shape, 6min);  // Until then the price of work is high, and newcomers may wait.
    ordeal.set_cores(1);
    ordeal.add(135);
    // The victims' handshakes take the rest.
    ordeal.between(
        [&] {
          ordeal.cluster.strike_zone(kLargestZone, fault);
          ordeal.set_cores(0.5);
        },
        [&] { ordeal.cluster.repair_zone(kLargestZone); });
    ordeal.simulation.at(kEnds + 10s, [&] { ordeal.set_cores(1); });
    ordeal.expect_to_cost_only_time(Promise::kRate, {Promise::kResume});
  }
}

TEST(KnownBug, ViewersWhoWaitForServersThatReturnInTurnLoseOnlyTime) {
  Ordeal ordeal({.slots = 30}, 6s);
  ordeal.add(85);
  for (const int index : {0, 1, 2}) {
    Node& server = ordeal.cluster.stream_servers[index];
    ordeal.simulation.at(kBegins, [&] { ordeal.cluster.kill(server); });
    ordeal.simulation.at(kEnds - (2 - index) * 1s, [&] { ordeal.cluster.repair(server); });
  }
  ordeal.expect_to_cost_only_time(Promise::kResume);
}

// The frozen edge's waiting crowd, ten times what it served, takes its handshakes to the other.
TEST(AWaitingCrowd, OnASlowLinkDelaysNoVictim) {
  constexpr double kRate = 4e6 / 8;
  Duration slowest{};
  for (std::uint32_t seed = 2; seed <= 8; seed += 2) {
    Simulation simulation(
        seed, {.edges = 2, .slots = 10'000, .frame_bytes = 128, .tls = true, .gauges = true});
    Cluster& cluster = simulation.cluster();
    for (EdgeNode& edge : cluster.edges) edge.host().machine().set_link(kRate, kRate);
    TraceBuilder builder(seed);
    builder.add_loners(900, 0s, 30s, 0);
    const std::size_t audience = simulation.add({builder.build(), 60s});
    simulation.run_until(35s);
    const std::int64_t playing = simulation.findings(audience).screens_playing;
    Node& edge = cluster.busiest_edge();
    cluster.freeze(edge);
    simulation.run_until(55s);
    EXPECT_GE(simulation.findings(audience).screens_playing, playing) << seed;
    simulation.at(60s, [&] { cluster.repair(edge); });
    simulation.finish();
    const check::Verdict verdict = simulation.verdict(audience);
    EXPECT_THAT(simulation.broken_invariants(), ::testing::IsEmpty());
    EXPECT_EQ(verdict.violations[Promise::kOrder], 0);
    EXPECT_EQ(simulation.findings(audience).rewinds, 0);
    slowest = std::max(slowest, verdict.recovery.max);
  }
  EXPECT_LE(slowest, check::kRecoveryLimit);
}

}  // namespace
}  // namespace convoy::testing
