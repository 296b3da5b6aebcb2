// Only a server's failure may send a viewer back. Here the store loses its quorum around a
// shortage, and no server fails.

#include "simulation/scenario.h"

namespace convoy::testing {
namespace {

using wire::Shortage;

constexpr std::size_t kFrameBytes = 1000;
constexpr double kLinkRate = 100 * 25.7 * kFrameBytes;
constexpr Duration kShrinks = 16s;

struct Squeeze {
  const char* name;
  NodeRole role;
  Shortage short_of;
  int nodes;
  double share;

  void leave(Node& node, double left) const {
    Machine& machine = node.host().machine();
    if (short_of == Shortage::kLink) return machine.set_link(left * kLinkRate, kLinkRate);
    machine.set_core({30e-6, role == NodeRole::kEdge ? 0.175e-6 : 0.39e-6}, left);
  }
};

void PrintTo(const Squeeze& squeeze, std::ostream* out) { *out << squeeze.name; }

std::uint64_t rewinds_in(const Squeeze& squeeze, Duration quorum_lost_after) {
  const bool of_edge = squeeze.role == NodeRole::kEdge;
  Simulation simulation(kSeed, {.edges = of_edge ? squeeze.nodes : 2,
                                .stream_servers = of_edge ? 2 : squeeze.nodes,
                                .slots = 10'000,
                                .frame_bytes = kFrameBytes,
                                .gauges = true});
  Cluster& cluster = simulation.cluster();
  for (Node* node : cluster.nodes()) {
    if (node->role() == squeeze.role) squeeze.leave(*node, 1);
  }
  TraceBuilder builder(kSeed);
  builder.add_loners(100 * squeeze.nodes, 0s, 8s, 0);
  const std::size_t audience = simulation.add({builder.build(), kShrinks + 20s});
  simulation.at(kShrinks + quorum_lost_after, [&cluster] {
    for (const std::size_t index : {0, 1}) cluster.kill(cluster.replicas[index]);
  });
  simulation.run_until(kShrinks);
  of_edge ? squeeze.leave(cluster.busiest_edge(), squeeze.share)
          : squeeze.leave(cluster.stream_servers[0], squeeze.share);
  simulation.finish();
  const check::Findings& findings = simulation.findings(audience);
  EXPECT_FALSE(findings.outages.empty());
  EXPECT_THAT(findings.examples,
              ::testing::Each(::testing::Field(&check::Violation::promise,
                                               ::testing::Ne(check::Promise::kResume))));
  EXPECT_EQ(simulation.verdict(audience).violations[check::Promise::kOrder], findings.rewinds);
  return findings.rewinds;
}

class GoingBack : public ::testing::TestWithParam<Squeeze> {};

TEST_P(GoingBack, IsNoAnswerToAShortage) {
  for (const Duration after : {-7s, 0s, 1s, 2s, 4s})
    EXPECT_EQ(rewinds_in(GetParam(), after), 0)
        << "the quorum is lost after " << after / 1s << " s";
}

INSTANTIATE_TEST_SUITE_P(
    WithNoQuorum, GoingBack,
    ::testing::Values(Squeeze{"LoneEdgeCore", NodeRole::kEdge, Shortage::kProcessor, 1, 0.5},
                      Squeeze{"LoneEdgeLink", NodeRole::kEdge, Shortage::kLink, 1, 0.5},
                      Squeeze{"EdgeLink", NodeRole::kEdge, Shortage::kLink, 3, 0.4},
                      Squeeze{"LoneServerCore", NodeRole::kStream, Shortage::kProcessor, 1, 0.5},
                      Squeeze{"LoneServerLink", NodeRole::kStream, Shortage::kLink, 1, 0.5}));

TEST(ALoneEdge, ExplainsTheCollapseOfItsLinkToThoseWhoDialAnew) {
  for (const Duration after : {-7s, 0s, 1s, 2s, 4s})
    EXPECT_EQ(rewinds_in({"", NodeRole::kEdge, Shortage::kLink, 1, 0.15}, after), 0);
}

// The director gives it up, but the other edges still hear it.
TEST(AnEdgeWhoseLinkCollapses, IsNotTakenForCutOff) {
  EXPECT_EQ(rewinds_in({"", NodeRole::kEdge, Shortage::kLink, 3, 0.15}, -7s), 0);
}

}  // namespace
}  // namespace convoy::testing
