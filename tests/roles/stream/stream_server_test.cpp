#include "roles/stream/stream_server.h"

#include <gtest/gtest.h>

#include "base/core/synthetic_library.h"
#include "support/world/world.h"

namespace convoy {
namespace {

using namespace stream_link;

// Plays an edge's part on the link.
class StreamServerTest : public ::testing::Test, public LinkHandler, public Actor {
 protected:
  StreamServerTest() {
    server_host.listen_for_nodes(server);
    server_host.add_actor(server);
    edge_host.add_actor(*this);
  }

  void on_message(Time, LinkId, Encoding, std::string_view message) override {
    Delivery delivery;
    ASSERT_TRUE(delivery.ParseFromArray(message.data(), static_cast<int>(message.size())));
    for (const auto& run : delivery.runs()) frames[run.stream()] += run.payloads_size();
    refused += delivery.refused_size();
    ++deliveries;
  }
  void on_close(Time, LinkId) override { closed = true; }
  Time poll(Time now) override {
    if (now >= next_beat) {
      send({});
      next_beat = now + kBeat;
    }
    return next_beat;
  }

  void send(Orders orders) {
    orders.set_sent_micros(edge_host.now().time_since_epoch().count());
    edge_host.send(link, Encoding::kBinary, make_bytes(orders.SerializeAsString()));
  }
  void open(int count, Demand demand, SpeedPercent speed = kNormalSpeed, LectureId lecture = 1) {
    Orders orders;
    for (int i = 0; i < count; ++i) {
      Open& request = *orders.add_open();
      request.set_stream(++last_stream);
      request.set_lecture(lecture);
      request.set_speed(speed);
      if (demand == Demand::kNew) request.set_newcomer_level(0.75);
    }
    send(orders);
    world.run_for(10ms);
  }
  void pace(double drift) {
    Orders orders;
    Pace& order = *orders.add_pace();
    order.set_stream(last_stream);
    order.set_drift(drift);
    send(orders);
  }

  testing::World world{1};
  testing::Host& server_host = world.host("server");
  testing::Host& edge_host = world.host("edge");
  SyntheticLibrary library;
  StreamServer server{server_host, library, 100};
  LinkId link = edge_host.dial_node("server", *this);
  Time next_beat;
  StreamId last_stream = 0;
  std::map<StreamId, int> frames;
  int refused = 0;
  int deliveries = 0;
  bool closed = false;
};

TEST_F(StreamServerTest, PacesAtTheOrderedRateAndCountsIt) {
  open(1, Demand::kNew);
  pace(-0.04);
  world.run_for(100s);
  EXPECT_NEAR(frames[1], 2400 + 17, 3);
  EXPECT_NEAR(server.stats().stream_seconds, 100.7, 0.13);
  EXPECT_EQ(server.stream_seconds_of(1), server.stats().stream_seconds);
  EXPECT_EQ(server.stats().payload_bytes, server.stats().frames * kSyntheticFrameBytes);
}

TEST_F(StreamServerTest, KeepsAFailedEdgesSlotsForThreeSecondsWhateverOtherLinksDrop) {
  open(60, Demand::kNew);
  edge_host.close(link);
  for (int turn = 0; turn < 3; ++turn) {
    world.run_for(10ms);
    EXPECT_EQ(server.promised_millislots(), 60'000);
    link = edge_host.dial_node("server", *this);
    world.run_for(1100ms);
    edge_host.close(link);
  }
  link = edge_host.dial_node("server", *this);
  open(20, Demand::kNew);
  EXPECT_EQ(refused, 0);
}

TEST_F(StreamServerTest, AnOldStreamGoesInRunsAndNeverHasLessThanItsLead) {
  open(1, Demand::kNew);
  const Duration began = 31s;
  world.run_for(began);
  int runs = 0;
  for (Duration age = began + kTick; age <= began + 10s; age += kTick) {
    const int before = frames[1];
    world.run_for(kTick);
    runs += frames[1] > before ? 1 : 0;
    EXPECT_GE(frames[1], frames_in(age + kLead, kNormalSpeed));
    EXPECT_LE(frames[1], frames_in(age + kLead + 3 * kBeat, kNormalSpeed));
  }
  EXPECT_NEAR(runs, 31, 1);
}

TEST_F(StreamServerTest, SendsLittleOnceABeatAndKeepsTheLeadThroughout) {
  open(10, Demand::kNew);
  world.run_for(1s);
  deliveries = 0;
  for (Duration age = 1s + kTick; age <= 31s; age += kTick) {
    world.run_for(kTick);
    for (const auto& [stream, count] : frames)
      ASSERT_GE(count, frames_in(age + kLead, kNormalSpeed));
  }
  EXPECT_NEAR(deliveries, 30s / kBeat, 1);
}

TEST_F(StreamServerTest, AsksForNoFrameTwiceWhileItsShipmentsWaitToBePacked) {
  std::vector<std::shared_ptr<Shipment>> waiting;
  server.pack_with([&](const auto& shipment) { waiting.push_back(shipment); });
  open(2, Demand::kNew);
  Orders orders;
  orders.add_close(2);
  send(orders);
  for (int turn = 0; turn < 100; ++turn) {
    world.run_for(100ms);
    for (const auto& shipment : std::exchange(waiting, {})) {
      shipment->pack([&](Bytes message) {
        server_host.send(shipment->link, Encoding::kBinary, std::move(message));
      });
    }
  }
  world.run_for(kBeat);
  EXPECT_NEAR(frames[1], frames_in(10s + kLead, kNormalSpeed), 4);
  EXPECT_EQ(frames[1] + frames[2], server.stats().frames);
}

TEST_F(StreamServerTest, StreamsThatOpenTogetherTakeTurnsAsTheirRunsGrow) {
  library = SyntheticLibrary(7500);
  world.run_for(kTick * 9 / 10);
  open(64, Demand::kNew);
  world.run_for(1s);
  for (Duration age = 1s + kTick; age < 30s; age += kTick) {
    const std::uint64_t before = server.stats().frames;
    world.run_for(kTick);
    ASSERT_LE(server.stats().frames - before, 64 * 3 / 2) << to_seconds(age);
    for (const auto& [stream, count] : frames)
      ASSERT_GE(count, frames_in(age + kLead, kNormalSpeed));
  }
}

TEST_F(StreamServerTest, ANewStreamHasItsWholeLeadAtOnceUnlessABurstIsOpening) {
  open(1, Demand::kNew);
  EXPECT_EQ(frames[1], frames_in(kLead, kNormalSpeed));
  open(50, Demand::kNew);
  EXPECT_GT(frames[51], 0);
  EXPECT_LE(frames[51], frames[1] / 2);
}

TEST_F(StreamServerTest, AnOrderThatWasHeldUpTakesNothingFromTheLead) {
  open(1, Demand::kNew);
  world.run_for(1s);
  Orders held;
  held.set_sent_micros(edge_host.now().time_since_epoch().count());
  held.add_pace()->set_stream(1);
  held.mutable_pace(0)->set_position(kFramesPerSecond);
  next_beat = kNever;
  world.run_for(400ms);
  edge_host.send(link, Encoding::kBinary, make_bytes(held.SerializeAsString()));
  world.run_for(600ms);
  EXPECT_GE(frames[1], frames_in(2s + kLead - kTick, kNormalSpeed));
}

TEST_F(StreamServerTest, NeverRunsMoreThanFivePercentFast) {
  open(1, Demand::kNew);
  pace(3);
  world.run_for(100s);
  EXPECT_NEAR(frames[1], 2625 + 18, 3);
}

TEST_F(StreamServerTest, KeepsTheReserveForOwedDemand) {
  open(100, Demand::kNew);
  EXPECT_EQ(server.stats().streams, 75U);
  open(100, Demand::kOwed);
  EXPECT_EQ(server.stats().streams, 100U);
  EXPECT_EQ(refused, 100);
}

TEST_F(StreamServerTest, KeepsAFailedEdgesSlotsForItsVictims) {
  open(70, Demand::kNew);
  edge_host.close(std::exchange(link, edge_host.dial_node("server", *this)));
  world.run_for(10ms);
  open(100, Demand::kNew);
  EXPECT_EQ(server.stats().streams, 5U);
  open(30, Demand::kOwed);
  open(100, Demand::kNew);
  EXPECT_EQ(server.stats().streams, 35U);
  world.run_for(3100ms);
  open(100, Demand::kNew);
  EXPECT_EQ(server.stats().streams, 75U);
}

TEST_F(StreamServerTest, ChargesDoubleSpeedTwoSlots) {
  open(100, Demand::kOwed, 200);
  EXPECT_EQ(server.stats().streams, 50U);
}

TEST_F(StreamServerTest, RefusesWhatDoesNotExist) {
  open(1, Demand::kNew, 99);
  open(1, Demand::kNew, kNormalSpeed, kSyntheticLectures);
  EXPECT_EQ(refused, 2);
  EXPECT_EQ(server.stats().used_millislots, 0U);
}

TEST_F(StreamServerTest, FreesTheSlotsOfASilentEdge) {
  open(10, Demand::kNew);
  edge_host.freeze();
  world.run_for(kEdgeSilence + 100ms);
  EXPECT_EQ(server.stats().used_millislots, 0U);
}

TEST_F(StreamServerTest, SendsNothingStaleAfterAFreeze) {
  open(1, Demand::kNew);
  server_host.freeze();
  world.run_for(5s);
  const int before = frames[1];
  server_host.wake();
  world.run_for(1s);
  EXPECT_EQ(frames[1], before);
  EXPECT_TRUE(closed);
}

TEST_F(StreamServerTest, KeepsNoSlotsForVictimsWhoLeftEarlyInALongFreeze) {
  open(60, Demand::kNew);
  server_host.freeze();
  world.run_for(12s);
  server_host.wake();
  world.run_for(100ms);
  link = edge_host.dial_node("server", *this);
  open(60, Demand::kNew);
  EXPECT_EQ(refused, 0);
}

TEST_F(StreamServerTest, KeepsAnEdgeThatWaitedOutAShortStall) {
  open(1, Demand::kNew);
  server_host.freeze();
  world.run_for(650ms);
  server_host.wake();
  world.run_for(1350ms);
  EXPECT_FALSE(closed);
  EXPECT_NEAR(frames[1], 50 + 13, 1);
}

TEST_F(StreamServerTest, ClosesALinkThatSendsRubbish) {
  open(1, Demand::kNew);
  edge_host.send(link, Encoding::kBinary, make_bytes("\xff\xff\xff"));
  world.run_for(10ms);
  EXPECT_TRUE(closed);
  EXPECT_EQ(server.stats().streams, 0U);
}

// 100 streams of 1 MB a second. A real link ends when 64 MiB wait for it.
TEST_F(StreamServerTest, QueuesNoMoreThanALinkHoldsForAnEdgeThatDoesNotRead) {
  library = SyntheticLibrary(40'000);
  StreamServer large{world.host("large"), library, 10'000};
  world.host("large").listen_for_nodes(large);
  world.host("large").add_actor(large);
  edge_host.close(link);
  link = edge_host.dial_node("large", *this);
  open(100, Demand::kOwed);
  world.run_for(500ms);
  const std::uint64_t before = large.stats().message_bytes;
  edge_host.freeze();
  world.run_for(680ms);
  EXPECT_LT(large.stats().message_bytes - before, 48U << 20);
  edge_host.wake();
  world.run_for(320ms);
  EXPECT_FALSE(closed);
  ASSERT_EQ(frames.size(), 100U);
  for (const auto& [stream, count] : frames)
    EXPECT_GE(count, frames_in(1400ms + kLead, kNormalSpeed)) << stream;
}

}  // namespace
}  // namespace convoy
