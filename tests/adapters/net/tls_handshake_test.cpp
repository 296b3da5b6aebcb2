#include <openssl/ssl.h>

#include <deque>
#include <latch>

#include "adapters/net/fixture.h"
#include "adapters/net/handshake_pool.h"
#include "adapters/net/raw_socket.h"

namespace convoy::net {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TokenVerdict admit(std::string_view token) { return Grant{std::string(token)}; }

// Once shut, it holds each of a server's handshakes in the middle of its first step.
class Gate {
 public:
  explicit Gate(const Tls& server) {
    SSL_CTX_set_client_hello_cb(
        server.get(),
        [](SSL* /*connection*/, int* /*alert*/, void* self) {
          static_cast<Gate*>(self)->pass();
          return SSL_CLIENT_HELLO_SUCCESS;
        },
        this);
  }

  void shut() { shut_ = true; }
  void open() {
    shut_ = false;
    shut_.notify_all();
  }
  int held() const { return held_; }
  int greetings() const { return greetings_; }

 private:
  void pass() {
    ++greetings_;
    if (!shut_) return;
    ++held_;
    shut_.wait(true);
  }

  std::atomic<bool> shut_ = false;
  std::atomic<int> held_ = 0;
  std::atomic<int> greetings_ = 0;
};

// An edge with one thread for handshakes, and room for three that are unfinished.
struct TlsHandshakes : testing::Test {
  TemporaryKeys keys;
  Tls server = keys.server();
  Gate gate{server};
  Recorder edge;
  Recorder player;
  EventLoop players{{.edge_tls = keys.client(), .handshake_timeout = 60s}};
  EventLoop loop{
      {.handshake_timeout = 60s, .handshake_threads = 1, .max_unfinished_handshakes = 3}};
  Address address = loop.listen_viewers({kFreePort, admit, {}, server}, edge);

  ~TlsHandshakes() override { gate.open(); }

  void run_both_until(const std::function<bool()>& done) {
    run_until(loop, [&] {
      players.stop();
      players.run();  // One turn.
      return done();
    });
  }

  LinkId join(const std::string& name) {
    const std::size_t before = player.opened.size();
    const LinkId link = players.dial_edge(address, name, "", player);
    run_both_until([&] { return player.opened.size() > before; });
    return link;
  }

  void hold_one_in_its_step() {
    gate.shut();
    players.dial_edge(address, "held", "", player);
    run_both_until([&] { return gate.held() == 1; });
  }

  void connect_silently(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) silent.emplace_back(address);
  }

  std::deque<RawSocket> silent;
};

TEST_F(TlsHandshakes, DoNotHoldUpAViewerWhoIsPlaying) {
  edge.echo_through = &loop;
  const LinkId present = join("ada");
  hold_one_in_its_step();
  players.send(present, Encoding::kText, make_bytes("still served"));
  run_both_until([&] { return !player.messages.empty(); });
  EXPECT_THAT(edge.students, ElementsAre("ada"));

  gate.open();
  run_both_until([&] { return player.opened.size() == 2; });
  EXPECT_THAT(edge.students, ElementsAre("ada", "held"));
}

TEST_F(TlsHandshakes, ThatNeverFinishMakeRoomForAViewerOldestFirst) {
  join("ada");
  connect_silently(5);
  join("grace");
  EXPECT_EQ(loop.counters().http.connections, 2);
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_THAT(silent[index].receive_until_closed(), IsEmpty());
  }
  EXPECT_THAT(edge.students, ElementsAre("ada", "grace"));
  EXPECT_THAT(edge.closed, IsEmpty());
}

TEST_F(TlsHandshakes, KeepTheirSocketUntilAStepUnderWayIsOver) {
  hold_one_in_its_step();
  // The third of these ends the held one, and the fourth ends the first of them.
  connect_silently(4);
  run_beside(loop, [&] { return silent.front().receive_until_closed(); });
  run_both_until([&] { return loop.counters().http.connections == 4; });
  EXPECT_THAT(player.closed, IsEmpty());

  gate.open();
  run_both_until([&] { return !player.closed.empty(); });
  join("ada");
  EXPECT_THAT(edge.students, ElementsAre("ada"));
}

TEST_F(TlsHandshakes, ThatWaitForTheirStepCanEndAtOnce) {
  hold_one_in_its_step();
  const RawSocket waiting(address);
  waiting.send("\x16");
  // A connection behind it has been accepted and has had its turns, so this one has too.
  const Address plain = loop.listen_http(kFreePort, {});
  bool answered = false;
  loop.fetch({.url = "http://" + plain}, [&](const HttpResult& /*result*/) { answered = true; });
  run_until(loop, [&] { return answered; });

  connect_silently(3);
  EXPECT_THAT(run_beside(loop, [&] { return waiting.receive_until_closed(); }), IsEmpty());
}

TEST_F(TlsHandshakes, AreNotBegunForAPeerThatHasGivenUp) {
  hold_one_in_its_step();
  const LinkId impatient = players.dial_edge(address, "impatient", "", player);
  const Time gives_up = EventLoop::now() + 100ms;
  run_both_until(
      [&] { return EventLoop::now() > gives_up && loop.counters().http.connections == 2; });
  players.close(impatient);
  run_both_until([&] { return players.counters().viewers.connections == 1; });

  gate.open();
  run_both_until([&] { return loop.counters().http.connections == 0; });
  EXPECT_EQ(gate.greetings(), 1);
  EXPECT_THAT(edge.students, ElementsAre("held"));
}

TEST_F(TlsHandshakes, WorkWithOlderClientsAndAfterARetryForAnotherCurve) {
  const auto joins = [&](int newest_version, const char* curves) {
    const Tls tls = make_unshared_client_tls(keys.certificate());
    SSL_CTX_set_max_proto_version(tls.get(), newest_version);
    SSL_CTX_set1_groups_list(tls.get(), curves);
    Recorder other;
    EventLoop others({.edge_tls = tls, .handshake_timeout = 60s});
    others.dial_edge(address, "ada", "", other);
    run_beside(loop, [&] {
      run_until(others, [&] { return !other.opened.empty() || !other.closed.empty(); });
    });
    return !other.opened.empty();
  };
  EXPECT_TRUE(joins(TLS1_2_VERSION, "P-256"));
  EXPECT_TRUE(joins(TLS1_3_VERSION, "P-521:P-256"));
  EXPECT_FALSE(joins(TLS1_3_VERSION, "P-521"));
}

// Requests that each take 2 ms keep the loop's time for HTTP taken.
struct TlsBehindRequests : testing::Test {
  static constexpr std::size_t kRequests = 300;

  void flood() {
    while (strangers.size() < kRequests) strangers.emplace_back(plain);
    run_until(loop, [&] { return loop.counters().http.connections > kRequests; });
    for (const RawSocket& stranger : strangers) stranger.send("GET / HTTP/1.1\r\n\r\n");
    run_until(loop, [&] { return answered > 0; });
  }

  // Bytes that are no handshake's end the connection, in the step that reads them.
  std::size_t answered_before_the_end_of(const RawSocket& greeter) {
    greeter.send(std::string(100, '\xff'));
    run_until(loop, [&] { return loop.counters().http.connections == kRequests; });
    return answered;
  }

  TemporaryKeys keys;
  Recorder edge;
  std::size_t answered = 0;
  EventLoop loop{{.handshake_timeout = 60s, .handshake_threads = 0}};
  Address secure = loop.listen_viewers({kFreePort, admit, {}, keys.server()}, edge);
  HttpHandler slowly = [this](const HttpRequest&, const HttpReply& reply) {
    std::this_thread::sleep_for(2ms);
    ++answered;
    reply({});
  };
  Address plain = loop.listen_viewers({kFreePort, admit, slowly}, edge);
  std::deque<RawSocket> strangers;
};

TEST_F(TlsBehindRequests, TheUsualStepsOfAHandshakeGoAhead) {
  const RawSocket greeter(secure);
  flood();
  EXPECT_LT(answered_before_the_end_of(greeter), kRequests / 3);
}

TEST_F(TlsBehindRequests, AGreetingThatComesAByteAtATimeWaitsItsTurn) {
  const RawSocket greeter(secure);
  for (const char* byte : {"\x16", "\x03", "\x01"}) {
    greeter.send(byte);
    const Time end = EventLoop::now() + 100ms;
    run_until(loop, [&] { return EventLoop::now() > end; });
  }
  flood();
  EXPECT_GT(answered_before_the_end_of(greeter), kRequests / 3);
}

TEST(TlsHandshakesWithoutThreads, DoNotDelayAMessageThatArrivesBehindThem) {
  constexpr std::size_t kNewcomers = 100;
  const TemporaryKeys keys;
  Recorder edge;
  Recorder player;
  EventLoop loop({.handshake_timeout = 60s, .handshake_threads = 0});
  EventLoop players({.edge_tls = keys.client(), .handshake_timeout = 60s, .handshake_threads = 0});
  const Address address = loop.listen_viewers({kFreePort, admit, {}, keys.server()}, edge);
  const auto let_players_work = [&] {
    const Time end = EventLoop::now() + 200ms;
    run_until(players, [&] { return EventLoop::now() > end; });
  };
  const LinkId present = players.dial_edge(address, "good", "", player);
  run_beside(loop, [&] { run_until(players, [&] { return !player.opened.empty(); }); });

  // They are accepted before their loop runs, so all their greetings arrive together.
  for (std::size_t count = 0; count < kNewcomers; ++count) {
    players.dial_edge(address, "good", "", player);
  }
  run_until(loop, [&] { return loop.counters().http.connections == kNewcomers; });
  let_players_work();
  players.send(present, Encoding::kText, make_bytes("urgent"));
  let_players_work();
  run_until(loop, [&] { return !edge.messages.empty(); });

  // A player writes its request when the edge has answered its greeting.
  let_players_work();
  EXPECT_LT(players.counters().viewers.writes, kNewcomers / 2);
  run_beside(loop, [&] { run_until(players, [&] { return player.opened.size() > kNewcomers; }); });
}

TEST(HandshakePools, TakeBegunOnesFirstThenDialledOnesAndThenTheNewest) {
  const TemporaryKeys keys;
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
  TlsSession session(keys.server(), ends[0], "");  // The pool's one thread may have it many times.
  std::latch busy(1);
  std::latch all_submitted(1);
  std::latch all_done(5);
  std::vector<LinkId> order;
  HandshakePool pool(1, [&](LinkId id, const Transfer& /*transfer*/) {
    if (order.empty()) busy.count_down();
    all_submitted.wait();
    order.push_back(id);
    all_done.count_down();
  });

  pool.submit({.id = 1}, session);
  busy.wait();
  for (const LinkId id : {2, 5, 6}) pool.submit({.id = id}, session);
  pool.submit({.begun = true, .id = 3}, session);
  pool.submit({.dialled = true, .id = 4}, session);
  EXPECT_FALSE(pool.withdraw({.id = 1}));
  EXPECT_TRUE(pool.withdraw({.id = 5}));
  all_submitted.count_down();
  all_done.wait();
  EXPECT_THAT(order, ElementsAre(1, 3, 4, 6, 2));
  for (const int end : ends) close(end);
}

}  // namespace
}  // namespace convoy::net
