// Processors and links that run short, as in the table of docs/admission.md.

#include <gtest/gtest-spi.h>

#include "simulation/harness/random_run.h"
#include "simulation/scenario.h"

namespace convoy::testing {
namespace {

using ::testing::IsEmpty;
using wire::Shortage;

constexpr std::size_t kFrameBytes = 1000;
// Each of these holds about this many viewers who have a stream to themselves.
constexpr int kNodeHolds = 100;
constexpr double kLinkRate = kNodeHolds * 25.7 * kFrameBytes;
constexpr Machine::Cost kEdgeCost{30e-6, 0.175e-6};
constexpr Machine::Cost kServerCost{30e-6, 0.39e-6};

constexpr int kNodes = 3;
constexpr Duration kClimb = 30s;
constexpr Duration kEvent = kClimb + 5s;
constexpr Duration kEnd = kEvent + 25s;

struct Limit {
  const char* name;
  NodeRole role;
  Shortage short_of;
  double overstated = 1;  // How many times too high the rate of a link is given.
};

void PrintTo(const Limit& limit, std::ostream* out) { *out << limit.name; }

constexpr Limit kEdgeCore{"EdgeCore", NodeRole::kEdge, Shortage::kProcessor};
constexpr Limit kServerCore{"ServerCore", NodeRole::kStream, Shortage::kProcessor};
constexpr Limit kEdgeLink{"EdgeLink", NodeRole::kEdge, Shortage::kLink};
constexpr Limit kServerLink{"ServerLink", NodeRole::kStream, Shortage::kLink};
constexpr Limit kOverstatedEdgeLink{"EdgeLink", NodeRole::kEdge, Shortage::kLink, 10};
constexpr Limit kOverstatedServerLink{"ServerLink", NodeRole::kStream, Shortage::kLink, 10};

// Demand climbs to `times` the limit. The `early` viewers are a quarter of the limit.
class Crowded {
 public:
  explicit Crowded(const Limit& limit, int nodes = kNodes, double times = 3,
                   std::uint32_t seed = kSeed)
      : simulation(seed, {.edges = limit.role == NodeRole::kEdge ? nodes : kNodes,
                          .stream_servers = limit.role == NodeRole::kEdge ? kNodes : nodes,
                          .slots = 10'000,
                          .frame_bytes = kFrameBytes,
                          .gauges = true}),
        limit_(limit) {
    for (Node* node : cluster.nodes()) {
      if (node->role() == limit.role) leave(*node, 1);
    }
    const int first = nodes * kNodeHolds / 4;
    const auto all = static_cast<int>(times * nodes * kNodeHolds);
    TraceBuilder some(seed, "early");
    some.add_loners(first, 0s, kClimb * first / all, 0);
    early = simulation.add({some.build(), kEnd});
    TraceBuilder others(seed, "late");
    others.add_loners(all - first, kClimb * first / all, kClimb, first);
    late = simulation.add({others.build(), kEnd});
    simulation.run_until(kEvent);
  }

  void leave(Node& node, double share) const {
    Machine& machine = node.host().machine();
    if (limit_.short_of == Shortage::kLink) {
      return machine.set_link(share * kLinkRate, limit_.overstated * kLinkRate);
    }
    machine.set_core(limit_.role == NodeRole::kEdge ? kEdgeCost : kServerCost, share);
  }
  Node& busiest(NodeRole role) const {
    if (role == NodeRole::kEdge) return cluster.busiest_edge();
    return *std::ranges::max_element(cluster.stream_servers, {}, &Node::load);
  }
  std::uint64_t playing() const { return total(cluster, &EdgeStats::fed_viewers); }
  std::uint64_t rewinds() const {
    return simulation.findings(early).rewinds + simulation.findings(late).rewinds;
  }
  std::uint64_t count(CountsBy<wire::Shortage> EdgeStats::*counts) const {
    std::uint64_t sum = 0;
    for (const EdgeNode& node : cluster.edges)
      sum += (node->edge.stats().*counts).of(limit_.short_of);
    return sum;
  }

  Simulation simulation;
  Cluster& cluster = simulation.cluster();
  std::size_t early = 0;
  std::size_t late = 0;

 private:
  Limit limit_;
};

class Measured : public ::testing::TestWithParam<Limit> {};

TEST_P(Measured, RefusesNewcomersByNameAndHarmsNobody) {
  Crowded crowded(GetParam());
  EXPECT_GE(crowded.playing(), 0.7 * (kNodes - 1) * kNodeHolds);
  EXPECT_GT(crowded.count(&EdgeStats::refused_for), kNodeHolds);
  finish_with_no_harm_to(crowded.simulation, {crowded.early, crowded.late});
  EXPECT_EQ(total(crowded.cluster, &EdgeStats::detached), 0);
}

TEST_P(Measured, KeepsRoomForTheVictimsOfEitherRole) {
  for (const NodeRole role : {NodeRole::kEdge, NodeRole::kStream}) {
    Crowded crowded(GetParam());
    crowded.cluster.kill(crowded.busiest(role));
    finish_with_no_harm_to(crowded.simulation, {crowded.early, crowded.late});
    EXPECT_GT(crowded.simulation.verdict(crowded.late).victims, 0);
  }
}

TEST_P(Measured, MovesViewersOffANodeThatLosesHalfOfIt) {
  Crowded crowded(GetParam());
  const std::uint64_t before = crowded.playing();
  crowded.leave(crowded.busiest(GetParam().role), 0.5);
  crowded.simulation.run_until(kEvent + 10s);
  const std::uint64_t moved = total(crowded.cluster, &EdgeStats::handovers_offered);
  crowded.simulation.run_until(kEnd - 1s);
  EXPECT_GE(crowded.playing(), before * 95 / 100);
  EXPECT_EQ(total(crowded.cluster, &EdgeStats::handovers_offered), moved);
  EXPECT_LE(crowded.count(&EdgeStats::let_go_for), before * 5 / 100);
}

TEST_P(Measured, LetsTheNewestGoWhenALoneNodeLosesHalfOfIt) {
  Crowded crowded(GetParam(), 1);
  crowded.leave(crowded.busiest(GetParam().role), 0.5);
  crowded.simulation.run_until(kEvent + 10s);
  const std::uint64_t let_go = crowded.count(&EdgeStats::let_go_for);
  EXPECT_GT(let_go, 0);
  crowded.simulation.run_until(kEnd - 1s);
  EXPECT_EQ(crowded.count(&EdgeStats::let_go_for), let_go);
  EXPECT_GE(crowded.playing(), 0.7 * kNodeHolds / 2);
  crowded.simulation.finish();
  EXPECT_THAT(crowded.simulation.findings(crowded.early).outages, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Table, Measured,
                         ::testing::Values(kEdgeCore, kServerCore, kEdgeLink, kServerLink));

// The seed draws what is short, the cluster's size, the demand, and one node's failure.
TEST(Shortage, RandomSeedsKeepThePromises) {
  constexpr std::array kLimits{kEdgeCore, kServerCore, kEdgeLink, kServerLink};
  const SeedRange seeds = seeds_to_run(/*one_in=*/50);
  for (std::uint32_t seed = seeds.first; seed < seeds.first + seeds.count; ++seed) {
    SCOPED_TRACE(::testing::Message() << "CONVOY_FIRST_SEED=" << seed);
    Random random(seed);
    const Limit& limit = kLimits.at(random_below(random, kLimits.size()));
    const auto nodes = static_cast<int>(2 + random_below(random, 3));
    Crowded crowded(limit, nodes, 1 + 0.1 * static_cast<double>(random_below(random, 21)), seed);
    crowded.simulation.run_until(kEvent + random_between(random, 0s, 2s));
    Node& node =
        crowded.busiest(random_below(random, 2) == 0 ? NodeRole::kEdge : NodeRole::kStream);
    const std::uint64_t kind = random_below(random, 3);
    if (kind == 0) crowded.cluster.kill(node);
    if (kind == 1) crowded.cluster.freeze(node);
    if (kind == 2) crowded.cluster.isolate(node);
    SCOPED_TRACE(::testing::Message() << limit.name << " of " << nodes << " nodes, "
                                      << crowded.cluster.faults()[0].kind << ' ' << node.name());
    crowded.simulation.at(kEnd, [&] { crowded.cluster.repair(node); });
    finish_with_no_harm_to(crowded.simulation, {crowded.early, crowded.late});
  }
}

// These cores are far slower than the list says, which an edge learns only as it fills.
TEST(Shortage, ARushOnSlowCoresLeavesTheReserve) {
  Crowded crowded(kEdgeCore, 2, 6);
  crowded.cluster.kill(crowded.busiest(NodeRole::kEdge));
  finish_with_no_harm_to(crowded.simulation, {crowded.early, crowded.late});
}

// Each seek makes the server send a new stream's whole lead at once.
TEST(Shortage, ScrubbersDoNotOverfillAServersStatedLink) {
  Simulation simulation(
      kSeed, {.stream_servers = 1, .slots = 10'000, .frame_bytes = kFrameBytes, .gauges = true});
  simulation.cluster().stream_servers[0].host().machine().set_link(kLinkRate, kLinkRate);
  TraceBuilder watching(kSeed, "watching");
  watching.add_loners(45, 1s, 4s, 100);
  const std::size_t watchers = simulation.add({watching.build(), 30s});
  TraceBuilder scrubbing(kSeed, "scrubbing");
  for (LectureId lecture = 0; lecture < 25; ++lecture) {
    const std::uint32_t student = scrubbing.add_student();
    const Duration offset = lecture * 100ms;
    scrubbing.add(4s + offset, student, Action::kPlay, lecture, 0);
    for (int seek = 1; seek <= 40; ++seek)
      scrubbing.add(12s + offset + seek * 210ms, student, Action::kSeek, lecture, seek * 1000);
  }
  const std::size_t scrubbers = simulation.add({scrubbing.build(), 30s});
  finish_with_no_harm_to(simulation, {watchers, scrubbers});
  EXPECT_THAT(simulation.findings(watchers).refusals, IsEmpty());
  EXPECT_EQ(total(simulation.cluster(), &EdgeStats::detached), 0);
}

TEST(Shortage, AFewStartsAtOnceFitAServersIdleLink) {
  Simulation simulation(
      kSeed, {.stream_servers = 1, .slots = 10'000, .frame_bytes = kFrameBytes, .gauges = true});
  simulation.cluster().stream_servers[0].host().machine().set_link(kLinkRate, kLinkRate);
  TraceBuilder builder(kSeed);
  for (LectureId lecture = 0; lecture < 20; ++lecture)
    builder.add(4s + lecture * 1ms, builder.add_student(), Action::kPlay, lecture, 0);
  const std::size_t students = simulation.add({builder.build(), 20s});
  finish_with_no_harm_to(simulation, {students});
  EXPECT_THAT(simulation.findings(students).refusals, IsEmpty());
}

class Overstated : public ::testing::TestWithParam<Limit> {};

// As when an interface states ten times what the network behind it carries.
TEST_P(Overstated, ShedsTheNewestAndThenRefusesNewcomers) {
  using enum check::Promise;
  Crowded crowded(GetParam());
  const std::uint64_t shed = total(crowded.cluster, &EdgeStats::cut_short);
  crowded.simulation.run_until(kEnd - 1s);
  EXPECT_EQ(total(crowded.cluster, &EdgeStats::cut_short), shed);
  EXPECT_GE(crowded.playing(), 0.7 * (kNodes - 1) * kNodeHolds);
  EXPECT_GT(crowded.count(&EdgeStats::refused_for), kNodeHolds);
  EXPECT_GT(shed, 0);
  crowded.simulation.finish();
  EXPECT_THAT(crowded.simulation.broken_invariants(), IsEmpty());
  EXPECT_GT(crowded.simulation.findings(crowded.early).frames_shown, 0);
  EXPECT_THAT(crowded.simulation.findings(crowded.early).outages, IsEmpty());
  EXPECT_EQ(total(crowded.cluster, &EdgeStats::interrupted), 0);
  EXPECT_EQ(crowded.rewinds(), 0);
  // An edge's link shows that it is full only by delaying frames, first frames too.
  const bool delays = GetParam().role == NodeRole::kEdge;
  const auto early = crowded.simulation.verdict(crowded.early).violations;
  const auto late = crowded.simulation.verdict(crowded.late).violations;
  EXPECT_EQ(early.total(), delays ? early[kRate] : 0);
  EXPECT_EQ(late.total(), late[kRate] + (delays ? late[kStart] : 0));
}

INSTANTIATE_TEST_SUITE_P(Table, Overstated,
                         ::testing::Values(kOverstatedEdgeLink, kOverstatedServerLink));

// As many come in each second as the link holds.
TEST(Shortage, ASteepRushOnAServersStatedLinkCostsEarlierViewersNothing) {
  Crowded crowded(kServerLink, 1, 30);
  finish_with_no_harm_to(crowded.simulation, {crowded.early});
}

// By the time that the edge can tell its full link from a hiccup, too many have come.
TEST(KnownBug, ALinkThatIsSlowerThanStatedCostsEarlierViewersTheRate) {
  Crowded crowded(kOverstatedEdgeLink, 1);
  crowded.simulation.finish();
  const check::Verdict early = crowded.simulation.verdict(crowded.early);
  EXPECT_EQ(early.violations.total(), early.violations[check::Promise::kRate]);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(early.violations[check::Promise::kRate], 0), "kRate");
}

// Their first frames wait in the queue by which the edge finds out.
TEST(KnownBug, NewcomersStartLateOnALinkThatIsSlowerThanStated) {
  Crowded crowded(kOverstatedEdgeLink, 1, 30);
  crowded.simulation.finish();
  const auto late = crowded.simulation.verdict(crowded.late).violations[check::Promise::kStart];
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late, 0), "late");
}

// Saves wait behind seconds of frames, which is no outage of the store.
TEST(Shortage, NobodyGoesBackHoweverDeepAnEdgesBacklog) {
  Crowded rushed(kOverstatedEdgeLink, kNodes, 30);
  Crowded collapsed(kEdgeLink, 1);
  collapsed.leave(collapsed.busiest(NodeRole::kEdge), 0.15);
  for (Crowded* crowded : {&rushed, &collapsed}) {
    crowded->simulation.finish();
    EXPECT_GT(total(crowded->cluster, &EdgeStats::unsaved), 0);
    EXPECT_EQ(crowded->rewinds(), 0);
  }
}

// With these seeds, links stay full for so long that their edges no longer see a backlog.
TEST(Shortage, NobodyGoesBackWhileAnEdgesLinkStaysFull) {
  for (const std::uint32_t seed : {8, 117}) {
    Crowded crowded(kOverstatedEdgeLink, kNodes, 30, seed);
    crowded.simulation.finish();
    EXPECT_GT(total(crowded.cluster, &EdgeStats::unsaved), 0) << seed;
    EXPECT_EQ(crowded.rewinds(), 0) << seed;
  }
}

// The store fails two seconds after a backlog, and a stream server two seconds after that.
TEST(Shortage, AStoreThatFailsJustAfterABacklogLeavesNoVictimWaiting) {
  for (const auto fail : {&Cluster::kill, &Cluster::freeze, &Cluster::isolate}) {
    Crowded crowded(kEdgeLink, 1);
    Cluster& cluster = crowded.cluster;
    crowded.leave(cluster.edges[0], 0.4);
    crowded.simulation.run_until(kEvent + 1s);
    crowded.leave(cluster.edges[0], 1);
    crowded.simulation.run_until(kEvent + 3s);
    for (const std::size_t index : {0, 1}) (cluster.*fail)(cluster.replicas[index]);
    crowded.simulation.run_until(kEvent + 5s);
    cluster.kill(crowded.busiest(NodeRole::kStream));
    crowded.simulation.finish();
    const check::Verdict early = crowded.simulation.verdict(crowded.early);
    EXPECT_GT(early.victims, 0);
    EXPECT_EQ(early.violations[check::Promise::kResume], 0);
    EXPECT_EQ(early.violations[check::Promise::kOrder], 0);
  }
}

TEST(KnownBug, ALoneEdgeWhoseLinkCollapsesAcknowledgesSavesLate) {
  Crowded crowded(kEdgeLink, 1);
  crowded.leave(crowded.busiest(NodeRole::kEdge), 0.15);
  crowded.simulation.finish();
  const auto late = crowded.simulation.verdict(crowded.early).violations[check::Promise::kResume];
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late, 0), "late");
}

// Its players dial anew before a connection can show that its backlog grows.
TEST(Shortage, ALoneEdgeWhoseLinkCollapsesShedsUntilTheRestFit) {
  for (const std::uint32_t seed : {1, 2, 3}) {
    Crowded crowded(kEdgeLink, 1, 3, seed);
    crowded.leave(crowded.busiest(NodeRole::kEdge), 0.15);
    crowded.simulation.run_until(kEvent + 15s);
    const std::uint64_t dialled = total(crowded.cluster, &EdgeStats::recovered);
    crowded.simulation.run_until(kEnd - 1s);
    EXPECT_LE(crowded.playing(), 0.15 * kNodeHolds) << seed;
    EXPECT_GT(crowded.playing(), 0) << seed;
    EXPECT_LE(total(crowded.cluster, &EdgeStats::recovered), dialled + 5) << seed;
  }
}

// All edges lose most of their cores. Each stalls in turn, and its viewers come to the others as
// victims. This counts those who are still cut off from 15 s later, in three runs.
std::uint64_t cut_short_long_after_a_collapse(std::uint32_t first_seed = 1) {
  std::uint64_t count = 0;
  for (const std::uint32_t seed : {first_seed, first_seed + 1, first_seed + 2}) {
    Crowded crowded(kEdgeCore, kNodes, 3, seed);
    for (Node& edge : crowded.cluster.edges) crowded.leave(edge, 0.3);
    crowded.simulation.run_until(kEvent + 15s);
    const std::uint64_t before = total(crowded.cluster, &EdgeStats::cut_short);
    crowded.simulation.run_until(kEnd - 1s);
    count += total(crowded.cluster, &EdgeStats::cut_short) - before;
    EXPECT_GE(crowded.playing(), 0.3 * kNodes * kNodeHolds / 3) << seed;
  }
  return count;
}

TEST(Shortage, CollapsedEdgesDoNotKeepTakingEverybodyBack) {
  EXPECT_LT(cut_short_long_after_a_collapse(), kNodes * kNodeHolds);
}

// It shows in about one run of five.
TEST(KnownBug, CollapsedEdgesHaveNotSettledAfterFifteenSeconds) {
  std::uint64_t cut_short = 0;
  for (std::uint32_t seed = 1; seed <= 36 && cut_short == 0; seed += 3)
    cut_short = cut_short_long_after_a_collapse(seed);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cut_short, 0), "cut_short");
}

// As with TCP, one edge's flow bears the whole of the server's backlog.
TEST(Shortage, AWayThatARushOverfillsIsShedAlone) {
  Simulation simulation(kSeed, {.edges = 2,
                                .stream_servers = 1,
                                .slots = 10'000,
                                .frame_bytes = kFrameBytes,
                                .gauges = true});
  Cluster& cluster = simulation.cluster();
  const Address& server = cluster.stream_servers[0].name();
  simulation.world().way(server, cluster.edges[0].name()).bytes_per_second = kLinkRate;
  TraceBuilder builder(kSeed);
  builder.add_loners(400, 0s, 12s, 0);
  simulation.add({builder.build(), 25s});
  simulation.run_until(20s);
  const EdgeStats narrow = cluster.edges[0]->edge.stats();
  const EdgeStats other = cluster.edges[1]->edge.stats();
  EXPECT_GT(narrow.let_go_for.of(Shortage::kLink), 0);
  EXPECT_LE(narrow.fed_viewers, kNodeHolds);
  EXPECT_EQ(other.refused_for.of(Shortage::kLink), 0);
  EXPECT_EQ(other.cut_short, 0);
  EXPECT_GT(other.fed_viewers, 170);
}

TEST(KnownBug, AHalvedLinkOrCoreCostsThoseWhoStayTheRate) {
  for (const Limit& limit : {kEdgeLink, kEdgeCore}) {
    Crowded crowded(limit, 1);
    crowded.leave(crowded.busiest(limit.role), 0.5);
    crowded.simulation.finish();
    const check::Verdict early = crowded.simulation.verdict(crowded.early);
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(early.violations[check::Promise::kRate], 0), "kRate");
  }
}

// Half of the edge's viewers are in one hall, whose link fails.
TEST(Shortage, ViewersWhoseOwnLinkIsDownCloseNoEdge) {
  Simulation simulation(kSeed, {.edges = 1, .frame_bytes = kFrameBytes, .gauges = true});
  const std::size_t hall = add_cohort(simulation, "hall", 10, 20s);
  const std::size_t others = add_cohort(simulation, "c", 10, 20s);
  TraceBuilder builder(kSeed);
  builder.add_loners(100, 5s, 15s, 1);
  const std::size_t newcomers = simulation.add({builder.build(), 20s});
  simulation.run_until(4s);
  simulation.world().isolate(simulation.machine_of(hall).address());
  simulation.run_until(16s);
  simulation.world().heal_all();
  finish_with_no_harm_to(simulation, {others, newcomers});
  EXPECT_THAT(simulation.findings(newcomers).refusals, IsEmpty());
}

void cut_the_busiest_edge_off_from(Simulation& simulation, std::size_t audience) {
  simulation.run_until(8s);
  Cluster& cluster = simulation.cluster();
  EdgeNode& edge = cluster.busiest_edge();
  cluster.cut(edge.name(), simulation.machine_of(audience).address(), edge);
  cluster.cut(simulation.machine_of(audience).address(), edge.name(), edge);
  simulation.at(22s, [&cluster, &edge] { cluster.repair(edge); });
}

// Its streams fill the slots that its viewers need for their new ones.
TEST(Shortage, AnEdgeThatIsCutOffFromItsViewersAloneFreesTheirSlots) {
  constexpr int kViewers = 230;
  Simulation simulation(kSeed, {.edges = 2, .stream_servers = 6, .slots = 50});
  TraceBuilder builder(kSeed);
  builder.add_loners(kViewers, 0s, 2s, 0);
  const std::size_t audience = simulation.add({builder.build(), 25s});
  cut_the_busiest_edge_off_from(simulation, audience);
  finish_with_no_harm_to(simulation, {audience});
  EXPECT_GT(simulation.verdict(audience).victims, 300 - kViewers);
}

TEST(Shortage, AnEdgeThatIsCutOffFromAFewOfItsViewersFreesTheirSlots) {
  Simulation simulation(kSeed, {.edges = 2, .stream_servers = 20, .slots = 30});
  TraceBuilder campus(kSeed, "campus");
  campus.add_loners(90, 0s, 2s, 0);
  const std::size_t few = simulation.add({campus.build(), 25s});
  TraceBuilder builder(kSeed);
  builder.add_loners(478, 0s, 2s, 100);
  const std::size_t others = simulation.add({builder.build(), 25s});
  cut_the_busiest_edge_off_from(simulation, few);
  finish_with_no_harm_to(simulation, {few, others});
  EXPECT_GT(simulation.verdict(few).victims, 32);
}

TEST(Shortage, ARestartedServerRefillsTheReserveBeforeItTakesNewcomers) {
  Simulation simulation(kSeed, {.stream_servers = 14, .slots = 50});
  TraceBuilder builder(kSeed);
  builder.add_loners(1500, 0s, 5s, 0);
  const std::size_t audience = simulation.add({builder.build(), 45s});
  for (int turn = 0; turn < 3; ++turn) {
    Node& server = simulation.cluster().stream_servers[turn];
    simulation.at(8s + turn * 10s, [&] { simulation.cluster().kill(server); });
    simulation.at(12s + turn * 10s, [&] { simulation.cluster().repair(server); });
  }
  finish_with_no_harm_to(simulation, {audience});
  EXPECT_LE(simulation.peak_streams(0s, 45s), 13 * 50);
  EXPECT_GE(simulation.peak_streams(0s, 8s), 0.95 * 13 * 50);
}

TEST(Shortage, MergedAudiencesComeFirstWhenVictimsOutnumberTheReserve) {
  Simulation simulation(kSeed, {.stream_servers = 4, .slots = 30});
  TraceBuilder classes(kSeed, "class");
  for (LectureId lecture = 0; lecture < 24; ++lecture)
    classes.add_cohort(10, 1s + lecture * 50ms, lecture, 0);
  const std::size_t merged = simulation.add({classes.build(), 20s});
  TraceBuilder builder(kSeed);
  builder.add_loners(200, 3s, 4s, 100);
  const std::size_t lone = simulation.add({builder.build(), 20s});
  simulation.run_until(6s);
  simulation.cluster().kill(simulation.cluster().stream_servers[0]);
  simulation.cluster().kill(simulation.cluster().stream_servers[1]);
  finish_with_no_harm_to(simulation, {merged});
  EXPECT_GT(simulation.verdict(merged).victims, 50);
  EXPECT_GT(simulation.verdict(lone).violations[check::Promise::kResume], 0);
}

}  // namespace
}  // namespace convoy::testing
