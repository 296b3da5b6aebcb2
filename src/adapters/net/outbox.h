#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <span>

#include "base/core/network.h"

namespace convoy::net {

// The few bytes of framing that go before a message, so that the message itself stays shared.
struct Prefix {
  std::array<char, 15> bytes{};
  std::uint8_t size = 0;

  void push(std::uint64_t byte) { bytes.at(size++) = static_cast<char>(byte); }
  void push_big_endian(std::uint64_t number, int width) {
    for (int index = width - 1; index >= 0; --index) push(number >> (8 * index));
  }
  std::string_view view() const { return {bytes.data(), size}; }
};

inline std::uint64_t read_big_endian(std::span<const char> bytes) {
  std::uint64_t number = 0;
  for (const char byte : bytes) number = number << 8 | static_cast<std::uint8_t>(byte);
  return number;
}

// The bytes that one connection has yet to write.
class Outbox {
 public:
  // Walks the queued bytes without copying them. The outbox must not change meanwhile.
  class Reader {
   public:
    explicit Reader(const Outbox& outbox)
        : outbox_(outbox),
          piece_(outbox.front_),
          offset_(outbox.popped_of_front_),
          left_(outbox.size_) {}

    std::size_t left() const { return left_; }
    bool at_end() const { return left_ == 0; }
    // The next bytes that lie together, up to `most`. Requires that it is not at the end.
    std::string_view take(std::size_t most);
    // Returns how many bytes it has put there.
    std::size_t copy_to(std::span<char> space);

   private:
    const Outbox& outbox_;
    std::size_t piece_;
    std::size_t offset_;
    std::size_t left_;
  };

  void push(const Prefix& prefix, Bytes body);
  // Copies as much of the front as fits, and leaves it queued.
  std::span<const char> peek(std::span<char> space) const;
  void pop(std::size_t bytes);

  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

 private:
  struct Piece {
    Prefix prefix;
    Bytes body;
  };

  // Not a deque: an empty one takes 600 bytes, and there is one for each viewer.
  boost::container::small_vector<Piece, 2> pieces_;
  std::size_t front_ = 0;
  std::size_t popped_of_front_ = 0;
  std::size_t size_ = 0;
};

}  // namespace convoy::net
