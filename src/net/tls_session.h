#pragma once

#include <span>
#include <string>

#include "net/tls.h"

struct ssl_st;

namespace convoy::net {

// The result of one attempt to read or write without blocking.
struct Transfer {
  enum class Status : std::uint8_t { kMoved, kWantsRead, kWantsWrite, kEnded };
  Status status = Status::kMoved;
  std::size_t bytes = 0;
  std::string failure;  // With kEnded, unless the peer closed in good order.
};

// TLS straight on a non-blocking socket. The first reads and writes carry out the handshake.
// Unlike asio::ssl::stream it keeps no buffers while idle.
class TlsSession {
 public:
  // A client names the host whose certificate it expects, and a server none.
  TlsSession(const Tls& settings, int socket, const std::string& host);

  Transfer read(std::span<char> space);
  // After kWantsRead or kWantsWrite, the next call must start with the same bytes.
  Transfer write(std::span<const char> bytes);
  bool has_buffered_input() const;
  bool is_established() const;
  bool has_written() const;
  void send_close_notice();

 private:
  Transfer outcome(int succeeded, std::size_t bytes) const;

  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
};

}  // namespace convoy::net
