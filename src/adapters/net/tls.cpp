#include "adapters/net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <spdlog/spdlog.h>

#include <cstring>
#include <utility>

#include "adapters/net/tls_session.h"
#include "adapters/net/tls_settings.h"
#include "base/core/invariant.h"

namespace convoy::net {

std::string take_error() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::strerror(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "the TLS connection broke";
}

Tls make_settings(const SSL_METHOD* method, const std::shared_ptr<OSSL_LIB_CTX>& library) {
  ERR_clear_error();
  Tls settings(SSL_CTX_new_ex(library.get(), nullptr, method),
               [library](SSL_CTX* unused) { SSL_CTX_free(unused); });
  invariant(settings != nullptr, "OpenSSL starts");
  SSL_CTX_set_min_proto_version(settings.get(), TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(settings.get(), "ECDHE+AESGCM:ECDHE+CHACHA20");
  SSL_CTX_set_ciphersuites(
      settings.get(), "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  // The order that browsers use, here and above. A handshake on P-384 costs several times as much.
  SSL_CTX_set1_groups_list(settings.get(), "X25519:P-256:P-384");
  SSL_CTX_set_options(settings.get(), SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_mode(settings.get(), SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_RELEASE_BUFFERS |
                                       SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  SSL_CTX_set_keylog_callback(settings.get(), TlsSession::on_secret);
  return settings;
}

namespace {

void require_loaded(int succeeded, const char* what, const std::filesystem::path& file) {
  if (succeeded == 1) return;
  throw std::runtime_error(
      fmt::format("cannot use {} as {}: {}", file.string(), what, take_error()));
}

Tls trusting(const std::filesystem::path& trusted, Tls settings) {
  SSL_CTX_set_verify(settings.get(), SSL_VERIFY_PEER, nullptr);
  require_loaded(trusted.empty() ? SSL_CTX_set_default_verify_paths(settings.get())
                                 : SSL_CTX_load_verify_file(settings.get(), trusted.c_str()),
                 "trusted certificates", trusted);
  return settings;
}

}  // namespace

Tls make_client_tls(const std::filesystem::path& trusted) {
  return trusting(trusted, make_settings(TLS_client_method()));
}

Tls make_unshared_client_tls(const std::filesystem::path& trusted) {
  return trusting(trusted, make_settings(TLS_client_method(), make_lean_library()));
}

}  // namespace convoy::net
