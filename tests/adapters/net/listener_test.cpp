#include <netinet/tcp.h>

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
  Listener listener(io, "127.0.0.1:0", [&](int socket) { accepted = wait_of(socket); });
  listener.resend_after(60ms);
  const RawSocket viewer(listener.address());
  listener.poll(EventLoop::now());
  io.run_one();
  EXPECT_EQ(accepted, 60ms);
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
