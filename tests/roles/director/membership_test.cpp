#include <gmock/gmock.h>

#include "base/core/synthetic_library.h"
#include "control_plane.h"

namespace convoy::testing {
namespace {

using ::testing::ElementsAre;

bool is_order_kept(ControlPlane& plane, const NodeName& node) {
  return plane.get("drains/" + node).at("order_kept");
}

// Two directors, six edges and eight stream servers, with a lecture that has been cut into bands.
class Membership : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_LT(plane.settle(), 2s);
    plane.give_audience("e0", 2500);
    plane.give_audience("e1", 2500);
    plane.world.run_for(40s);
    placements = plane.map("e0").placements;
    ASSERT_GT(placements.at({7}).bands.size(), 2);
    leader = plane.leaders().at(0);
    standby = leader == "d0" ? "d1" : "d0";
    clock_offset = plane.clock("e0") - plane.world.now().time_since_epoch();
  }

  void expect_standing_placement() {
    plane.world.run_for(10s);
    EXPECT_TRUE(plane.is_settled());
    EXPECT_EQ(plane.map("e5").placements, placements);
    EXPECT_LT(
        std::chrono::abs(plane.clock("e5") - plane.world.now().time_since_epoch() - clock_offset),
        10ms);
  }

  bool shows(const NodeName& name) { return plane.map("e5").nodes.contains(name); }
  std::string state(const NodeName& name) { return plane.get("drains/" + name).at("state"); }
  std::optional<Address> better_edge(const NodeName& edge, double position) {
    return plane.member(edge).better_edge(plane.world.host(edge).now(), {7}, kSyntheticFrames,
                                          position);
  }

  ControlPlane plane{2, 6, 8};
  std::map<RouteKey, GroupPlacement> placements;
  NodeName leader;
  NodeName standby;
  Duration clock_offset{};
};

TEST_F(Membership, ShowsAKilledNodeGoneWithinASecond) {
  plane.kill("s3");
  EXPECT_LT(plane.run_until([&] { return !shows("s3"); }), 1s);
  EXPECT_EQ(plane.member("e5").stream_servers().size(), 7);
  EXPECT_EQ(state("s3"), "down");
}

TEST_F(Membership, ShowsAFrozenNodeGoneWithinTwoSecondsAndBackOnceItWakes) {
  plane.world.host("e2").freeze();
  EXPECT_LE(plane.run_until([&] { return !shows("e2"); }), 2s);
  plane.world.host("e2").wake();
  EXPECT_LT(plane.settle(), 1s);
}

TEST_F(Membership, NoticesACutInEitherDirection) {
  plane.world.cut("s1", leader);
  plane.world.cut(leader, "s2");
  EXPECT_LE(plane.run_until([&] { return !shows("s1") && !shows("s2"); }), 4s);
  plane.world.heal_all();
  EXPECT_LT(plane.settle(), 3s);
}

TEST_F(Membership, ChangesNothingForABriefPause) {
  const auto version = plane.map("e5").version;
  plane.world.host("e2").freeze();
  plane.world.run_for(1s);
  plane.world.host("e2").wake();
  plane.world.run_for(5s);
  EXPECT_EQ(plane.map("e5").version, version);
}

TEST_F(Membership, TheStandbyTakesOverFromAKilledDirector) {
  plane.kill(leader);
  EXPECT_LT(plane.run_until([&] { return !plane.leaders().empty(); }), 4s);
  expect_standing_placement();
}

TEST_F(Membership, AForgottenNodeStaysAwayUnderTheNextDirectorUntilItStartsAgain) {
  plane.admin("PUT", "drains/s7");
  EXPECT_EQ(plane.admin("DELETE", "nodes/s7").status, 409);
  plane.kill("s7");
  plane.world.run_for(5s);
  const auto is_kept = [&] {
    return nlohmann::json::parse(plane.admin("DELETE", "nodes/s7").body).at("order_kept") == true;
  };
  EXPECT_FALSE(is_kept());
  ASSERT_LT(plane.run_until(is_kept), 3s);
  plane.kill(leader);
  expect_standing_placement();
  EXPECT_EQ(plane.admin("GET", "drains/s7").status, 404);
  plane.start("s7");
  plane.settle();
  EXPECT_TRUE(shows("s7"));
}

TEST_F(Membership, AFrozenDirectorStepsDownWhenItWakes) {
  plane.world.host(leader).freeze();
  plane.world.run_for(12s);
  plane.world.host(leader).wake();
  expect_standing_placement();
  EXPECT_THAT(plane.leaders(), ElementsAre(standby));
}

TEST_F(Membership, AFreshDirectorWithAnEmptyEtcdAdoptsTheEdgesMap) {
  plane.kill("d0");
  plane.kill("d1");
  plane.etcd.start({});
  plane.world.run_for(20s);
  EXPECT_EQ(plane.member("e5").stream_servers().size(), 8);
  EXPECT_EQ(plane.map("e5").placements, placements);
  plane.start("d1");
  expect_standing_placement();
}

TEST_F(Membership, KeepsItsDirectorThroughLostLeasesAndALostEtcd) {
  const auto version = plane.map("e5").version;
  plane.etcd.revoke_leases();
  plane.world.run_for(5s);
  plane.etcd.stop();
  plane.world.run_for(20s);
  EXPECT_EQ(plane.get("status").at("etcd_answers"), false);
  plane.etcd.start({});
  plane.world.run_for(15s);
  EXPECT_EQ(plane.map("e5").version, version);
  EXPECT_EQ(plane.etcd.data().keys.at(Election::kKey).content, leader + " at " + leader);
  EXPECT_TRUE(plane.etcd.data().keys.contains(MemberRecord::kKey));
}

TEST_F(Membership, DetectsFailuresWithoutEtcd) {
  plane.etcd.stop();
  plane.world.run_for(10s);
  plane.kill("e2");
  EXPECT_LT(plane.settle(), 1s);
}

TEST_F(Membership, HealsWhenEtcdReturnsNamingADeadDirector) {
  const auto old = plane.etcd.data();
  plane.kill(leader);
  plane.settle();
  plane.etcd.start(old);
  expect_standing_placement();
}

TEST_F(Membership, HasOneDirectorWhenOnlyTheStandbyReachesEtcd) {
  plane.node(leader).etcd->set_reachable(false);
  plane.world.run_for(10s);
  plane.kill(standby);
  plane.start(standby);
  expect_standing_placement();
}

TEST_F(Membership, ADirectorThatIsCutOffDoesNotEmptyTheMapOfThoseItStillReaches) {
  for (int index = 0; index < 8; ++index) plane.world.cut("s" + std::to_string(index), leader);
  for (int index = 0; index < 3; ++index) plane.world.cut("e" + std::to_string(index), leader);
  const auto version = plane.map("e5").version;
  plane.world.run_for(10s);
  plane.world.heal_all();
  expect_standing_placement();
  EXPECT_EQ(plane.map("e5").version, version);
}

TEST_F(Membership, AcceptsInTheEndThatMostNodesAreReallyGone) {
  for (int index = 1; index < 8; ++index) plane.kill("s" + std::to_string(index));
  for (int index = 0; index < 4; ++index) plane.kill("e" + std::to_string(index));
  EXPECT_LT(plane.settle(), 20s);
}

TEST_F(Membership, ChangesNothingWhenANodeOrItsNetworkStallsFor600Ms) {
  const auto version = plane.map("e5").version;
  for (const NodeName& name : {NodeName("e0"), NodeName("s0"), leader}) {
    // At every point between two beats.
    for (int round = 0; round < 10; ++round) {
      plane.world.host(name).freeze();
      plane.world.run_for(600ms);
      plane.world.host(name).wake();
      plane.world.run_for(1450ms);
      plane.world.isolate(name);
      plane.world.run_for(600ms);
      plane.world.heal_all();
      plane.world.run_for(1400ms);
    }
  }
  EXPECT_TRUE(plane.is_settled());
  EXPECT_EQ(plane.map("e5").version, version);
}

TEST_F(Membership, TurnsAwayASecondNodeOfOneName) {
  plane.start("e2", "elsewhere");
  plane.world.run_for(5s);
  EXPECT_FALSE(plane.member("elsewhere").joined());
  EXPECT_EQ(plane.map("e5").nodes.at("e2").address, "e2");
}

TEST_F(Membership, MovesNoStreamOnAMapThatNobodyKeepsUp) {
  const auto strays = [&] {
    int count = 0;
    for (Frame frame = 0; frame < kSyntheticFrames; frame += 1000)
      count += better_edge("e0", frame) ? 1 : 0;
    return count;
  };
  EXPECT_GT(strays(), 0);
  plane.kill("d0");
  plane.kill("d1");
  plane.world.run_for(1s);
  EXPECT_EQ(strays(), 0);
  plane.member("e0").drain_self();
  EXPECT_EQ(strays(), 90);
}

TEST_F(Membership, DrainsANodeAndSaysWhenItIsEmpty) {
  ASSERT_EQ(plane.admin("PUT", "drains/e0").status, 200);
  plane.world.run_for(3s);
  EXPECT_TRUE(plane.member("e0").draining());
  EXPECT_EQ(state("e0"), "draining");
  for (const Band& band : plane.map("e5").placements.at({7}).bands) {
    EXPECT_THAT(band.owners, ::testing::Not(::testing::Contains("e0")));
  }
  plane.give_audience("e0", 0);
  plane.world.run_for(2s);
  EXPECT_EQ(state("e0"), "drained");
  plane.admin("DELETE", "drains/e0");
  plane.world.run_for(1s);
  EXPECT_FALSE(plane.member("e0").draining());
  EXPECT_FALSE(plane.map("e5").nodes.at("e0").draining);
}

TEST_F(Membership, ADrainOrderOutlivesTheDirectorAndEtcd) {
  plane.admin("PUT", "drains/s0");
  plane.world.run_for(1s);
  plane.kill(leader);
  plane.etcd.start({});
  plane.settle();
  EXPECT_TRUE(plane.map("e5").nodes.at("s0").draining);
}

TEST_F(Membership, ADrainOrderOutlivesTheDirectorAndTheNode) {
  plane.admin("PUT", "drains/s0");
  plane.world.run_for(3s);
  plane.kill("s0");
  plane.kill(leader);
  plane.settle();
  plane.start("s0");
  plane.settle();
  EXPECT_TRUE(plane.member("s0").draining());
}

TEST_F(Membership, AnOldRecordDoesNotBringBackADrainOrder) {
  plane.admin("PUT", "drains/s0");
  plane.world.run_for(3s);
  const auto old = plane.etcd.data();
  plane.admin("DELETE", "drains/s0");
  plane.world.run_for(3s);
  plane.kill(leader);
  plane.etcd.start(old);
  plane.settle();
  EXPECT_FALSE(plane.member("s0").draining());
}

TEST_F(Membership, ANodesOwnDrainEndsWithItsProcess) {
  plane.member("s0").drain_self();
  EXPECT_LT(plane.run_until([&] { return plane.map("e5").nodes.at("s0").draining; }), 1s);
  plane.kill("s0");
  plane.start("s0");
  plane.world.run_for(2s);
  EXPECT_FALSE(plane.map("e5").nodes.at("s0").draining);
}

TEST_F(Membership, RefusesDrainsThatCannotWork) {
  EXPECT_EQ(plane.admin("PUT", "drains/nobody").status, 404);
  EXPECT_EQ(plane.admin("PUT", "drains/d0").status, 409);
  for (int index = 0; index < 6; ++index) {
    EXPECT_EQ(plane.admin("PUT", "drains/e" + std::to_string(index)).status, index < 5 ? 200 : 409);
  }
}

TEST_F(Membership, TheStandbyRefersOperatorsToTheElectedDirector) {
  const auto answer = handle_admin(*plane.node(standby).director, {}, "GET", "/v1/admin/status");
  EXPECT_EQ(answer.status, 503);
  EXPECT_EQ(nlohmann::json::parse(answer.body).at("elected"), leader + ":admin");
}

TEST_F(Membership, SumsTheEdgesReportsAcrossARestart) {
  plane.node("e2").indicators.refused = 7;
  plane.world.run_for(3s);
  plane.kill("e2");
  plane.start("e2");
  plane.node("e2").indicators.refused = 2;
  plane.world.run_for(4s);
  const auto status = plane.get("status");
  EXPECT_EQ(status.at("totals").at("refused"), 9);
  EXPECT_EQ(status.at("totals").at("viewers"), 5000);
  EXPECT_EQ(status.at("lectures").at(0).at("streams"), 500);
}

TEST_F(Membership, ReportsALecturesStreamsOnlyWhileSomebodyLooks) {
  EXPECT_EQ(plane.get("streams/7").size(), 0);
  plane.world.run_for(2s);
  EXPECT_EQ(plane.get("streams/7").size(), 500);
  plane.world.run_for(20s);
  EXPECT_EQ(plane.get("streams/7").size(), 0);
  EXPECT_EQ(plane.admin("GET", "streams/-1").status, 404);
}

// Each new link would cost it a handshake and, for an edge, the whole map.
TEST(SlowDirector, IsGivenNoExtraWorkByItsMembers) {
  ControlPlane plane(1, 10, 20);
  Host& director = plane.world.host("d0");
  plane.world.run_for(5s);
  const auto bytes_sent_stalling = [&](Duration stall) {
    const auto before = director.bytes_sent();
    for (int round = 0; round < 5; ++round) {
      director.freeze();
      plane.world.run_for(stall);
      director.wake();
      plane.world.run_for(6s - stall);
    }
    return director.bytes_sent() - before;
  };
  const auto version = plane.map("e0").version;
  const auto usual = bytes_sent_stalling(0s);
  EXPECT_LT(bytes_sent_stalling(4s), usual * 11 / 10);
  EXPECT_TRUE(plane.is_settled());
  EXPECT_EQ(plane.map("e0").version, version);
}

// A starved director: it runs for a moment every 1.5 s.
TEST(SlowDirector, GainsEveryNodeAndKeepsIt) {
  ControlPlane plane(1, 4, 20);
  Host& director = plane.world.host("d0");
  plane.world.run_for(2s);
  const auto stutter = [&](int times) {
    for (int round = 0; round < times; ++round) {
      director.freeze();
      plane.world.run_for(1500ms);
      director.wake();
      plane.world.run_for(100us);
    }
  };
  for (int index = 20; index < 40; ++index) plane.start("s" + std::to_string(index));
  stutter(6);
  const auto version = plane.map("e0").version;
  stutter(10);
  EXPECT_EQ(plane.map("e0").nodes.size(), 45);
  EXPECT_EQ(plane.map("e0").version, version);
}

void inject_fault(ControlPlane& plane) {
  Random& random = plane.world.random();
  const auto pick = [&random](const char* role, int count) {
    return role + std::to_string(random_below(random, count));
  };
  const NodeName director = pick("d", 3);
  const NodeName victim = random_below(random, 2) == 0 ? director : pick("e", 4);
  switch (random_below(random, 8)) {
    case 0:
      plane.kill(victim);
      return plane.start(victim);
    case 1:
      return plane.world.host(victim).freeze();
    case 2:
      return plane.world.host(victim).wake();
    case 3:
      return plane.world.isolate(victim);
    case 4:
      return plane.world.heal_all();
    case 5:
      return plane.node(director).etcd->set_reachable(random_below(random, 2) == 0);
    case 6:
      return plane.etcd.stop();
    default:
      return plane.etcd.start({});
  }
}

TEST(RandomFaults, EndWithOneDirectorAndOneMap) {
  for (std::uint32_t seed = 0; seed < 300; ++seed) {
    ControlPlane plane(3, 4, 4, seed);
    for (int fault = 0; fault < 25; ++fault) {
      plane.world.run_for(random_between(plane.world.random(), 0s, 4s));
      inject_fault(plane);
    }
    plane.world.heal_all();
    plane.etcd.start();
    for (const NodeName name : {"d0", "d1", "d2", "e0", "e1", "e2", "e3"}) {
      plane.world.host(name).wake();
      if (plane.node(name).etcd) plane.node(name).etcd->set_reachable(true);
    }
    plane.world.run_for(12s);
    ASSERT_TRUE(plane.is_settled()) << "seed " << seed;
  }
}

// The bytes that an edge and a stream server send a second, and that the director sends per node.
std::array<double, 3> steady_traffic(ControlPlane& plane, int nodes) {
  const NodeName leader = plane.leaders().at(0);
  const auto sent = [&](const NodeName& name) {
    return static_cast<double>(plane.world.host(name).bytes_sent());
  };
  const std::array before{sent("e0"), sent("s0"), sent(leader)};
  plane.world.run_for(10s);
  return {(sent("e0") - before[0]) / 10, (sent("s0") - before[1]) / 10,
          (sent(leader) - before[2]) / 10 / nodes};
}

TEST(ThousandNodes, KeepOneMapAndDetectFailuresWithFlatTraffic) {
  ControlPlane small(2, 2, 6);
  ControlPlane large(2, 200, 798);
  for (auto [plane, edges] : {std::pair{&small, 2}, {&large, 200}}) {
    ASSERT_LT(plane->settle(), 2s);
    for (int edge = 0; edge < edges; ++edge) plane->give_audience("e" + std::to_string(edge), 1000);
    plane->world.run_for(20s);
  }
  const auto few = steady_traffic(small, 10);
  const auto many = steady_traffic(large, 1000);
  for (std::size_t index = 0; index < few.size(); ++index) EXPECT_LT(many[index], few[index] * 1.2);

  for (int index = 1; index <= 50; ++index) large.kill("s" + std::to_string(index));
  large.world.host("e9").freeze();
  EXPECT_LE(large.run_until([&] { return large.map("e0").nodes.size() == 949; }), 2s);
  large.kill("e9");
  large.world.run_for(10s);
  const auto placements = large.map("e0").placements;
  large.kill(large.leaders().at(0));
  EXPECT_LT(large.settle(), 9s);
  EXPECT_EQ(large.map("e0").placements, placements);
}

TEST_F(Membership, AnOrderThatAFrozenNodeMissedOutranksWhatItRemembers) {
  plane.world.host("e2").freeze();
  plane.admin("PUT", "drains/e2");
  plane.world.run_for(4s);
  plane.kill(leader);
  plane.world.run_for(8s);
  plane.world.host("e2").wake();
  plane.world.run_for(5s);
  EXPECT_TRUE(plane.member("e2").draining());
}

TEST_F(Membership, AnOrderIsKeptOnlyOnceTheNextDirectorWouldLearnIt) {
  const auto kept = [&] { return is_order_kept(plane, "s0"); };
  plane.admin("PUT", "drains/s0");
  plane.world.run_for(3s);
  plane.admin("DELETE", "drains/s0");
  EXPECT_FALSE(kept());
  EXPECT_LT(plane.run_until(kept), 3s);
  plane.kill(leader);
  plane.settle();
  plane.world.run_for(3s);
  EXPECT_FALSE(plane.member("s0").draining());
}

TEST_F(Membership, AnUnreadyEdgeIsNoRefugeAndCannotTakeOverFromTheLastReadyOne) {
  for (int index = 1; index < 6; ++index) {
    plane.node("e" + std::to_string(index)).condition.obstacle = "waiting for a stream server";
  }
  plane.world.run_for(6s);
  EXPECT_TRUE(plane.map("e0").nodes.at("e2").full);
  EXPECT_EQ(plane.admin("PUT", "drains/e0").status, 409);
  plane.node("e2").condition.obstacle.clear();
  plane.world.run_for(2s);
  EXPECT_EQ(plane.admin("PUT", "drains/e0").status, 200);
  plane.world.run_for(1s);
  for (Frame frame = 0; frame < kSyntheticFrames; frame += 1000) {
    EXPECT_EQ(better_edge("e0", frame), "e2");
  }
}

TEST(Drains, LeaveNoLoadToANodeThatIsWorseOff) {
  ControlPlane plane(1, 2, 1);
  plane.node("e1").condition = {.trouble = "cannot fetch the course platform's keys",
                                .locks_out = true};
  plane.settle();
  plane.world.run_for(2s);
  EXPECT_EQ(plane.admin("PUT", "drains/e0").status, 409);
  plane.node("e0").condition.trouble = "cannot read the description of lecture 100000";
  plane.world.run_for(2s);
  EXPECT_EQ(plane.admin("PUT", "drains/e0").status, 409);
  EXPECT_EQ(plane.admin("PUT", "drains/e1").status, 200);
  plane.admin("DELETE", "drains/e1");
  plane.node("e0").condition = plane.node("e1").condition;
  plane.world.run_for(2s);
  EXPECT_EQ(plane.admin("PUT", "drains/e0").status, 200);
}

TEST(Drains, LeaveNoLoadToANodeThatANewDirectorHasNotHeard) {
  ControlPlane plane(1, 2, 1);
  plane.settle();
  for (const char* name : {"d0", "e1"}) plane.kill(name);
  plane.start("d0");
  plane.run_until([&] { return !plane.leaders().empty(); });
  plane.world.run_for(1s);
  ASSERT_TRUE(plane.map("e0").nodes.contains("e1"));
  EXPECT_EQ(plane.admin("PUT", "drains/e0").status, 409);
}

TEST_F(Membership, AnEdgeThatLeftInOrderIsNoTroubleForTheNextDirector) {
  plane.member("e2").drain_self();
  plane.world.run_for(1s);
  plane.kill("e2");
  plane.world.run_for(3s);
  plane.kill(leader);
  plane.settle();
  plane.world.run_for(3s);
  EXPECT_THAT(plane.get("status").at("unheard_edges"), ::testing::IsEmpty());
}

TEST_F(Membership, ADirectorThatWasReplacedStepsDownThoughEtcdIsGone) {
  plane.world.host(leader).freeze();
  plane.world.run_for(9s);
  plane.etcd.stop();
  // So that it joins itself before its successor can answer.
  plane.world.cut(leader, standby);
  plane.world.host(leader).wake();
  plane.world.run_for(3s);
  plane.world.heal(leader, standby);
  plane.world.run_for(8s);
  EXPECT_THAT(plane.leaders(), ElementsAre(standby));
}

TEST(Directors, ASecondOfOneNameIsNotElected) {
  ControlPlane plane(1, 1, 1);
  plane.settle();
  plane.start("d0", "elsewhere");
  plane.world.run_for(10s);
  EXPECT_EQ(plane.node("elsewhere").director->leader(), nullptr);
  EXPECT_THAT(plane.leaders(), ElementsAre("d0"));
}

TEST(Directors, TurnAwayASecondProcessOfOneNameAndAddress) {
  ControlPlane plane(1, 1, 1);
  plane.settle();
  Host& host = plane.world.host("elsewhere");
  Member twin(host, {.self = {.name = "e0", .address = "e0"}, .directors = {"d0"}, .seed = 99});
  host.add_actor(twin);
  const auto disturbed = [&] { return twin.joined() || !plane.member("e0").joined(); };
  EXPECT_EQ(plane.run_until(disturbed, 5s), 5s);
  host.kill();
}

TEST(Directors, ThatWereCutOffGiveNoEdgeAMapOfTheFirstFewToReturn) {
  ControlPlane plane(1, 2, 6);
  plane.settle();
  const std::vector<NodeName> nodes{"e0", "e1", "s0", "s1", "s2", "s3", "s4", "s5"};
  for (const NodeName& node : nodes) plane.world.host(node).freeze();
  plane.world.run_for(25s);
  plane.world.host("e0").wake();
  plane.world.host("s0").wake();
  plane.world.run_for(2s);
  EXPECT_EQ(plane.map("e0").nodes.size(), 1 + nodes.size());
  plane.world.run_for(4s);
  EXPECT_EQ(plane.map("e0").nodes.size(), 3U);
}

TEST(Directors, PutNoDeadEdgeBackWhenOneOfTheLostNodesReturns) {
  ControlPlane plane(1, 8, 2);
  plane.settle();
  for (int index = 1; index < 8; ++index) plane.world.host("e" + std::to_string(index)).freeze();
  plane.world.host("s1").freeze();
  plane.world.run_for(30s);
  const auto edges_of = [&](const NodeName& edge) {
    return plane.member(edge).router().edges().size();
  };
  plane.world.host("s1").wake();
  EXPECT_EQ(plane.run_until([&] { return edges_of("e0") != 1; }, 10s), 10s);
  EXPECT_EQ(plane.member("e0").stream_servers().size(), 2U);

  plane.world.host("e1").wake();
  EXPECT_LT(plane.run_until([&] { return edges_of("e1") == 2; }), 1s);
  plane.world.run_for(200ms);
  EXPECT_EQ(edges_of("e0"), 2U);
}

TEST(Restarts, AfterAnOrderlyStopOfEverythingAnEdgeStillKnowsEveryNode) {
  ControlPlane plane(1, 2, 3);
  plane.settle();
  plane.admin("PUT", "drains/s2");
  for (const char* name : {"s0", "s1", "s2"}) {
    plane.member(name).drain_self();
    plane.world.run_for(2s);
    plane.kill(name);
    plane.world.run_for(2s);
  }
  plane.world.run_for(1h);
  for (const char* name : {"e1", "e0"}) {
    plane.member(name).drain_self();
    plane.world.run_for(2s);
    plane.kill(name);
    plane.world.run_for(2s);
  }
  plane.kill("d0");
  for (const char* name : {"s0", "s1", "s2", "e0", "e1"}) plane.start(name);
  plane.world.run_for(5s);
  std::map<NodeName, bool> draining;
  for (const auto& server : plane.member("e0").stream_servers()) {
    draining[server.name] = server.draining;
  }
  EXPECT_EQ(draining, (std::map<NodeName, bool>{{"s0", false}, {"s1", false}, {"s2", true}}));
  EXPECT_EQ(plane.member("e0").router().edges().size(), 2U);
}

TEST(Restarts, AStreamServerThatWasRetiredIsForgotten) {
  ControlPlane plane(1, 1, 2);
  plane.settle();
  plane.kill("s1");
  plane.world.run_for(11min);
  for (const char* name : {"d0", "e0"}) plane.kill(name);
  plane.start("e0");
  plane.world.run_for(5s);
  ASSERT_EQ(plane.member("e0").stream_servers().size(), 1U);
  EXPECT_EQ(plane.member("e0").stream_servers()[0].name, "s0");
}

TEST(Restarts, WithNoDirectorAnEdgeFindsTheStreamServers) {
  ControlPlane plane(1, 1, 1);
  plane.settle();
  plane.kill("d0");
  plane.kill("e0");
  plane.start("e0");
  plane.world.run_for(10s);
  ASSERT_EQ(plane.member("e0").stream_servers().size(), 1U);
  EXPECT_EQ(plane.member("e0").stream_servers()[0].name, "s0");
  EXPECT_FALSE(plane.member("e0").draining());

  plane.kill("s0");
  for (const char* name : {"d0", "s1"}) plane.start(name);
  EXPECT_LT(plane.settle(), 10s);
  EXPECT_EQ(plane.member("e0").stream_servers().at(0).name, "s1");
}

TEST(Restarts, WithNoDirectorADrainedEdgeStaysDrainedAndOneThatWasStoppedDoesNot) {
  ControlPlane plane(1, 3, 1);
  plane.settle();
  plane.admin("PUT", "drains/e0");
  plane.member("e1").drain_self();
  plane.world.run_for(3s);
  for (const char* name : {"d0", "e0", "e1"}) plane.kill(name);
  for (const char* name : {"e0", "e1"}) plane.start(name);
  plane.world.run_for(10s);
  EXPECT_TRUE(plane.member("e0").draining());
  EXPECT_FALSE(plane.member("e1").draining());
  EXPECT_FALSE(plane.map("e1").nodes.at("e1").draining);
}

void undrain_while_it_is_away(ControlPlane& plane, const NodeName& node) {
  plane.settle();
  plane.admin("PUT", "drains/" + node);
  plane.world.run_for(3s);
  plane.kill(node);
  plane.admin("DELETE", "drains/" + node);
}

TEST(Restarts, AnUndrainThatWasOrderedMeanwhileOutranksADrainOnTheDisk) {
  ControlPlane plane(1, 2, 1);
  undrain_while_it_is_away(plane, "e0");
  ASSERT_LT(plane.run_until([&] { return is_order_kept(plane, "e0"); }), 3s);
  plane.kill("d0");
  for (const char* name : {"d0", "e0"}) plane.start(name);
  plane.world.run_for(10s);
  EXPECT_FALSE(plane.member("e0").draining());
}

TEST(Restarts, AnUndrainIsRememberedHoweverLongItsNodeIsAway) {
  ControlPlane plane(1, 2, 1);
  undrain_while_it_is_away(plane, "e0");
  plane.world.run_for(25h);
  plane.start("e0");
  plane.world.run_for(3s);
  EXPECT_FALSE(plane.member("e0").draining());
}

TEST(Restarts, OfTheDirectorGiveNoNameToAProcessThatWasTurnedAway) {
  for (std::uint32_t seed = 1; seed <= 5; ++seed) {
    ControlPlane plane(1, 1, 1, seed);
    plane.settle();
    plane.start("e0", "elsewhere");
    plane.world.run_for(3s);
    plane.kill("d0");
    plane.world.run_for(3s);
    plane.world.cut("e0", "d0");
    plane.start("d0");
    plane.run_until([&] { return !plane.leaders().empty(); });
    plane.world.heal_all();
    plane.world.run_for(10s);
    EXPECT_FALSE(plane.member("e0").draining()) << seed;
    EXPECT_TRUE(plane.member("elsewhere").draining()) << seed;
  }
}

TEST(Restarts, ADrainThatOnlyItsNodeHeardOutlivesTheNodeAndTheDirector) {
  ControlPlane plane(1, 2, 1);
  plane.settle();
  plane.world.run_for(3s);
  plane.etcd.stop();
  plane.world.run_for(5s);
  plane.admin("PUT", "drains/e0");
  ASSERT_LT(plane.run_until([&] { return is_order_kept(plane, "e0"); }), 3s);
  for (const char* name : {"d0", "e0"}) plane.kill(name);
  plane.etcd.start();
  plane.start("d0");
  plane.world.run_for(10s);
  plane.start("e0");
  plane.world.run_for(5s);
  EXPECT_TRUE(plane.member("e0").joined());
  EXPECT_TRUE(plane.member("e0").draining());
}

TEST(Restarts, ADrainThatWasOrderedMeanwhileOutranksAnUndrainOnTheDisk) {
  ControlPlane plane(1, 2, 1);
  plane.settle();
  plane.admin("PUT", "drains/e0");
  plane.admin("DELETE", "drains/e0");
  plane.world.run_for(3s);
  plane.kill("e0");
  plane.admin("PUT", "drains/e0");
  plane.world.run_for(3s);
  plane.kill("d0");
  for (const char* name : {"d0", "e0"}) plane.start(name);
  plane.world.run_for(10s);
  EXPECT_TRUE(plane.member("e0").draining());
}

TEST(Restarts, AnEdgeThatIsTurnedAwayDoesNotGoByItsOldMap) {
  ControlPlane plane(1, 1, 1);
  plane.settle();
  plane.start("e0", "elsewhere");
  plane.world.run_for(10s);
  EXPECT_TRUE(plane.member("elsewhere").stream_servers().empty());
}

TEST(Restarts, AnEdgeThatIsTurnedAwayLateDrainsUntilItsNameIsFree) {
  ControlPlane plane(1, 2, 1);
  plane.settle();
  plane.world.host("e0").freeze();
  plane.world.run_for(5s);
  plane.start("e0", "elsewhere");
  plane.world.run_for(3s);
  plane.world.host("e0").wake();
  plane.world.run_for(3s);
  EXPECT_TRUE(plane.member("e0").draining());
  EXPECT_FALSE(plane.member("elsewhere").draining());
  plane.kill("elsewhere");
  plane.world.run_for(5s);
  EXPECT_FALSE(plane.member("e0").draining());
}

TEST(Restarts, WithNoDirectorAnEdgeKeepsItsShareOfTheReserve) {
  ControlPlane plane(1, 2, 1);
  plane.settle();
  plane.world.run_for(1s);
  for (const char* name : {"d0", "e0"}) plane.kill(name);
  plane.start("e0");
  plane.world.run_for(5s);
  EXPECT_NEAR(plane.member("e0").newcomer_level(), 0.5, 0.001);
}

TEST(Restarts, AnOldCopyInEtcdDrainsNoNodeThatRestartsWithTheDirector) {
  ControlPlane plane(1, 1, 2);
  plane.settle();
  plane.admin("PUT", "drains/s0");
  plane.world.run_for(3s);
  const auto old = plane.etcd.data();
  plane.admin("DELETE", "drains/s0");
  plane.world.run_for(3s);
  for (const char* name : {"d0", "s0"}) plane.kill(name);
  plane.etcd.start(old);
  for (const char* name : {"d0", "s0"}) plane.start(name);
  plane.world.run_for(10s);
  EXPECT_TRUE(plane.member("s0").joined());
  EXPECT_FALSE(plane.member("s0").draining());
}

}  // namespace
}  // namespace convoy::testing
