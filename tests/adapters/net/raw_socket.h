#pragma once

#include <arpa/inet.h>
#include <sys/socket.h>
#include <unistd.h>

#include <string>

#include "base/core/invariant.h"
#include "base/core/types.h"

namespace convoy::net {

// A blocking loopback client that sends whatever it is told to.
class RawSocket {
 public:
  explicit RawSocket(const Address& address, const char* from = "127.0.0.1")
      : socket_(::socket(AF_INET, SOCK_STREAM, 0)) {
    const sockaddr_in source{AF_INET, 0, in_addr{inet_addr(from)}};
    invariant(::bind(socket_, reinterpret_cast<const sockaddr*>(&source), sizeof source) == 0,
              "the source is a loopback address");
    const sockaddr_in target{AF_INET, htons(std::stoi(address.substr(address.rfind(':') + 1))),
                             in_addr{htonl(INADDR_LOOPBACK)}};
    invariant(::connect(socket_, reinterpret_cast<const sockaddr*>(&target), sizeof target) == 0,
              "the test's own server accepts connections");
  }
  RawSocket(const RawSocket&) = delete;
  ~RawSocket() { ::close(socket_); }

  void send(std::string_view bytes) const {
    ::send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }

  // Closing will then reset the connection.
  void abandon() const {
    const linger at_once{1, 0};
    ::setsockopt(socket_, SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
  }

  void stop_sending() const { ::shutdown(socket_, SHUT_WR); }

  // Returns fewer only if the server closes.
  std::string receive(std::size_t count) const {
    std::string bytes(count, '\0');
    bytes.resize(std::max<ssize_t>(0, ::recv(socket_, bytes.data(), count, MSG_WAITALL)));
    return bytes;
  }

  std::string receive_through(std::string_view ending) const {
    std::string bytes;
    while (!bytes.ends_with(ending)) {
      const std::string next = receive(1);
      if (next.empty()) break;
      bytes += next;
    }
    return bytes;
  }

  std::string receive_until_closed() const { return receive(1 << 20); }

 private:
  int socket_;
};

}  // namespace convoy::net
