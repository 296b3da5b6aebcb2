#include <gmock/gmock.h>

#include <set>

#include "protocol/routing/control_link.h"
#include "protocol/routing/router.h"
#include "protocol/routing/short_route.h"

namespace convoy {
namespace {

constexpr Frame kFrames = 90'000;
constexpr Duration kClock = 1'800'000'000s;  // A whole number of laps, so phase equals position.
const RouteKey kAnybody(7);
const RouteKey kListed(7, kNormalSpeed, "a");

// An edge's name begins with its zone's.
ClusterMap zoned(int each, std::string_view zones = "abc") {
  ClusterMap map;
  for (const char zone : zones) {
    for (int index = 0; index < each; ++index) {
      const NodeName name = zone + std::to_string(index);
      map.nodes[name] = {.name = name, .address = name, .capacity = 3000, .zone = {zone}};
    }
  }
  return map;
}

// Far too many bands for one route, all in zone a.
ClusterMap long_lecture() {
  ClusterMap map = zoned(30);
  GroupPlacement& placement = map.placements[kListed] = {kFrames};
  for (Frame band = 0; band < 300; ++band) {
    const std::string number = std::to_string(band % 30);
    placement.bands.push_back({band * 300, {"a" + number}, "b" + number});
  }
  return map;
}

MapDelta loss_of(const ClusterMap& map, const ZoneName& zone) {
  MapDelta delta;
  for (const auto& [name, node] : map.nodes) {
    if (node.zone == zone) delta.nodes[name] = std::nullopt;
  }
  return delta;
}

wire::Route page(const Router& router, const RouteKey& key, Frame start = 1000,
                 const StudentId& student = "ada") {
  return shorten_around(router.route_for_page(student, kClock, key, kFrames, start).value(), start);
}

wire::Route sent_by(const Router& router, const NodeName& edge, const RouteKey& key) {
  return router.route_for_edge(router.map().nodes.at(edge), kClock, key, kFrames).value();
}

std::string zones_of(const std::vector<Address>& edges) {
  std::string zones;
  for (const Address& edge : edges) zones += edge.front();
  return zones;
}

void mark_full(Router& router, const NodeName& edge, bool full = true) {
  NodeInfo node = router.map().nodes.at(edge);
  node.full = full;
  router.apply({.nodes = {{edge, node}}});
}

TEST(Zones, SuccessorsStandInTheOtherZonesInTurn) {
  const Router router(zoned(4));
  for (LectureId lecture = 0; lecture < 300; ++lecture) {
    for (const Frame start : {0, 1000}) {
      const std::string zones = zones_of(page(router, lecture, start).edges_for(start, 0s));
      ASSERT_THAT(zones.substr(0, 3), testing::UnorderedElementsAre('a', 'b', 'c'));
      ASSERT_EQ(zones.at(3), zones[1]);
    }
  }
}

TEST(Zones, OneZoneIsAsNone) {
  ClusterMap map = zoned(12, "a");
  map.placements[kAnybody] = {kFrames, {{0, {"a1"}}, {500, {"a2"}}}};
  const Router named(map);
  for (auto& [name, node] : map.nodes) node.zone.clear();
  const Router unnamed(map);
  for (LectureId lecture = 0; lecture < 50; ++lecture) {
    ASSERT_EQ(wire::encode(wire::EdgeMessage(sent_by(named, "a3", lecture))),
              wire::encode(wire::EdgeMessage(sent_by(unnamed, "a3", lecture))));
  }
}

TEST(Zones, ALostOnesQuietLecturesSpreadByCapacityAndBelongWhereTheirViewersRan) {
  ClusterMap map = zoned(3);
  map.nodes["c0"].capacity = 9000;
  const Router before(map);
  Router after(map);
  after.apply(loss_of(map, "a"));
  std::map<Address, int> inherited;
  for (LectureId lecture = 0; lecture < 4000; ++lecture) {
    const RouteKey key(lecture, kNormalSpeed, "a");
    const Address successor = page(before, key).edges_for(1000, 0s)[1];
    ASSERT_EQ(page(after, key).edges_for(1000, 0s)[0], successor);
    ++inherited[successor];
  }
  ASSERT_EQ(inherited.size(), 6);
  for (const auto& [edge, lectures] : inherited)
    EXPECT_NEAR(lectures, edge == "c0" ? 1500 : 500, 120);
}

TEST(Zones, ABandGoesToItsHeirUnlessItsStudentsHaveEdgesLeftAtHome) {
  ClusterMap map = zoned(4);
  map.placements[kAnybody] = map.placements[kListed] = {kFrames, {{0, {"a1"}, "c2"}}};
  Router router(map);
  EXPECT_EQ(page(router, kListed).edges_for(0, 0s)[1], "c2");
  router.apply({.nodes = {{"a1", std::nullopt}}});
  EXPECT_EQ(page(router, kAnybody).edges_for(0, 0s)[0], "c2");
  EXPECT_EQ(zones_of(page(router, kListed).edges_for(0, 0s)), "acbc");
  router.apply(loss_of(map, "a"));
  EXPECT_EQ(page(router, kListed).edges_for(0, 0s)[0], "c2");
  EXPECT_FALSE(router.is_stray("c2", kClock, kListed, kFrames, 0, /*suspected=*/true));
}

TEST(Zones, AShortRouteLeadsOutOfTheZoneFromEveryFrame) {
  const Router router(long_lecture());
  const wire::Route of_page = page(router, kListed);
  for (Frame frame = 0; frame < kFrames; frame += 100)
    ASSERT_THAT(zones_of(of_page.edges_for(frame, 0s)), testing::StartsWith("ab"));
  const wire::Route of_edge = sent_by(router, "a7", kListed);
  EXPECT_LE(wire::encode(wire::EdgeMessage(of_edge)).size(), kMaxRouteBytes);
  EXPECT_THAT(of_edge.shelter, testing::MatchesRegex("[bc].+"));
  // These are next for a player who knows nothing of shelters.
  EXPECT_NE(zones_of(of_edge.named_edges(2)), "aa");
  for (const wire::Route::Band& band : of_edge.bands)
    EXPECT_TRUE(band.edges[0] != of_edge.sender || band.edges.at(1).front() != 'a');
}

TEST(Zones, AnEdgeKnowsWhereItsViewersKeepTheirStandbys) {
  const Router router(long_lecture());
  const wire::Route route = sent_by(router, "a7", kListed);
  const auto standby = [&](Frame frame) {
    return router.standby_edge(router.map().nodes.at("a7"), kClock, kListed, kFrames, frame);
  };
  EXPECT_EQ(standby(7 * 300), route.edges_for(7 * 300, 0s).at(1));
  EXPECT_EQ(standby(8 * 300), route.shelter);
}

TEST(Zones, EachEdgeWithAPartOfAHerdHasAShelterOfItsOwn) {
  ClusterMap map = zoned(4);
  map.placements[kAnybody] = {kFrames, {{0, {"a1"}, "c2"}}, 100};
  Router router(map);
  std::set<Address> shelters;
  for (const char* edge : {"a0", "a1", "a2", "a3"})
    shelters.insert(sent_by(router, edge, kAnybody).shelter);
  EXPECT_EQ(shelters.size(), 4);
  EXPECT_THAT(shelters, testing::Each(testing::MatchesRegex("[bc].")));
  for (const Address& shelter : shelters) {
    const std::uint64_t revision = router.route_revision(kAnybody);
    router.apply({.nodes = {{shelter, std::nullopt}}});
    EXPECT_GT(router.route_revision(kAnybody), revision);
  }
}

TEST(Zones, ListedStudentsStartAtHomeUntilItsLastEdgeIsFull) {
  Router router(zoned(3));
  const auto starts_at_home = [&router] {
    int count = 0;
    for (LectureId lecture = 0; lecture < 300; ++lecture) {
      const Frame start = lecture % 2 * 1000;
      const wire::Route route =
          page(router, {lecture, kNormalSpeed, "a"}, start, std::to_string(lecture));
      count += route.edges_for(start, 0s)[0].front() == 'a' ? 1 : 0;
    }
    return count;
  };
  for (const char* edge : {"a0", "a1", "a2"}) {
    EXPECT_EQ(starts_at_home(), 300);
    mark_full(router, edge);
  }
  EXPECT_LT(starts_at_home(), 150);
}

TEST(Zones, AGuestIsToldTheWayHomeWheneverThatHasRoom) {
  ClusterMap map = zoned(1);
  map.placements[kAnybody] = {kFrames, {{0, {"b0"}, "c0"}}};
  Router router(map);
  std::uint64_t revision = router.route_revision(kListed);
  for (const bool full : {true, false, true, false}) {
    mark_full(router, "a0", full);
    EXPECT_EQ(sent_by(router, "c0", kListed).edges_for(0, 0s)[0], full ? "b0" : "a0");
    EXPECT_EQ(sent_by(router, "a0", kListed).edges_for(0, 0s)[0], "a0");
    EXPECT_GT(router.route_revision(kListed), revision);
    revision = router.route_revision(kListed);
  }
}

TEST(Zones, ADrainKeepsListedStudentsAtHomeWhileItCan) {
  ClusterMap map = zoned(3);
  map.nodes["a0"].draining = map.nodes["a1"].full = true;
  Router router(map);
  const auto refuge = [&router](LectureId lecture) {
    return router.refuge("a0", kClock, {lecture, kNormalSpeed, "a"}, kFrames, 0)->name;
  };
  for (LectureId lecture = 0; lecture < 20; ++lecture) EXPECT_EQ(refuge(lecture), "a2");
  mark_full(router, "a2");
  EXPECT_NE(refuge(0).front(), 'a');
}

TEST(Zones, AllThatRoutesNeedCrossesBothWires) {
  ClusterMap map = long_lecture();
  map.nodes["a3"].full = true;
  EXPECT_EQ(map_from_json(map_to_json(map, kClock)).value().map, map);
  EXPECT_EQ(control::decode(control::encode(map)), map);
  MapDelta delta{.placements = {{kListed, map.placements.at(kListed)}}};
  delta.placements.at(kListed)->bands[5].heir = "c9";
  const control::Delta patch = control::encode(delta, map);
  EXPECT_EQ(control::decode(patch, map).value().placements, delta.placements);
  // That is all which a node of an earlier release reads.
  EXPECT_EQ(patch.patches_size() + control::encode(map).from_empty().placements_size(), 0);
}

}  // namespace
}  // namespace convoy
