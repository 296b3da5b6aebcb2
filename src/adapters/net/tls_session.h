#pragma once

#include <string>

#include "adapters/net/channel.h"
#include "adapters/net/tls.h"
#include "adapters/net/tls_records.h"

struct ssl_st;

namespace convoy::net {

// OpenSSL straight on a non-blocking socket. Unlike asio::ssl::stream it keeps no buffers while
// idle. It may pass between threads, but only one may use it at a time.
//
// During the handshake OpenSSL writes to memory, and this sends it on. So TlsRecords is shown every
// record that has left, and cannot use one's nonce again.
class TlsSession final : public Channel {
 public:
  // A client names the host whose certificate it expects, and a server none.
  TlsSession(Tls settings, int socket, std::string host);

  // Goes as far as it can without waiting. kMoved means that it is done.
  Transfer shake_hands();
  bool has_written() const { return handshake_bytes_sent_ > 0; }
  // What carries the connection after the handshake: TlsRecords wherever they apply, which is for
  // TLS 1.3 with AES-GCM on most x86-64 processors, and otherwise the session itself.
  static std::unique_ptr<Channel> into_channel(std::unique_ptr<TlsSession> session);

  Transfer read(std::span<char> space, std::span<char> scratch) override;
  bool has_buffered_input() const override;
  Transfer write(const Outbox& outbox, std::span<char> scratch) override;
  void send_close_notice() override;

  // For OpenSSL, which gives out a connection's secrets only as lines for a key log.
  static void on_secret(const ssl_st* connection, const char* line);

 private:
  void begin();
  std::string_view written() const;
  Transfer send_written();
  void choose_records();
  Transfer outcome(int succeeded, std::size_t bytes) const;

  Tls settings_;
  // Made by the first step, so the loop's thread does not pay for it, nor a silent peer get one.
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
  int socket_;
  std::string host_;
  std::size_t handshake_bytes_sent_ = 0;
  TlsRecords::Start start_;
  std::unique_ptr<TlsRecords> records_;
};

}  // namespace convoy::net
