#pragma once

#include <atomic>
#include <optional>

#include "base/core/network.h"

namespace convoy::net {

// What a connection's own thread publishes about it, for any thread to read.
class SocketGauge {
 public:
  // With -1 before the socket is closed, as its number may then become another's.
  void set_socket(int socket) { socket_ = socket; }
  // `taken` counts the messages that the connection was ever given. `backlog` is what the socket
  // had no room for.
  void publish(std::uint64_t taken_bytes, std::size_t backlog_bytes) {
    backlog_bytes_.store(backlog_bytes, std::memory_order_release);
    taken_bytes_.store(taken_bytes, std::memory_order_release);
  }

  std::size_t backlog_bytes() const { return backlog_bytes_.load(std::memory_order_acquire); }
  // `sent_bytes` counts the messages that the caller has ever sent, wherever they are now. For one
  // thread alone. Once all have arrived, the kernel is not asked again until there are more.
  std::optional<PathState> path(std::uint64_t sent_bytes) const;
  std::string peer_host() const;

 private:
  struct Reading {
    std::uint64_t sent_bytes;
    Time time;
    PathState path;
  };

  std::optional<PathState> ask_kernel(std::size_t not_taken) const;

  std::atomic<int> socket_ = -1;
  std::atomic<std::uint64_t> taken_bytes_ = 0;
  std::atomic<std::size_t> backlog_bytes_ = 0;
  mutable std::optional<Reading> at_rest_;
};

}  // namespace convoy::net
