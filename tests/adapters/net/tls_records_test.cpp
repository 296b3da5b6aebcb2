#include "adapters/net/tls_records.h"

#include <openssl/ssl.h>
#include <sys/socket.h>

#include <random>

#include "adapters/net/fixture.h"
#include "adapters/net/tls_session.h"

namespace convoy::net {
namespace {

using testing::HasSubstr;
using Status = Transfer::Status;

struct SocketPair {
  SocketPair() { ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()); }
  ~SocketPair() { std::ranges::for_each(ends, ::close); }
  std::array<int, 2> ends{};
};

// Drives a Channel as a connection does.
struct End {
  void queue(const std::string& bytes) { outbox.push({}, make_bytes(bytes)); }

  void write() {
    while (outbox.size() + channel->unsent_bytes() > 0) {
      const Transfer transfer = channel->write(outbox, scratch);
      if (transfer.status != Status::kMoved) return;
      outbox.pop(transfer.bytes);
    }
  }

  void read() {
    while (!ending) {
      const Transfer transfer = channel->read(space, scratch);
      if (transfer.status == Status::kEnded) ending = transfer.failure;
      if (transfer.status != Status::kMoved) return;
      received.append(space.data(), transfer.bytes);
    }
  }

  std::unique_ptr<Channel> channel;
  Outbox outbox;
  std::vector<char> space = std::vector<char>(kLeastChannelSpaceBytes);
  std::vector<char> scratch = space;
  std::string received;
  std::optional<std::string> ending;
};

struct Offer {
  const char* name;
  const char* suite;  // Null for TLS 1.2.
  bool to_server;
  bool is_taken_over;
  std::size_t tickets = 1;
};

// The other end is OpenSSL alone.
struct AgainstOpenSsl : testing::TestWithParam<Offer> {
  void SetUp() override {
    const Offer& offer = GetParam();
    SSL_use_certificate_chain_file(peer.get(), keys.certificate().c_str());
    SSL_use_PrivateKey_file(peer.get(), keys.private_key().c_str(), SSL_FILETYPE_PEM);
    if (offer.suite == nullptr) {
      SSL_set_max_proto_version(peer.get(), TLS1_2_VERSION);
    } else {
      SSL_set_ciphersuites(peer.get(), offer.suite);
    }
    SSL_set_mode(peer.get(), SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
    SSL_set_fd(peer.get(), sockets.ends[1]);
    (offer.to_server ? SSL_set_connect_state : SSL_set_accept_state)(peer.get());
    const Tls own_settings = offer.to_server ? keys.server() : keys.client();
    SSL_CTX_set_num_tickets(own_settings.get(), offer.tickets);
    auto session = std::make_unique<TlsSession>(own_settings, sockets.ends[0],
                                                offer.to_server ? "" : "127.0.0.1");
    // What comes right behind the handshake's last message must not be lost in the change of hands.
    for (int step = 0; step < 10; ++step) {
      if (SSL_do_handshake(peer.get()) == 1 && to_us.empty()) peer_sends("early");
      if (session->shake_hands().status == Status::kMoved) break;
    }
    own.channel = TlsSession::into_channel(std::move(session));
    ASSERT_EQ(SSL_do_handshake(peer.get()), 1);
  }

  void peer_sends(const std::string& bytes) {
    to_us += bytes;
    peer_writes();
  }

  void peer_writes() {
    for (std::size_t count = 0;
         peer_sent < to_us.size() &&
         SSL_write_ex(peer.get(), &to_us[peer_sent], to_us.size() - peer_sent, &count) == 1;) {
      peer_sent += count;
    }
  }

  void we_send(const std::string& bytes) {
    to_peer += bytes;
    own.queue(bytes);
  }

  void expect_all_to_arrive() {
    for (int turn = 0; turn < 1000; ++turn) {
      peer_writes();
      own.read();
      own.write();
      for (std::size_t count = 0;
           SSL_read_ex(peer.get(), space.data(), space.size(), &count) == 1;) {
        peer_received.append(space.data(), count);
      }
      if (own.received.size() >= to_us.size() && peer_received.size() >= to_peer.size()) break;
    }
    EXPECT_TRUE(own.received == to_us);
    EXPECT_TRUE(peer_received == to_peer);
    EXPECT_EQ(own.ending, std::nullopt);
  }

  TemporaryKeys keys;
  SocketPair sockets;
  Tls settings{SSL_CTX_new(TLS_method()), SSL_CTX_free};
  std::unique_ptr<SSL, void (*)(SSL*)> peer{SSL_new(settings.get()), SSL_free};
  End own;
  std::string to_us;
  std::size_t peer_sent = 0;
  std::string to_peer;
  std::string peer_received;
  std::array<char, 4096> space{};
};

INSTANTIATE_TEST_SUITE_P(
    Suites, AgainstOpenSsl,
    testing::Values(Offer{"Aes128Server", "TLS_AES_128_GCM_SHA256", true, true},
                    Offer{"Aes128Client", "TLS_AES_128_GCM_SHA256", false, true},
                    Offer{"Aes256Server", "TLS_AES_256_GCM_SHA384", true, true},
                    Offer{"Aes256Client", "TLS_AES_256_GCM_SHA384", false, true},
                    Offer{"NoTicket", "TLS_AES_128_GCM_SHA256", true, true, 0},
                    Offer{"ThreeTickets", "TLS_AES_128_GCM_SHA256", true, true, 3},
                    Offer{"ChaCha", "TLS_CHACHA20_POLY1305_SHA256", true, false},
                    Offer{"Tls12", nullptr, true, false}),
    [](const auto& test) { return test.param.name; });

TEST_P(AgainstOpenSsl, EveryMixOfSizesArrivesThroughFullSockets) {
  EXPECT_EQ(dynamic_cast<TlsRecords*>(own.channel.get()) != nullptr,
            GetParam().is_taken_over && crypto::AesGcm::is_available());
  std::mt19937 random(1);
  const std::array<std::size_t, 12> sizes{0,    1,    15,     17,     150,    2047,
                                          2048, 7500, 16'383, 16'384, 16'385, 300'000};
  for (int count = 0; count < 200; ++count) {
    const std::string bytes = patterned(sizes.at(random() % sizes.size()));
    we_send(bytes);
    peer_sends(bytes);
    if (random() % 8 == 0) own.write();
  }
  expect_all_to_arrive();
}

TEST_P(AgainstOpenSsl, PaddingAndNewKeysChangeNothing) {
  if (GetParam().suite == nullptr) return SUCCEED() << "TLS 1.2 has neither";
  SSL_set_block_padding(peer.get(), 512);
  for (const int kind :
       {SSL_KEY_UPDATE_REQUESTED, SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    ASSERT_EQ(SSL_key_update(peer.get(), kind), 1);
    peer_sends(std::string("ends in zeros\0\0", 15));
    we_send("under the next key");
    expect_all_to_arrive();
  }
}

TEST_P(AgainstOpenSsl, ACloseNoticeIsUnderstoodAfterTheDataBeforeIt) {
  peer_sends("last words");
  SSL_shutdown(peer.get());
  own.read();
  EXPECT_EQ(own.received, to_us);
  EXPECT_EQ(own.ending, "");
  own.channel->send_close_notice();
  EXPECT_EQ(SSL_get_error(peer.get(), SSL_read(peer.get(), space.data(), 1)),
            SSL_ERROR_ZERO_RETURN);
}

TEST_P(AgainstOpenSsl, AnEndWithoutANoticeIsAFailure) {
  ::shutdown(sockets.ends[1], SHUT_WR);
  own.read();
  EXPECT_NE(own.ending.value_or(""), "");
}

// The test carries the bytes from one to the other.
struct RecordsInTransit : testing::Test {
  void SetUp() override {
    if (!crypto::AesGcm::is_available()) GTEST_SKIP() << "OpenSSL keeps the records here";
    make_ends(1000);
  }

  void make_ends(std::uint64_t records_for_each_key, std::string_view sent = {}) {
    const std::string up(32, 'u');
    const std::string down(32, 'd');
    sender.channel = std::make_unique<TlsRecords>(
        near.ends[0], TlsRecords::Start{false, up, down, sent, records_for_each_key});
    receiver.channel = std::make_unique<TlsRecords>(far.ends[1], TlsRecords::Start{true, down, up});
    receiver.ending.reset();
    receiver.received.clear();
  }

  std::string sealed(const std::string& text) {
    sender.queue(text);
    sender.write();
    return {sender.space.data(), receive_some(near.ends[1], sender.space).bytes};
  }

  void carry(std::string_view bytes) {
    send_some(far.ends[0], bytes);
    receiver.read();
  }

  SocketPair near;
  SocketPair far;
  End sender;
  End receiver;
};

TEST_F(RecordsInTransit, MayArriveAByteAtATime) {
  for (const char byte : sealed("one")) carry({&byte, 1});
  EXPECT_EQ(receiver.received, "one");
}

TEST_F(RecordsInTransit, GiveNothingIfAnyBitWasChanged) {
  const std::size_t bits = 8 * sealed("secret").size();
  for (std::size_t bit = 0; bit < bits; ++bit) {
    make_ends(1000);
    std::string record = sealed("secret");
    record[bit / 8] = static_cast<char>(record[bit / 8] ^ 1 << bit % 8);
    carry(record + std::string(17'000, '\0'));  // In case its length grew.
    EXPECT_EQ(receiver.received, "") << bit;
    EXPECT_NE(receiver.ending.value_or(""), "") << bit;
  }
}

TEST_F(RecordsInTransit, CannotBeRepeated) {
  const std::string record = sealed("once");
  carry(record + record);
  EXPECT_EQ(receiver.received, "once");
  EXPECT_THAT(receiver.ending.value_or(""), HasSubstr("altered"));
}

TEST_F(RecordsInTransit, GoOnFromTheLastNonceThatTheHandshakeUsed) {
  const std::string under_another_key = std::string("\x17\3\3\0\x20", 5) + std::string(32, 'x');
  const std::string plain("\x14\3\3\0\1\1", 6);
  for (const std::size_t tickets : {0, 1, 5}) {
    make_ends(1000);
    std::string used;
    for (std::size_t count = 0; count < tickets; ++count) used += sealed("t");
    make_ends(1000, std::string(plain).append(under_another_key).append(used));
    carry(used + sealed("data"));
    EXPECT_EQ(receiver.received, std::string(tickets, 't') + "data");
  }
}

TEST_F(RecordsInTransit, ChangeAWornKeyButNotAtWill) {
  make_ends(2);
  const std::size_t usual = sealed("a").size();
  make_ends(2);
  for (int count = 0; count < 10; ++count) {
    const std::string bytes = sealed("a");
    EXPECT_EQ(bytes.size() > usual, count > 0 && count % 2 == 0) << count;
    carry(bytes);
  }
  EXPECT_EQ(receiver.received, std::string(10, 'a'));
  for (int count = 0; count < 100; ++count) carry(sealed("a"));
  EXPECT_THAT(receiver.ending.value_or(""), HasSubstr("too often"));
}

}  // namespace
}  // namespace convoy::net
