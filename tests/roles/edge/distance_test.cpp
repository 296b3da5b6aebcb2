// Stream servers that stand far from the edge.

#include "roles/edge/bench.h"

namespace convoy::testing {
namespace {

class Distance : public EdgeBench {
 protected:
  void start_at(Duration round_trip, int count) {
    for (int i = 0; i < count; ++i)
      world.host("stream" + std::to_string(i)).set_distance(round_trip / 2);
    start(count);
    world.run_for(2s);
  }
  std::uint64_t streams_opened() const {
    std::uint64_t opened = 0;
    for (const auto& [name, server] : servers) opened += server.stats().opened;
    return opened;
  }
};

TEST_F(Distance, EachStartAsksOneServerAndTakesOneRoundTrip) {
  start_at(200ms, 4);
  for (Frame i = 0; i < 40; ++i) {
    const Client& client = play(i * 2000);
    world.run_for(213ms);
    ASSERT_FALSE(client.frames.empty()) << i;
  }
  EXPECT_EQ(streams_opened(), 40U);
}

TEST_F(Distance, AServerGetsItsRoundTripAfterADistantStoreHasTakenTwo) {
  start_at(120ms, 2);
  store.latency = 240ms;
  const Client& client = play(std::nullopt);
  world.run_for(400ms);
  EXPECT_FALSE(client.frames.empty());
}

TEST_F(Distance, ASlowAnswerStillCountsAfterASecondServerWasAsked) {
  start_at(120ms, 2);
  const Client& client = play(0);
  while (streams_opened() == 0) world.run_for(1ms);
  const Address slow = servers.at("stream0").stats().opened == 1 ? "stream0" : "stream1";
  world.cut(slow, edge_host.address());
  world.run_for(225ms);
  world.heal_all();
  world.run_for(1s);
  EXPECT_TRUE(client.told<wire::Refused>().empty());
  ASSERT_FALSE(client.frames.empty());
  EXPECT_EQ(server_of(client).address(), slow);
  EXPECT_EQ(streams_served(), 1U);
}

TEST_F(Distance, OnlyADistantLinkIsWarmedAndOnlyOnce) {
  world.host("far").set_distance(40ms);
  for (const char* name : {"far", "near"}) {
    add_server(name, library, 100);
    servers.at(name).warm_links();
  }
  start(0);
  world.run_for(3s);
  EXPECT_GT(world.host("far").bytes_sent(), 900'000U);
  world.run_for(20s);
  EXPECT_LT(world.host("far").bytes_sent(), 1'100'000U);
  EXPECT_LT(world.host("near").bytes_sent(), 10'000U);
}

TEST_F(Distance, PaddingTakesOnlyWhatALinkHasToSpare) {
  constexpr double kBytesPerSecond = 1e6;
  Host& host = world.host("narrow");
  host.set_distance(20ms);
  host.machine().set_link(kBytesPerSecond, kBytesPerSecond);
  StreamServer& server =
      servers.try_emplace("narrow", host, library, 100, &host.machine()).first->second;
  server.warm_links();
  host.listen_for_nodes(server);
  host.add_actor(server);
  directory.servers.push_back({"narrow", "narrow"});
  start(0);
  world.run_for(10s);
  const Client& client = play(0);
  world.run_for(11s);
  const std::uint64_t sent = host.bytes_sent();
  std::list<Edge> returned;
  for (int index = 0; index < 6; ++index) {
    Host& other = world.host("returned" + std::to_string(index), false);
    other.add_actor(
        returned.emplace_back(other, store, directory, library, EdgeSettings{.sign = sign}, 2));
  }
  world.run_for(11s);
  EXPECT_GT(host.bytes_sent() - sent, 250'000U);
  EXPECT_TRUE(client.told<wire::Interrupted>().empty());
  EXPECT_LT(client.longest_gap(), 400ms);
  EXPECT_LT(client.worst_drift(), 0.05);
}

TEST_F(Distance, ASleepingServerStartsTheStreamOfOneThatStalls) {
  for (const char* name : {"stream0", "stream1", "stream2"}) world.host(name).set_distance(30ms);
  start(3);
  world.run_for(stream_link::kRollCallEvery + 1s);
  world.host("stream0").freeze();
  const Client& client = play(0);
  world.run_for(promise::kStart);
  EXPECT_TRUE(client.told<wire::Refused>().empty());
  EXPECT_FALSE(client.frames.empty());
}

TEST_F(Distance, AStreamKeepsItsWholeLead) {
  start_at(200ms, 1);
  const Client& client = play(0);
  world.run_for(1500ms);
  // The frames that are on their way stay there.
  world.cut("stream0", edge_host.address());
  const Duration played = world.now() - client.frames.front().at;
  world.run_for(700ms);
  EXPECT_GE(client.next(),
            frames_in(played + stream_link::kLead - stream_link::kTick, kNormalSpeed));
}

}  // namespace
}  // namespace convoy::testing
