#include <gmock/gmock.h>

#include "control_plane.h"

namespace convoy::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using Texts = std::vector<std::string>;

// Two edges, two stream servers, and two shards of three replicas.
class ClusterHealth : public ::testing::Test {
 protected:
  ClusterHealth() {
    for (std::uint32_t index = 0; index < 6; ++index) {
      const NodeName name = "r" + std::to_string(index);
      plane.start(name);
      plane.node(name).condition = {.shard = 1 + index / 3, .shards = 2};
    }
    plane.world.run_for(5s);
  }

  Texts after(Duration wait, const char* field) {
    plane.world.run_for(wait);
    return plane.get("status").at(field);
  }
  std::string state(const NodeName& name) { return plane.get("drains/" + name).at("state"); }

  ControlPlane plane{1, 2, 2};
};

TEST_F(ClusterHealth, AFrozenOrDeadEdgeIsTroubleUntilItReturnsOrIsDrained) {
  EXPECT_THAT(after(0s, "troubles"), IsEmpty());
  plane.world.host("e0").freeze();
  EXPECT_THAT(after(3s, "troubles"), ElementsAre("Down: e0."));
  EXPECT_THAT(after(0s, "unheard_edges"), ElementsAre("e0"));
  plane.world.host("e0").wake();
  EXPECT_THAT(after(3s, "troubles"), IsEmpty());
  plane.kill("e0");
  EXPECT_THAT(after(1s, "unheard_edges"), ElementsAre("e0"));
  plane.admin("PUT", "drains/e0");
  EXPECT_THAT(after(0s, "troubles"), IsEmpty());
}

TEST_F(ClusterHealth, AChangeOfConditionShowsAtOnce) {
  for (int step = 0; step < 10; ++step) {
    plane.node("s0").condition.obstacle = "starting";
    EXPECT_THAT(after(1s + 53ms, "troubles"), ElementsAre("Not ready (starting): s0."));
    plane.node("s0").condition.obstacle = "";
    plane.member("s0").poll(plane.world.host("s0").now());
    EXPECT_THAT(after(20ms, "troubles"), IsEmpty()) << step;
  }
}

TEST_F(ClusterHealth, TheHistoryKeepsWhenAnEdgeWasUnheard) {
  plane.world.host("e0").freeze();
  plane.world.run_for(12s);
  plane.world.host("e0").wake();
  EXPECT_THAT(after(5s, "unheard_edges"), IsEmpty());
  const nlohmann::json history = plane.get("history");
  EXPECT_EQ(history.at(history.size() - 8).at("unheard_edges"), 1);
  EXPECT_EQ(history.back().at("unheard_edges"), 0);
}

TEST_F(ClusterHealth, ViewersWhoAskedTwoFrozenEdgesAreNotCountedTwiceWhenBothWake) {
  for (int step = 0; step < 20; ++step) {
    plane.node("e0").used = 70;
    plane.world.run_for(5s + 53ms);
    for (const char* edge : {"e0", "e1"}) plane.world.host(edge).freeze();
    plane.world.run_for(1500ms + step % 4 * 1s);
    plane.node("e1").used = 70;
    for (const char* edge : {"e0", "e1"}) plane.world.host(edge).wake();
    plane.world.run_for(800ms);
    plane.node("e1").used = 0;
  }
  plane.world.run_for(5s);
  const nlohmann::json history = plane.get("history");
  for (const auto& moment : history) ASSERT_LE(moment.at("viewers"), 70);
  EXPECT_EQ(history.back().at("viewers"), 70);
}

TEST_F(ClusterHealth, AHandoverChangesNoFigure) {
  const auto seat = [&](const char* edge, std::uint32_t viewers, bool arriving) {
    plane.node(edge).used = viewers;
    plane.node(edge).streams.assign(
        viewers / 10,
        {.group = {7, 100}, .lecture_frames = 9000, .viewers = 10, .arriving = arriving});
  };
  const auto expect_for_a_while = [&](std::uint32_t viewers) {
    for (int second = 0; second < 3; ++second) {
      plane.world.run_for(1s);
      const nlohmann::json status = plane.get("status");
      EXPECT_EQ(status.at("totals").at("viewers"), viewers);
      for (const auto& figures : {status.at("totals"), status.at("lectures").at(0)}) {
        EXPECT_EQ(figures.at("receiving"), viewers);
        EXPECT_EQ(figures.at("streams"), viewers / 10);
      }
    }
  };
  seat("e0", 70, false);
  plane.world.run_for(5s);
  seat("e1", 70, true);
  expect_for_a_while(70);
  seat("e0", 0, false);
  expect_for_a_while(70);
  seat("e1", 20, true);
  plane.world.run_for(2s);
  expect_for_a_while(20);
}

TEST_F(ClusterHealth, WhatRanOutIsTroubleForAMinute) {
  plane.node("e0").indicators.refused_slots = 3;
  plane.node("e1").indicators.refused_slots = 4;
  EXPECT_THAT(
      after(3s, "troubles"),
      ElementsAre(
          "Stream slots ran out: 7 requests refused in the last minute. Add stream servers."));
  EXPECT_THAT(after(55s, "troubles"), ElementsAre(HasSubstr("slots")));
  EXPECT_THAT(after(6s, "troubles"), IsEmpty());
}

TEST_F(ClusterHealth, TheViewersOfAFailedEdgeAreNeverCountedTwice) {
  const auto seat = [&](const char* edge, std::uint32_t viewers) {
    plane.node(edge).used = viewers;
    plane.node(edge).streams = {{.group = {7, 100}, .lecture_frames = 9000, .viewers = viewers}};
  };
  // Freezes of several lengths, at every place between two reports. Players leave after 700 ms.
  for (int step = 0; step < 20; ++step) {
    seat("e0", 70);
    seat("e1", 0);
    plane.world.run_for(5s + 53ms);
    plane.world.host("e0").freeze();
    plane.world.run_for(750ms);
    seat("e1", 70);
    plane.world.run_for(step % 4 * 700ms + 500ms);
    seat("e0", 0);
    plane.world.host("e0").wake();
    plane.world.run_for(2s);
    const nlohmann::json history = plane.get("history");
    for (const auto& moment : std::vector(history.end() - 6, history.end())) {
      EXPECT_LE(moment.at("viewers"), 70) << step;
      EXPECT_LE(moment.at("receiving"), 70) << step;
    }
    EXPECT_EQ(history.back().at("receiving"), 70) << step;
  }
}

TEST_F(ClusterHealth, AnOrderlyStopIsTroubleOnlyWhenNoEdgeIsLeft) {
  for (const char* edge : {"e0", "e1"}) {
    EXPECT_THAT(after(2s, "troubles"), IsEmpty());
    plane.member(edge).drain_self();
    plane.world.run_for(2s);
    plane.kill(edge);
  }
  EXPECT_THAT(after(2s, "troubles"), ElementsAre(HasSubstr("No edge is ready")));
}

// The director suspects itself then, and declares nobody dead for a while.
TEST_F(ClusterHealth, NodesThatAllFallSilentAreNotShownAsUp) {
  for (const char* name : {"e0", "e1", "s0", "s1", "r0", "r1", "r2"}) {
    plane.world.host(name).freeze();
  }
  EXPECT_THAT(after(3s, "troubles"),
              ElementsAre(HasSubstr("No edge"), HasSubstr("No stream server"),
                          HasSubstr("Shard 1 has no quorum, with 0"),
                          "No report: e0, e1, r0, r1, r2, s0, s1."));
  EXPECT_EQ(state("e0"), "silent");
}

TEST_F(ClusterHealth, AReplicaThatCatchesUpIsNoPartOfAQuorum) {
  plane.node("r3").condition.obstacle = "catching up";
  EXPECT_THAT(after(2s, "troubles"), ElementsAre("Not ready (catching up): r3."));
  EXPECT_EQ(state("r3"), "unready");
  plane.kill("r4");
  EXPECT_THAT(after(1s, "troubles").at(0), HasSubstr("Shard 2 has no quorum, with 1"));
}

TEST_F(ClusterHealth, TwoReplicasOfFiveAreNoQuorum) {
  for (const char* name : {"r3", "r4", "r5"}) plane.node(name).condition.voters = 5;
  EXPECT_THAT(after(2s, "troubles"),
              ElementsAre(HasSubstr("Shard 2 is not whole, with 3 of its 5 replicas serving")));
  EXPECT_EQ(plane.get("status").at("saving"), true);
  plane.kill("r4");
  EXPECT_THAT(after(3s, "troubles").at(0), HasSubstr("Shard 2 has no quorum, with 2"));
}

TEST_F(ClusterHealth, AReplicaThatWasToldToStopIsMissed) {
  for (const char* name : {"r3", "r4", "r5"}) plane.node(name).condition.voters = 3;
  EXPECT_THAT(after(2s, "troubles"), IsEmpty());
  plane.member("r3").drain_self();
  plane.world.run_for(2s);
  plane.kill("r3");
  EXPECT_THAT(after(3s, "troubles"), ElementsAre(HasSubstr("with 2 of its 3 replicas")));
}

TEST_F(ClusterHealth, AReplicaThatAnUpgradeLeftOutIsNoPartOfAQuorum) {
  plane.node("r0").condition.store_version = 3;
  plane.node("r0").condition.obstacle = "awaiting raise-format";
  EXPECT_THAT(after(2s, "troubles"), ElementsAre("Not ready (awaiting raise-format): r0."));
  plane.node("r0").condition.obstacle = "";
  for (const char* name : {"r1", "r2", "r3", "r4"}) plane.node(name).condition.store_version = 3;
  EXPECT_THAT(after(2s, "troubles"),
              ElementsAre("Not ready (runs an earlier release, which the store refuses): r5."));
  plane.kill("r4");
  EXPECT_THAT(after(1s, "troubles").at(0), HasSubstr("Shard 2 has no quorum, with 1"));
}

TEST_F(ClusterHealth, AnEdgeThatCannotSaveIsTroubleThoughNoOtherHasRoomForItsViewers) {
  plane.node("e0").used = plane.node("e1").used = 1'000'000;
  plane.node("e0").shards_reached = 0b11;
  plane.node("e1").shards_reached = 0b01;
  EXPECT_THAT(after(4s, "troubles"),
              ElementsAre(::testing::MatchesRegex("Cut off from the position store.*: e1.")));
  EXPECT_EQ(plane.admin("PUT", "drains/e0").status, 409) << "it alone can save";
  plane.node("e1").shards_reached = 0b11;
  EXPECT_THAT(after(2s, "troubles"), IsEmpty());
}

TEST_F(ClusterHealth, AGrowingShardNeedsTwoOfItsOldReplicas) {
  for (const char* name : {"r6", "r7"}) {
    plane.start(name);
    plane.node(name).condition = plane.node("r3").condition;
    plane.node(name).condition.newcomer = true;
  }
  for (const char* name : {"r3", "r4", "r5", "r6", "r7"}) plane.node(name).condition.voters = 5;
  plane.kill("r3");
  EXPECT_THAT(after(3s, "troubles"), ElementsAre("Down: r3."));
  plane.kill("r4");
  EXPECT_THAT(after(3s, "troubles").at(0), HasSubstr("Shard 2 has no quorum of the replicas"));
}

TEST_F(ClusterHealth, AShardThatNoEdgeReachesIsTrouble) {
  plane.node("e0").shards_reached = plane.node("e1").shards_reached = 0b01;
  EXPECT_THAT(after(3s, "troubles"), ElementsAre(HasSubstr("No edge reaches shard 2")));
  EXPECT_EQ(plane.get("status").at("saving"), false);
}

TEST_F(ClusterHealth, TheViewersOfAnEdgeThatStuttersAreStillCounted) {
  plane.node("e0").used = 230;
  plane.node("e1").used = 370;
  plane.world.run_for(3s);
  for (int stall = 0; stall < 20; ++stall) {
    plane.world.host("e0").freeze();
    plane.world.run_for(600ms);
    plane.world.host("e0").wake();
    plane.world.run_for(2453ms);
  }
  const nlohmann::json history = plane.get("history");
  for (const auto& moment : std::vector(history.end() - 60, history.end())) {
    ASSERT_EQ(moment.at("viewers"), 600);
    ASSERT_EQ(moment.at("complete"), true);
  }
}

TEST_F(ClusterHealth, ADirectorThatReturnsGivesNoFigureAsCompleteBeforeItsEdgesReport) {
  plane.node("e0").used = plane.node("e1").used = 300;
  plane.world.run_for(3s);
  const auto expect_the_truth = [&] {
    for (int look = 0; look < 150; ++look) {
      plane.world.run_for(100ms);
      if (plane.leaders().empty()) continue;
      const nlohmann::json totals = plane.get("status").at("totals");
      if (totals.value("complete", true)) {
        ASSERT_EQ(totals.at("viewers"), 600) << look;
      }
    }
    EXPECT_EQ(plane.get("status").at("totals").at("complete"), true);
  };
  plane.world.host("d0").freeze();
  plane.world.run_for(6s);
  plane.world.host("d0").wake();
  expect_the_truth();
  plane.kill("d0");
  plane.start("d0");
  expect_the_truth();
}

TEST_F(ClusterHealth, ASilentMemberOfEtcdIsTrouble) {
  plane.etcd.silent_members = {"etcd-2:2379"};
  EXPECT_THAT(after(1s, "troubles"), ElementsAre("No answer from etcd at: etcd-2:2379."));
  plane.etcd.stop();
  EXPECT_THAT(after(5s, "troubles"), ElementsAre(HasSubstr("etcd does not answer")));
}

}  // namespace
}  // namespace convoy::testing
