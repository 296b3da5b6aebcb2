#pragma once

#include <span>

#include "base/core/bytes.h"

namespace convoy::net {

// Where a connection reads if its messages are to stay where they arrive. It fills one block of
// memory after another, and each lives until the last slice of it is dropped.
class KeptInput {
 public:
  // For the next read: enough for a Channel, straight after the unused bytes.
  std::span<char> room();
  // So many have been read. Returns all that are unused.
  std::span<char> fill(std::size_t bytes);
  void use(std::size_t bytes) { unused_ = unused_.subspan(bytes); }
  bool all_used() const { return unused_.empty(); }
  // `bytes` are among those that fill returned last.
  Slice keep(std::string_view bytes) const { return {block_, bytes}; }

 private:
  std::shared_ptr<char[]> block_;
  std::span<char> unused_;
  std::span<char> room_;
};

}  // namespace convoy::net
