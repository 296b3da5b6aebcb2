// Machines, and paths between them, that stall. That may cost time, and must cost nothing else.

#include <gtest/gtest-spi.h>

#include "simulation/costs.h"

namespace convoy::testing {
namespace {

// Its other threads run, so the director goes on hearing it.
TEST(BadMachines, AServerWhoseSendingThreadHangsIsGivenUpAndUsedAgain) {
  Simulation simulation(kSeed, {});
  Cluster& cluster = simulation.cluster();
  const std::size_t viewers =
      Returners{.groups = 200, .to = 20s, .back = 45s, .timeshift = 0s}.add_to(simulation);
  simulation.run_until(10s);
  StreamNode& server = cluster.carrier_of(0);
  for (const EdgeNode& edge : cluster.edges) cluster.cut(server.name(), edge.name(), server);
  simulation.run_until(30s);
  EXPECT_TRUE(cluster.in_every_map(server));
  cluster.repair(server);
  simulation.run_until(48s);
  EXPECT_GT(server.load(), 0);
  EXPECT_EQ(finish_with_only(simulation, viewers, {}, 0s), 0);
  EXPECT_GT(simulation.verdict(viewers).victims, 0);
  EXPECT_THAT(simulation.findings(viewers).refusals, ::testing::IsEmpty());
}

// TCP's next try comes 400 ms after it.
TEST(KnownBug, ABlackoutOfHalfASecondBetweenNodesBreaksTheRate) {
  Simulation simulation(kSeed, {});
  Cluster& cluster = simulation.cluster();
  const std::size_t viewers =
      Returners{.groups = 200, .to = 5s, .back = 50s, .timeshift = 0s}.add_to(simulation);
  simulation.run_until(20s);
  for (const Node* from : cluster.nodes()) {
    for (const Node* to : cluster.nodes()) simulation.world().cut(from->name(), to->name());
  }
  simulation.run_until(20s + 500ms);
  simulation.world().heal_all_with_backoff(400ms);
  const auto broken =
      finish_with_only(simulation, viewers, {"from nominal", "no frame at the socket"}, 22s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(broken, 0), "broken");
}

// Stands for a lead-in of which TCP has to repeat one packet after another.
TEST(KnownBug, AStartIsRefusedWhileDistantServersRepeatTheirPackets) {
  Simulation simulation(kSeed, {});
  Cluster& cluster = simulation.cluster();
  for (StreamNode& server : cluster.stream_servers) server.host().set_distance(40ms);
  const std::size_t playing = Returners{.groups = 30, .to = 3s, .back = 30s}.add_to(simulation);
  const std::size_t newcomer =
      Returners{.prefix = "new", .first_lecture = 100, .from = 10s, .back = 30s}.add_to(simulation);
  simulation.run_until(10s);
  for (StreamNode& server : cluster.stream_servers) simulation.world().cut(server.name(), "*");
  simulation.run_until(10s + 500ms);
  simulation.world().heal_all();
  simulation.run_until(20s);
  EXPECT_EQ(simulation.findings(newcomer).screens_playing, 1);
  for (const std::size_t audience : {playing, newcomer})
    finish_with_only(simulation, audience, {}, 0s);
  auto refusals = simulation.findings(newcomer).refusals;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusals["slow_stream_server"], 0), "slow_stream_server");
  EXPECT_EQ(refusals.size(), 1);
}

class StolenTime : public ::testing::Test {
 protected:
  // From 10 to 40 s a host takes half of these processes' time, in slices of up to 1.5 s.
  std::size_t broken_by_stealing(const std::vector<Host*>& hosts,
                                 const std::vector<std::string>& symptoms) {
    Random random(kSeed);
    for (Duration from = 10s; from < 40s;) {
      const Duration slice = random_between(random, 10ms, 1500ms);
      for (Host* host : hosts) {
        simulation_.at(from, [host] { host->freeze(); });
        simulation_.at(from + slice, [host] { host->wake(); });
      }
      from += 2 * slice;
    }
    const auto broken = finish_with_only(simulation_, viewers_, symptoms, 42s);
    EXPECT_THAT(simulation_.findings(viewers_).refusals, ::testing::IsEmpty());
    return broken;
  }

  Simulation simulation_{kSeed, {.stream_servers = 12, .tls = true, .gauges = true}};
  Cluster& cluster_ = simulation_.cluster();
  const std::size_t viewers_ = Returners{.groups = 200, .to = 35s, .back = 65s}.add_to(simulation_);
};

TEST_F(StolenTime, KnownBugOnPlayersBreaksTheRateAndDelaysSaves) {
  const auto broken =
      broken_by_stealing({&simulation_.machine_of(viewers_)},
                         {"from nominal", "no frame at the socket", "no frame on the screen",
                          "got its first frame", "5 s of play went by"});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(broken, 0), "broken");
}

TEST_F(StolenTime, KnownBugOnAnEdgeBreaksTheRate) {
  simulation_.run_until(9s);
  const auto broken =
      broken_by_stealing({&cluster_.busiest_edge().host()},
                         {"from nominal", "no frame at the socket", "no frame on the screen"});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(broken, 0), "broken");
}

// Whether a window is a little slow depends on the slices.
TEST_F(StolenTime, OnAMachineOfStreamServersRefusesNobody) {
  std::vector<Host*> machine;
  for (StreamNode& server : cluster_.stream_servers) {
    if (machine.size() < 4) machine.push_back(&server.host());
  }
  broken_by_stealing(machine, {"from nominal", "no frame at the socket"});
}

}  // namespace
}  // namespace convoy::testing
