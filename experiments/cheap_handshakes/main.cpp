// Times each side of a TLS handshake, over a local socket pair, with and without the tuning of
// the one-thread design in journal/tls-handshakes.md.

#include <fmt/format.h>
#include <openssl/ssl.h>

#include <CLI/CLI.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/local/connect_pair.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <future>

#include "adapters/net/event_loop.h"
#include "adapters/net/tls_session.h"
#include "base/core/invariant.h"

namespace convoy::net {
namespace {

namespace asio = boost::asio;

constexpr int kHandshakes = 2000;

struct Costs {
  Duration client{};
  Duration server{};
};

bool step(TlsSession& session, Duration& cost) {
  const Time start = EventLoop::now();
  const Transfer transfer = session.shake_hands();
  cost += EventLoop::now() - start;
  invariant(transfer.status != Transfer::Status::kEnded, "the certificate is for 127.0.0.1");
  return transfer.status == Transfer::Status::kMoved;
}

using Socket = asio::local::stream_protocol::socket;

std::pair<Socket, Socket> connected_pair(asio::io_context& io) {
  Socket near(io);
  Socket far(io);
  asio::local::connect_pair(near, far);
  near.non_blocking(true);
  far.non_blocking(true);
  return {std::move(near), std::move(far)};
}

Costs measure(const Tls& client_tls, const Tls& server_tls) {
  asio::io_context io;
  Costs costs;
  for (int count = 0; count < kHandshakes; ++count) {
    auto [near, far] = connected_pair(io);
    TlsSession client(client_tls, near.native_handle(), "127.0.0.1");
    TlsSession server(server_tls, far.native_handle(), "");
    do {
      step(client, costs.client);
    } while (!step(server, costs.server));
  }
  return costs;
}

// The client is OpenSSL alone, which can offer the last connection's ticket as a browser does.
Costs measure_returning(const Tls& client_tls, const Tls& server_tls) {
  asio::io_context io;
  Costs costs;
  std::shared_ptr<SSL_SESSION> ticket;
  for (int count = 0; count < kHandshakes; ++count) {
    auto [near, far] = connected_pair(io);
    TlsSession server(server_tls, far.native_handle(), "");
    const Time start = EventLoop::now();
    const Duration server_before = costs.server;
    const std::shared_ptr<SSL> client(SSL_new(client_tls.get()), SSL_free);
    SSL_set_fd(client.get(), near.native_handle());
    SSL_set_session(client.get(), ticket.get());
    do {
      SSL_connect(client.get());
    } while (!step(server, costs.server));
    char unused = 0;
    SSL_read(client.get(), &unused, 1);
    invariant(SSL_session_reused(client.get()) == (ticket ? 1 : 0), "the session is resumed");
    ticket.reset(SSL_get1_session(client.get()), SSL_SESSION_free);
    SSL_set_shutdown(client.get(), SSL_SENT_SHUTDOWN);
    costs.client += EventLoop::now() - start - (costs.server - server_before);
  }
  return costs;
}

void tune(SSL_CTX* server, const std::string& certificate, const std::string& key) {
  SSL_CTX_set_num_tickets(server, 0);
  SSL_CTX_set_mode(server, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_options(server, SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_ciphersuites(server, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_cert_cb(server, nullptr, nullptr);
  SSL_CTX_use_certificate_chain_file(server, certificate.c_str());
  SSL_CTX_use_PrivateKey_file(server, key.c_str(), SSL_FILETYPE_PEM);
}

int run(int argc, char** argv) {
  std::string certificate;
  std::string key;
  std::size_t threads = 1;
  bool tuned = false;
  bool unshared = false;
  bool resumed = false;
  CLI::App app("Prints the microseconds that each side spends on a TLS handshake.");
  app.add_option("certificate", certificate, "Self-signed for 127.0.0.1")->required();
  app.add_option("key", key)->required();
  app.add_option("--threads", threads)->check(CLI::PositiveNumber);
  app.add_flag("--tuned", tuned, "The server saves all that it can");
  app.add_flag("--unshared", unshared, "Each client thread has its own library context");
  app.add_flag("--resumed", resumed, "Each connection resumes the session of the one before");
  CLI11_PARSE(app, argc, argv);

  const Tls server = make_server_tls(certificate, key);
  if (tuned) tune(server.get(), certificate, key);
  std::vector<Tls> clients(threads);
  for (Tls& client : clients) {
    client = unshared ? make_unshared_client_tls(certificate) : make_client_tls(certificate);
  }
  std::vector<std::future<Costs>> results;
  results.reserve(threads);
  for (const Tls& client : clients) {
    results.push_back(
        std::async(std::launch::async, resumed ? measure_returning : measure, client, server));
  }
  Costs total;
  for (auto& result : results) {
    const Costs costs = result.get();
    total.client += costs.client;
    total.server += costs.server;
  }
  const auto count = std::ssize(results) * kHandshakes;
  fmt::print("client {} us, server {} us\n", total.client.count() / count,
             total.server.count() / count);
  return 0;
}

}  // namespace
}  // namespace convoy::net

int main(int argc, char** argv) {
  try {
    return convoy::net::run(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "cheap_handshakes: " << error.what() << '\n';
    return 2;
  }
}
