#include "protocol/routing/server_subset.h"

#include <gtest/gtest.h>

#include <set>

namespace convoy {
namespace {

void add_zone(ClusterMap& map, const ZoneName& zone, int edges, int servers) {
  for (int index = 0; index < edges + servers; ++index) {
    const NodeName name = zone + (index < edges ? "e" : "s") + std::to_string(index);
    const NodeRole role = index < edges ? NodeRole::kEdge : NodeRole::kStream;
    map.nodes[name] = {.name = name, .role = role, .address = name, .zone = zone};
  }
}

ClusterMap cluster(int edges, int servers) {
  ClusterMap map;
  add_zone(map, "", edges, servers);
  return map;
}

std::map<NodeName, std::set<NodeName>> subsets(const ClusterMap& map) {
  std::map<NodeName, std::set<NodeName>> servers;
  for (const auto& [name, node] : map.nodes) {
    if (node.role != NodeRole::kEdge) continue;
    for (const auto& server : server_subset(map, node)) servers[name].insert(server.name);
  }
  return servers;
}

TEST(ServerSubset, IsEverythingInASmallCluster) {
  EXPECT_EQ(server_subset(cluster(30, 20), {.name = "e0"}).size(), 20);
  EXPECT_EQ(server_subset(cluster(4, 200), {.name = "e0"}).size(), 200);
}

TEST(ServerSubset, UsesEveryServerWithLinksThatGrowLinearly) {
  for (const auto& [edges, servers] : {std::pair{40, 200}, {170, 830}, {400, 600}}) {
    std::map<NodeName, std::size_t> users;
    std::size_t links = 0;
    for (const auto& [edge, subset] : subsets(cluster(edges, servers))) {
      EXPECT_GE(subset.size(), kServersPerEdge);
      links += subset.size();
      for (const NodeName& server : subset) ++users[server];
    }
    EXPECT_EQ(users.size(), servers);
    for (const auto& [server, count] : users) EXPECT_GE(count, kEdgesPerServer);
    EXPECT_LE(links, 12 * (edges + servers));
  }
}

TEST(ServerSubset, LosesNoServerWhenAnotherEdgeDies) {
  ClusterMap map = cluster(40, 200);
  const auto before = subsets(map);
  map.nodes.erase("e5");
  for (const auto& [edge, subset] : subsets(map)) {
    EXPECT_TRUE(std::ranges::includes(subset, before.at(edge)));
  }
}

// Each edge takes the least loaded server of its subset, and edges differ fourfold in demand.
TEST(ServerSubset, LetsUnevenEdgesFillMostOfTheSlots) {
  const auto servers = subsets(cluster(40, 200));
  std::map<NodeName, int> used;
  for (int streams = 0; streams < 200 * 300 * 85 / 100;) {
    for (int edge = 0; edge < 40; ++edge) {
      for (int share = 0; share <= edge % 4; ++share, ++streams) {
        const auto& subset = servers.at("e" + std::to_string(edge));
        ++used[*std::ranges::min_element(subset, {}, [&](const auto& name) { return used[name]; })];
      }
    }
  }
  for (const auto& [server, streams] : used) EXPECT_LE(streams, 270) << server;
}

TEST(ServerSubset, HoldsEnoughServersInsideTheZoneAndOutside) {
  ClusterMap map;
  add_zone(map, "large", 150, 600);
  add_zone(map, "middle", 42, 170);
  add_zone(map, "small", 8, 30);
  std::map<std::pair<NodeName, bool>, std::size_t> links;
  for (const auto& [name, node] : map.nodes) {
    if (node.role != NodeRole::kEdge) continue;
    const auto subset = server_subset(map, node);
    EXPECT_LE(subset.size(), 6 * kServersPerEdge);
    for (const StreamServerEntry& server : subset) {
      EXPECT_EQ(server.in_other_zone, map.nodes.at(server.name).zone != node.zone);
      ++links[{name, server.in_other_zone}];
      ++links[{server.name, server.in_other_zone}];
    }
  }
  EXPECT_EQ(links.size(), 2 * map.nodes.size());
  for (const auto& [end, count] : links) {
    const bool is_edge = map.nodes.at(end.first).role == NodeRole::kEdge;
    EXPECT_GE(count, is_edge ? kServersPerEdge : kEdgesPerServer) << end.first;
  }
}

TEST(ServerSubset, IsTheSameWithAllServersInACentralZone) {
  ClusterMap map = cluster(40, 200);
  const auto without_zones = subsets(map);
  for (auto& [name, node] : map.nodes)
    node.zone = node.role == NodeRole::kStream ? "centre" : name.substr(0, 2);
  EXPECT_EQ(subsets(map), without_zones);
}

}  // namespace
}  // namespace convoy
