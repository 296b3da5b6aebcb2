#include <netinet/tcp.h>

#include <deque>

#include "adapters/net/fixture.h"
#include "adapters/net/listener.h"
#include "adapters/net/raw_socket.h"

namespace convoy::net {
namespace {

TEST(Listener, AcceptedSocketsInheritTheWaitBeforeAResend) {
  const auto wait_of = [](int socket) {
    int micros = 0;
    socklen_t size = sizeof micros;
    ::getsockopt(socket, IPPROTO_TCP, kLeastTimeoutOption, &micros, &size);
    ::close(socket);
    return Duration(micros);
  };
  if (wait_of(::socket(AF_INET, SOCK_STREAM, 0)) == 0s) GTEST_SKIP() << "needs Linux 6.15";

  boost::asio::io_context io;
  Duration accepted{};
  LinkId last_id = 0;
  Listener listener(io, "127.0.0.1:0", last_id,
                    [&](LinkId /*link*/, int socket) { accepted = wait_of(socket); });
  listener.resend_after(60ms);
  const RawSocket viewer(listener.address());
  listener.poll(EventLoop::now());
  io.run_one();
  listener.poll(EventLoop::now());
  EXPECT_EQ(accepted, 60ms);
}

TEST(Listener, PassesOnTheNewestForWhichThereIsRoomAndLosesNobody) {
  boost::asio::io_context io;
  std::string greeted;
  LinkId last_id = 0;
  Listener listener(io, "127.0.0.1:0", last_id, [&](LinkId /*link*/, int socket) {
    ::recv(socket, &greeted.append("?").back(), 1, 0);
    ::close(socket);
  });
  const bool caught_up = true;
  std::size_t room = 0;
  listener.give_way(caught_up, [&] { return room; });
  std::deque<RawSocket> peers;
  for (const char* name : {"a", "b", "c", "d", "e"})
    peers.emplace_back(listener.address()).send(name);
  listener.poll(EventLoop::now());
  io.run_one();
  EXPECT_NE(listener.poll(EventLoop::now()), kNever);
  EXPECT_EQ(greeted, "");

  room = 2;
  for (const char* expected : {"de", "debc", "debca"}) {
    listener.poll(EventLoop::now());
    EXPECT_EQ(greeted, expected);
  }
}

TEST(NodeLink, BothEndsResendAsSoon) {
  int micros = 0;
  socklen_t size = sizeof micros;
  const auto short_waits = [&] {
    int found = 0;
    for (const auto& file : std::filesystem::directory_iterator("/proc/self/fd")) {
      const int socket = std::stoi(file.path().filename());
      if (::getsockopt(socket, IPPROTO_TCP, kLeastTimeoutOption, &micros, &size) != 0) continue;
      if (Duration(micros) == 60ms) ++found;
    }
    return found;
  };
  EventLoop loop({.cluster_secret = kSecret});
  Recorder ends;
  const Address address = loop.listen_nodes(kFreePort, ends);
  const int before = short_waits();
  if (micros == 0) GTEST_SKIP() << "needs Linux 6.15";
  loop.dial_node(address, ends);
  run_until(loop, [&] { return ends.opened.size() == 2; });
  EXPECT_EQ(short_waits() - before, 2);
}

}  // namespace
}  // namespace convoy::net
