#include "adapters/net/channel.h"

#include <sys/socket.h>

#include <system_error>

namespace convoy::net {
namespace {

using Status = Transfer::Status;

// Up to this size, one copy costs less than the kernel's walk through a list of parts.
constexpr std::size_t kMostBytesGathered = 4 << 10;

Transfer outcome(ssize_t result, Status when_blocked) {
  if (result >= 0) return {Status::kMoved, static_cast<std::size_t>(result)};
  if (errno == EAGAIN) return {when_blocked};
  return {Status::kEnded, 0, std::generic_category().message(errno)};
}

}  // namespace

Transfer receive_some(int socket, std::span<char> space) {
  const ssize_t result = ::recv(socket, space.data(), space.size(), 0);
  return result == 0 ? Transfer{Status::kEnded} : outcome(result, Status::kWantsRead);
}

Transfer send_some(int socket, std::span<const char> bytes) {
  return outcome(::send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL), Status::kWantsWrite);
}

Transfer PlainChannel::read(std::span<char> space, std::span<char> /*scratch*/) {
  return receive_some(socket_, space);
}

Transfer PlainChannel::write(const Outbox& outbox, std::span<char> scratch) {
  if (outbox.size() <= kMostBytesGathered) return send_some(socket_, outbox.peek(scratch));
  std::array<iovec, 256> parts;
  msghdr message{.msg_iov = parts.data()};
  for (Outbox::Reader reader(outbox); !reader.at_end() && message.msg_iovlen < parts.size();) {
    const std::string_view part = reader.take(outbox.size());
    parts[message.msg_iovlen++] = {const_cast<char*>(part.data()), part.size()};
  }
  return outcome(::sendmsg(socket_, &message, MSG_NOSIGNAL), Status::kWantsWrite);
}

}  // namespace convoy::net
