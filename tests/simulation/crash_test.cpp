#include "merging/planner/settings.h"
#include "simulation/scenario.h"

namespace convoy::testing {
namespace {

constexpr Duration kFault = 4s;
// Long enough for a whole rate window after the recovery.
constexpr Duration kEnd = 17s;
constexpr int kNewcomers = 10;
constexpr LectureId kFirstLoneLecture = 100;

struct Failure {
  const char* name;
  int victims;
  void (*strike)(Cluster&, Node&);
  bool still_sends = false;
};

void PrintTo(const Failure& failure, std::ostream* out) { *out << failure.name; }

const Failure kFailures[] = {
    {"Kill", 3000, [](Cluster& cluster, Node& node) { cluster.kill(node); }},
    {"Freeze", 3000, [](Cluster& cluster, Node& node) { cluster.freeze(node); }},
    {"Cut", 3000, [](Cluster& cluster, Node& node) { cluster.isolate(node); }},
    {"CutInwards", 300, [](Cluster& cluster, Node& node) { cluster.cut("*", node.name(), node); },
     /*still_sends=*/true},
    {"CutOutwards", 300, [](Cluster& cluster, Node& node) { cluster.cut(node.name(), "*", node); }},
};

// Lecture 0 has `streams` cohorts. Lone viewers fill the slots to 85%, and more keep arriving.
class BusyCluster {
 public:
  BusyCluster(int stream_servers, std::uint32_t slots, int viewers, int streams,
              double reserve_nodes = 1)
      : simulation(kSeed, {.edges = 4,
                           .edge = {.capacity = 5000},
                           .stream_servers = stream_servers,
                           .slots = slots,
                           .reserve_nodes = reserve_nodes}),
        streams_before(stream_servers * slots * 85 / 100) {
    TraceBuilder merged(kSeed, "merged");
    for (int cohort = 0; cohort < streams; ++cohort) {
      merged.add_cohort(viewers / streams, 1s + cohort * 10ms, 0, cohort * 800);
    }
    crowd = simulation.add({merged.build(), kEnd, /*timeshift=*/0s});
    TraceBuilder lone(kSeed, "lone");
    lone.add_loners(streams_before - streams, 0s, 1s, kFirstLoneLecture);
    lone.add_loners(kNewcomers, kFault - 500ms, kFault + 5s, kFirstLoneLecture + streams_before);
    others = simulation.add({lone.build(), kEnd});
    simulation.run_until(kFault);
    EXPECT_GE(simulation.peak_streams(kFault - 100ms, kFault), streams_before);
  }

  void repair_at(Duration time, Node& node) {
    simulation.at(time, [this, &node] { cluster.repair(node); });
  }

  Simulation simulation;
  Cluster& cluster = simulation.cluster();
  int streams_before;
  std::size_t crowd = 0;
  std::size_t others = 0;
};

class Crash : public ::testing::TestWithParam<Failure> {};

TEST_P(Crash, OfAStreamServerIsMendedInASecondWithNoReconnect) {
  BusyCluster busy(10, 20, GetParam().victims, 1);
  Node& server = busy.cluster.carrier_of(0);
  GetParam().strike(busy.cluster, server);
  busy.repair_at(kFault + 4s, server);
  finish_with_no_harm_to(busy.simulation, {busy.crowd, busy.others});
  const check::Verdict verdict = busy.simulation.verdict(busy.crowd);
  EXPECT_EQ(verdict.victims, GetParam().victims);
  const check::Findings& findings = busy.simulation.findings(busy.crowd);
  EXPECT_GE(std::ssize(findings.outages), GetParam().victims);
  for (const check::Outage& outage : findings.outages) {
    ASSERT_NE(outage.services.back().stream_server, server.name());
    ASSERT_LE(outage.services.back().from, kFault + 1s);
  }
  // Its first frame may come later only to those who have the frames before it to show.
  const bool covered = GetParam().still_sends && findings.freezes.max(kFault, kEnd) == 0;
  EXPECT_LE(verdict.recovery.max, 1s + (covered ? kLongestLead : 0s));
  EXPECT_EQ(total(busy.cluster, &EdgeStats::recovered), 0);
  EXPECT_LE(busy.simulation.peak_streams(kFault, kEnd), busy.streams_before + kNewcomers);
}

TEST_P(Crash, OfAnEdgeBringsCompanionsTogetherAgain) {
  constexpr int kStreams = 100;
  BusyCluster busy(10, 30, GetParam().victims, kStreams);
  Node& edge = busy.cluster.busiest_edge();
  GetParam().strike(busy.cluster, edge);
  busy.repair_at(kFault + 4s, edge);
  finish_with_no_harm_to(busy.simulation, {busy.crowd, busy.others});
  const check::Verdict verdict = busy.simulation.verdict(busy.crowd);
  EXPECT_EQ(verdict.victims, GetParam().victims);
  EXPECT_LE(verdict.recovery.max, 1500ms);
  // Until the repair, after which streams are handed back and so run twice for a moment.
  EXPECT_LE(busy.simulation.peak_streams(kFault, kFault + 4s),
            busy.streams_before + kStreams / 5 + kNewcomers);
}

INSTANTIATE_TEST_SUITE_P(Table, Crash, ::testing::ValuesIn(kFailures));

TEST(Crashes, OfOneServerInTwentyAtOnce) {
  BusyCluster busy(40, 20, 400, 40);
  busy.cluster.kill(busy.cluster.stream_servers[3]);
  busy.cluster.freeze(busy.cluster.stream_servers[17]);
  finish_with_no_harm_to(busy.simulation, {busy.crowd, busy.others});
  EXPECT_GT(busy.simulation.verdict(busy.others).victims, 10);
}

TEST(Crashes, OfTheSuccessorDuringARecovery) {
  BusyCluster busy(10, 30, 1000, 100);
  busy.cluster.kill(busy.cluster.busiest_edge());
  busy.simulation.run_until(kFault + 100ms);
  busy.cluster.freeze(busy.cluster.busiest_edge());
  finish_with_no_harm_to(busy.simulation, {busy.crowd, busy.others});
  EXPECT_LE(busy.simulation.verdict(busy.crowd).recovery.max, 3s);
  EXPECT_LE(busy.simulation.peak_streams(kFault, kEnd), busy.streams_before + 20 + kNewcomers);
}

TEST(Crashes, ThatTakeTheCapacityAwayLeaveSomeOutUntilItIsBack) {
  BusyCluster busy(4, 50, 100, 10, /*reserve_nodes=*/0.4);
  for (const int server : {0, 1}) {
    busy.cluster.kill(busy.cluster.stream_servers[server]);
    busy.repair_at(kFault + 6s, busy.cluster.stream_servers[server]);
  }
  finish_with_no_harm_to(busy.simulation, {});
  const std::uint64_t told = total(busy.cluster, &EdgeStats::detached);
  const std::uint64_t victims =
      busy.simulation.verdict(busy.crowd).victims + busy.simulation.verdict(busy.others).victims;
  EXPECT_GT(told, 0);
  EXPECT_LT(told, 5 * victims);
  for (const std::size_t audience : {busy.crowd, busy.others}) {
    const check::Verdict verdict = busy.simulation.verdict(audience);
    // Only the 3 s of promise 4 can be missed, and everyone is back in the end.
    EXPECT_EQ(verdict.violations.total(), verdict.violations[check::Promise::kResume]);
    EXPECT_EQ(busy.simulation.findings(audience).violations.total(), 0);
    EXPECT_EQ(verdict.recovery.total, verdict.victims);
  }
}

TEST(Crashes, AnEdgeThatWakesOverwritesNoNewerPosition) {
  Simulation simulation(kSeed, {});
  TraceBuilder builder(kSeed);
  const std::uint32_t student = builder.add_student();
  builder.add(0s, student, Action::kPlay, 0, 0);
  // The frozen edge finds this save in its socket when it wakes, after the newer ones.
  builder.add(2100ms, student, Action::kSkip, 0, -20);
  builder.add(6s, student, Action::kStop, 0);
  builder.add(10s, student, Action::kPlay, 0);
  const std::size_t audience = simulation.add({builder.build(), 12s});
  simulation.run_until(2s);
  Node& edge = simulation.cluster().busiest_edge();
  simulation.cluster().freeze(edge);
  simulation.at(8s, [&] { simulation.cluster().repair(edge); });
  finish_with_no_harm_to(simulation, {audience});
  EXPECT_EQ(simulation.findings(audience).continues, 1);
}

TEST(Drains, PassOverAnEdgeThatViewersCannotReach) {
  Simulation simulation(kSeed, {.edges = 3});
  Cluster& cluster = simulation.cluster();
  TraceBuilder builder(kSeed);
  builder.add_loners(60, 1s, 2s, 0);
  const std::size_t audience = simulation.add({builder.build(), 40s});
  simulation.run_until(5s);
  cluster.cut(simulation.machine_of(audience).address(), cluster.edges[2].name(), cluster.edges[2]);
  simulation.run_until(15s);
  ASSERT_GT(cluster.edges[0]->edge.viewers(), 10U);
  bool restarted = false;
  cluster.restart_gently(cluster.edges[0], [&restarted] { restarted = true; });
  simulation.run_until(30s);
  EXPECT_TRUE(restarted);
  cluster.repair(cluster.edges[2]);
  finish_with_no_harm_to(simulation, {audience});
}

TEST(Drains, RestartingEveryEdgeAndServerInTurnBreaksNothing) {
  Simulation simulation(kSeed, {.slots = 200});
  Cluster& cluster = simulation.cluster();
  const std::size_t restless = add_restless(simulation, "r", 100, 0s, 90s);
  const std::size_t cohort = add_cohort(simulation, "c", 100, 90s, 0s);
  std::size_t restarted = 0;
  for (Node* node : cluster.nodes()) {
    if (node->role() != NodeRole::kEdge && node->role() != NodeRole::kStream) continue;
    simulation.run_until(cluster.elapsed() + 4s);
    const std::size_t before = restarted;
    cluster.restart_gently(*node, [&restarted] { ++restarted; });
    while (restarted == before) simulation.run_until(cluster.elapsed() + 100ms);
  }
  EXPECT_LT(cluster.elapsed(), 85s);
  finish_with_no_harm_to(simulation, {restless, cohort});
  EXPECT_TRUE(simulation.findings(cohort).outages.empty());
}

}  // namespace
}  // namespace convoy::testing
