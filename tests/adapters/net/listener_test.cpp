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

}  // namespace
}  // namespace convoy::net
