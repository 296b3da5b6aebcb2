#include "adapters/net/download.h"

#include <openssl/ssl.h>

#include <boost/asio/ip/tcp.hpp>
#include <csignal>
#include <thread>

#include "adapters/net/fixture.h"

namespace convoy::net {
namespace {

using boost::asio::ip::tcp;
using testing::HasSubstr;

// Answers one request with the given bytes, and hangs up with no close notice.
class OneAnswer {
 public:
  OneAnswer(const Tls& tls, const std::string& bytes)
      : thread_([this, tls, bytes] {
          tcp::socket socket = acceptor_.accept();
          const std::unique_ptr<SSL, decltype(&SSL_free)> session(SSL_new(tls.get()), &SSL_free);
          SSL_set_fd(session.get(), socket.native_handle());
          std::array<char, 4096> request{};
          if (SSL_accept(session.get()) != 1) return;
          SSL_read(session.get(), request.data(), request.size());
          SSL_write(session.get(), bytes.data(), static_cast<int>(bytes.size()));
        }) {}

  std::string url() const {
    return "https://127.0.0.1:" + std::to_string(acceptor_.local_endpoint().port());
  }

 private:
  boost::asio::io_context io_;
  tcp::acceptor acceptor_{io_, {boost::asio::ip::address_v4::loopback(), 0}};
  std::jthread thread_;
};

struct Download : testing::Test {
  Download() { std::signal(SIGPIPE, SIG_IGN); }

  // The body, or else the error.
  std::string get(const std::string& answer, const Tls& trusting) const {
    const OneAnswer server(keys.server(), answer);
    const HttpResult result = download({.url = server.url(), .timeout = 60s, .tls = trusting}, 100);
    return result.response ? result.response->body : result.error;
  }
  std::string get(const std::string& answer) const { return get(answer, keys.client()); }

  const std::string ok = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}";
  TemporaryKeys keys;
};

TEST_F(Download, PassesOverAnInterimAnswer) {
  EXPECT_EQ(get("HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n" + ok), "{}");
}

TEST_F(Download, TakesABodyThatEndsWithItsConnection) {
  EXPECT_EQ(get("HTTP/1.0 200 OK\r\n\r\n{}"), "{}");
}

TEST_F(Download, FollowsARedirectUnlessItLeavesTls) {
  const OneAnswer other(keys.server(), ok);
  const auto moved = [](const std::string& url) {
    return "HTTP/1.1 301 Moved\r\nContent-Length: 0\r\nLocation: " + url + "\r\n\r\n";
  };
  EXPECT_THAT(get(moved("http" + other.url().substr(5))), HasSubstr("protocol"));
  EXPECT_EQ(get(moved(other.url())), "{}");
}

TEST_F(Download, RefusesALargeAnswerAndAnUntrustedServer) {
  EXPECT_EQ(get("HTTP/1.0 200 OK\r\n\r\n" + std::string(101, 'a')),
            "the answer has over 100 bytes");
  EXPECT_THAT(get(ok, TemporaryKeys().client()), HasSubstr("certificate"));
  EXPECT_THAT(get(ok, nullptr), HasSubstr("certificate"));
}

}  // namespace
}  // namespace convoy::net
