#pragma once

#include "adapters/net/http.h"
#include "base/core/types.h"

namespace convoy {

// Long answers that give way to viewers. Each holds one piece at a time, which threads of low
// priority read, and all share the rate that they are allowed.
class Transfers {
 public:
  // Some bytes from that offset on. It may block. None ends the transfer.
  using Read = std::function<Slice(std::uint64_t offset)>;
  // Null if the first piece cannot be had.
  using Ready = std::function<void(std::shared_ptr<net::HttpStream>)>;
  struct Counts {
    std::uint64_t open = 0;
    std::uint64_t bytes_sent = 0;
    Duration reading{};  // Processor time.
  };

  Transfers();
  ~Transfers();

  // Calls `ready` on another thread.
  void begin(const StudentId& student, std::uint64_t offset, std::uint64_t bytes, Read read,
             Ready ready);
  void allow(double bytes_per_second);
  std::size_t open_for(const StudentId& student) const;
  Counts counts() const;

 private:
  class Transfer;
  // A socket may keep its transfer for longer than this lives.
  struct Shared;

  std::shared_ptr<Shared> shared_;
  std::multimap<StudentId, std::weak_ptr<Transfer>> begun_;
};

}  // namespace convoy
