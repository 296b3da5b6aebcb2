#include <gmock/gmock.h>

#include "control_plane.h"

namespace convoy::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Names = std::vector<NodeName>;

// Two directors, five edges of 3,000 with 500 viewers each, three stream servers and one shard.
class Sickness : public ::testing::Test {
 protected:
  Sickness() {
    for (const char* name : {"r0", "r1", "r2"}) {
      plane.start(name);
      plane.node(name).condition = {.shard = 1, .shards = 1};
    }
    for (const char* name : {"e0", "e1", "e2", "e3", "e4"}) plane.node(name).used = 500;
    for (const char* name : {"s0", "s1", "s2"}) plane.node(name).used = 50;
    plane.settle();
    plane.world.run_for(3s);
  }

  // Each takes 3 s.
  void stall(const Names& names, int times) {
    for (int time = 0; time < times; ++time) {
      for (const NodeName& name : names) {
        const Time now = plane.world.host(name).now();
        plane.node(name).last_stall = {now - 400ms, now};
      }
      plane.world.run_for(3s);
    }
  }
  void restart(const NodeName& name) {
    plane.kill(name);
    plane.world.run_for(1s);
    plane.start(name);
    plane.node(name).used = 500;
  }
  // As a healthy edge's map has it.
  Names draining() {
    Names names;
    for (const auto& [name, node] : plane.map("e4").nodes) {
      if (node.draining) names.push_back(name);
    }
    return names;
  }
  std::vector<std::string> troubles() { return plane.get("status").at("troubles"); }
  std::string state(const NodeName& name) { return plane.get("drains/" + name).at("state"); }
  Duration time_until(const NodeName& name, const std::string& wanted) {
    return plane.run_until([&] { return state(name) == wanted; }, 5min);
  }

  ControlPlane plane{2, 5, 3};
};

TEST_F(Sickness, ThreeStallsTakeAnEdgeOutAndTwoDoNot) {
  stall({"e0"}, 2);
  EXPECT_THAT(troubles(), IsEmpty());
  stall({"e0"}, 1);
  EXPECT_THAT(troubles(), ElementsAre("Sick (stalls), and taken out: e0."));
  EXPECT_THAT(draining(), ElementsAre("e0"));
  EXPECT_TRUE(plane.member("e0").turns_newcomers_away());
  EXPECT_FALSE(plane.member("e0").withdrawn());
  EXPECT_EQ(plane.get("drains/e0").at("sickness"), "stalls");
}

TEST_F(Sickness, NoSecondReserveIsKeptWhileAnEdgeIsOut) {
  for (const char* name : {"e0", "e1", "e2", "e3", "e4"}) plane.node(name).room = 3000;
  stall({"e0"}, 3);
  ASSERT_THAT(draining(), ElementsAre("e0"));
  EXPECT_NEAR(plane.member("e4").newcomer_level(), 0.8, 0.001);
}

TEST_F(Sickness, AStallNowAndThenIsNone) {
  for (int time = 0; time < 20; ++time) {
    stall({"e0"}, 1);
    ASSERT_THAT(troubles(), IsEmpty());
    plane.world.run_for(15s);
  }
}

TEST_F(Sickness, AnEdgeReturnsOnProbationAndRestsLongerAfterEachRelapse) {
  stall({"e0"}, 3);
  for (const double rest : {30, 60, 120}) {
    EXPECT_NEAR(to_seconds(time_until("e0", "probation")), rest - 2.5, 1);
    plane.world.run_for(1s);
    EXPECT_THAT(draining(), IsEmpty());
    EXPECT_EQ(plane.map("e4").nodes.at("e0").capacity, 300);
    stall({"e0"}, 1);
    ASSERT_EQ(state("e0"), "sick");
  }
  time_until("e0", "probation");
  EXPECT_NEAR(to_seconds(time_until("e0", "up")), 60, 1);
  plane.world.run_for(1s);
  EXPECT_EQ(plane.map("e4").nodes.at("e0").capacity, 3000);
}

TEST_F(Sickness, AnEmptyEdgeStaysOutWhileItStalls) {
  stall({"e0"}, 3);
  plane.node("e0").used = 0;
  for (int time = 0; time < 10; ++time) {
    plane.world.run_for(20s + 53ms);
    ASSERT_EQ(state("e0"), "sick") << time;
    plane.world.host("e0").freeze();
    plane.world.run_for(300ms);
    plane.world.host("e0").wake();
  }
}

TEST_F(Sickness, OutlastsRestartsOfTheNodeAndAChangeOfDirector) {
  restart("e0");
  plane.world.run_for(7s);
  EXPECT_THAT(troubles(), IsEmpty());
  restart("e0");
  plane.world.run_for(3s);
  EXPECT_THAT(troubles(), ElementsAre("Sick (crashes), and taken out: e0."));
  time_until("e0", "probation");
  restart("e0");
  plane.world.run_for(3s);
  plane.kill(plane.leaders().at(0));
  plane.run_until([&] {
    EXPECT_THAT(draining(), ElementsAre("e0"));
    return !plane.leaders().empty();
  });
  plane.world.run_for(2s);
  EXPECT_TRUE(plane.member("e0").taken_out());
  EXPECT_NEAR(to_seconds(time_until("e0", "probation")), 57, 2);
}

TEST_F(Sickness, OrderlyRestartsAreNone) {
  for (int time = 0; time < 4; ++time) {
    plane.member("e0").drain_self();
    plane.world.run_for(1s);
    restart("e0");
    plane.world.run_for(2s);
    ASSERT_THAT(troubles(), IsEmpty());
  }
}

TEST_F(Sickness, NoMoreAreTakenOutThanTheReserveCovers) {
  stall({"e1"}, 3);
  stall({"e0", "e1"}, 3);
  EXPECT_THAT(troubles(), ElementsAre("Sick (stalls), and still in use: e0.",
                                      "Sick (stalls), and taken out: e1."));
  EXPECT_THAT(draining(), ElementsAre("e1"));
}

TEST_F(Sickness, NoneIsTakenOutIfMostStall) {
  stall({"e0", "e1", "e2"}, 5);
  EXPECT_THAT(troubles(), ElementsAre("Trouble that most of their role share (stalls), so none is "
                                      "taken out: e0, e1, e2."));
  plane.run_until([&] { return !draining().empty(); }, 1min);
  EXPECT_THAT(draining(), IsEmpty());
  EXPECT_THAT(troubles(), IsEmpty());
}

TEST_F(Sickness, NoneIsTakenOutIfMostAreShortOfProcessorTime) {
  for (const char* name : {"e0", "e1", "e2"}) plane.node(name).strained = true;
  stall({"e0"}, 4);
  EXPECT_THAT(draining(), IsEmpty());
  EXPECT_EQ(state("e0"), "up");
}

TEST_F(Sickness, AnEdgeStaysIfTheOthersHaveNoRoomForItsViewers) {
  for (const char* name : {"e1", "e2", "e3", "e4"}) plane.node(name).used = 2650;
  stall({"e0"}, 4);
  EXPECT_THAT(troubles(), ElementsAre("Sick (stalls), and still in use: e0."));
  EXPECT_THAT(draining(), IsEmpty());
}

TEST_F(Sickness, AnEdgeIsLetBackWhenAFailuresVictimsNeedIt) {
  stall({"e0"}, 3);
  plane.node("e0").used = 0;
  for (const char* name : {"e1", "e2", "e3", "e4"}) plane.node(name).used = 2400;
  plane.world.run_for(2s);
  ASSERT_THAT(draining(), ElementsAre("e0"));
  plane.kill("e1");
  plane.world.run_for(1s);
  EXPECT_THAT(draining(), IsEmpty());
  EXPECT_FALSE(plane.member("e0").turns_newcomers_away());
}

TEST_F(Sickness, AnUndrainEndsIt) {
  stall({"s0"}, 3);
  EXPECT_THAT(draining(), ElementsAre("s0"));
  EXPECT_EQ(nlohmann::json::parse(plane.admin("DELETE", "drains/s0").body).at("state"), "up");
  plane.world.run_for(1s);
  EXPECT_THAT(draining(), IsEmpty());
}

TEST_F(Sickness, AReplicaWithASlowDiskIsNamedAndStays) {
  plane.node("r1").slow_disk = true;
  plane.world.run_for(4s);
  EXPECT_THAT(troubles(), ElementsAre("Sick (slow disk), and still in use: r1."));
  EXPECT_THAT(draining(), IsEmpty());
  EXPECT_EQ(plane.get("status").at("saving"), true);
}

TEST_F(Sickness, AReplicaThatStuttersIsNamed) {
  for (int time = 0; time < 5; ++time) {
    plane.world.host("r1").freeze();
    plane.world.run_for(450ms);
    plane.world.host("r1").wake();
    plane.world.run_for(2553ms);
  }
  EXPECT_THAT(troubles(), ElementsAre("Sick (stalls), and still in use: r1."));
  EXPECT_EQ(plane.admin("DELETE", "drains/r1").status, 200);
  EXPECT_THAT(troubles(), IsEmpty());
}

// The first stall begins this many milliseconds on, so at any point between two beats.
class ShortStalls : public Sickness, public ::testing::WithParamInterface<int> {};

TEST_P(ShortStalls, NameAReplicaWithinTenSeconds) {
  plane.world.run_for(GetParam() * 1ms);
  for (int time = 0; time < 3; ++time) {
    plane.world.host("r1").freeze();
    plane.world.run_for(300ms);
    plane.world.host("r1").wake();
    plane.world.run_for(3033ms);
  }
  EXPECT_THAT(troubles(), ElementsAre("Sick (stalls), and still in use: r1."));
}

INSTANTIATE_TEST_SUITE_P(Sickness, ShortStalls, ::testing::Range(0, 500, 100));

}  // namespace
}  // namespace convoy::testing
