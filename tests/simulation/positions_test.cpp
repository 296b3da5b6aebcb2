#include <array>
#include <atomic>
#include <future>

#include "roles/store/planted_bugs.h"
#include "simulation/harness/random_run.h"
#include "simulation/scenario.h"

namespace convoy::testing {
namespace {

using ::testing::IsEmpty;

struct ReplicaFault {
  const char* name;
  void (*strike)(Cluster&, StoreNode&, const SimulatedDisk::Contents& old);
};

void PrintTo(const ReplicaFault& fault, std::ostream* out) { *out << fault.name; }

const ReplicaFault kReplicaFaults[] = {
    {"Killed", [](Cluster& cluster, StoreNode& node, const auto&) { cluster.kill(node); }},
    {"Frozen", [](Cluster& cluster, StoreNode& node, const auto&) { cluster.freeze(node); }},
    {"FullDisk", [](Cluster&, StoreNode& node, const auto&) { node.disk().full = true; }},
    {"HungDisk", [](Cluster&, StoreNode& node, const auto&) { node.disk().hang(); }},
    {"EmptyDisk",
     [](Cluster& cluster, StoreNode& node, const auto&) {
       cluster.kill(node);
       node.disk().contents = {};
     }},
    {"OldDisk",
     [](Cluster& cluster, StoreNode& node, const auto& old) {
       cluster.kill(node);
       node.disk().contents = old;
     }},
};

class Replicas : public ::testing::TestWithParam<ReplicaFault> {};

void fail_in_turn(const ReplicaFault& fault, const Shape& shape, Duration longest_save) {
  Simulation simulation(kSeed, shape);
  Cluster& cluster = simulation.cluster();
  const std::size_t audience = add_restless(simulation, "r", 100, 0s, 45s);
  TraceBuilder builder(kSeed);
  builder.add_loners(100, 0s, 5s, 3);
  const std::size_t settled = simulation.add({builder.build(), 45s});
  for (StoreNode& replica : cluster.replicas) {
    simulation.run_until(cluster.elapsed() + 2s);
    const SimulatedDisk::Contents old = replica.disk().contents;
    simulation.run_until(cluster.elapsed() + 5s);
    ASSERT_TRUE(cluster.serving());
    fault.strike(cluster, replica, old);
    simulation.run_until(cluster.elapsed() + 5s);
    replica.disk().full = false;
    replica.disk().recover();
    cluster.repair(replica);
  }
  finish_with_no_harm_to(simulation, {audience, settled});
  const check::Findings& findings = simulation.findings(audience);
  EXPECT_GT(findings.continues, 30);
  EXPECT_LT(findings.acknowledgement.max, longest_save);
  EXPECT_LT(simulation.findings(settled).acknowledgement.max, longest_save);
  EXPECT_THAT(findings.refusals, IsEmpty());
  EXPECT_EQ(total(cluster, &EdgeStats::unsaved), 0);
}

TEST_P(Replicas, FailingOneAfterAnotherLoseNothingAndDelayNoSave) {
  fail_in_turn(GetParam(), {.gathers_saves = false}, 50ms);
}

// A save may wait behind a first one, which takes two rounds.
TEST_P(Replicas, FailingOneAfterAnotherAddNothingToThreeGatherings) {
  fail_in_turn(GetParam(), {}, 3 * 250ms + 50ms);
}

INSTANTIATE_TEST_SUITE_P(Table, Replicas, ::testing::ValuesIn(kReplicaFaults));

TEST(Positions, SlowDisksDelayAFirstSaveAndDoNotRefuseIt) {
  Simulation simulation(kSeed, {});
  for (StoreNode& replica : simulation.cluster().replicas) replica.disk().latency = 320ms;
  const std::size_t audience = add_cohort(simulation, "c", 20, 12s);
  finish_with_no_harm_to(simulation, {audience});
  EXPECT_EQ(total(simulation.cluster(), &EdgeStats::unsaved), 0);
}

// Students stop at all moments round the cut, with slow disks, so some writes are only half done.
TEST(Positions, SurvivePowerLossOnEveryMachine) {
  constexpr int kStudents = 300;
  Simulation simulation(kSeed, {.shards = 2});
  Cluster& cluster = simulation.cluster();
  for (StoreNode& replica : cluster.replicas) replica.disk().latency = 80ms;
  TraceBuilder builder(kSeed);
  for (int index = 0; index < kStudents; ++index) {
    const std::uint32_t student = builder.add_student();
    builder.add(0s, student, Action::kPlay, 0, 0);
    builder.add(2700ms + index * 1ms, student, Action::kStop, 0);
    builder.add(50s, student, Action::kPlay, 0);
  }
  const std::size_t audience = simulation.add({builder.build(), 51s});
  simulation.run_until(3s);
  for (Node* node : cluster.nodes()) cluster.kill(*node);
  // By then the players have given up their last saves, so only the disks can know.
  simulation.run_until(40s);
  for (Node* node : cluster.nodes()) cluster.repair(*node);
  simulation.run_until(49s);
  EXPECT_TRUE(cluster.serving());
  finish_with_no_harm_to(simulation, {});
  EXPECT_EQ(simulation.findings(audience).continues, kStudents);
  EXPECT_EQ(simulation.findings(audience).violations.total(), 0);
}

TEST(Positions, WithNoQuorumPlaybackGoesOnAndNothingIsAcknowledgedOrGuessed) {
  Simulation simulation(kSeed, {});
  Cluster& cluster = simulation.cluster();
  const std::size_t watching = add_cohort(simulation, "c", 20, 30s);
  const std::size_t restless = add_restless(simulation, "r", 60, 0s, 30s);
  simulation.run_until(4s);
  cluster.kill(cluster.replicas[0]);
  cluster.freeze(cluster.replicas[1]);
  simulation.run_until(4100ms);
  const std::uint64_t saved = total(cluster, &EdgeStats::saved);
  simulation.run_until(18s);
  EXPECT_EQ(total(cluster, &EdgeStats::saved), saved);
  cluster.repair(cluster.replicas[0]);
  cluster.repair(cluster.replicas[1]);
  finish_with_no_harm_to(simulation, {watching, restless});
  EXPECT_GT(total(cluster, &EdgeStats::saved), saved + 20);
  EXPECT_THAT(simulation.findings(watching).outages, IsEmpty());
  EXPECT_TRUE(simulation.findings(restless).refusals.contains("no_quorum"));
}

TEST(Positions, WithNoQuorumVictimsGoBackTogether) {
  Simulation simulation(kSeed, {});
  Cluster& cluster = simulation.cluster();
  const std::size_t audience = add_cohort(simulation, "c", 50, 20s, 0s);
  simulation.run_until(8s);
  cluster.kill(cluster.replicas[0]);
  cluster.kill(cluster.replicas[1]);
  cluster.kill(cluster.busiest_edge());
  finish_with_no_harm_to(simulation, {audience});
  EXPECT_EQ(simulation.findings(audience).rewinds, 50);
  EXPECT_EQ(simulation.peak_streams(8500ms, 20s), 1);
}

// Some run out of video just as the store's answer comes.
TEST(Positions, WithNoQuorumVictimsGoBackTogetherHoweverMuchVideoTheyHad) {
  Simulation simulation(kSeed, {.latency = 10ms, .viewer_distance = 40ms});
  Cluster& cluster = simulation.cluster();
  TraceBuilder builder(kSeed);
  for (Duration pause = 20ms; pause <= 3s; pause += 20ms) {
    const std::uint32_t student = builder.add_student();
    builder.add(1s, student, Action::kPlay, 0, 0);
    builder.add(3s, student, Action::kPause, 0);
    builder.add(3s + pause, student, Action::kResume, 0);
  }
  const std::size_t audience = simulation.add({builder.build(), 25s});
  simulation.run_until(12s);
  cluster.kill(cluster.replicas[0]);
  cluster.kill(cluster.replicas[1]);
  cluster.kill(cluster.carrier_of(0));
  finish_with_no_harm_to(simulation, {audience});
  EXPECT_GT(simulation.findings(audience).rewinds, 10);
  EXPECT_LT(simulation.findings(audience).rewinds, 100);
  EXPECT_EQ(simulation.findings(audience).rewinds, total(cluster, &EdgeStats::rewound));
  EXPECT_EQ(total(cluster, &EdgeStats::recovered), 0);
}

TEST(Positions, AVictimWhoBeganWithNoQuorumGoesBackToTheirDevicesPlace) {
  for (const bool edge_fails : {false, true}) {
    Simulation simulation(kSeed, {});
    Cluster& cluster = simulation.cluster();
    TraceBuilder builder(kSeed);
    const std::uint32_t student = builder.add_student();
    builder.add(0s, student, Action::kPlay, 0, 60);
    builder.add(2s, student, Action::kStop, 0);
    builder.add(4s, student, Action::kPlay, 0, 600);
    const std::size_t audience = simulation.add({builder.build(), 20s});
    simulation.run_until(3s);
    cluster.kill(cluster.replicas[0]);
    cluster.kill(cluster.replicas[1]);
    simulation.run_until(8s);
    edge_fails ? cluster.kill(cluster.busiest_edge()) : cluster.kill(cluster.carrier_of(0));
    finish_with_no_harm_to(simulation, {audience});
    EXPECT_EQ(simulation.findings(audience).rewinds, 1);
  }
}

TEST(Control, PlaybackGoesOnWithNoDirectorOrEtcdAndTheyHealFromOldData) {
  Simulation simulation(kSeed, {});
  Cluster& cluster = simulation.cluster();
  const SimulatedEtcd::Data old = cluster.etcd().data();
  const std::size_t audience = add_restless(simulation, "r", 100, 0s, 40s);
  simulation.run_until(5s);
  cluster.etcd().stop();
  for (Node& director : cluster.directors) cluster.kill(director);
  simulation.run_until(10s);
  cluster.kill(cluster.edges[0]);
  simulation.run_until(20s);
  cluster.etcd().start(old);
  for (Node* node : cluster.nodes()) cluster.repair(*node);
  finish_with_no_harm_to(simulation, {audience});
  EXPECT_THAT(simulation.findings(audience).refusals, IsEmpty());
  EXPECT_TRUE(cluster.serving());
}

TEST(Control, ClocksThatComeBackADayWrongLoseNoPosition) {
  Simulation simulation(kSeed, {});
  Cluster& cluster = simulation.cluster();
  const std::size_t audience = add_restless(simulation, "r", 100, 0s, 60s);
  for (const Duration error : {24h, -24h}) {
    simulation.run_until(cluster.elapsed() + 10s);
    for (Node& node : cluster.directors) cluster.kill(node);
    cluster.kill(cluster.edges[0]);
    for (Node* node : cluster.nodes()) {
      node->clock_error = error;
      cluster.repair(*node);
    }
    simulation.run_until(cluster.elapsed() + 10s);
  }
  finish_with_no_harm_to(simulation, {audience});
}

class PlantedBug : public ::testing::TestWithParam<store::Bug> {
 protected:
  void TearDown() override { store::planted_bug = store::Bug::kNone; }
};

bool reads_a_lost_position(std::uint32_t seed) {
  return weathers_of(seed).front() == Weather::kStoreStorm &&
         std::ranges::any_of(
             run_seed(seed, Weather::kStoreStorm).problems, [](const std::string& problem) {
               return problem.find("but the saved position was") != std::string::npos;
             });
}

// The first seed that does so with the bug, or `end`. Under the sanitizers, one thread could search
// for longer than a test may take.
std::uint32_t first_to_catch(store::Bug bug, std::uint32_t from, std::uint32_t end) {
  std::atomic<std::uint32_t> next = from;
  const auto search = [&] {
    store::planted_bug = bug;  // In this thread alone.
    std::uint32_t seed = next++;
    while (seed < end && !reads_a_lost_position(seed)) seed = next++;
    next = end;
    return seed;
  };
  std::array<std::future<std::uint32_t>, 4> searches;
  for (auto& each : searches) each = std::async(std::launch::async, search);
  std::uint32_t first = end;
  for (auto& each : searches) first = std::min(first, each.get());
  return first;
}

TEST_P(PlantedBug, IsCaughtByASeedThatPassesWithoutIt) {
  constexpr std::uint32_t kMostSeeds = 1000;
  // These caught them when last recorded. Any change gives a seed another course.
  const std::uint32_t recorded = GetParam() == store::Bug::kSkipCatchUp ? 79 : 29;
  const std::uint32_t seed = first_to_catch(GetParam(), recorded, kMostSeeds);
  ASSERT_LT(seed, kMostSeeds);
  std::cout << "caught by seed " << seed << "\n";
  EXPECT_THAT(run_seed(seed, Weather::kStoreStorm).problems, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Store, PlantedBug,
                         ::testing::Values(store::Bug::kAcknowledgeAfterOne,
                                           store::Bug::kSkipCatchUp));

}  // namespace
}  // namespace convoy::testing
