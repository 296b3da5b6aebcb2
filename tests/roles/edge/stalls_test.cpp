// A stall is no lack of room.

#include "roles/edge/bench.h"

namespace convoy::testing {
namespace {

class Stalls : public EdgeBench, LinkHandler {
 protected:
  void book_for_other_edge(const Address& server, std::uint64_t slots) {
    stream_link::Orders orders;
    orders.set_promised_millislots(slots * 1000);
    orders.set_may_sleep(true);
    Host& other = world.host("other-edge");
    other.send(other.dial_node(server, *this), Encoding::kBinary,
               make_bytes(orders.SerializeAsString()));
  }

 private:
  void on_message(Time, LinkId, Encoding, std::string_view) override {}
  void on_close(Time, LinkId) override {}
};

TEST_F(Stalls, AStartWhoseFirstFrameWaitsUnreadIsNotRefused) {
  start();
  const Client& client = play(0);
  while (streams_served() == 0) world.run_for(100us);
  edge_host.set_behind(true);
  world.run_for(400ms);
  edge_host.set_behind(false);
  world.run_for(50ms);
  EXPECT_TRUE(client.told<wire::Refused>().empty());
  EXPECT_FALSE(client.frames.empty());
}

// `no_slot` would end the player's tries at other edges.
TEST_F(Stalls, OneServersRefusalIsNoLackOfSlotsIfTimeRunsOutBeforeTheNextIsAsked) {
  start();
  world.host("stream0").set_distance(10ms);
  world.run_for(1s);
  book_for_other_edge("stream0", 100);
  world.run_for(5ms);
  const Client& client = play(0);
  world.run_for(15ms);
  ASSERT_EQ(servers.at("stream0").stats().refused, 1U);
  edge_host.freeze();
  world.run_for(320ms);
  edge_host.wake();
  world.run_for(50ms);
  EXPECT_EQ(client.told<wire::Refused>().at(0).reason, wire::RefusalReason::kEdgeFull);
  EXPECT_EQ(edge->stats().refused_for.of(wire::Shortage::kSlots), 0U);
}

TEST_F(Stalls, TheLoadOfServersThatWereOnlyOutOfReachCountsOnce) {
  start(4);
  for (const auto& [name, server] : servers) book_for_other_edge(name, 50);
  for (Frame frame = 0; frame < 8000; frame += 1000) play(frame);
  world.run_for(1s);
  for (const auto& [name, server] : servers) world.cut(name, "edge");
  world.run_for(stream_link::kServerSilence + 100ms);
  ASSERT_EQ(edge->stats().stream_servers, 0U);
  world.heal_all();
  world.run_for(300ms);
  const Client& newcomer = play(20'000);
  world.run_for(100ms);
  EXPECT_TRUE(newcomer.told<wire::Refused>().empty());
  EXPECT_FALSE(newcomer.frames.empty());
}

TEST_F(Stalls, AServerThatKeepsStallingGetsNoNewStreamsUntilThatEnds) {
  start();
  for (const Frame frame : {0, 500}) play(frame);
  world.run_for(1s);
  const auto play_some = [this] {
    for (int each = 0; each < 4; ++each) play(500 * clients.size());
    world.run_for(1s);
  };
  for (int stall = 0; stall < 3; ++stall) {
    world.host("stream0").freeze();
    world.run_for(400ms);
    world.host("stream0").wake();
    world.run_for(3s);
    play_some();
  }
  EXPECT_EQ(servers.at("stream0").stats().streams, 1U);
  world.run_for(promise::kRateWindow);
  play_some();
  EXPECT_EQ(servers.at("stream0").stats().streams, 5U);
}

TEST_F(Stalls, AServerThatHasJustStalledStillTakesWhatNoOtherHasRoomFor) {
  start(2, 10);
  for (const Frame frame : {0, 500}) play(frame);
  world.run_for(1s);
  world.host("stream0").freeze();
  world.run_for(400ms);
  world.host("stream0").wake();
  world.run_for(1s);
  while (clients.size() < 10) {
    play(500 * clients.size());
    world.run_for(200ms);
  }
  EXPECT_EQ(streams_served(), 10U);
}

}  // namespace
}  // namespace convoy::testing
