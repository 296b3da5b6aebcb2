#include "adapters/net/bbr.h"

#include <gtest/gtest.h>
#include <linux/inet_diag.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

namespace convoy::net {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

class BbrTest : public testing::Test {
 protected:
  void SetUp() override {
    tcp::acceptor acceptor(io_, {asio::ip::address_v4::loopback(), 0});
    sender_.connect(acceptor.local_endpoint());
    acceptor.accept(receiver_);
    if (!use("bbr")) GTEST_SKIP() << "this process may not use BBR";
    std::string message(1000, 'a');
    for (int i = 0; i < 10; ++i) {
      asio::write(sender_, asio::buffer(message));
      asio::read(receiver_, asio::buffer(message));
      asio::write(receiver_, asio::buffer(message));
      asio::read(sender_, asio::buffer(message));
    }
    ASSERT_TRUE(knows_bandwidth());
  }

  int socket() { return sender_.native_handle(); }

  bool use(std::string_view name) {
    return ::setsockopt(socket(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
  }

  template <typename Value>
  Value read(int option) {
    Value value{};
    socklen_t size = sizeof value;
    EXPECT_EQ(::getsockopt(socket(), IPPROTO_TCP, option, &value, &size), 0);
    return value;
  }

  std::string control() { return read<std::array<char, 16>>(TCP_CONGESTION).data(); }

  bool knows_bandwidth() {
    const auto bbr = read<tcp_bbr_info>(TCP_CC_INFO);
    return bbr.bbr_bw_lo > 0 || bbr.bbr_bw_hi > 0;
  }

 private:
  asio::io_context io_;
  tcp::socket sender_{io_};
  tcp::socket receiver_{io_};
};

TEST_F(BbrTest, ARestartForgetsThePathAndKeepsTheWindow) {
  const auto window = read<tcp_info>(TCP_INFO).tcpi_snd_cwnd;
  restart_bbr(socket());
  EXPECT_EQ(control(), "bbr");
  EXPECT_FALSE(knows_bandwidth());
  EXPECT_EQ(read<tcp_info>(TCP_INFO).tcpi_snd_cwnd, window);
}

TEST_F(BbrTest, AnotherControlIsLeftAlone) {
  ASSERT_TRUE(use("reno"));
  restart_bbr(socket());
  EXPECT_EQ(control(), "reno");
}

TEST_F(BbrTest, ANearLinkIsLeftAlone) {
  EXPECT_EQ(put_off_pause(Time{}, socket()), kNever);
  EXPECT_TRUE(knows_bandwidth());
}

}  // namespace
}  // namespace convoy::net
