#include "app/node/membership.h"

#include <gtest/gtest.h>

#include "support/world/world.h"

namespace convoy::node {
namespace {

TEST(Membership, WithNoDirectorAndNoKeptMapAnEdgeUsesTheServersOfItsConfig) {
  Config config;
  config.cluster.directors = {"director:7430"};
  config.nodes = {{"edge-1", {.role = "edge", .listen = "edge:7400"}},
                  {"store-1", {.role = "store", .listen = "store:7420"}},
                  {"stream-1", {.role = "stream", .listen = "stream:7410"}},
                  {"stream-2", {.role = "stream", .listen = "0.0.0.0:7410"}},
                  {"stream-3", {.role = "stream"}}};
  testing::World world(1);
  testing::Host& host = world.host("edge");
  Member edge(host, membership_of(config, "edge-1", NodeRole::kEdge, config.nodes.at("edge-1")));
  host.add_actor(edge);
  world.run_for(5s);
  ASSERT_EQ(edge.stream_servers().size(), 1U);
  EXPECT_EQ(edge.stream_servers().front().address, "stream:7410");
}

// It refuses everybody until it has a map.
TEST(Membership, AStartingEdgeGivesAPageOtherEdgesToAsk) {
  Config config;
  config.cluster.directors = {"director:7430"};
  config.nodes = {{"a-stream", {.role = "stream", .listen = "stream:7410"}}};
  for (const std::string name : {"a", "b", "c", "d", "e", "f"})
    config.nodes[name] = {.role = "edge", .listen = name + ":7400"};
  testing::World world(1);
  testing::Host& host = world.host("b");
  MemberConfig member = membership_of(config, "b", NodeRole::kEdge, config.nodes.at("b"));
  member.memory.map.nodes.at("c").draining = true;
  const Member edge(host, member);
  const wire::Route route = edge.route(host.now(), {}, 1000);
  ASSERT_EQ(route.bands.size(), 1U);
  EXPECT_EQ(route.bands.front().edges,
            (std::vector<Address>{"b:7400", "a:7400", "d:7400", "e:7400"}));
}

}  // namespace
}  // namespace convoy::node
