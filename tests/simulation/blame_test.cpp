// Who goes back when frames stop and a save fails: the victims of a failure while the store has no
// quorum, and nobody else.

#include <gtest/gtest-spi.h>

#include "simulation/harness/tap.h"
#include "simulation/scenario.h"

namespace convoy::testing {
namespace {

constexpr Duration kTrouble = 16s;
constexpr int kViewers = 40;

// The students' own router.
class Router final : public Tap, private LinkHandler {
 public:
  Router() : Tap([](std::string&) {}) {}

  void reset_connections(Time now) {
    while (!links_.empty()) cut_off(now, links_.begin()->first);
  }
  // As a firewall before that edge would, now and at every later dial.
  void reject(Time now, const Address& edge) {
    rejected_ = edge;
    for (const LinkId link : dialled_[edge]) {
      if (links_.contains(link)) cut_off(now, link);
    }
  }

  LinkId dial_edge(const Address& address, const std::string& token, const std::string& first,
                   LinkHandler& handler) override {
    const LinkId link =
        Tap::dial_edge(address == rejected_ ? "nowhere" : address, token, first, *this);
    dialled_[address].push_back(link);
    links_[link] = &handler;
    return link;
  }
  void close(LinkId link) override {
    links_.erase(link);
    Tap::close(link);
  }

 private:
  void cut_off(Time now, LinkId link) {
    Tap::close(link);
    on_close(now, link);
  }
  void on_open(Time now, LinkId link) override { links_.at(link)->on_open(now, link); }
  void on_message(Time now, LinkId link, Encoding encoding, std::string_view message) override {
    links_.at(link)->on_message(now, link, encoding, message);
  }
  void on_close(Time now, LinkId link) override {
    links_.extract(link).mapped()->on_close(now, link);
  }

  std::map<LinkId, LinkHandler*> links_;
  std::map<Address, std::vector<LinkId>> dialled_;
  Address rejected_;
};

// Viewers with no buffer, who have all saved once.
class Class {
 public:
  explicit Class(const Shape& shape) : simulation(kSeed, shape) {
    TraceBuilder builder(kSeed);
    builder.add_loners(kViewers, 0s, 4s, 0);
    simulation.add({builder.build(), kTrouble + 15s, 0s, false, router.adapter()});
    simulation.run_until(6s);
  }
  void lose_quorum() {
    for (const std::size_t index : {0, 1}) cluster.kill(cluster.replicas[index]);
    simulation.run_until(kTrouble);
  }
  std::uint64_t rewinds() {
    simulation.run_until(kTrouble + 10s);
    EXPECT_EQ(simulation.findings(0).screens_playing, kViewers);
    return simulation.findings(0).rewinds;
  }
  void expect_timely_recoveries() {
    simulation.finish();
    EXPECT_LE(simulation.verdict(0).recovery.max, promise::kRecovery);
    EXPECT_EQ(simulation.verdict(0).violations[check::Promise::kOrder], 0);
  }

  Router router;
  Simulation simulation;
  Cluster& cluster = simulation.cluster();
};

// Among twenty, the edge that was left is seldom one of its successor's usual witnesses.
class Blame : public ::testing::TestWithParam<int> {
 protected:
  Class students{{.edges = GetParam(), .latency = 40ms, .viewer_distance = 10ms}};
};

TEST_P(Blame, AResetOfTheStudentsOwnConnectionsSendsNobodyBack) {
  students.lose_quorum();
  Host& machine = students.simulation.machine_of(0);
  machine.post({}, [this](Time now) { students.router.reset_connections(now); });
  EXPECT_EQ(students.rewinds(), 0);
  EXPECT_EQ(students.simulation.findings(0).outages.size(), kViewers);
}

TEST_P(Blame, NorDoesTheirSilence) {
  students.lose_quorum();
  World& world = students.simulation.world();
  world.isolate(students.simulation.machine_of(0).address());
  students.simulation.at(kTrouble + 5s, [&world] { world.heal_all(); });
  EXPECT_EQ(students.rewinds(), 0);
}

TEST_P(Blame, AnEdgeThatRestartsAtOnceHasStillFailed) {
  students.lose_quorum();
  EdgeNode& edge = students.cluster.busiest_edge();
  const std::uint64_t victims = edge.load();
  students.cluster.kill(edge);
  students.cluster.repair(edge);
  EXPECT_EQ(students.rewinds(), victims);
  students.expect_timely_recoveries();
}

INSTANTIATE_TEST_SUITE_P(WithNoQuorum, Blame, ::testing::Values(1, 3, 20));

TEST(TheVictimsOfAnEdge, GoBackInTimeThoughItWasSoundAMomentAgo) {
  for (const auto fail : {&Cluster::kill, &Cluster::freeze, &Cluster::isolate}) {
    for (const int edges : {3, 20}) {
      Class students({.edges = edges, .latency = 10ms, .viewer_distance = 40ms, .tls = true});
      students.lose_quorum();
      EdgeNode& edge = students.cluster.busiest_edge();
      const std::uint64_t victims = edge.load();
      (students.cluster.*fail)(edge);
      EXPECT_EQ(students.rewinds(), victims) << edges;
      students.expect_timely_recoveries();
    }
  }
}

TEST(TheVictimsOfAnEdge, GoBackInTimeIfItRejectsOnlyStudents) {
  for (const int edges : {3, 20}) {
    Class students({.edges = edges, .latency = 10ms, .viewer_distance = 40ms, .tls = true});
    students.lose_quorum();
    EdgeNode& edge = students.cluster.busiest_edge();
    const std::uint64_t victims = edge.load();
    students.simulation.machine_of(0).post(
        {}, [&](Time now) { students.router.reject(now, edge.name()); });
    EXPECT_EQ(students.rewinds(), victims) << edges;
    students.simulation.finish();
    EXPECT_LE(students.simulation.verdict(0).recovery.max, promise::kRecovery);
  }
}

// As in seed 1402572. A save might lie only on the dead disk, the empty one and one that is old.
TEST(ReplicasThatReturnBesideAnEmptyAndADeadOne, AreNoQuorum) {
  Class students({.replicas = 5});
  Cluster& cluster = students.cluster;
  for (const std::size_t index : {0, 3}) cluster.kill(cluster.replicas[index]);
  cluster.kill_with_its_disk(cluster.replicas[1]);
  students.simulation.run_until(7s);
  cluster.kill(cluster.replicas[4]);
  for (const std::size_t index : {0, 1, 3}) cluster.repair(cluster.replicas[index]);
  students.simulation.run_until(kTrouble);
  EXPECT_EQ(std::ranges::count_if(cluster.replicas, &StoreNode::ready), 1);
  cluster.kill(cluster.busiest_edge());
  students.simulation.at(kTrouble + 3s, [&cluster] { cluster.repair(cluster.replicas[4]); });
  EXPECT_GT(students.rewinds(), 0);
  EXPECT_TRUE(std::ranges::all_of(cluster.replicas, &StoreNode::ready));
  students.simulation.finish();
  EXPECT_THAT(students.simulation.broken_promises(0), ::testing::IsEmpty());
}

// Its witnesses are asked too late to show the cut, as the quorum goes with it.
TEST(ABriefCut, IsKnownToItsEdgeThoughItEndsAsTheServersAreGivenUp) {
  std::uint64_t rewinds = 0;
  for (Duration cut = 700ms; cut <= 860ms; cut += 20ms) {
    Class students({.edges = 3, .latency = 3ms, .viewer_distance = 40ms});
    students.simulation.run_until(kTrouble);
    students.lose_quorum();
    EdgeNode& edge = students.cluster.busiest_edge();
    const Time began = edge.host().now();
    students.cluster.cut("*", edge.name(), edge);
    students.simulation.at(kTrouble + cut, [&] { students.cluster.repair(edge); });
    rewinds += students.rewinds();
    EXPECT_GT(edge->edge.cut_off_at(), began) << cut / 1ms;
    students.simulation.finish();
    EXPECT_THAT(students.simulation.broken_promises(0), ::testing::IsEmpty()) << cut / 1ms;
  }
  EXPECT_GT(rewinds, 0);
}

// To the edges it is those students' own outage.
TEST(KnownBug, TheViewersOfAnEdgeThatOnlyStudentsCannotReachGoOnUnsaved) {
  Class students({.edges = 3});
  students.lose_quorum();
  EdgeNode& edge = students.cluster.busiest_edge();
  const std::uint64_t victims = edge.load();
  students.cluster.cut(edge.name(), students.simulation.machine_of(0).address(), edge);
  const std::uint64_t rewinds = students.rewinds();
  students.expect_timely_recoveries();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rewinds, victims), "rewinds");
}

// The largest zone is lost, and the three replicas that are left take so long over each message.
std::uint64_t rewinds_with_slow_replicas(ZoneFault fault, Duration each) {
  Simulation simulation(kSeed, {.stream_servers = 3, .slots = 300, .replicas = 5, .zones = true});
  Cluster& cluster = simulation.cluster();
  TraceBuilder builder(kSeed);
  builder.add_loners(300, 0s, 4s, 0);
  simulation.add({builder.build(), 30s, 0s});
  const auto take = [&](Duration time) {
    for (Node& replica : cluster.replicas) replica.host().machine().set_core({to_seconds(time), 0});
  };
  simulation.at(7s, [&] { take(each); });
  simulation.at(10s, [&] { cluster.strike_zone(kLargestZone, fault); });
  simulation.at(14s, [&] {
    take(0s);
    // A turn is charged in full when it begins, and would outlast the shortage by up to 13 s.
    for (Node& replica : cluster.replicas) replica.host().finish_turn();
  });
  simulation.run_until(20s);
  const std::uint64_t unsaved = total(cluster, &EdgeStats::unsaved);
  simulation.run_until(29s);
  const check::Findings& findings = simulation.findings(0);
  EXPECT_EQ(total(cluster, &EdgeStats::unsaved), unsaved);
  EXPECT_EQ(findings.screens_playing, 300);
  EXPECT_THAT(findings.examples, ::testing::IsEmpty());
  EXPECT_EQ(simulation.verdict(0).violations[check::Promise::kOrder], findings.rewinds);
  return findings.rewinds;
}

TEST(ALostZone, SendsNobodyBackWhileBusyReplicasAnswer) {
  for (const ZoneFault fault : {ZoneFault::kKill, ZoneFault::kFreeze, ZoneFault::kIsolate})
    EXPECT_EQ(rewinds_with_slow_replicas(fault, 10ms), 0) << name_of(fault);
}

TEST(KnownBug, ReplicasThatAreStarvedOfProcessorTimeAreNoQuorum) {
  const std::uint64_t rewinds = rewinds_with_slow_replicas(ZoneFault::kKill, 100ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rewinds, 0), "rewinds");
}

TEST(TheLastEdge, StartsNewcomersOnTime) {
  for (const auto fail : {&Cluster::kill, &Cluster::freeze}) {
    Simulation simulation(kSeed, {});
    Cluster& cluster = simulation.cluster();
    TraceBuilder builder(kSeed);
    builder.add_loners(10, 5s, 15s, 0);
    simulation.add({builder.build(), 20s});
    for (Node& director : cluster.directors) (cluster.*fail)(director);
    for (const std::size_t index : {0, 1}) {
      (cluster.*fail)(cluster.replicas[index]);
      (cluster.*fail)(cluster.edges[index]);
    }
    simulation.run_until(18s);
    EXPECT_EQ(simulation.findings(0).screens_playing, 10);
    EXPECT_THAT(simulation.findings(0).refusals, ::testing::IsEmpty());
    EXPECT_EQ(simulation.verdict(0).violations[check::Promise::kStart], 0);
  }
}

}  // namespace
}  // namespace convoy::testing
