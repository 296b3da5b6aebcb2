#include <fcntl.h>
#include <gtest/gtest-spi.h>
#include <sys/resource.h>

#include <deque>
#include <thread>

#include "adapters/net/fixture.h"
#include "adapters/net/raw_socket.h"

namespace convoy::net {
namespace {

using testing::StartsWith;

constexpr std::string_view kRequest = "GET / HTTP/1.1\r\n\r\n";

// The parameter is the number of socket threads.
struct Flood : testing::TestWithParam<std::size_t> {
  struct Peer : Recorder {
    void on_message(Time now, LinkId link, Encoding encoding, std::string_view text) override {
      Recorder::on_message(now, link, encoding, text);
      answered_before_message = *answered;
    }
    const std::size_t* answered = nullptr;
    std::size_t answered_before_message = 0;
  };

  void connect(std::size_t count, const char* from = "127.0.0.1") {
    const std::size_t expected = loop.counters().http.connections + count;
    while (count-- > 0) strangers.emplace_back(address, from);
    run_until(loop, [&] { return loop.counters().http.connections == expected; });
  }

  // Socket threads read while their home stands still.
  void await_socket_threads(std::size_t bytes) const {
    while (GetParam() > 0 && loop.counters().http.bytes_received < bytes) {
      std::this_thread::sleep_for(1ms);
    }
  }

  std::string ask(const RawSocket& socket) {
    socket.send(kRequest);
    return run_beside(loop, [&] { return socket.receive_through("hello"); });
  }

  std::size_t answered = 0;
  std::vector<std::string> paths;  // Of those.
  Duration cost{};
  Recorder edge;
  Peer peer;
  EventLoop loop{{.cluster_secret = kSecret,
                  .handshake_timeout = 100s,
                  .socket_threads = GetParam(),
                  .max_strangers = 300}};
  Address address =
      loop.listen_viewers({kFreePort, [](std::string_view) { return Grant{"ada"}; },
                           [this](const HttpRequest& request, const HttpReply& reply) {
                             paths.push_back(request.path);
                             std::this_thread::sleep_for(cost);
                             ++answered;
                             reply({.body = "hello"});
                           }},
                          edge);
  std::deque<RawSocket> strangers;
};

INSTANTIATE_TEST_SUITE_P(Threads, Flood, testing::Values(0, 1));

TEST_P(Flood, OfRequestsKeepsNoLinkWaiting) {
  Recorder dialler;
  EventLoop other({.cluster_secret = kSecret, .handshake_timeout = 60s});
  const LinkId link = other.dial_node(loop.listen_nodes(kFreePort, peer), dialler);
  run_beside(loop, [&] { run_until(other, [&] { return !dialler.opened.empty(); }); });
  run_until(loop, [&] { return !peer.opened.empty(); });
  connect(200);
  cost = 2ms;
  peer.answered = &answered;
  for (const RawSocket& stranger : strangers) stranger.send(kRequest);
  await_socket_threads(strangers.size() * kRequest.size());
  other.send(link, Encoding::kBinary, make_bytes("beat"));
  other.stop();
  other.run();  // One turn.
  run_until(loop, [&] { return answered == strangers.size() && !peer.messages.empty(); });
  EXPECT_LT(peer.answered_before_message, 50);
}

TEST_P(Flood, OfConnectionsClosesItsOwnOldestAndNobodyElses) {
  Recorder player;
  loop.dial_edge(address, "token", "", player);
  run_until(loop, [&] { return !player.opened.empty() && loop.counters().http.connections == 0; });
  connect(10);
  connect(290, "127.0.0.2");
  const RawSocket newcomer(address, "127.0.0.2");
  EXPECT_THAT(ask(newcomer), StartsWith("HTTP/1.1 200"));
  EXPECT_EQ(ask(strangers[10]), "");
  EXPECT_THAT(ask(strangers[0]), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(ask(strangers[11]), StartsWith("HTTP/1.1 200"));
  EXPECT_TRUE(player.closed.empty());
}

// Lowers the limit on open files, so that about `count` more can be opened.
struct FewFiles {
  explicit FewFiles(int count) {
    getrlimit(RLIMIT_NOFILE, &usual);
    const int next = ::dup(STDERR_FILENO);
    ::close(next);
    const rlimit few{static_cast<rlim_t>(next + count), usual.rlim_max};
    setrlimit(RLIMIT_NOFILE, &few);
  }
  ~FewFiles() { setrlimit(RLIMIT_NOFILE, &usual); }

  static bool can_open_one() { return ::close(::dup(STDERR_FILENO)) == 0; }

  rlimit usual{};
};

TEST_P(Flood, OfConnectionsLeavesFilesForTheNodeAndForANewcomer) {
  while (strangers.size() < 250) strangers.emplace_back(address);
  const FewFiles few(100);
  const Time end = EventLoop::now() + 20s;
  bool always = true;
  strangers.back().send(kRequest);
  run_until(loop, [&] {
    always = always && FewFiles::can_open_one();
    return answered == 1 || EventLoop::now() > end;
  });
  EXPECT_TRUE(always);
  EXPECT_EQ(answered, 1);
}

TEST_P(Flood, OfViewersLeavesFilesForTheNode) {
  while (strangers.size() < 250) {
    strangers.emplace_back(address).send(
        "GET /v1/watch HTTP/1.1\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
        "Sec-WebSocket-Key: a\r\nSec-WebSocket-Protocol: convoy.v1\r\n\r\n");
  }
  const FewFiles few(100);
  run_until(loop, [&] { return edge.opened.size() >= 70; });
  const Time end = EventLoop::now() + 300ms;
  run_until(loop, [&] { return EventLoop::now() > end; });
  EXPECT_TRUE(FewFiles::can_open_one());
  EXPECT_TRUE(edge.closed.empty());
}

TEST_P(Flood, AClientThatHasShutItsSendingHalfIsAnswered) {
  const std::string large = patterned(20'000'000);
  const Address late = loop.listen_http(kFreePort, [&](const HttpRequest&, const HttpReply& reply) {
    loop.post([&, reply] { reply({.body = large}); });
  });
  for (const auto& [port, answer] : {std::pair(address, std::string("hello")), {late, large}}) {
    const RawSocket client(port);
    client.send(kRequest);
    client.stop_sending();
    EXPECT_TRUE(run_beside(loop, [&] { return client.receive(30'000'000); }).ends_with(answer));
  }
}

using FloodOfSocketThreads = Flood;
INSTANTIATE_TEST_SUITE_P(Threads, FloodOfSocketThreads, testing::Values(1));

TEST_P(FloodOfSocketThreads, IsRefusedWhileTheirHomeHasTooManyRequestsWaiting) {
  connect(200);
  const std::string request =
      "POST / HTTP/1.1\r\nContent-Length: 60000\r\n\r\n" + std::string(60'000, 'a');
  std::size_t sent = 0;
  for (const RawSocket& stranger : strangers) {
    stranger.send(request);
    await_socket_threads(sent += request.size());
  }
  const auto status = [&](const RawSocket& socket) {
    return run_beside(loop, [&] { return socket.receive_through("\r\n"); });
  };
  EXPECT_THAT(status(strangers.back()), StartsWith("HTTP/1.1 503"));
  EXPECT_THAT(status(strangers.front()), StartsWith("HTTP/1.1 200"));
  const RawSocket later(address);
  later.send(request);
  EXPECT_THAT(status(later), StartsWith("HTTP/1.1 200"));
}

// The home stands still until all are read, so no thread's speed decides their order.
TEST_P(FloodOfSocketThreads, KnownBugKeepsANewcomerFromAnotherAddressWaitingToItsEnd) {
  connect(200);
  connect(1, "127.0.0.2");
  const RawSocket& newcomer = strangers.back();
  for (std::size_t index = 0; index < 200; ++index) strangers[index].send(kRequest);
  await_socket_threads(200 * kRequest.size());
  constexpr std::string_view kForPage = "GET /page HTTP/1.1\r\n\r\n";
  newcomer.send(kForPage);
  await_socket_threads(200 * kRequest.size() + kForPage.size());
  run_until(loop, [&] { return answered == strangers.size(); });
  ASSERT_EQ(std::ranges::count(paths, "/page"), 1);
  const auto ahead = std::ranges::find(paths, "/page") - paths.begin();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(ahead, 200), "ahead");
}

}  // namespace
}  // namespace convoy::net
