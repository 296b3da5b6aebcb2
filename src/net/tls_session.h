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

// TLS straight on a non-blocking socket. Unlike asio::ssl::stream it keeps no buffers while idle.
// It may pass between threads, but only one may use it at a time.
class TlsSession {
 public:
  // A client names the host whose certificate it expects, and a server none.
  TlsSession(const Tls& settings, int socket, const std::string& host);

  // Goes as far as it can without waiting. kMoved means that reads and writes may begin.
  Transfer shake_hands();
  Transfer read(std::span<char> space);
  // After kWantsRead or kWantsWrite, the next call must start with the same bytes.
  Transfer write(std::span<const char> bytes);
  bool has_buffered_input() const;
  bool has_written() const;
  void send_close_notice();

 private:
  Transfer outcome(int succeeded, std::size_t bytes) const;

  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
};

}  // namespace convoy::net
