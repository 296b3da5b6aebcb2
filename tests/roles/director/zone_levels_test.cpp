// The reserve for the largest zone, as the director shares it out and as members hear of it.

#include <gtest/gtest.h>

#include "control_plane.h"
#include "protocol/routing/control_link.h"

namespace convoy::testing {
namespace {

constexpr std::uint32_t kRoom = 1000;

// A node's zone is the first letter of its name, and "-" is none.
class ZoneLevels : public ::testing::TestWithParam<NodeRole> {
 protected:
  void start(const std::vector<NodeName>& names, std::uint32_t load = 0) {
    for (const NodeName& name : names) {
      const ZoneName zone = name[0] == '-' ? "" : name.substr(0, 1);
      roster.join(now, {.name = name, .role = GetParam(), .zone = zone}, ++links, std::nullopt);
      used[name] = load;
    }
    run(0s);
  }
  void run(Duration length, Duration beat = 500ms) {
    for (const Time end = now + length; now <= end; now += beat) {
      for (const auto& [name, load] : used) {
        roster.hear(now, name, false);
        roster.note_load(now, name, {.used = load, .room = kRoom});
      }
      roster.expire(now);
      roster.review_room(now, 1);
    }
  }
  double level(const NodeName& name) const { return roster.entries().at(name).zone_level; }
  // If newcomers filled every running node to its level.
  double admitted() const {
    double sum = 0;
    for (const auto& [name, load] : used) sum += std::max<double>(load, level(name) * kRoom);
    return sum;
  }

  Time now = Time{} + 1h;
  Roster roster;
  std::map<NodeName, std::uint32_t> used;
  LinkId links = 0;
};

TEST_P(ZoneLevels, TheLargestZoneIsLeftFree) {
  start({"a1", "a2", "a3", "b1", "b2", "c1", "c2"});
  EXPECT_NEAR(level("a1"), 4.0 / 7, 0.001);
  EXPECT_NEAR(admitted(), 4000, 1);
}

TEST_P(ZoneLevels, AZoneWithMostOfTheStudentsMayFillWhileTheTotalFits) {
  start({"a1", "a2"}, 750);
  start({"b1", "b2", "c1", "c2"}, 425);
  EXPECT_GT(level("a1"), 0.8);
  EXPECT_FALSE(roster.entries().at("a1").info.full);
  EXPECT_NEAR(admitted(), 4000, 1);
  start({"b1", "b2", "c1", "c2"}, 625);
  EXPECT_NEAR(admitted(), 4000, 1);
  EXPECT_EQ(roster.entries().at("b1").info.full, GetParam() == NodeRole::kEdge);
}

TEST_P(ZoneLevels, ALostZonesVictimsComeFirstAndNoSecondZoneIsCoveredEvenDaysLater) {
  start({"a1", "a2", "b1", "b2", "c1", "c2"}, 400);
  used = {{"b1", 600}, {"b2", 600}, {"c1", 600}, {"c2", 600}};
  for (const char* name : {"a1", "a2"}) roster.lose_link(now, name);
  run(2s);
  EXPECT_NEAR(level("b1"), 2.0 / 3, 0.001);
  EXPECT_GE(roster.newcomer_level(), 0.749) << "the victims count once";
  run(1s);
  EXPECT_EQ(level("b1"), 1);
  run(25h, 1s);
  EXPECT_EQ(level("b1"), 1);
  for (const char* name : {"a1", "a2"}) ASSERT_TRUE(roster.forget(name));
  used = {{"b1", 0}, {"b2", 0}, {"c1", 0}, {"c2", 0}};
  run(0s);
  EXPECT_NEAR(admitted(), 2000, 1);
}

TEST_P(ZoneLevels, AsMuchIsAdmittedAtEachStepOfAZonesReturn) {
  start({"a1", "a2", "b1", "b2", "c1", "c2"});
  used = {{"b1", 900}, {"b2", 900}, {"c1", 900}, {"c2", 900}};
  run(10s);
  for (const NodeName name : {"a1", "a2"}) {
    start({name});
    EXPECT_NEAR(admitted(), 4000, 1);
    EXPECT_GT(level("b1"), 0.92);
  }
}

TEST_P(ZoneLevels, AReturningNodeIsNotGrantedTheLoadThatHasLeftIt) {
  start({"a1", "b1", "c1"}, 660);
  used = {{"b1", 990}, {"c1", 990}};
  run(8s);
  roster.join(now, {.name = "a1", .role = GetParam(), .zone = "a"}, ++links, std::nullopt);
  roster.review_room(now, 1);
  EXPECT_LT(level("a1"), 0.03);
}

TEST_P(ZoneLevels, AZoneThatIsDrainedSpendsTheReserve) {
  start({"a1", "b1", "b2", "c1", "c2", "a2"});
  for (const char* name : {"a1", "a2"})
    ASSERT_EQ(roster.order_drain(now, name, true), std::nullopt);
  run(0s);
  EXPECT_EQ(level("b1"), 1);
}

TEST_P(ZoneLevels, NamingOrAddingAZoneShutsNobodyOut) {
  start({"-1", "-2", "-3"});
  EXPECT_EQ(level("-1"), 1);
  start({"a1"});
  EXPECT_NEAR(admitted(), 3000, 1);

  roster = {};
  used.clear();
  start({"a1", "a2", "a3"});
  EXPECT_EQ(level("a1"), 1);
  start({"b1"});
  EXPECT_NEAR(admitted(), 3000, 1);
}

INSTANTIATE_TEST_SUITE_P(Roles, ZoneLevels, ::testing::Values(NodeRole::kEdge, NodeRole::kStream),
                         [](const auto& info) { return std::string(role_name(info.param)); });

TEST(ZoneReserve, OutlastsTheDirectorAndIsOpenedByTheNextOnlyIfAZoneIsLost) {
  for (const bool with_its_zone : {false, true}) {
    ControlPlane plane(3, 3, 3, 1, /*zones=*/3);
    for (const char* name : {"e0", "e1", "e2", "s0", "s1", "s2"}) plane.node(name).room = kRoom;
    plane.settle();
    plane.world.run_for(2s);
    const std::string lost = plane.leaders().at(0).substr(1);
    const Member& server = plane.member(lost == "0" ? "s1" : "s0");
    ASSERT_NEAR(server.zone_level().share, 2.0 / 3, 0.001);
    plane.kill("d" + lost);
    if (with_its_zone) plane.kill("s" + lost);
    const Duration held = plane.run_until([&] { return server.zone_level().share > 0.67; }, 20s);
    EXPECT_GT(held, 2500ms);
    EXPECT_EQ(held < 5s, with_its_zone);
    EXPECT_EQ(held < 20s, with_its_zone);
  }
}

TEST(ZoneReserve, ANodeThatWakesOrRestartsNeverOffersWhatItsVictimsHaveTaken) {
  for (const bool restarts : {false, true}) {
    ControlPlane plane(1, 3, 3, 1, /*zones=*/3);
    for (const char* name : {"e0", "e1", "e2"}) {
      plane.node(name).room = kRoom;
      plane.node(name).used = 660;
    }
    plane.settle();
    plane.world.run_for(4s);
    restarts ? plane.kill("e2") : plane.world.host("e2").freeze();
    plane.world.run_for(1500ms);
    plane.node("e0").used = plane.node("e1").used = 990;
    plane.world.run_for(7s);
    restarts ? plane.start("e2") : plane.world.host("e2").wake();
    plane.node("e2").room = kRoom;
    plane.node("e2").used = 0;
    for (Duration since{}; since < 3s; since += 1ms) {
      plane.world.run_for(1ms);
      if (restarts && !plane.member("e2").joined()) continue;  // It has no map to serve by.
      ASSERT_LT(plane.member("e2").zone_level().share, 0.03) << restarts << ", " << since / 1ms;
    }
  }
}

TEST(ZoneReserve, WithNoDirectorWhatANodeGivesUpAtAStallComesBack) {
  ControlPlane plane(1, 3, 3, 1, /*zones=*/3);
  for (const char* name : {"s0", "s1", "s2"}) {
    plane.node(name).room = kRoom;
    plane.node(name).used = 660;
  }
  plane.settle();
  plane.world.run_for(4s);
  const Member& server = plane.member("s2");
  const double granted = server.zone_level().share;
  ASSERT_NEAR(granted, 2.0 / 3, 0.01);
  plane.kill("d0");
  // The second stall comes before the first one's forfeit has ended.
  for (int stall = 0; stall < 2; ++stall) {
    plane.world.host("s2").freeze();
    plane.world.run_for(4s);
    plane.world.host("s2").wake();
    plane.world.run_for(control::kTimeToFindDirector);
    EXPECT_LT(server.zone_level().share, 0.03) << stall;
  }
  plane.world.run_for(control::kLongestWait);
  EXPECT_EQ(server.zone_level().share, granted);
}

TEST(ZoneReserve, ANewDirectorKnowsHowLargeTheLostZoneWas) {
  ControlPlane plane(3, 0, 0, 1, /*zones=*/3);
  plane.settle();
  const NodeName director = plane.leaders().at(0);
  const int lost = director[1] - '0';
  // The director's zone has one large server, and the others four small ones each.
  for (int server = 0; server < 12; ++server) {
    if (server % 3 == lost && server != lost) continue;
    plane.start("s" + std::to_string(server));
    plane.node("s" + std::to_string(server)).room = 70;
  }
  plane.world.run_for(5s);
  const NodeName large = "s" + std::to_string(lost);
  plane.node(large).room = 280;
  plane.world.run_for(1min);
  const Member& survivor = plane.member("s" + std::to_string(lost + 1));
  ASSERT_NEAR(survivor.zone_level().share, 2.0 / 3, 0.001);
  plane.kill(director);
  plane.kill(large);
  plane.world.run_for(20s);
  EXPECT_EQ(survivor.zone_level().share, 1);
}

TEST(ZoneReserve, VictimsTakeItUntilTheDirectorHasAllowedForThem) {
  const Time failure = Time{} + 1h;
  ZoneReserve reserve;
  reserve.follow({0.5, failure - 3s});
  reserve.add_victim(failure + 1s, 0.25);
  reserve.follow({0.5, failure});
  EXPECT_EQ(reserve.newcomer_level(), 0.75);
  reserve.follow({0.625, failure + 2s});
  EXPECT_EQ(reserve.newcomer_level(), 0.625);
}

}  // namespace
}  // namespace convoy::testing
