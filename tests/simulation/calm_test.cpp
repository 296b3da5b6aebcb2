// Capacity, moves and refusals stay calm on machines that are not.

#include <cmath>

#include "simulation/scenario.h"

namespace convoy::testing {
namespace {

using ::testing::IsEmpty;

constexpr std::size_t kFrameBytes = 1000;
// An edge's room is then about 80 viewers who have a stream to themselves.
constexpr Machine::Cost kEdgeCost{30e-6, 0.175e-6};

Shape measured(int edges) {
  return {.edges = edges, .slots = 10'000, .frame_bytes = kFrameBytes, .tls = true, .gauges = true};
}

void roughen(Cluster& cluster, std::uint32_t seed = kSeed) {
  for (EdgeNode& edge : cluster.edges) {
    edge.host().machine().set_core(kEdgeCost);
    edge.host().machine().set_noise(0.5, ++seed);
  }
}

void stall(Simulation& simulation, Node& node, Duration at, Duration length, bool network) {
  World& world = simulation.world();
  simulation.at(at, [&, network] { network ? world.isolate(node.name()) : node.host().freeze(); });
  simulation.at(at + length, [&, network] { network ? world.heal_all() : node.host().wake(); });
}

std::size_t add_loners(Simulation& simulation, int viewers, Duration end,
                       std::uint32_t seed = kSeed) {
  TraceBuilder builder(seed, "lone");
  builder.add_loners(viewers, 0s, 10s, 1);
  return simulation.add({builder.build(), end});
}

TEST(Calm, CapacityIsSteadyForTenMinutesOfNoiseAndStalls) {
  Simulation simulation(kSeed, measured(1));
  roughen(simulation.cluster());
  EdgeNode& edge = simulation.cluster().edges[0];
  add_loners(simulation, 50, 630s);
  std::vector<std::uint64_t> rooms;
  for (Duration time = 30s; time < 630s; time += 5s) {
    if (time % 30s == 0s) stall(simulation, edge, time, 500ms, time % 60s == 0s);
    simulation.run_until(time + 1s);
    rooms.push_back(edge->edge.stats().room);
  }
  EXPECT_LE(std::ranges::max(rooms), 1.15 * std::ranges::min(rooms));
}

struct Stall {
  NodeRole role;
  Duration length;
  bool network;
};

void PrintTo(const Stall& stall, std::ostream* out) {
  *out << (stall.role == NodeRole::kEdge ? "Edge" : "Server") << (stall.network ? "Cut" : "Frozen")
       << stall.length / 1ms;
}

class Stalls : public ::testing::TestWithParam<Stall> {};

TEST_P(Stalls, LeaveCapacityAsItWasAndMoveNobodyIfShort) {
  const auto [role, length, network] = GetParam();
  Simulation simulation(kSeed, measured(3));
  Cluster& cluster = simulation.cluster();
  roughen(cluster);
  const std::size_t audience = add_loners(simulation, 120, 50s);
  simulation.run_until(30s);
  EdgeNode& edge = cluster.busiest_edge();
  const auto room = static_cast<double>(edge->edge.stats().room);
  const std::uint64_t connections = simulation.findings(audience).connections;
  stall(simulation, role == NodeRole::kEdge ? static_cast<Node&>(edge) : cluster.stream_servers[0],
        31s, length, network);
  simulation.run_until(45s);
  EXPECT_NEAR(edge->edge.stats().room, room, 0.05 * room);
  EXPECT_GT(cluster.stream_servers[0]->server.report().room, 3000);  // It has found no limit.
  if (length > 600ms) return;
  EXPECT_EQ(simulation.findings(audience).connections, connections);
  EXPECT_EQ(total(cluster, &EdgeStats::detached) + total(cluster, &EdgeStats::interrupted), 0);
}

std::vector<Stall> every_stall() {
  std::vector<Stall> stalls;
  for (const NodeRole role : {NodeRole::kEdge, NodeRole::kStream}) {
    for (const Duration length : {300ms, 600ms, 2500ms}) {
      for (const bool network : {false, true}) stalls.push_back({role, length, network});
    }
  }
  return stalls;
}

INSTANTIATE_TEST_SUITE_P(Calm, Stalls, ::testing::ValuesIn(every_stall()));

double rise_of_room_after_a_freeze(std::uint32_t seed) {
  Simulation simulation(seed, measured(3));
  roughen(simulation.cluster(), seed);
  add_loners(simulation, 120, 50s, seed);
  simulation.run_until(30s);
  EdgeNode& edge = simulation.cluster().busiest_edge();
  const auto room = [&edge] { return static_cast<double>(edge->edge.stats().room); };
  const double before = room();
  stall(simulation, edge, 31s, 600ms, false);
  simulation.run_until(45s);
  return room() / before - 1;
}

// Its streams' batches then leave together, so that some readings have none.
TEST(Calm, AShortFreezeDoesNotRaiseAnEdgesRoom) {
  constexpr std::uint32_t kTrials = 8;
  double rises = 0;
  for (std::uint32_t trial = 0; trial < kTrials; ++trial)
    rises += rise_of_room_after_a_freeze(kSeed + trial);
  EXPECT_LE(rises / kTrials, 0.03);
}

class Hiccups : public ::testing::TestWithParam<std::tuple<NodeRole, double>> {};

// For two seconds a link carries only a share of what it did, while viewers keep coming.
TEST_P(Hiccups, MoveNobodyRefuseNobodyAndLeaveCapacityAsItWas) {
  const auto [role, share] = GetParam();
  Shape shape = measured(3);
  shape.stream_servers = 3;
  Simulation simulation(kSeed, shape);
  Cluster& cluster = simulation.cluster();
  const std::size_t audience = add_loners(simulation, 150, 35s);
  TraceBuilder builder(kSeed);
  builder.add_loners(30, 10s, 30s, 1000);
  const std::size_t newcomers = simulation.add({builder.build(), 35s});
  Host& host = role == NodeRole::kEdge ? cluster.edges[0].host() : cluster.stream_servers[0].host();
  const auto room = [&] {
    return cluster.edges[0]->edge.stats().room + cluster.stream_servers[0]->server.report().room;
  };
  simulation.run_until(24s);
  const std::uint64_t bytes = host.bytes_sent();
  simulation.run_until(25s);
  const auto before = static_cast<double>(room());
  host.machine().set_link(share * static_cast<double>(host.bytes_sent() - bytes), 0);
  simulation.run_until(25s + from_seconds(2 * share));  // What is queued by then takes the rest.
  host.machine().set_link(1e9, 0);
  simulation.run_until(34s);
  EXPECT_NEAR(room(), before, 0.05 * before);
  EXPECT_EQ(total(cluster, &EdgeStats::detached) + total(cluster, &EdgeStats::interrupted) +
                total(cluster, &EdgeStats::handovers_offered),
            0);
  simulation.finish();
  EXPECT_THAT(simulation.findings(audience).outages, IsEmpty());
  EXPECT_THAT(simulation.findings(newcomers).refusals, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Calm, Hiccups,
                         ::testing::Combine(::testing::Values(NodeRole::kEdge, NodeRole::kStream),
                                            ::testing::Values(0.6, 0.9)));

constexpr int kLoners = 1280;
constexpr int kHerd = 640;

// A premiere at a thirtieth of its size, on edges whose every limit is scaled to match.
std::uint64_t handovers_in_a_harmless_premiere(std::uint32_t seed) {
  constexpr Duration kEnd = 70s;
  Shape shape = measured(32);
  shape.stream_servers = 6;
  Simulation simulation(seed, shape);
  Cluster& cluster = simulation.cluster();
  roughen(cluster, seed);
  Duration next_stall = 12s;
  for (EdgeNode& edge : cluster.edges) {
    edge.host().machine().set_handshake_time(8ms);
    edge.host().machine().set_packets_per_second(4500);
    stall(simulation, edge, next_stall += 1500ms, 100ms, false);
  }
  const std::size_t lone = add_loners(simulation, kLoners, kEnd, seed);
  TraceBuilder builder(seed, "herd");
  Random random(seed);
  const auto delay = [&random] {
    return from_seconds(-3 * std::log(to_seconds(random_between(random, 10ms, 1s))));
  };
  for (int viewer = 0; viewer < kHerd; ++viewer) {
    const std::uint32_t student = builder.add_student();
    builder.add(20s + delay(), student, Action::kPlay, 0, 0);
    builder.add(45s + delay(), student, Action::kSeek, 0, 40'000);
  }
  const std::size_t herd = simulation.add({builder.build(), kEnd});
  simulation.run_until(kEnd - 1s);
  EXPECT_EQ(total(cluster, &EdgeStats::detached), 0);
  const std::uint64_t handovers = total(cluster, &EdgeStats::handovers_offered);
  finish_with_no_harm_to(simulation, {lone, herd});
  EXPECT_THAT(simulation.findings(herd).refusals, IsEmpty());
  return handovers;
}

TEST(Calm, AHerdOnThirtyTwoRoughEdgesIsAdmittedAndSetsOffNoStorm) {
  EXPECT_LE(handovers_in_a_harmless_premiere(kSeed), (kLoners + kHerd) / 20);
}

TEST(Calm, RetriesTakeLittleOfALinkHoweverManyWait) {
  constexpr double kLinkRate = 30e6 / 8;
  Shape shape = measured(2);
  shape.edge.capacity = 10;
  Simulation simulation(kSeed, shape);
  TraceBuilder builder(kSeed);
  builder.add_loners(6000, 0s, 15s, 0);
  const std::size_t audience = simulation.add({builder.build(), 70s});
  const auto refusals_until = [&simulation](Duration time) {
    simulation.run_until(time);
    return total(simulation.cluster(), &EdgeStats::refused);
  };
  const std::uint64_t before = refusals_until(30s);
  const std::uint64_t connections = simulation.findings(audience).connections;
  const std::uint64_t bytes = simulation.cluster().edges[0].host().bytes_sent();
  const std::uint64_t retries = refusals_until(60s) - before;
  EXPECT_GT(retries, 3000);
  EXPECT_LT(retries, 30 * 2 * 250);
  EXPECT_EQ(simulation.findings(audience).connections, connections);
  const double video = 10 * 25.0 * kFrameBytes;
  EXPECT_LT((simulation.cluster().edges[0].host().bytes_sent() - bytes) / 30.0 - video,
            0.02 * kLinkRate);
  finish_with_no_harm_to(simulation, {audience});
}

}  // namespace
}  // namespace convoy::testing
