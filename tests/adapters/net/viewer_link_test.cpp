#include "adapters/net/fixture.h"
#include "adapters/net/raw_socket.h"
#include "adapters/net/websocket_frames.h"

namespace convoy::net {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using namespace std::string_literals;

TokenVerdict check_token(std::string_view token) {
  if (token == "good") return Grant{"ada"};
  return TokenFault{"expired", "Sign in again."};
}

// With or without TLS, and with this many socket threads.
struct ViewerLinks : testing::TestWithParam<std::tuple<bool, std::size_t>> {
  bool tls = std::get<0>(GetParam());
  TemporaryKeys keys;
  Recorder edge;
  Recorder player;
  EventLoop loop{{.edge_tls = tls ? keys.client() : nullptr,
                  .handshake_timeout = 60s,
                  .socket_threads = std::get<1>(GetParam())}};
  Address address =
      loop.listen_viewers({kFreePort, check_token, {}, tls ? keys.server() : nullptr}, edge);
};

INSTANTIATE_TEST_SUITE_P(All, ViewerLinks, testing::Combine(testing::Bool(), testing::Values(0, 3)),
                         [](const auto& test) {
                           return (std::get<0>(test.param) ? "Tls"s : "Plain"s) +
                                  (std::get<1>(test.param) > 0 ? "OnThreads" : "");
                         });

TEST_P(ViewerLinks, CarryTheFirstMessageAndBothEncodings) {
  const std::string first = R"({"type":"play","note":"a b+c&d=%41é"})";
  const LinkId link = loop.dial_edge(address, "good", first, player);
  loop.send(link, Encoding::kBinary, make_bytes(patterned(kMaxViewerMessageBytes)));
  run_until(loop, [&] { return edge.messages.size() == 2; });
  EXPECT_THAT(edge.students, ElementsAre("ada"));
  EXPECT_THAT(edge.messages, ElementsAre(first, patterned(kMaxViewerMessageBytes)));
  EXPECT_THAT(edge.encodings, ElementsAre(Encoding::kText, Encoding::kBinary));

  std::vector<std::string> sent;
  for (const std::size_t size : {0, 125, 126, 65'535, 65'536, 3'000'000}) {
    sent.push_back(patterned(size));
    loop.send(edge.opened[0], Encoding::kBinary, make_bytes(sent.back()));
  }
  loop.close(edge.opened[0]);
  run_until(loop, [&] { return loop.counters().viewers.connections == 0; });
  EXPECT_TRUE(player.messages == sent);
  EXPECT_THAT(player.closed, ElementsAre(link));
  EXPECT_THAT(edge.closed, IsEmpty());
}

TEST_P(ViewerLinks, ExplainABadTokenAndKeepItFromTheEdge) {
  loop.dial_edge(address, "forged", "{}", player);
  run_until(loop, [&] { return !player.closed.empty(); });
  EXPECT_THAT(player.messages,
              ElementsAre(HasSubstr(
                  R"("code":"unauthorized","message":"Sign in again.","reason":"expired")")));
  EXPECT_THAT(edge.opened, IsEmpty());
  EXPECT_THAT(edge.messages, IsEmpty());
  EXPECT_THAT(edge.closed, IsEmpty());
}

TEST_P(ViewerLinks, ExplainAnOversizedMessageAndCloseOnlyThatLink) {
  edge.echo_through = &loop;
  Recorder neighbour;
  const LinkId innocent = loop.dial_edge(address, "good", "", neighbour);
  loop.send(loop.dial_edge(address, "good", "", player), Encoding::kText,
            make_bytes(std::string(1 << 20, 'x')));
  loop.dial_edge(address, "good", std::string(kMaxViewerMessageBytes + 1, 'x'), player);
  run_until(loop, [&] { return player.closed.size() == 2; });
  EXPECT_THAT(player.messages, ElementsAre(HasSubstr("too_large"), HasSubstr("too_large")));
  loop.send(innocent, Encoding::kText, make_bytes("still here"));
  run_until(loop, [&] { return !neighbour.messages.empty(); });
  EXPECT_THAT(edge.messages, ElementsAre("still here"));
}

TEST_P(ViewerLinks, AllOpenInABurst) {
  for (int count = 0; count < 300; ++count) loop.dial_edge(address, "good", "hello", player);
  run_until(loop, [&] { return player.opened.size() == 300 && edge.messages.size() == 300; });
  for (const LinkId link : player.opened) loop.close(link);
  run_until(loop, [&] { return loop.counters().viewers.connections == 0; });
  EXPECT_EQ(edge.closed.size(), 300);
}

struct RawViewer : testing::TestWithParam<std::size_t> {
  Recorder edge;
  EventLoop loop{{.handshake_timeout = 60s, .socket_threads = GetParam()}};
  RawSocket socket{loop.listen_viewers({kFreePort, check_token}, edge)};

  std::string handshake(const std::string& subprotocols = "convoy.v1, token.good") {
    socket.send(
        "GET /v1/watch HTTP/1.1\r\nHost: edge\r\nUpgrade: WebSocket\r\nConnection: Upgrade\r\n"
        "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n"
        "Sec-WebSocket-Protocol: " +
        subprotocols + "\r\n\r\n");
    return run_beside(loop, [&] { return socket.receive_through("\r\n\r\n"); });
  }

  std::string answer_to(const std::string& bytes) {
    handshake();
    socket.send(bytes);
    return run_beside(loop, [&] { return socket.receive_until_closed(); });
  }
};

INSTANTIATE_TEST_SUITE_P(Threads, RawViewer, testing::Values(0, 2));

TEST_P(RawViewer, GetsTheAcceptKeyOfRfc6455sExampleAndNeverItsTokenBack) {
  const std::string answer = handshake();
  EXPECT_THAT(answer, HasSubstr("Sec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n"));
  EXPECT_THAT(answer, HasSubstr("Sec-WebSocket-Protocol: convoy.v1\r\n"));
}

TEST_P(RawViewer, IsRefusedAnUnknownVersionOfTheProtocol) {
  EXPECT_THAT(handshake("convoy.v2, token.good"), testing::StartsWith("HTTP/1.1 400"));
}

TEST_P(RawViewer, MayPingBetweenFragments) {
  const std::string answer = answer_to("\x01\x82\0\0\0\0he"s + "\x89\x81\0\0\0\0p"s +
                                       "\x80\x83\0\0\0\0llo"s + "\x88\x80\0\0\0\0"s);
  EXPECT_EQ(answer, "\x8a\x01p\x88\x02\x03\xe8");
  run_until(loop, [&] { return !edge.closed.empty(); });
  EXPECT_THAT(edge.messages, ElementsAre("hello"));
  EXPECT_EQ(edge.closed, edge.opened);
}

TEST_P(RawViewer, IsToldOfAMalformedFrame) {
  EXPECT_THAT(answer_to("\x81\x02hi"), HasSubstr(R"("code":"malformed")"));
  EXPECT_THAT(edge.messages, IsEmpty());
  run_until(loop, [&] { return !edge.closed.empty(); });
  EXPECT_EQ(edge.closed, edge.opened);
}

TEST_P(RawViewer, CannotFloodWithPings) {
  std::string pings;
  for (int count = 0; count < 2000; ++count) pings += masked_frame(Opcode::kPing, "", "mask");
  EXPECT_THAT(answer_to(pings), HasSubstr(R"("code":"flooding")"));
}

TEST_P(RawViewer, ShowsAsBacklogSoonAfterItStopsReadingAndLosesNothing) {
  handshake();
  run_until(loop, [&] { return !edge.opened.empty(); });
  const LinkId link = edge.opened.at(0);
  const Bytes frame = make_bytes(patterned(7500));
  const std::string framed = "\x82\x7e\x1d\x4c" + frame->joined();
  std::string sent;
  run_until(loop, [&] {
    if (loop.backlog_bytes(link) > 3 * framed.size()) return true;
    loop.send(link, Encoding::kBinary, frame);
    sent += framed;
    return false;
  });
  EXPECT_LT(sent.size(), 1 << 20);
  EXPECT_TRUE(run_beside(loop, [&] { return socket.receive(sent.size()); }) == sent);
}

TEST_P(RawViewer, KeepsNoVideoMemoryWithItsBacklog) {
  handshake();
  run_until(loop, [&] { return !edge.opened.empty(); });
  const LinkId link = edge.opened.at(0);
  const auto memory = std::make_shared<const std::string>(patterned(7500));
  run_until(loop, [&] {
    if (loop.backlog_bytes(link) > 30 * memory->size()) return memory.use_count() <= 3;
    auto frame = std::make_shared<Parcel>();
    frame->append(Slice(memory, *memory));
    loop.send(link, Encoding::kBinary, std::move(frame));
    return false;
  });
  EXPECT_LE(memory.use_count(), 3);  // Its own, and the messages that filled the socket.
}

}  // namespace
}  // namespace convoy::net
