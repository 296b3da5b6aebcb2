// What one connection can make an edge keep, and for how long.

#include "roles/edge/bench.h"

namespace convoy::testing {
namespace {

using Conduct = EdgeBench;

TEST_F(Conduct, OnlyAViewersLatestHaltIsKept) {
  start();
  const Client& companion = play(0);
  Client& fickle = play(0);
  Client& gone = play(0);
  world.run_for(10s);
  // A halt that was kept would end a message, so the companion would get single frames.
  for (Frame frame = 300; frame < 400; ++frame) fickle.send(wire::Halt{frame});
  fickle.send(wire::Halt{80'000});
  gone.send(wire::Halt{301});
  gone.send(wire::Halt{});
  world.run_for(10s);
  for (Frame frame = 300; frame < 400; ++frame) {
    ASSERT_EQ(companion.frames.at(frame).message_bytes, companion.frames.at(450).message_bytes);
  }
}

TEST_F(Conduct, SeeksThatAreNotReadQueueABoundedAmount) {
  start();
  wire::Play seek{.lecture = 0, .frame = 49, .rendition = 1};
  Client& client = connect(seek);
  world.run_for(100ms);
  client.host.set_reading(false);
  for (int turn = 0; turn < 150; ++turn) {
    client.send(seek);
    world.run_for(150ms);
  }
  // Half a MiB, one more lead-in, and the seconds of frames before a slow reader is detached.
  EXPECT_LT(edge_host.bytes_sent(), (512U << 10) + (24 + 5 * 25) * BenchLibrary::kLargeFrameBytes);
  client.host.set_reading(true);
  world.run_for(1s);
  EXPECT_EQ(client.told<wire::Refused>().at(0).reason, wire::RefusalReason::kTooManyRequests);
}

TEST_F(Conduct, OneWhoKeepsAskingAndNeverReadsIsClosed) {
  start();
  Client& saver = connect({.lecture = 7, .frame = 0, .feed = false});
  Client& stranger = connect({.lecture = 999'999, .frame = 0});
  world.run_for(100ms);
  for (Client& client : clients) client.host.set_reading(false);
  for (Frame turn = 0; turn < 3000; ++turn) {
    saver.save(turn);
    stranger.send(wire::Play{.lecture = 999'999, .frame = 0});
    world.run_for(10ms);
  }
  for (Client& client : clients) client.host.set_reading(true);
  world.run_for(1s);
  for (const Client& client : clients) {
    ASSERT_EQ(client.told<wire::Error>().size(), 1U);
    EXPECT_EQ(client.told<wire::Error>()[0].code, "flooding");
  }
}

TEST_F(Conduct, AStudentsUnusedConnectionMakesWayForANewOne) {
  start();
  for (int count = 0; count < 15; ++count) play(0, "ada");
  const Client& unused = connect({.lecture = 999'999, .frame = 0}, "ada");
  world.run_for(1s);
  play(0, "ada");
  world.run_for(1s);
  const Client& one_too_many = play(0, "ada");
  world.run_for(1s);
  for (const Client& client : clients) {
    const bool goes = &client == &unused || &client == &one_too_many;
    EXPECT_EQ(client.closed, goes);
    EXPECT_EQ(client.frames.empty(), goes);
  }
}

TEST_F(Conduct, ARefusedConnectionMayStaySilentForAMinuteAfterItsTimeToRetry) {
  start();
  store.quorum = false;
  Client& client = play(std::nullopt);
  client.beats = false;
  world.run_for(15s);
  client.send(wire::Play{.request = 2, .lecture = 7});
  world.run_for(1s);
  ASSERT_EQ(client.told<wire::Refused>().size(), 2U);
  world.run_for(client.told<wire::Refused>()[1].retry + 59s);
  EXPECT_FALSE(client.closed);
  world.run_for(2s);
  EXPECT_TRUE(client.closed);
}

}  // namespace
}  // namespace convoy::testing
