// A node that stalls, crashes or has its packets held is named and left, and no healthy one is.

#include <gtest/gtest-spi.h>

#include <nlohmann/json.hpp>

#include "roles/director/admin_api.h"
#include "roles/director/leader.h"
#include "simulation/costs.h"

namespace convoy::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr Duration kOnset = 15s;
constexpr Duration kEnd = 70s;

// Those that the machine sends and receives, every 3 s from the onset, while its processes run.
void hold_packets_of(Simulation& simulation, const Address& machine, Duration length) {
  World& world = simulation.world();
  for (Duration from = kOnset; from < kEnd - 5s; from += 3s) {
    simulation.at(from, [&world, machine] { world.isolate(machine); });
    simulation.at(from + length, [&world, machine] {
      world.heal(machine, "*");
      world.heal("*", machine);
    });
  }
}

class SickNodes : public ::testing::Test {
 protected:
  // From the onset until the end, about once in `every`.
  void stutter(Node& node, Duration shortest, Duration longest, Duration every) {
    Random random(kSeed);
    for (Duration from = kOnset; from < kEnd - 5s;) {
      simulation.at(from, [&node] { node.host().freeze(); });
      simulation.at(from + random_between(random, shortest, longest),
                    [&node] { node.host().wake(); });
      from += random_between(random, every * 9 / 10, every * 11 / 10);
    }
  }
  void hold_packets(const Address& machine, Duration length) {
    hold_packets_of(simulation, machine, length);
  }
  nlohmann::json status() {
    DirectorNode& node = *cluster.leader();
    return nlohmann::json::parse(
        handle_admin(node->director, node.host().now(), "GET", "/v1/admin/status").body);
  }
  std::vector<NodeName> ailing() {
    std::vector<NodeName> names;
    DirectorNode& node = *cluster.leader();
    for (const auto& [name, entry] : node->director.leader()->roster().entries()) {
      if (entry.ailment.record(node.host().now()).spells > 0) names.push_back(name);
    }
    return names;
  }
  // It is named within 10 s, and nobody else ever. After 20 s it is empty, and nobody is hurt.
  void expect_left(const Node& node) {
    simulation.run_until(kOnset + 10s);
    EXPECT_THAT(ailing(), ElementsAre(node.name()));
    for (Duration time = kOnset + 20s; time < kEnd - 5s; time += 2s) {
      simulation.run_until(time);
      if (node.running()) {
        ASSERT_EQ(node.load(), 0) << to_seconds(time);
      }
    }
    EXPECT_THAT(ailing(), ElementsAre(node.name()));
    EXPECT_EQ(status().at("totals").at("held_up"), 0);
    simulation.finish();
    EXPECT_THAT(simulation.broken_invariants(), IsEmpty());
    for (const std::size_t audience : {viewers, newcomers}) {
      EXPECT_THAT(simulation.findings(audience).refusals, IsEmpty());
      for (const check::Violation& violation : simulation.verdict(audience).examples) {
        EXPECT_NE(violation.promise, check::Promise::kOrder) << check::describe(violation);
        EXPECT_LT(violation.time, kOnset + 20s) << check::describe(violation);
      }
    }
    EXPECT_THAT(simulation.broken_promises(newcomers), IsEmpty());
  }

  Simulation simulation{kSeed, {}};
  Cluster& cluster = simulation.cluster();
  const std::size_t viewers =
      Returners{.groups = 60, .in_group = 2, .to = 8s, .back = kEnd}.add_to(simulation);
  const std::size_t newcomers = Returners{.prefix = "new",
                                          .groups = 30,
                                          .first_lecture = 100,
                                          .from = kOnset + 12s,
                                          .to = kEnd - 15s,
                                          .back = kEnd}
                                    .add_to(simulation);
};

TEST_F(SickNodes, AnEdgeThatStuttersIsLeft) {
  simulation.run_until(kOnset - 1s);
  EdgeNode& edge = cluster.busiest_edge();
  const std::uint64_t audience = edge.load();
  stutter(edge, 480ms, 550ms, 3s);
  simulation.run_until(kOnset + 6s);
  EXPECT_EQ(status().at("totals").at("viewers"), 120);
  EXPECT_GT(status().at("totals").at("held_up"), audience / 2);
  EXPECT_LE(status().at("totals").at("held_up"), audience * 5 / 4);
  expect_left(edge);
}

TEST_F(SickNodes, AnEdgeThatLosesItsViewersEveryEightSecondsIsNotRefilled) {
  simulation.run_until(kOnset - 1s);
  EdgeNode& edge = cluster.busiest_edge();
  stutter(edge, 900ms, 901ms, 7500ms);
  expect_left(edge);
}

TEST_F(SickNodes, AnEdgeThatKeepsCrashingIsNotRefilled) {
  simulation.run_until(kOnset - 1s);
  EdgeNode& edge = cluster.busiest_edge();
  for (Duration time = kOnset; time < kEnd - 5s; time += 8s) {
    simulation.at(time, [this, &edge] { cluster.kill(edge); });
    simulation.at(time + 1s, [this, &edge] { cluster.repair(edge); });
  }
  expect_left(edge);
}

TEST_F(SickNodes, AStreamServerThatStuttersIsLeftAndNoEdgeIsBlamed) {
  simulation.run_until(kOnset - 1s);
  StreamNode& server = cluster.carrier_of(0);
  stutter(server, 660ms, 700ms, 3s);
  expect_left(server);
  EXPECT_GT(total(cluster, &EdgeStats::late_frames), 0);
  EXPECT_EQ(total(cluster, &EdgeStats::starved_frames), total(cluster, &EdgeStats::late_frames));
}

TEST_F(SickNodes, NoneIsTakenOutIfEveryEdgeStutters) {
  for (EdgeNode& edge : cluster.edges) stutter(edge, 300ms, 550ms, 3s);
  simulation.run_until(kEnd - 2s);
  EXPECT_THAT(ailing(), IsEmpty());
  EXPECT_THAT(status().at("troubles").dump(), ::testing::HasSubstr("most of their role share"));
  for (const EdgeNode& edge : cluster.edges) EXPECT_FALSE(edge.draining());
}

TEST_F(SickNodes, NoneIsFoundWhenThePlayersMachineStutters) {
  Host& players = simulation.machine_of(viewers);
  for (Duration from = kOnset; from < kEnd - 5s; from += 3s) {
    simulation.at(from, [&players] { players.freeze(); });
    simulation.at(from + 500ms, [&players] { players.wake(); });
  }
  simulation.run_until(kEnd - 5s);
  EXPECT_THAT(ailing(), IsEmpty());
  EXPECT_GT(status().at("totals").at("held_up"), 60);
}

TEST_F(SickNodes, AnEdgeWhoseNetworkHoldsPacketsIsLeft) {
  simulation.run_until(kOnset - 1s);
  EdgeNode& edge = cluster.busiest_edge();
  hold_packets(edge.name(), 600ms);
  simulation.run_until(kOnset + 10s);
  EXPECT_THAT(status().at("troubles"),
              ::testing::Contains("Sick (network), and taken out: " + edge.name() + "."));
  simulation.run_until(kOnset + 20s);
  EXPECT_EQ(edge.load(), 0);
  simulation.run_until(kOnset + 35s);
  EXPECT_EQ(status().at("totals").at("held_up"), 0);
  simulation.finish();
  EXPECT_THAT(ailing(), ElementsAre(edge.name()));
  for (const std::size_t audience : {viewers, newcomers})
    EXPECT_THAT(simulation.findings(audience).refusals, IsEmpty());
}

TEST_F(SickNodes, AStreamServerWhoseNetworkHoldsPacketsIsLeftAndNoEdgeIsBlamed) {
  simulation.run_until(kOnset - 1s);
  StreamNode& server = cluster.carrier_of(0);
  hold_packets(server.name(), 500ms);
  simulation.run_until(kOnset + 10s);
  EXPECT_THAT(ailing(), ElementsAre(server.name()));
  simulation.run_until(kOnset + 20s);
  EXPECT_EQ(server.load(), 0);
  simulation.finish();
  EXPECT_THAT(ailing(), ElementsAre(server.name()));
}

// The edges give it up at each hold, and then send it nothing for a while.
TEST_F(SickNodes, AStreamServerIsNamedThoughEachHoldTakesAllItsStreams) {
  simulation.run_until(kOnset - 1s);
  StreamNode& server = cluster.carrier_of(0);
  hold_packets(server.name(), 900ms);
  simulation.run_until(kOnset + 10s);
  EXPECT_THAT(ailing(), ElementsAre(server.name()));
  for (Duration time = kOnset + 12s; time < kEnd - 5s; time += 1s) {
    simulation.run_until(time);
    ASSERT_EQ(server.load(), 0) << to_seconds(time);
  }
  EXPECT_THAT(ailing(), ElementsAre(server.name()));
}

TEST_F(SickNodes, IfEveryEdgesPacketsAreHeldNobodyIsMovedAndNewcomersAreRefused) {
  for (const EdgeNode& edge : cluster.edges) hold_packets(edge.name(), 600ms);
  simulation.run_until(kEnd - 5s);
  EXPECT_THAT(ailing(), IsEmpty());
  for (const EdgeNode& edge : cluster.edges) {
    EXPECT_FALSE(edge.draining());
    EXPECT_GT(edge->edge.stats().refused_for.of(wire::Shortage::kLink), 0);
  }
  EXPECT_EQ(status().at("totals").at("viewers"), 120);
}

// The campus has most of the viewers.
TEST_F(SickNodes, ACampusWithManyOutagesMakesNoneSickAndKeepsNobodyOut) {
  Returners{.prefix = "home", .groups = 40, .first_lecture = 200, .to = 8s, .back = kEnd}.add_to(
      simulation);
  hold_packets(simulation.machine_of(viewers).address(), 600ms);
  simulation.finish();
  EXPECT_THAT(ailing(), IsEmpty());
  EXPECT_THAT(simulation.findings(newcomers).refusals, IsEmpty());
  EXPECT_THAT(simulation.broken_promises(newcomers), IsEmpty());
}

TEST_F(SickNodes, NorDoesAClassThatIsMostOfOneEdgesViewers) {
  const std::size_t lesson =
      Returners{.prefix = "class", .in_group = 200, .first_lecture = 200, .back = kEnd}.add_to(
          simulation);
  hold_packets(simulation.machine_of(lesson).address(), 600ms);
  simulation.finish();
  EXPECT_THAT(ailing(), IsEmpty());
  EXPECT_THAT(simulation.broken_promises(newcomers), IsEmpty());
}

// Its silences are just what that campus's own outages would cause.
TEST(KnownBug, AnEdgeKeepsOneCampussClassThoughItsPacketsAreHeld) {
  Simulation simulation(kSeed, {});
  Returners{.in_group = 120, .back = 45s}.add_to(simulation);
  simulation.run_until(kOnset - 1s);
  EdgeNode& edge = simulation.cluster().busiest_edge();
  hold_packets_of(simulation, edge.name(), 600ms);
  simulation.run_until(kOnset + 20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(edge.load(), 0), "load");
}

// Newcomers may have 120 of the 180 slots.
TEST(ASickStreamServer, LeavesNewcomersTheRoomThatTheyHad) {
  Simulation simulation(kSeed, {.stream_servers = 3, .slots = 60});
  Returners{.groups = 72, .to = 5s, .back = 60s}.add_to(simulation);
  const auto add = [&](const std::string& prefix, int count, LectureId first, Duration from) {
    TraceBuilder builder(kSeed, prefix);
    builder.add_loners(count, from, from + 6s, first);
    return simulation.add({builder.build(), 50s});
  };
  const std::size_t fitting = add("new", 40, 100, 22s);
  const std::size_t excess = add("late", 30, 200, 30s);
  StreamNode& server = simulation.cluster().stream_servers.front();
  for (Duration from = 10s; from < 20s; from += 2500ms) {
    simulation.at(from, [&server] { server.host().freeze(); });
    simulation.at(from + 450ms, [&server] { server.host().wake(); });
  }
  simulation.run_until(22s);
  ASSERT_EQ(server.load(), 0);
  simulation.run_until(40s);
  EXPECT_NEAR(total(simulation.cluster(), &EdgeStats::fed_viewers), 120, 2);
  simulation.finish();
  EXPECT_THAT(simulation.findings(fitting).refusals, IsEmpty());
  EXPECT_THAT(simulation.findings(excess).refusals, ::testing::Not(IsEmpty()));
}

TEST(AnEdgeThatStalls, CountsItsFramesAsLateHoweverLongItStood) {
  for (const Duration stall : {280ms, 600ms}) {
    Shape shape{.edges = 1, .slots = 400};
    shape.edge.planner.max_lead = 0s;
    Simulation simulation(kSeed, shape);
    Returners{.groups = 100, .to = 5s, .back = 30s, .timeshift = 0s}.add_to(simulation);
    simulation.run_until(10s);
    EdgeNode& edge = simulation.cluster().busiest_edge();
    ASSERT_EQ(edge->edge.stats().late_frames, 0);
    edge.host().freeze();
    simulation.run_until(10s + stall);
    edge.host().wake();
    simulation.run_until(12s);
    EXPECT_GE(edge->edge.stats().late_frames, 100) << stall / 1ms;
    EXPECT_EQ(edge->edge.stats().starved_frames, 0);
  }
}

// Its turns are long because it has too much to do, which draining it would only pass on.
TEST(BusyNodes, AreNotSick) {
  Simulation simulation(kSeed, {.slots = 400, .gauges = true});
  Cluster& cluster = simulation.cluster();
  Returners{.groups = 300, .to = 5s, .back = 30s, .timeshift = 0s}.add_to(simulation);
  simulation.run_until(10s);
  EdgeNode& edge = cluster.busiest_edge();
  for (Duration from = 10s; from < 25s; from += 2s) {
    simulation.at(from, [&edge] { edge.host().machine().set_core({4e-3, 0}); });
    simulation.at(from + 500ms, [&edge] { edge.host().machine().set_core({}); });
  }
  simulation.run_until(27s);
  EXPECT_GT(edge->edge.stats().late_frames, 0);
  DirectorNode& director = *cluster.leader();
  EXPECT_EQ(director->director.leader()
                ->roster()
                .entries()
                .at(edge.name())
                .ailment.record(director.host().now())
                .spells,
            0);
}

}  // namespace
}  // namespace convoy::testing
