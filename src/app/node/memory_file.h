#pragma once

#include <boost/asio/thread_pool.hpp>
#include <filesystem>

#include "protocol/routing/member_memory.h"

namespace convoy::node {

// A member's memory in its data folder. A disk that fails costs only that memory, and one that is
// slow delays no frame.
class MemoryFile {
 public:
  explicit MemoryFile(const std::filesystem::path& folder) : path_(folder / "last-heard") {}
  ~MemoryFile() { writer_.join(); }

  MemberMemory read() const;
  void write(const MemberMemory& memory);

 private:
  std::filesystem::path path_;
  boost::asio::thread_pool writer_{1};
};

}  // namespace convoy::node
