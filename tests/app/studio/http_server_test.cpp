#include "app/studio/http_server.h"

#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <list>
#include <thread>

namespace convoy::studio {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using testing::EndsWith;
using testing::StartsWith;

const std::string kChunked =
    "PATCH / HTTP/1.1\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n";

// Its handler answers with the number of bytes that it read.
class StudioHttp : public testing::Test {
 protected:
  static net::HttpResponse count(const net::HttpRequest& /*request*/, Body& body) {
    std::size_t bytes = 0;
    while (const std::size_t more = body.read(50'000).size()) bytes += more;
    return {.status = body.done() ? 200 : 400, .body = "read " + std::to_string(bytes)};
  }

  tcp::socket dial(const char* from = "127.0.0.1") {
    tcp::socket socket(io, {asio::ip::make_address(from), 0});
    socket.connect(address);
    socket.set_option(tcp::no_delay(true));
    return socket;
  }
  static void send(tcp::socket& socket, const std::string& bytes) {
    boost::system::error_code ignored;
    asio::write(socket, asio::buffer(bytes), ignored);
  }
  static std::string read_up_to(tcp::socket& socket, std::string_view end) {
    std::string text;
    boost::system::error_code ignored;
    asio::read_until(socket, asio::dynamic_buffer(text), end, ignored);
    return text;
  }
  std::string ask(const std::vector<std::string>& pieces) {
    tcp::socket socket = dial();
    for (const std::string& piece : pieces) {
      send(socket, piece);
      std::this_thread::sleep_for(20ms);
    }
    return read_up_to(socket, "the end, which never comes");
  }

  asio::io_context io;
  const tcp::endpoint address =
      tcp::acceptor(io, {asio::ip::make_address("127.0.0.77"), 0}).local_endpoint();
  HttpServer server{"127.0.0.77:" + std::to_string(address.port()), {}, count};
};

TEST_F(StudioHttp, ALastChunkMayComeInPieces) {
  EXPECT_THAT(ask({kChunked, "0\r\n", "\r", "\n"}), StartsWith("HTTP/1.1 200"));
}

TEST_F(StudioHttp, ABodyMayBeFarLongerThanAnEdgeTakes) {
  const std::string bytes(0x500000, 'a');
  EXPECT_THAT(ask({kChunked, "500000\r\n" + bytes + "\r\n1\r\nb\r\n0\r\n\r\n"}),
              EndsWith("read 5242881"));
  EXPECT_THAT(ask({"PUT / HTTP/1.0\r\nContent-Length: 5242880\r\n\r\n" + bytes}),
              EndsWith("read 5242880"));
}

TEST_F(StudioHttp, AStatedLengthReservesNothing) {
  tcp::socket socket = dial();
  send(socket, "PUT / HTTP/1.1\r\nContent-Length: 1000000000000000\r\n\r\nabc");
  socket.shutdown(tcp::socket::shutdown_send);
  EXPECT_THAT(read_up_to(socket, "read 3"), EndsWith("read 3"));
}

TEST_F(StudioHttp, AChunksLineAndATrailerKeepToTheLimitOfAHead) {
  const std::string letters(net::kMaxHttpHeaderBytes, 'a');
  EXPECT_THAT(ask({kChunked, "1;note=" + letters + "\r\na\r\n0\r\n\r\n"}),
              StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(ask({kChunked, "0\r\nNote: " + letters + "\r\n\r\n"}), StartsWith("HTTP/1.1 400"));
}

// A proxy takes a server that closes without a word for a dead one.
TEST_F(StudioHttp, ABadHeadIsAnswered) {
  EXPECT_THAT(ask({"GET / HTTP/1.1\r\nNote: " + std::string(45'000, 'a') + "\r\n\r\n"}),
              StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(ask({"no request\r\n\r\n"}), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(ask({"GET /a/../b HTTP/1.0\r\n\r\n"}), StartsWith("HTTP/1.1 400"));
}

TEST_F(StudioHttp, AFloodOfIdleConnectionsClosesOnlyItsOwn) {
  tcp::socket idle = dial();
  tcp::socket uploading = dial("127.0.0.9");
  send(uploading, "PUT / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n");
  ASSERT_THAT(read_up_to(uploading, "\r\n\r\n"), StartsWith("HTTP/1.1 100"));
  std::list<tcp::socket> flood;
  while (flood.size() < 520) flood.push_back(dial("127.0.0.9"));
  EXPECT_THAT(ask({"GET / HTTP/1.0\r\n\r\n"}), StartsWith("HTTP/1.1 200"));
  send(idle, "GET / HTTP/1.1\r\n\r\n");
  EXPECT_THAT(read_up_to(idle, "read 0"), EndsWith("read 0"));
  send(uploading, "ab");
  EXPECT_THAT(read_up_to(uploading, "read 2"), EndsWith("read 2"));
}

}  // namespace
}  // namespace convoy::studio
