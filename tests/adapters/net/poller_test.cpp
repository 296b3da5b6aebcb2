#include "adapters/net/poller.h"

#include <unistd.h>

#include "adapters/net/fixture.h"

namespace convoy::net {
namespace {

struct PollerOfAPipe : testing::Test, Poller::Watcher {
  PollerOfAPipe() {
    EXPECT_EQ(::pipe(ends.data()), 0);
    poller.watch(*this, ends[0], true, false);
  }
  ~PollerOfAPipe() override { std::ranges::for_each(ends, ::close); }

  void on_ready(bool /*readable*/, bool /*writable*/) override {
    EXPECT_EQ(::read(ends[0], &*heard.insert(heard.end(), ' '), 1), 1);
  }
  bool prefetch(int /*depth*/) const override { return false; }

  void say(char byte) { ASSERT_EQ(::write(ends[1], &byte, 1), 1); }
  void take_turns(int count, bool busy) {
    while (count-- > 0) poller.note_turn(busy);
  }
  void serve_through_asio() {
    io.restart();
    while (poller.serve_one() || io.poll_one() > 0) io.restart();
  }

  std::array<int, 2> ends{};
  std::string heard;
  boost::asio::io_context io;
  Poller poller{io.get_executor()};
};

TEST_F(PollerOfAPipe, LeavesAsioWhileBusyAndLosesNothingEitherWay) {
  take_turns(Poller::kTurnsToChange - 1, true);
  say('a');
  EXPECT_FALSE(poller.look());
  serve_through_asio();
  EXPECT_EQ(heard, "a");

  take_turns(1, true);
  serve_through_asio();
  say('b');
  serve_through_asio();
  EXPECT_EQ(heard, "a");
  EXPECT_TRUE(poller.look() && poller.serve_one());
  EXPECT_FALSE(poller.look());
  EXPECT_EQ(heard, "ab");

  take_turns(Poller::kTurnsToChange - 1, false);
  EXPECT_FALSE(poller.wakes_asio());
  say('c');
  take_turns(1, false);
  serve_through_asio();
  EXPECT_EQ(heard, "abc");
}

TEST_F(PollerOfAPipe, ReturnsEvenIfAsioHasNotRunSinceItLeft) {
  take_turns(Poller::kTurnsToChange, true);
  take_turns(Poller::kTurnsToChange, false);
  serve_through_asio();
  say('a');
  serve_through_asio();
  EXPECT_EQ(heard, "a");
}

TEST(BusyLoop, ServesItsLinksAndSleepsAgainOnceIdle) {
  constexpr int kBusyTurns = 4 * Poller::kTurnsToChange;
  EventLoop loop({.cluster_secret = kSecret, .handshake_timeout = 60s, .gather_time = 100us});
  struct Turns : Actor {
    Time poll(Time now) override { return ++count < kBusyTurns || busy ? now : kNever; }
    int count = 0;
    bool busy = true;
  } turns;
  loop.add(turns);
  run_until(loop, [&] { return turns.count >= kBusyTurns; });

  Recorder server;
  Recorder client;
  server.echo_through = &loop;
  const LinkId link = loop.dial_node(loop.listen_nodes(kFreePort, server), client);
  loop.send(link, Encoding::kBinary, make_bytes(patterned(1 << 20)));
  run_until(loop, [&] { return client.messages.size() == 1; });

  // Each turn is polled, so only a loop that waits for the 5 ms of `run_until` leaves such gaps.
  turns.busy = false;
  int gaps = 0;
  Time last = EventLoop::now();
  run_until(loop, [&] {
    const Time before = std::exchange(last, EventLoop::now());
    if (last - before >= 4ms) ++gaps;
    return gaps >= 100;
  });
  loop.send(link, Encoding::kBinary, make_bytes("again"));
  run_until(loop, [&] { return client.messages.size() == 2; });
}

}  // namespace
}  // namespace convoy::net
