#include "app/node/edge_threads.h"

#include <gtest/gtest.h>

namespace convoy::node {
namespace {

std::size_t edge_threads(const Config& config, const NodeConfig& edge, Cores cores) {
  return with_edge_threads({}, config, edge, cores).socket_threads;
}

TEST(EdgeThreads, ShareAMachinesCoresAmongItsEdges) {
  const NodeConfig own = with_defaults({.role = "edge", .listen = "a:1"});
  Config config;
  EXPECT_EQ(edge_threads(config, own, {16, 16}), 16);
  config.nodes = {{"own", own},
                  {"far", {.role = "edge", .listen = "b:1"}},
                  {"store", {.role = "store", .listen = "a:9"}}};
  EXPECT_EQ(edge_threads(config, own, {16, 16}), 16);
  config.nodes["near"] = {.role = "edge", .listen = "0.0.0.0:2", .advertise = "a:2"};
  EXPECT_EQ(edge_threads(config, own, {16, 16}), 8);
  EXPECT_EQ(edge_threads(config, own, {16, 3}), 3);
  EXPECT_EQ(edge_threads(config, own, {1, 1}), 0);  // The loop serves the sockets.
  config.edge.threads = 5;
  EXPECT_EQ(edge_threads(config, own, {1, 1}), 5);
}

TEST(EdgeThreads, AreNoMoreThanItsCeilingOnViewersCanUse) {
  NodeConfig own = with_defaults({.role = "edge", .listen = "a:1"});
  Config config;
  config.edge.capacity = 1000;
  EXPECT_EQ(edge_threads(config, own, {16, 16}), 0);
  EXPECT_EQ(with_edge_threads({.handshake_threads = 8}, config, own, {16, 16}).handshake_threads,
            8);
  own.capacity = 2500;
  EXPECT_EQ(edge_threads(config, own, {16, 16}), 3);
  own.capacity = 100'000;
  EXPECT_EQ(edge_threads(config, own, {16, 16}), 16);
}

TEST(EdgeThreads, ForHandshakesAreNoMoreThanTheEdgesShareOfCores) {
  const NodeConfig own = with_defaults({.role = "edge", .listen = "a:1"});
  Config config;
  config.edge.threads = 1;
  const auto of = [&](std::size_t most) {
    return with_edge_threads({.handshake_threads = most}, config, own, {16, 16}).handshake_threads;
  };
  EXPECT_EQ(of(8), 8);
  for (const char* address : {"a:2", "a:3", "a:4"}) {
    config.nodes[address] = {.role = "edge", .listen = address};
  }
  EXPECT_EQ(of(8), 4);
  EXPECT_EQ(of(0), 0);
}

TEST(StreamThreads, AreNoMoreThanItsSlotsCanUseAndNoneOnACrowdedMachine) {
  NodeConfig own = with_defaults({.role = "stream", .listen = "a:1"});
  Config config;
  config.nodes = {{"own", own}, {"edge", {.role = "edge", .listen = "a:2"}}};
  const auto on = [&](Cores cores) {
    return with_stream_threads({}, config, own, cores).socket_threads;
  };
  EXPECT_EQ(on({16, 16}), 1);
  EXPECT_EQ(on({2, 2}), 0);
  own.capacity = 100'000;
  EXPECT_EQ(on({16, 16}), 8);
}

}  // namespace
}  // namespace convoy::node
