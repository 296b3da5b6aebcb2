#include <sys/resource.h>

#include <csignal>
#include <thread>

#include "adapters/net/fixture.h"
#include "adapters/net/raw_socket.h"

namespace convoy::net {
namespace {

struct Callback : Actor {
  explicit Callback(std::function<Time(Time)> function) : on_poll(std::move(function)) {}
  Time poll(Time now) override { return on_poll(now); }
  std::function<Time(Time)> on_poll;
};

TEST(EventLoop, WatchesADescriptorUntilAllIsRead) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe(ends.data()), 0);
  EventLoop loop;
  std::string heard;
  loop.watch(ends[0], [&](Time /*now*/) {
    EXPECT_EQ(::read(ends[0], &*heard.insert(heard.end(), ' '), 1), 1);
  });
  ASSERT_EQ(::write(ends[1], "abc", 3), 3);
  run_until(loop, [&] { return heard == "abc"; });
  std::ranges::for_each(ends, ::close);
}

TEST(EventLoop, SleepsUntilAnActorsDeadline) {
  EventLoop loop;
  const Time deadline = EventLoop::now() + 50ms;
  int polls = 0;
  Callback actor([&](Time now) {
    ++polls;
    if (now >= deadline) loop.stop();
    return deadline;
  });
  loop.add(actor);
  loop.run();
  EXPECT_GE(EventLoop::now(), deadline);
  EXPECT_LT(polls, 5);
}

// A loaded machine can make any turn a stall, so it goes on until enough were not.
TEST(EventLoop, WantsTimeForItsTurnsAndNotForItsSleep) {
  EventLoop loop;
  const Time start = EventLoop::now();
  Time deadline = start;
  Callback actor([&](Time now) {
    if (now < deadline) return deadline;
    std::this_thread::sleep_for(10ms);  // As if it were not let run.
    if (loop.counters().wanted_time >= 30ms) loop.stop();
    return deadline = EventLoop::now() + 100ms;
  });
  loop.add(actor);
  loop.run();
  EXPECT_LT(loop.counters().wanted_time, EventLoop::now() - start - 50ms);
}

TEST(EventLoop, GathersCloseDeadlinesIntoOneTurn) {
  EventLoop loop({.gather_time = 10ms});
  std::vector<Time> polls;
  Callback actor([&](Time now) {
    polls.push_back(now);
    if (polls.size() == 3) loop.stop();
    return now + 1ms;
  });
  loop.add(actor);
  loop.run();
  EXPECT_GE(polls.at(2) - polls.at(0), 20ms);
}

TEST(EventLoop, TakesShortTurnsWhenHurriedAndThenDoublesThem) {
  EventLoop loop({.gather_time = 2s});
  std::vector<Time> polls;
  Callback actor([&](Time now) {
    if (polls.empty()) loop.hurry();
    polls.push_back(now);
    if (polls.size() == 3) loop.stop();
    return now;
  });
  loop.add(actor);
  loop.run();
  EXPECT_GE(polls.at(2) - polls.at(1), 1s);
  EXPECT_LT(polls.at(1) - polls.at(0), 2s);
}

TEST(EventLoop, CountsNoSilenceUntilPeersThatPausedWithItCanHaveSpoken) {
  EventLoop loop;
  std::optional<Time> woke;
  std::optional<Time> counts_again;
  Callback actor([&](Time now) {
    if (!woke) {
      std::this_thread::sleep_for(300ms);
      woke = EventLoop::now();
    } else if (loop.read_until(now) >= *woke) {
      counts_again = now;
      loop.stop();
    }
    return now + 5ms;
  });
  loop.add(actor);
  loop.run();
  EXPECT_GE(counts_again, *woke + 200ms);
}

TEST(EventLoop, PollsAfterATaskFromAnotherThread) {
  EventLoop loop;
  std::thread::id ran_on;
  std::jthread poster;
  Callback actor([&](Time /*now*/) {
    if (!poster.joinable()) {
      poster = std::jthread([&] { loop.post([&] { ran_on = std::this_thread::get_id(); }); });
    }
    if (ran_on != std::thread::id()) loop.stop();
    return kNever;
  });
  loop.add(actor);
  loop.run();
  EXPECT_EQ(ran_on, std::this_thread::get_id());
}

TEST(EventLoop, HandsSignalsToItsHandler) {
  EventLoop loop;
  int signals = 0;
  loop.on_signal([&] { ++signals; });
  std::raise(SIGTERM);
  std::raise(SIGINT);
  run_until(loop, [&] { return signals == 2; });
}

TEST(EventLoop, HearsEveryPeerBeforeItPollsAfterAStall) {
  // Slow enough that the messages do not fit in one ordinary batch.
  struct SlowReader : Recorder {
    void on_message(Time now, LinkId link, Encoding encoding, std::string_view text) override {
      while (EventLoop::now() < now + 300us) continue;
      Recorder::on_message(now, link, encoding, text);
    }
  } server;
  constexpr std::size_t kPeers = 10;
  Recorder client;
  EventLoop loop({.cluster_secret = kSecret, .handshake_timeout = 60s});
  EventLoop peers({.cluster_secret = kSecret, .handshake_timeout = 60s});
  const Address address = loop.listen_nodes(kFreePort, server);
  for (std::size_t count = 0; count < kPeers; ++count) peers.dial_node(address, client);
  run_beside(loop, [&] { run_until(peers, [&] { return client.opened.size() == kPeers; }); });

  bool stalled = false;
  std::size_t heard_at_next_poll = 0;
  Callback actor([&](Time now) {
    if (std::exchange(stalled, true)) {
      heard_at_next_poll = server.messages.size();
      loop.stop();
      return kNever;
    }
    for (const LinkId link : client.opened) peers.send(link, Encoding::kBinary, make_bytes("beat"));
    peers.stop();
    peers.run();
    std::this_thread::sleep_for(150ms);  // The stall itself.
    return now;
  });
  loop.add(actor);
  loop.run();
  EXPECT_EQ(heard_at_next_poll, kPeers);
}

TEST(EventLoop, AcceptsAgainAfterRunningOutOfFiles) {
#ifdef CONVOY_SANITIZE
  GTEST_SKIP() << "The sanitizer opens files of its own to check virtual calls.";
#endif
  EventLoop loop({.handshake_timeout = 60s});
  const RawSocket client(loop.listen_http(kFreePort, nullptr));
  client.send("GET / HTTP/1.0\r\n\r\n");
  const auto run_for = [&](Duration duration) {
    const Time end = EventLoop::now() + duration;
    run_until(loop, [&] { return EventLoop::now() > end; });
  };
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{0, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  run_for(20ms);
  setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_EQ(loop.counters().http.bytes_received, 0);
  EXPECT_THAT(run_beside(loop, [&] { return client.receive_until_closed(); }),
              testing::StartsWith("HTTP/1.1 404"));
}

}  // namespace
}  // namespace convoy::net
