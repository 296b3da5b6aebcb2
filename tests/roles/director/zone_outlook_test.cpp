#include "roles/director/zone_outlook.h"

#include <gmock/gmock.h>

#include "control_plane.h"

namespace convoy::testing {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Each of three zones has an edge, a stream server, a director and a member of etcd. A shard's
// replicas stand two, two and one.
class ThreeZones : public ::testing::Test {
 protected:
  ThreeZones() {
    for (const char* name : {"e0", "e1", "e2", "s0", "s1", "s2"}) {
      plane.node(name).room = 100;
      plane.node(name).used = 60;
    }
    for (const char* name : {"r0", "r1", "r2", "r3", "r4"}) {
      plane.start(name);
      plane.node(name).condition = {.shard = 1, .shards = 1, .voters = 5};
    }
  }

  std::vector<std::string> findings() {
    plane.world.run_for(8s);
    const nlohmann::json status = plane.get("status");
    std::vector<std::string> all;
    for (const auto& zone : status.at("zones")) {
      const std::size_t before = all.size();
      for (const auto& need : zone.at("needs")) {
        const std::string finding = need.at("finding");
        if (!finding.empty()) all.push_back(zone.value("name", "") + " " + finding);
      }
      EXPECT_EQ(zone.at("loss"), all.size() == before ? "survived" : "short");
    }
    return all;
  }

  ControlPlane plane{3, 3, 3, 1, /*zones=*/3};
};

TEST_F(ThreeZones, RoomIsJudgedByWhatTheOthersHave) {
  EXPECT_THAT(findings(), IsEmpty());
  plane.node("s0").used = 81;
  plane.node("s0").room = 150;
  plane.admin("PUT", "drains/e1");
  EXPECT_THAT(findings(), ElementsAre("z0 Room for viewers on edges: 180 needed, 100 left.",
                                      "z0 Stream slots: 201 needed, 200 left.",
                                      "z2 Room for viewers on edges: 180 needed, 100 left."));
}

TEST_F(ThreeZones, AnEdgeHasNoMoreRoomThanItsCapacity) {
  for (const char* name : {"e0", "e1", "e2"}) {
    plane.node(name).room = 50'000;
    plane.node(name).used = 2500;
  }
  EXPECT_THAT(findings(), Contains("z0 Room for viewers on edges: 7500 needed, 6000 left."));
}

TEST_F(ThreeZones, AReplicaThatIsDownLeavesItsShardToTheOtherZones) {
  plane.world.run_for(5s);
  plane.kill("r0");
  EXPECT_THAT(findings(), ElementsAre("z1 Replicas of shard 1: 3 needed, 2 left."));
}

TEST_F(ThreeZones, AShardThatIsStillGrowingNeedsTwoOfItsOldReplicas) {
  for (const char* name : {"r3", "r4"}) plane.node(name).condition.newcomer = true;
  EXPECT_THAT(findings(), IsEmpty());
  plane.kill("r0");
  EXPECT_THAT(findings(),
              ElementsAre("z1 Replicas of shard 1: 3 needed, 2 left.",
                          "z2 Replicas of shard 1 from before `grow`: 2 needed, 1 left."));
}

TEST_F(ThreeZones, TheLastDirectorAndASilentEtcdAreNamed) {
  for (const char* name : {"d0", "d1"}) plane.kill(name);
  EXPECT_THAT(findings(), ElementsAre("z2 Directors: 1 needed, 0 left."));
  plane.etcd.stop();
  EXPECT_THAT(findings(), Contains("z0 Members of etcd: 2 needed, 0 left."));
}

TEST_F(ThreeZones, AMemberOfEtcdThatDoesNotAnswerIsNotCountedOn) {
  plane.etcd.silent_members = {"etcd-2:2379"};
  plane.world.run_for(8s);
  const nlohmann::json zone = plane.get("status").at("zones").at(0);
  EXPECT_EQ(zone.at("loss"), "unknown");
  EXPECT_EQ(zone.at("needs").back().at("finding"),
            "Members of etcd: 2 needed, 1 known to be left, as some do not answer.");
}

TEST(ZoneOutlook, AMemberOfEtcdIsNotCountedOnWhereAllNodesAreDown) {
  ControlPlane plane(3, 3, 3, 1, /*zones=*/3);
  plane.settle();
  for (const char* name : {"d0", "e0", "s0"}) plane.kill(name);
  plane.world.run_for(15s);
  const nlohmann::json status = plane.get("status");
  const auto etcd_without = [&](int zone) -> std::string {
    return status.at("zones").at(zone).at("needs").back().at("finding");
  };
  EXPECT_EQ(etcd_without(0), "");
  EXPECT_EQ(etcd_without(1),
            "Members of etcd: 2 needed, 1 known to be left, as some stand in a zone that is down.");
}

TEST(ZoneOutlook, WhatNobodyHasStatedIsUnknown) {
  const Time now = Time{} + 1h;
  Roster roster;
  Health health(roster);
  LinkId link = 0;
  for (const NodeInfo& node :
       {NodeInfo{.name = "a", .zone = "north"}, NodeInfo{.name = "b", .zone = "south"},
        NodeInfo{.name = "c", .role = NodeRole::kDirector}}) {
    roster.join(now, node, ++link, std::nullopt);
    health.hear(now, node.name, {});
  }
  const ZoneOutlook north =
      zone_outlooks(now, roster, health, std::vector<ZoneName>(3), true).at(0);
  std::vector<std::string> findings(north.needs.size());
  std::ranges::transform(north.needs, findings.begin(), &ZoneOutlook::Need::finding);
  EXPECT_THAT(
      findings,
      ElementsAre(
          "Room for viewers on edges: 1 needed, 0 known to be left, as some nodes have not "
          "measured their room.",
          "Stream slots: 1 needed, 0 left.",
          "Store replicas: 1 needed, 0 known to be left, as none reports a shard.",
          "Directors: 1 needed, 0 known to be left, as some nodes name no zone.",
          "Members of etcd: 2 needed, 0 known to be left, as no zones.NAME.etcd lists the rest."));
}

TEST(ZoneOutlook, AClusterInOneZoneHasNone) {
  for (const int zones : {0, 1}) {
    ControlPlane plane(1, 2, 2, 1, zones);
    plane.settle();
    EXPECT_TRUE(plane.get("status").at("zones").empty());
  }
}

}  // namespace
}  // namespace convoy::testing
