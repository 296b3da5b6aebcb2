#include "protocol/routing/router.h"

#include <gmock/gmock.h>

#include <set>

namespace convoy {
namespace {

constexpr Frame kFrames = 90'000;
constexpr GroupKey kGroup{.lecture = 7};
constexpr Duration kClock = 1'800'000'000s;  // A whole number of laps, so phase equals position.

ClusterMap cluster(int edges, int servers = 0) {
  ClusterMap map;
  for (int index = 0; index < edges + servers; ++index) {
    const NodeName name = index < edges ? "e" + std::to_string(index) : "s" + std::to_string(index);
    map.nodes[name] = {.name = name,
                       .role = index < edges ? NodeRole::kEdge : NodeRole::kStream,
                       .address = name,
                       .admin_address = "private",
                       .capacity = 3000};
  }
  return map;
}

ClusterMap banded(int edges) {
  ClusterMap map = cluster(edges);
  map.placements[kGroup] = {
      kFrames,
      {{10'000, {"e0"}}, {15'000, {"e0"}}, {20'000, {"e0"}}, {25'000, {"e0"}}, {50'000, {"e1"}}}};
  return map;
}

wire::Route route_of(const Router& router, const NodeName& here, GroupKey group = kGroup,
                     Duration clock = kClock, Frame frames = kFrames) {
  return router.route_for_edge({.name = here, .address = here}, clock, group, frames)
      .value_or(wire::Route{});
}

std::vector<Address> edges_for(const Router& router, GroupKey group, Frame frame) {
  return route_of(router, "e0", group).edges_for(frame, 0s);
}

// How many of 900 students' pages name each edge first.
std::map<Address, int> first_choices(const Router& router, Frame start) {
  std::map<Address, int> students;
  for (int student = 0; student < 900; ++student) {
    const auto route =
        router.route_for_page(std::to_string(student), kClock, kGroup, kFrames, start);
    const std::vector<Address> edges = route.value_or(wire::Route{}).edges_for(start, 0s);
    EXPECT_EQ(std::set(edges.begin(), edges.end()).size(), edges.size());
    ++students[edges.front()];
  }
  return students;
}

NodeName better(const Router& router, const NodeName& here, double position) {
  const NodeInfo* edge = router.better_edge(here, kClock, kGroup, kFrames, position);
  return edge != nullptr ? edge->name : "stay";
}

TEST(Router, ARouteNamesMoreThanAThirdOfTheEdgesOrAsManyAsAVictimCanTry) {
  for (const int edges : {3, 11, 12, 20, 33, 200}) {
    ClusterMap busy = cluster(edges);
    busy.placements[kGroup].frames = kFrames;
    for (Frame band = 0; band < 90; ++band)
      busy.placements[kGroup].bands.push_back({band * 1000, {band == 0 ? "e0" : "e1"}});
    for (const ClusterMap& map : {cluster(edges), banded(edges), busy}) {
      const Router router(map);
      const std::size_t least = std::min(edges / 3 + 1, 12);
      EXPECT_EQ(route_of(router, "e0").named_edges(least).size(), least) << edges;
      const auto page = router.route_for_page("student", kClock, kGroup, kFrames, 0);
      EXPECT_EQ(page.value_or(wire::Route{}).named_edges(least).size(), least) << edges;
    }
  }
}

TEST(Router, HasNoRouteWithoutEdges) {
  const Router router(cluster(0, 3));
  EXPECT_FALSE(router.route_for_page("student", kClock, kGroup, kFrames, 0));
  EXPECT_FALSE(router.route_for_edge({}, kClock, kGroup, kFrames));
}

TEST(Router, HashesLecturesInProportionToCapacity) {
  ClusterMap map = cluster(3);
  map.nodes["e2"].capacity = 6000;
  const Router router(map);
  std::map<Address, int> owned;
  for (LectureId lecture = 0; lecture < 12'000; ++lecture)
    ++owned[edges_for(router, {lecture}, 0)[0]];
  EXPECT_NEAR(owned["e0"], 3000, 200);
  EXPECT_NEAR(owned["e2"], 6000, 200);
}

TEST(Router, GivesADeadEdgesLecturesToTheirFirstSuccessorsAndMovesNoOthers) {
  const Router before(cluster(20));
  Router after(cluster(20));
  after.apply({.nodes = {{"e3", std::nullopt}}});
  std::set<Address> heirs;
  for (LectureId lecture = 0; lecture < 4000; ++lecture) {
    const auto old = edges_for(before, {lecture}, 0);
    ASSERT_EQ(edges_for(after, {lecture}, 0)[0], old[0] == "e3" ? old[1] : old[0]);
    if (old[0] == "e3") heirs.insert(old[1]);
  }
  EXPECT_EQ(heirs.size(), 19);
}

TEST(Router, SpreadsADeadOwnersBandsOverTheSuccessorsThatTheRouteNamed) {
  const Router before(banded(20));
  Router after(banded(20));
  after.apply({.nodes = {{"e0", std::nullopt}}});
  std::set<Address> heirs;
  for (const Frame frame : {10'000, 15'000, 20'000, 49'999}) {
    const auto old = edges_for(before, kGroup, frame);
    ASSERT_EQ(std::set(old.begin(), old.end()).size(), 3);
    EXPECT_EQ(old[0], "e0");
    EXPECT_EQ(edges_for(after, kGroup, frame)[0], old[1]);
    heirs.insert(old[1]);
  }
  EXPECT_EQ(heirs.size(), 4);
}

TEST(Router, AgreesWithAPlayerWhoseRouteIsOld) {
  ClusterMap map = banded(8);
  const GroupKey fast{7, 175};
  map.placements[fast] = map.placements[kGroup];
  const Router router(map);
  const auto route = route_of(router, "e0", fast, kClock + 8s);
  for (const Duration age : {0s, 100s, 3000s}) {
    for (Frame frame = 3; frame < kFrames; frame += 997) {
      ASSERT_EQ(route.edges_for(frame, age)[0],
                route_of(router, "e0", fast, kClock + 8s + age).edges_for(frame, 0s)[0]);
    }
  }
}

TEST(Router, IgnoresBandsCutForAnotherLengthOfTheLecture) {
  EXPECT_EQ(route_of(Router(banded(4)), "e0", kGroup, kClock, 500).bands.size(), 1);
}

TEST(Router, LeavesAStreamNearABoundaryOnEitherSide) {
  const Router router(banded(4));
  EXPECT_EQ(better(router, "e0", 50'000 + kNearby - 1), "stay");
  EXPECT_EQ(better(router, "e1", 50'000 - kNearby), "stay");
  EXPECT_EQ(better(router, "e0", 50'000 + kNearby), "e1");
  EXPECT_EQ(better(router, "e1", 50'000 - kNearby - 1), "e0");
  EXPECT_EQ(better(router, "e2", 50'000), "e1");
}

TEST(Router, GivesACrowdedEdgeNoMarginAndOnlyLightEdgesToHandTo) {
  ClusterMap map = banded(4);
  map.nodes["e0"].crowded = true;
  EXPECT_EQ(better(Router(map), "e0", 50'000), "e1");
  EXPECT_EQ(better(Router(map), "e2", 20'000), "stay");
  map.nodes["e1"].heavy = true;
  EXPECT_EQ(better(Router(map), "e0", 70'000), "stay");
}

TEST(Router, LetsEdgesSendStraysToAHeavyOwnerInTurns) {
  ClusterMap map = banded(40);
  map.nodes["e1"].heavy = true;
  const Router router(map);
  std::multiset<NodeName> senders;
  for (const Duration second : {0s, 1s, 2s, 3s}) {
    const std::size_t before = senders.size();
    for (const NodeInfo& edge : router.edges()) {
      if (router.better_edge(edge.name, kClock + second, kGroup, kFrames, 70'000) != nullptr) {
        senders.insert(edge.name);
      }
    }
    EXPECT_LT(senders.size() - before, 20);
  }
  for (const NodeInfo& edge : router.edges()) {
    EXPECT_EQ(senders.count(edge.name), edge.name == "e1" ? 0 : 1) << edge.name;
  }
}

TEST(Router, SpreadsTheStartOfALectureUntilItIsPlaced) {
  Router router(cluster(9));
  const auto spread = first_choices(router, 0);
  EXPECT_EQ(spread.size(), 6);
  for (const auto& [edge, students] : spread) EXPECT_NEAR(students, 150, 40) << edge;
  EXPECT_EQ(first_choices(router, kNearby).size(), 1);
  router.apply({.placements = {{kGroup, GroupPlacement{kFrames, {{0, {"e4"}}}}}}});
  EXPECT_THAT(first_choices(router, 0), testing::ElementsAre(std::pair<Address, int>("e4", 900)));
}

TEST(Router, SharesABandOfSeveralOwnersAndLeavesItsViewersWhereTheyAre) {
  ClusterMap map = cluster(9);
  map.placements[kGroup] = {kFrames, {{0, {"e0"}}, {5000, {"e1", "e2", "e3"}}, {6000, {"e0"}}}};
  const Router router(map);
  const auto spread = first_choices(router, 5500);
  ASSERT_EQ(spread.size(), 3);
  std::set<Address> successors;
  for (const char* owner : {"e1", "e2", "e3"}) {
    EXPECT_NEAR(spread.at(owner), 300, 60);
    const std::vector<Address> edges = route_of(router, owner).edges_for(5500, 0s);
    EXPECT_EQ(edges[0], owner);
    EXPECT_FALSE(spread.contains(edges[1]));
    successors.insert(edges[1]);
  }
  EXPECT_EQ(successors.size(), 3);
  EXPECT_EQ(better(router, "e7", 5500), "stay");
  // So a stream that began there goes home once the band has one owner.
  EXPECT_TRUE(router.is_stray("e2", kClock, kGroup, kFrames, 5500, /*suspected=*/true));
}

TEST(Router, ServesAHerdsLongJumpsWhereItsViewersAre) {
  ClusterMap map = banded(9);
  map.placements[kGroup].herd = 12'000;
  const wire::Route route = route_of(Router(map), "e5");
  for (const Frame near : {12'000, 26'999}) EXPECT_EQ(route.edges_for(near, 0s)[0], "e0");
  EXPECT_EQ(route.edges_for(87'000, 0s)[0], "e1");
  EXPECT_THAT(route.edges_for(27'000, 0s), testing::ElementsAre("e5", "e0"));
  EXPECT_THAT(route.edges_for(86'999, 0s), testing::ElementsAre("e5", "e0"));
}

TEST(Router, TakesAnOldStreamForAStrayOnlyRoundAHerd) {
  ClusterMap map = banded(9);
  const auto is_stray = [&map](Frame position) {
    return Router(map).is_stray("e5", kClock, kGroup, kFrames, position, /*suspected=*/false);
  };
  EXPECT_FALSE(is_stray(13'000));
  map.placements[kGroup].herd = 12'000;
  EXPECT_TRUE(is_stray(13'000));
  EXPECT_FALSE(is_stray(12'000 + kHerdRadius));
  EXPECT_FALSE(is_stray(12'000 + kHerdReach));
}

TEST(Router, HandsNothingToAFullEdge) {
  ClusterMap map = banded(4);
  map.nodes["e1"].full = true;
  EXPECT_EQ(better(Router(map), "e0", 70'000), "stay");
}

TEST(Router, FindsTheOneEdgeWithRoomForAllOfADrainingEdge) {
  ClusterMap map = banded(12);
  for (auto& [name, node] : map.nodes) node.full = name != "e9";
  map.nodes["e0"].draining = true;
  for (Frame frame = 0; frame < kFrames; frame += 1000)
    ASSERT_EQ(better(Router(map), "e0", frame), "e9");
  map.nodes["e9"].draining = true;
  // Then it uses the reserve, while any is left.
  for (auto& [name, node] : map.nodes) node.spent = name != "e4";
  EXPECT_EQ(better(Router(map), "e0", 0), "e4");
  map.nodes["e4"].spent = true;
  EXPECT_EQ(better(Router(map), "e0", 0), "stay");
}

TEST(Router, RoutesToDrainingEdgesOnlyIfThereAreNoOthers) {
  ClusterMap map = cluster(2);
  map.nodes["e0"].draining = true;
  EXPECT_THAT(edges_for(Router(map), kGroup, 0), testing::ElementsAre("e1"));
  map.nodes["e1"].draining = true;
  EXPECT_EQ(edges_for(Router(map), kGroup, 0).size(), 2);
}

TEST(Router, RaisesARoutesRevisionOnlyWhenItChanges) {
  Router router(cluster(20));
  const auto edges = edges_for(router, kGroup, 0);
  const auto first = router.route_revision(kGroup);
  const auto bystander = std::ranges::find_if(router.edges(), [&](const NodeInfo& edge) {
    return std::ranges::count(edges, edge.address) == 0;
  });
  router.apply({.nodes = {{bystander->name, std::nullopt}}});
  router.apply({.placements = {{kGroup, GroupPlacement{kFrames, {{0, {edges[0]}}}}}}});
  EXPECT_EQ(router.route_revision(kGroup), first);
  router.apply({.placements = {{kGroup, GroupPlacement{kFrames, {{0, {edges[1]}}}}}}});
  EXPECT_GT(router.route_revision(kGroup), first);
}

TEST(PublishedMap, GivesTheSameRoutesAndNothingPrivate) {
  ClusterMap map = banded(6);
  map.nodes.merge(cluster(0, 2).nodes);
  const std::string text = map_to_json(map, kClock);
  EXPECT_THAT(text, testing::Not(testing::ContainsRegex("private|\"s0\"")));
  const auto published = map_from_json(text).value_or(PublishedMap{});
  EXPECT_EQ(published.clock, kClock);
  for (Frame frame = 0; frame < kFrames; frame += 1000) {
    const GroupKey group{frame / 1000 % 10};
    ASSERT_EQ(edges_for(Router(published.map), group, frame), edges_for(Router(map), group, frame));
  }
}

TEST(PublishedMap, FollowsTheClockAndEachChange) {
  Router router(banded(6));
  const auto expect_current = [&router](Duration clock) {
    EXPECT_EQ(router.map_json(clock), map_to_json(router.map(), clock));
  };
  expect_current(kClock);
  expect_current(kClock + 1s);
  router.apply({.placements = {{kGroup, std::nullopt}}});
  expect_current(kClock);
  router.replace(cluster(2));
  expect_current(kClock);
}

TEST(PublishedMap, HasAShortFormThatDoesNotGrowWithTheCluster) {
  const Router router(banded(400));
  EXPECT_EQ(router.few_edges(1).nodes.size(), 12);
  EXPECT_NE(router.few_edges(1).nodes, router.few_edges(2).nodes);
  EXPECT_TRUE(router.few_edges(1).placements.empty());
}

TEST(PublishedMap, RefusesMalformedText) {
  EXPECT_FALSE(map_from_json("{"));
  EXPECT_FALSE(map_from_json(R"({"version":"one"})"));
  EXPECT_FALSE(map_from_json(R"({"version":1,"clock_us":2e51,"edges":[],"placements":[]})"));
  for (const GroupPlacement& bad :
       std::vector<GroupPlacement>{{kFrames, {}},
                                   {0, {{0, {"e0"}}}},
                                   {kFrames, {{9, {"e0"}}, {9, {"e1"}}}},
                                   {kFrames, {{9, {}}}}}) {
    EXPECT_FALSE(map_from_json(map_to_json({.placements = {{kGroup, bad}}}, kClock)));
  }
}

}  // namespace
}  // namespace convoy
