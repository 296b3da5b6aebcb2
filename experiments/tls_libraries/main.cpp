// Times both sides of a full TLS 1.3 handshake (X25519, AES-128-GCM) over a socket pair, for one
// library. See README.md.

#include <sys/socket.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>
#include <future>
#include <iostream>
#include <vector>

void require(bool holds) {
  if (!holds) std::abort();
}

#ifdef GNUTLS
#include <gnutls/gnutls.h>

struct Side {
  Side(bool serves, const char* certificate, const char* key) : serves(serves) {
    gnutls_certificate_allocate_credentials(&credentials);
    require(0 <= (serves ? gnutls_certificate_set_x509_key_file(credentials, certificate, key,
                                                                GNUTLS_X509_FMT_PEM)
                         : gnutls_certificate_set_x509_trust_file(credentials, certificate,
                                                                  GNUTLS_X509_FMT_PEM)));
    require(0 == gnutls_priority_init(&priority,
                                      "NORMAL:-CIPHER-ALL:+AES-128-GCM:-GROUP-ALL:+GROUP-X25519",
                                      nullptr));
  }
  gnutls_session_t open(int socket) const {
    gnutls_session_t session = nullptr;
    gnutls_init(&session, (serves ? GNUTLS_SERVER : GNUTLS_CLIENT) | GNUTLS_NONBLOCK);
    gnutls_priority_set(session, priority);
    gnutls_credentials_set(session, GNUTLS_CRD_CERTIFICATE, credentials);
    if (!serves) gnutls_session_set_verify_cert(session, nullptr, 0);
    gnutls_transport_set_int(session, socket);
    return session;
  }
  static bool step(gnutls_session_t session) { return gnutls_handshake(session) == 0; }
  static void close(gnutls_session_t session) { gnutls_deinit(session); }

  bool serves;
  gnutls_certificate_credentials_t credentials{};
  gnutls_priority_t priority{};
};
#else
#ifdef WOLF
#include <wolfssl/options.h>

#include <wolfssl/openssl/ssl.h>
#else
#include <openssl/ssl.h>
#endif

struct Side {
  Side(bool serves, const char* certificate, const char* key)
      : settings(SSL_CTX_new(serves ? TLS_server_method() : TLS_client_method())), serves(serves) {
    char groups[] = "X25519";
    SSL_CTX_set1_curves_list(settings, groups);
    if (serves) {
      SSL_CTX_use_certificate_chain_file(settings, certificate);
      SSL_CTX_use_PrivateKey_file(settings, key, SSL_FILETYPE_PEM);
    } else {
      SSL_CTX_load_verify_locations(settings, certificate, nullptr);
      SSL_CTX_set_verify(settings, SSL_VERIFY_PEER, nullptr);
    }
  }
  SSL* open(int socket) const {
    SSL* session = SSL_new(settings);
    SSL_set_fd(session, socket);
    serves ? SSL_set_accept_state(session) : SSL_set_connect_state(session);
#ifdef WOLF
    if (!serves) wolfSSL_UseKeyShare(session, WOLFSSL_ECC_X25519);
#endif
    return session;
  }
  static bool step(SSL* session) { return SSL_do_handshake(session) == 1; }
  static void close(SSL* session) { SSL_free(session); }

  SSL_CTX* settings;
  bool serves;
};
#endif

constexpr int kHandshakes = 500;

template <typename Work>
void timed(double& micros, Work work) {
  timespec from{};
  timespec to{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &from);
  work();
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &to);
  micros += (to.tv_sec - from.tv_sec) * 1e6 + (to.tv_nsec - from.tv_nsec) / 1e3;
}

std::pair<double, double> measure(const std::vector<Side>& sides) {
  double micros[2] = {};
  for (int count = 0; count < kHandshakes; ++count) {
    int sockets[2];
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets);
    decltype(sides[0].open(0)) sessions[2];
    for (int i : {0, 1}) timed(micros[i], [&] { sessions[i] = sides[i].open(sockets[i]); });
    for (int i : {0, 1}) timed(micros[i], [&] { Side::step(sessions[i]); });
    for (int i : {0, 1}) timed(micros[i], [&] { require(Side::step(sessions[i])); });
    for (int i : {0, 1}) timed(micros[i], [&] { Side::close(sessions[i]); });
    for (int socket : sockets) close(socket);
  }
  return {micros[0] / kHandshakes, micros[1] / kHandshakes};
}

int main(int argc, char** argv) {
  require(argc == 4);
  const std::vector sides{Side(false, argv[1], argv[2]), Side(true, argv[1], argv[2])};
  std::vector<std::future<std::pair<double, double>>> results(std::atoi(argv[3]));
  for (auto& result : results) result = std::async(std::launch::async, measure, std::cref(sides));
  double client = 0;
  double server = 0;
  for (auto& result : results) {
    const auto [one, other] = result.get();
    client += one / results.size();
    server += other / results.size();
  }
  std::cout << "client " << int(client) << " us, server " << int(server) << " us\n";
}
