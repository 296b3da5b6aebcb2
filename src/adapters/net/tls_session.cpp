#include "adapters/net/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <poll.h>

#include <boost/algorithm/hex.hpp>
#include <utility>

#include "adapters/net/tls_settings.h"
#include "base/core/invariant.h"

namespace convoy::net {
namespace {

using Status = Transfer::Status;

constexpr std::size_t kRecordBytes = 16 << 10;

bool has_hung_up(int socket) {
  pollfd watched{socket, POLLRDHUP};
  return ::poll(&watched, 1, 0) == 1;
}

}  // namespace

TlsSession::TlsSession(Tls settings, int socket, std::string host)
    : settings_(std::move(settings)),
      ssl_(nullptr, SSL_free),
      socket_(socket),
      host_(std::move(host)) {}

void TlsSession::begin() {
  ssl_.reset(SSL_new(settings_.get()));
  BIO* const memory = BIO_new(BIO_s_mem());
  invariant(ssl_ && memory != nullptr && SSL_set_rfd(ssl_.get(), socket_) == 1,
            "OpenSSL has memory for a connection");
  SSL_set0_wbio(ssl_.get(), memory);
  SSL_set_app_data(ssl_.get(), this);
  start_.is_server = host_.empty();
  if (start_.is_server) {
    SSL_set_accept_state(ssl_.get());
    return;
  }
  SSL_set_connect_state(ssl_.get());
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(ssl_.get()), host_.c_str()) != 1) {
    invariant(SSL_set1_host(ssl_.get(), host_.c_str()) == 1, "the server's name will be checked");
    SSL_set_tlsext_host_name(ssl_.get(), host_.c_str());
  }
}

Transfer TlsSession::shake_hands() {
  if (!ssl_) {
    // Its greeting can still be read, and would be answered at full cost.
    if (has_hung_up(socket_)) return {Status::kEnded, 0, "the peer left before the TLS handshake"};
    begin();
  }
  ERR_clear_error();
  Transfer transfer = outcome(SSL_do_handshake(ssl_.get()), 0);
  Transfer sending = send_written();  // After a failure, that is the alert.
  if (transfer.status == Status::kEnded) return transfer;
  if (sending.status != Status::kMoved) return sending;
  if (transfer.status == Status::kMoved) choose_records();
  return transfer;
}

std::string_view TlsSession::written() const {
  char* bytes = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(SSL_get_wbio(ssl_.get()), &bytes));
  return {bytes, size};
}

Transfer TlsSession::send_written() {
  while (handshake_bytes_sent_ < written().size()) {
    Transfer sent = send_some(socket_, written().substr(handshake_bytes_sent_));
    if (sent.status != Status::kMoved) return sent;
    handshake_bytes_sent_ += sent.bytes;
  }
  return {};
}

void TlsSession::on_secret(const SSL* connection, const char* line) {
  const std::string_view text = line;
  const bool of_server = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  auto* session = static_cast<TlsSession*>(SSL_get_app_data(connection));
  if (session == nullptr || !(of_server || text.starts_with("CLIENT_TRAFFIC_SECRET_0 "))) return;
  TlsRecords::Start& start = session->start_;
  (of_server == start.is_server ? start.sending_secret : start.receiving_secret) =
      boost::algorithm::unhex(std::string(text.substr(text.rfind(' ') + 1)));
}

// The handshake does not read ahead, so all that follows it is still in the socket.
void TlsSession::choose_records() {
  const auto suite = SSL_CIPHER_get_id(SSL_get_current_cipher(ssl_.get()));
  if ((suite == TLS1_3_CK_AES_128_GCM_SHA256 || suite == TLS1_3_CK_AES_256_GCM_SHA384) &&
      SSL_SESSION_get_max_fragment_length(SSL_get_session(ssl_.get())) == 0 &&
      crypto::AesGcm::is_available()) {
    invariant(!has_buffered_input(), "OpenSSL has read no further than the handshake");
    start_.sent = written();
    records_ = std::make_unique<TlsRecords>(socket_, std::move(start_));
    return ssl_.reset();
  }
  start_ = {};
  invariant(SSL_set_wfd(ssl_.get(), socket_) == 1, "OpenSSL has memory for a connection");
  // One system call for a record, instead of one for its header and one for the rest.
  SSL_set_read_ahead(ssl_.get(), 1);
}

std::unique_ptr<Channel> TlsSession::into_channel(std::unique_ptr<TlsSession> session) {
  if (session->records_) return std::move(session->records_);
  return session;
}

Transfer TlsSession::read(std::span<char> space, std::span<char> /*scratch*/) {
  ERR_clear_error();
  std::size_t bytes = 0;
  const int succeeded = SSL_read_ex(ssl_.get(), space.data(), space.size(), &bytes);
  return outcome(succeeded, bytes);
}

// OpenSSL wants the same bytes again after a write that had to wait, and the outbox still has them.
Transfer TlsSession::write(const Outbox& outbox, std::span<char> scratch) {
  const auto bytes = outbox.peek(scratch.first(kRecordBytes));
  ERR_clear_error();
  std::size_t written = 0;
  const int succeeded = SSL_write_ex(ssl_.get(), bytes.data(), bytes.size(), &written);
  return outcome(succeeded, written);
}

bool TlsSession::has_buffered_input() const { return SSL_has_pending(ssl_.get()) == 1; }

void TlsSession::send_close_notice() { SSL_shutdown(ssl_.get()); }

Transfer TlsSession::outcome(int succeeded, std::size_t bytes) const {
  if (succeeded == 1) return {Status::kMoved, bytes};
  const int error = SSL_get_error(ssl_.get(), succeeded);
  if (error == SSL_ERROR_WANT_READ) return {Status::kWantsRead};
  if (error == SSL_ERROR_WANT_WRITE) return {Status::kWantsWrite};
  if (error == SSL_ERROR_ZERO_RETURN) return {Status::kEnded};
  const long verdict = SSL_get_verify_result(ssl_.get());
  return {Status::kEnded, 0,
          verdict == X509_V_OK ? take_error() : X509_verify_cert_error_string(verdict)};
}

}  // namespace convoy::net
