// An edge with stream servers in its own zone and in another.

#include "roles/edge/bench.h"

namespace convoy::testing {
namespace {

class NearSources : public EdgeBench {
 protected:
  void start_with(int at_home, std::uint32_t slots) {
    for (const char* name : {"away0", "away1"}) {
      world.host(name).set_distance(20ms);
      add_server(name, library, 100);
      directory.servers.back().in_other_zone = true;
    }
    directory.reserve = 0;
    start(at_home, slots);
    world.run_for(1s);
  }
  void play_apart(int count) {
    for (int i = 0; i < count; ++i) {
      connect({.request = 1, .lecture = static_cast<LectureId>(1 + clients.size()), .frame = 0});
      world.run_for(20ms);
    }
    world.run_for(1s);
  }
  void expect_undisturbed(const Client& client) const {
    ASSERT_FALSE(client.frames.empty());
    EXPECT_TRUE(client.told<wire::Interrupted>().empty());
    EXPECT_TRUE(client.in_order());
    EXPECT_LT(client.worst_drift(), 0.05);
    EXPECT_GT(client.frames.back().at, world.now() - 400ms);
  }
};

TEST_F(NearSources, NothingCrossesWhileThereIsRoomAndTheOtherZonesLossGoesUnnoticed) {
  start_with(2, 100);
  play_apart(100);
  world.host("away0").freeze();
  world.host("away1").kill();
  play_apart(50);
  world.run_for(12s);
  EXPECT_EQ(edge->stats().bytes_from_other_zones, 0U);
  EXPECT_EQ(edge->stats().slow_admissions, 0U);
  for (const Client& client : clients) expect_undisturbed(client);
}

TEST_F(NearSources, WhatDoesNotFitCrossesIsCountedAndComesHomeWhenThereIsRoom) {
  start_with(2, 20);
  play_apart(50);
  const EdgeStats before = edge->stats();
  EXPECT_NEAR(before.streams_from_other_zones, 11, 1);
  world.run_for(10s);
  const EdgeStats after = edge->stats();
  const double seconds =
      after.stream_seconds_from_other_zones - before.stream_seconds_from_other_zones;
  EXPECT_NEAR(seconds / 10, before.streams_from_other_zones, 1);
  EXPECT_NEAR(after.bytes_from_other_zones - before.bytes_from_other_zones,
              seconds * kFramesPerSecond * kSyntheticFrameBytes, 1);

  auto stays = clients.begin();
  for (int i = 0; i < 25; ++i) (stays++)->close();
  world.run_for(12s);
  EXPECT_EQ(edge->stats().streams_from_other_zones, 0U);
  EXPECT_EQ(streams_served(), 25U);
  for (; stays != clients.end(); ++stays) expect_undisturbed(*stays);
}

TEST_F(NearSources, StreamsComeHomeThoughNewcomersHaveNoRoom) {
  start_with(1, 100);
  directory.reserve = 2;
  directory.servers.back().draining = true;
  ++directory.changes;
  world.run_for(1s);
  play_apart(98);
  ASSERT_EQ(edge->stats().streams_from_other_zones, 98U);
  directory.servers.back().draining = false;
  ++directory.changes;
  world.run_for(60s);
  EXPECT_LE(edge->stats().streams_from_other_zones, 6U);
  for (const Client& client : clients) expect_undisturbed(client);
}

TEST_F(NearSources, TheOtherZoneTakesOverFromServersThatAreGone) {
  start_with(2, 100);
  play_apart(20);
  for (const char* name : {"stream0", "stream1"}) world.host(name).freeze();
  const Client& newcomer = play(0);
  world.run_for(wire::kLongestAnswer);
  EXPECT_FALSE(newcomer.frames.empty());
  world.run_for(2s);
  EXPECT_EQ(edge->stats().streams_from_other_zones, 21U);
  for (const Client& client : clients) {
    EXPECT_TRUE(client.in_order());
    EXPECT_GT(client.frames.back().at, world.now() - 400ms);
  }
}

TEST_F(NearSources, AZoneWithNoServersSpreadsItsStreamsOverTheCentralOnes) {
  start_with(0, 0);
  play_apart(40);
  for (const auto& [name, server] : servers) EXPECT_NEAR(server.stats().streams, 20, 3);
  for (const Client& client : clients) expect_undisturbed(client);
}

}  // namespace
}  // namespace convoy::testing
