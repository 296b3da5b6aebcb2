// One pass that is shown to several edges of a full cluster.

#include "roles/edge/bench.h"
#include "simulation/scenario.h"

namespace convoy::testing {
namespace {

class ACopiedPass : public ::testing::Test {
 protected:
  ACopiedPass() {
    run_for(3s);
    for (Frame i = 0; i < 8; ++i) {
      connect(0, "student" + std::to_string(i), {.request = 1, .lecture = 7, .frame = 4000 * i});
      run_for(200ms);
    }
    EXPECT_TRUE(clients.back().frames.empty());
  }

  void run_for(Duration span) { simulation.run_until(elapsed += span); }
  Client& connect(std::size_t edge, const StudentId& student, const wire::Play& play) {
    Host& host = simulation.world().host("client" + std::to_string(clients.size()));
    return clients.emplace_back(host, student, play, simulation.cluster().edges[edge].address());
  }
  Client& show_to(std::size_t edge, wire::RequestId request) {
    const wire::Admitted first = clients.front().told<wire::Admitted>().at(0);
    return connect(edge, "student0",
                   {.request = request,
                    .lecture = 7,
                    .frame = 0,
                    .reason = wire::PlayReason::kRecover,
                    .viewing = first.viewing,
                    .pass = first.pass});
  }
  static bool plays(const Client& client) {
    return !client.frames.empty() && client.told<wire::Detached>().empty();
  }

  Simulation simulation{kSeed, {.stream_servers = 2, .slots = 6}};
  Duration elapsed{};
  std::list<Client> clients;
};

TEST_F(ACopiedPass, FeedsOnlyItsFirstConnectionIfNoRequestIsLater) {
  const Client& one = show_to(1, 1);
  const Client& other = show_to(2, 1);
  run_for(3s);
  EXPECT_TRUE(plays(clients.front()));
  EXPECT_FALSE(plays(one));
  EXPECT_FALSE(plays(other));
}

TEST_F(ACopiedPass, FeedsOnlyTheLatestRequest) {
  const Client& latest = show_to(1, 3);
  const Client& held_up = show_to(2, 2);
  run_for(3s);
  EXPECT_TRUE(plays(latest));
  EXPECT_FALSE(plays(held_up));
  EXPECT_FALSE(plays(clients.front()));
}

TEST_F(ACopiedPass, ThatKeepsComingBackIsANewcomers) {
  for (int turn = 0; turn < 3; ++turn) {
    const Client& copy = show_to(1, 1);
    run_for(3s);
    EXPECT_FALSE(copy.frames.empty());
  }
  const Client& copy = show_to(1, 9);
  run_for(3s);
  EXPECT_TRUE(copy.frames.empty());
  EXPECT_TRUE(plays(clients.front()));
}

TEST_F(ACopiedPass, FeedsOneConnectionWithNoDirector) {
  for (DirectorNode& director : simulation.cluster().directors) simulation.cluster().kill(director);
  run_for(3s);
  const Client& one = show_to(1, 1);
  const Client& other = show_to(2, 1);
  run_for(3s);
  EXPECT_TRUE(plays(clients.front()));
  EXPECT_FALSE(plays(one));
  EXPECT_FALSE(plays(other));

  const Client& latest = show_to(1, 3);
  run_for(3s);
  EXPECT_TRUE(plays(latest));
  EXPECT_FALSE(plays(clients.front()));
}

TEST_F(ACopiedPass, IsFoundOnAnEdgeThatAloneHearsNoDirector) {
  Cluster& cluster = simulation.cluster();
  for (DirectorNode& director : cluster.directors)
    cluster.cut(director.address(), cluster.edges[1].address(), cluster.edges[1]);
  run_for(3s);
  const Client& copy = show_to(1, 1);
  run_for(3s);
  EXPECT_FALSE(copy.frames.empty());
  EXPECT_FALSE(plays(copy));
  EXPECT_TRUE(plays(clients.front()));
}

TEST_F(ACopiedPass, IsClaimedAgainWhenAnEdgeThatReachedNobodyIsBack) {
  Cluster& cluster = simulation.cluster();
  EdgeNode& apart = cluster.edges[1];
  for (DirectorNode& director : cluster.directors)
    cluster.cut(director.address(), apart.address(), apart);
  cluster.cut(apart.address(), cluster.edges[0].address(), apart);
  run_for(3s);
  const Client& copy = show_to(1, 1);
  run_for(15s);
  EXPECT_TRUE(plays(copy));
  cluster.repair(apart);
  run_for(15s);
  EXPECT_FALSE(plays(copy));
  EXPECT_TRUE(plays(clients.front()));
}

// As when a player has gone back to its first edge, and the other cannot hear it hang up.
TEST_F(ACopiedPass, WhoseViewerIsOutOfReachEndsNothing) {
  const Client& abandoned = show_to(1, 2);
  run_for(100ms);
  simulation.world().isolate(abandoned.host.address());
  run_for(5s);
  EXPECT_TRUE(plays(clients.front()));
}

}  // namespace
}  // namespace convoy::testing
