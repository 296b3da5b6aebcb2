#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "adapters/crypto/crypto.h"
#include "adapters/net/fixture.h"
#include "adapters/net/raw_socket.h"

namespace convoy::net {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct NodeLinks : testing::Test {
  explicit NodeLinks(bool encrypt = true)
      : loop({.cluster_secret = kSecret, .encrypt_node_links = encrypt, .handshake_timeout = 60s}) {
  }

  Recorder server;
  Recorder client;
  EventLoop loop;
  Address address = loop.listen_nodes(kFreePort, server);

  void send(LinkId link, std::string message) {
    loop.send(link, Encoding::kBinary, make_bytes(std::move(message)));
  }
};

struct PlainNodeLinks : NodeLinks {
  PlainNodeLinks() : NodeLinks(false) {}

  // Does the dialler's part by hand, and returns the bytes that it sent.
  static std::string authenticate(const RawSocket& socket) {
    const std::string nonce(32, 'd');
    std::string proof =
        nonce + crypto::hmac_sha256(kSecret, "dial" + socket.receive(40).substr(8) + nonce);
    socket.send(proof);
    EXPECT_EQ(socket.receive(32).size(), 32);
    return proof;
  }
};

TEST_F(NodeLinks, CarryMessagesOfEverySizeInOrderEvenIfSentBeforeOpening) {
  server.echo_through = &loop;
  const std::vector<std::string> sent{"a", "", patterned(kMaxNodeMessageBytes), patterned(70'000)};
  const LinkId link = loop.dial_node(address, client);
  for (const std::string& message : sent) send(link, message);
  EXPECT_EQ(loop.backlog_bytes(link), 1 + kMaxNodeMessageBytes + 70'000);
  run_until(loop, [&] { return client.messages.size() == sent.size(); });
  EXPECT_TRUE(client.messages == sent);
  EXPECT_THAT(client.opened, ElementsAre(link));
  EXPECT_EQ(loop.backlog_bytes(link), 0);
  EXPECT_EQ(loop.counters().nodes.bytes_sent, loop.counters().nodes.bytes_received);
  EXPECT_GT(loop.counters().nodes.bytes_sent, 2 * kMaxNodeMessageBytes);
}

TEST_F(NodeLinks, WriteOneTurnsMessagesTogether) {
  const LinkId link = loop.dial_node(address, client);
  run_until(loop, [&] { return !client.opened.empty(); });
  const auto writes = loop.counters().nodes.writes;
  for (int count = 0; count < 50; ++count) send(link, patterned(128));
  run_until(loop, [&] { return server.messages.size() == 50; });
  EXPECT_EQ(loop.counters().nodes.writes, writes + 1);
}

TEST_F(NodeLinks, DeliverWhatIsQueuedBeforeClosingAndTellOnlyTheOtherEnd) {
  const LinkId link = loop.dial_node(address, client);
  send(link, "last words");
  loop.close(link);
  send(link, "too late");
  run_until(loop, [&] { return loop.counters().nodes.connections == 0; });
  EXPECT_THAT(server.messages, ElementsAre("last words"));
  EXPECT_EQ(server.closed, server.opened);
  EXPECT_THAT(client.opened, IsEmpty());
  EXPECT_THAT(client.closed, IsEmpty());
}

TEST_F(NodeLinks, DropWhatIsQueuedWhenResetAndTellOnlyTheOtherEnd) {
  const LinkId link = loop.dial_node(address, client);
  run_until(loop, [&] { return !client.opened.empty(); });
  send(link, "never written");
  loop.reset(link);
  loop.reset(link);
  run_until(loop, [&] { return loop.counters().nodes.connections == 0; });
  EXPECT_THAT(server.messages, IsEmpty());
  EXPECT_EQ(server.closed, server.opened);
  EXPECT_THAT(client.closed, IsEmpty());
}

TEST_F(NodeLinks, BeginOnAnHttpPortThatTakesThemAndNeedTheSecretThere) {
  const std::string path(kNodeLinkPath);
  const Address taking = loop.listen_http(kFreePort, nullptr, nullptr, &server) + path;
  server.echo_through = &loop;
  send(loop.dial_node(taking, client), "there and back");
  run_until(loop, [&] { return !client.messages.empty(); });
  EXPECT_THAT(client.messages, ElementsAre("there and back"));

  send(loop.dial_node(loop.listen_http(kFreePort, nullptr) + path, client), "lost");
  run_until(loop, [&] { return client.closed.size() == 1; });
  EventLoop outsider({.cluster_secret = std::string(32, 'x'), .handshake_timeout = 60s});
  outsider.send(outsider.dial_node(taking, client), Encoding::kBinary, make_bytes("let me in"));
  run_beside(loop, [&] { run_until(outsider, [&] { return client.closed.size() == 2; }); });
  EXPECT_THAT(server.messages, ElementsAre("there and back"));
}

TEST_F(NodeLinks, ResolveHostNames) {
  loop.dial_node("localhost" + address.substr(address.find(':')), client);
  loop.dial_node("localhost" + address.substr(address.find(':')), client);
  run_until(loop, [&] { return client.opened.size() == 2; });
}

TEST_F(NodeLinks, ReportABadAddressLaterRatherThanFromInsideTheCall) {
  for (const char* bad : {"", "no-port", "127.0.0.1:99999", "127.0.0.1:x"}) {
    loop.dial_node(bad, client);
  }
  EXPECT_THAT(client.closed, IsEmpty());
  run_until(loop, [&] { return client.closed.size() == 4; });
}

TEST_F(NodeLinks, RefuseAWrongSecret) {
  EventLoop outsider({.cluster_secret = std::string(32, 'x'), .handshake_timeout = 60s});
  outsider.send(outsider.dial_node(address, client), Encoding::kBinary, make_bytes("let me in"));
  run_beside(loop, [&] { run_until(outsider, [&] { return !client.closed.empty(); }); });
  EXPECT_THAT(client.opened, IsEmpty());
  EXPECT_THAT(server.opened, IsEmpty());
  EXPECT_THAT(server.messages, IsEmpty());
  EXPECT_THAT(server.closed, IsEmpty());
  EXPECT_EQ(loop.counters().rejected_peers, 1);
}

TEST_F(PlainNodeLinks, RefuseAProofFromAnEarlierConnection) {
  run_beside(loop, [&] {
    const std::string proof = authenticate(RawSocket(address));
    const RawSocket second(address);
    second.receive(40);
    second.send(proof);
    EXPECT_EQ(second.receive_until_closed(), "");
  });
  EXPECT_EQ(server.opened.size(), 1);
}

TEST_F(PlainNodeLinks, RefuseAnAcceptorThatCannotProveTheSecret) {
  const int listener = ::socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in bound{AF_INET, 0, in_addr{htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof bound;
  ASSERT_EQ(::bind(listener, reinterpret_cast<sockaddr*>(&bound), size), 0);
  ASSERT_EQ(::listen(listener, 1), 0);
  ASSERT_EQ(::getsockname(listener, reinterpret_cast<sockaddr*>(&bound), &size), 0);
  send(loop.dial_node("127.0.0.1:" + std::to_string(ntohs(bound.sin_port)), client), "private");
  const ssize_t leaked = run_beside(loop, [&] {
    const int socket = ::accept(listener, nullptr, nullptr);
    std::string bytes = "convoy/1" + std::string(32, 'a');
    ::send(socket, bytes.data(), bytes.size(), 0);
    bytes.resize(64);
    ::recv(socket, bytes.data(), 64, MSG_WAITALL);
    ::send(socket, bytes.data() + 32, 32, 0);  // The dialler's own proof.
    const ssize_t received = ::recv(socket, bytes.data(), 64, 0);
    ::close(socket);
    return received;
  });
  ::close(listener);
  EXPECT_EQ(leaked, 0);
  EXPECT_THAT(client.opened, IsEmpty());
}

TEST_F(PlainNodeLinks, CloseOnAnOversizedLengthWithoutWaitingForTheContent) {
  run_beside(loop, [&] {
    const RawSocket socket(address);
    authenticate(socket);
    socket.send(std::string("\x01\x00\x00\x01", 4));
    EXPECT_EQ(socket.receive_until_closed(), "");
  });
  run_until(loop, [&] { return server.closed.size() == 1; });
}

TEST_F(NodeLinks, CloseWhenTheBacklogPassesItsLimit) {
  const LinkId link = loop.dial_node(address, client);
  run_until(loop, [&] { return !client.opened.empty(); });
  const Bytes mebibyte = make_bytes(std::string(1 << 20, 'x'));
  while (loop.backlog_bytes(link) + mebibyte->size() <= kMaxNodeBacklogBytes) {
    loop.send(link, Encoding::kBinary, mebibyte);
  }
  loop.send(link, Encoding::kBinary, mebibyte);
  EXPECT_THAT(client.closed, IsEmpty());
  run_until(loop, [&] { return client.closed.size() == 1 && server.closed.size() == 1; });
}

// Passes bytes on until their sender has finished, and returns them.
std::string pass_on(int from, int to) {
  std::string seen;
  for (char byte = 0; ::recv(from, &byte, 1, 0) == 1; seen += byte) {
    ::send(to, &byte, 1, MSG_NOSIGNAL);
  }
  ::shutdown(to, SHUT_WR);
  return seen;
}

// Stands between the ends of one connection, and returns all that the dialler sent.
std::string relay(boost::asio::ip::tcp::acceptor& front, const Address& target,
                  const std::function<void(std::string&)>& alter_greeting) {
  auto dialler = front.accept();
  boost::asio::ip::tcp::socket acceptor(front.get_executor());
  const auto port = static_cast<std::uint16_t>(std::stoi(target.substr(target.find(':') + 1)));
  acceptor.connect({boost::asio::ip::address_v4::loopback(), port});
  std::string greeting(40, '\0');
  ::recv(acceptor.native_handle(), greeting.data(), greeting.size(), MSG_WAITALL);
  alter_greeting(greeting);
  boost::asio::write(dialler, boost::asio::buffer(greeting));
  const std::jthread answers(pass_on, acceptor.native_handle(), dialler.native_handle());
  return pass_on(dialler.native_handle(), acceptor.native_handle());
}

struct RelayedNodeLinks : NodeLinks {
  std::string overhear(EventLoop& dialler, const std::function<void(std::string&)>& alter) {
    boost::asio::io_context io;
    boost::asio::ip::tcp::acceptor front(io, {boost::asio::ip::address_v4::loopback(), 0});
    const LinkId link =
        dialler.dial_node("127.0.0.1:" + std::to_string(front.local_endpoint().port()), client);
    dialler.send(link, Encoding::kBinary, make_bytes("ada is at frame 900"));
    dialler.close(link);
    auto seen = std::async(std::launch::async, [&] { return relay(front, address, alter); });
    run_beside(loop, [&] {
      run_until(dialler, [&] { return seen.wait_for(0s) == std::future_status::ready; });
    });
    return seen.get();
  }
};

TEST_F(RelayedNodeLinks, ShowNothingOfTheirMessagesOnTheWire) {
  EventLoop dialler({.cluster_secret = kSecret, .handshake_timeout = 60s});
  EXPECT_THAT(overhear(dialler, [](auto&) {}), testing::Not(testing::HasSubstr("frame 900")));
  EXPECT_THAT(server.messages, ElementsAre("ada is at frame 900"));
}

TEST_F(RelayedNodeLinks, RefuseADiallerThatDoesNotEncrypt) {
  EventLoop plain(
      {.cluster_secret = kSecret, .encrypt_node_links = false, .handshake_timeout = 60s});
  overhear(plain, [](auto&) {});
  EXPECT_THAT(server.opened, IsEmpty());
  EXPECT_EQ(loop.counters().rejected_peers, 1);
}

TEST(NodeHandshake, APlainListenerServesOnlyAPlainDialler) {
  for (const bool encrypts : {false, true}) {
    Recorder server;
    Recorder client;
    EventLoop plain({.cluster_secret = kSecret, .encrypt_node_links = false});
    EventLoop dialler({.cluster_secret = kSecret, .encrypt_node_links = encrypts});
    const LinkId link = dialler.dial_node(plain.listen_nodes(kFreePort, server), client);
    dialler.send(link, Encoding::kBinary, make_bytes("ada is at frame 900"));
    run_beside(plain, [&] {
      run_until(dialler, [&] { return !client.opened.empty() || !client.closed.empty(); });
    });
    EXPECT_EQ(client.opened.empty(), encrypts);
    EXPECT_EQ(server.opened.empty(), encrypts);
  }
}

TEST_F(RelayedNodeLinks, DoNotOpenIfTheOfferOfTlsIsAlteredOnTheWay) {
  EventLoop dialler({.cluster_secret = kSecret, .handshake_timeout = 60s});
  EXPECT_THAT(overhear(dialler, [](std::string& greeting) { greeting[8] = 'x'; }),
              testing::Not(testing::HasSubstr("frame 900")));
  EXPECT_THAT(server.opened, IsEmpty());
}

TEST(NodeHandshake, HasADeadline) {
  Recorder server;
  EventLoop loop({.cluster_secret = kSecret, .handshake_timeout = 20ms});
  const RawSocket silent(loop.listen_nodes(kFreePort, server));
  EXPECT_LE(run_beside(loop, [&] { return silent.receive_until_closed(); }).size(), 40);
  EXPECT_THAT(server.opened, IsEmpty());
}

}  // namespace
}  // namespace convoy::net
