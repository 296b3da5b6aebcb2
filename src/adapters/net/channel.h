#pragma once

#include <span>
#include <string>

#include "adapters/net/outbox.h"

namespace convoy::net {

// The result of one attempt to read or write without blocking.
struct Transfer {
  enum class Status : std::uint8_t { kMoved, kWantsRead, kWantsWrite, kEnded };
  Status status = Status::kMoved;
  std::size_t bytes = 0;
  std::string failure;  // With kEnded, unless the peer closed in good order.
};

// The least that a Channel needs for `space` and `scratch`.
inline constexpr std::size_t kLeastChannelSpaceBytes = 64 << 10;
// The kernel passes TCP's bytes on in packets of almost 64 KiB, and much of a packet's cost is the
// same however little it holds. This fills two (journal/full-writes.md).
inline constexpr std::size_t kFullWriteBytes = 128'000;

// How a connection's bytes cross its non-blocking socket: as they are, or in TLS records. The
// caller lends the memory, so an idle connection holds none.
class Channel {
 public:
  virtual ~Channel() = default;

  virtual Transfer read(std::span<char> space, std::span<char> scratch) = 0;
  // Whether a read may give more although the socket is empty.
  virtual bool has_buffered_input() const { return false; }

  // Takes bytes from the front of `outbox`, and leaves them for the caller to remove.
  virtual Transfer write(const Outbox& outbox, std::span<char> scratch) = 0;
  // Only a hint, for prefetching.
  virtual void expect_write() const {}
  // Taken, but not yet in the socket. Further writes send them, even from an empty outbox.
  virtual std::size_t unsent_bytes() const { return 0; }
  // For when all has been written. It is dropped if the socket has no room.
  virtual void send_close_notice() {}
};

class PlainChannel final : public Channel {
 public:
  explicit PlainChannel(int socket) : socket_(socket) {}

  Transfer read(std::span<char> space, std::span<char> scratch) override;
  Transfer write(const Outbox& outbox, std::span<char> scratch) override;

 private:
  int socket_;
};

Transfer receive_some(int socket, std::span<char> space);
Transfer send_some(int socket, std::span<const char> bytes);

}  // namespace convoy::net
