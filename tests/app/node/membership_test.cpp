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

}  // namespace
}  // namespace convoy::node
