#pragma once

#include <boost/asio/thread_pool.hpp>
#include <filesystem>
#include <functional>
#include <optional>

#include "protocol/routing/member_memory.h"

namespace convoy::node {

// Something that a node remembers in its data folder, if it has one. A disk that fails costs only
// that memory, and one that is slow delays no frame.
class KeptFile {
 public:
  // `what` is for the log.
  KeptFile(const std::filesystem::path& folder, const char* name, const char* what);
  ~KeptFile() { writer_.join(); }

  // Throws if it is there and cannot be read.
  std::optional<std::string> read() const;
  void write(std::string bytes);
  // A crash may keep only the first of them.
  void append(std::string bytes);

 private:
  void post(std::function<void()> change);

  std::filesystem::path path_;
  const char* what_;
  boost::asio::thread_pool writer_{1};
};

class MemoryFile {
 public:
  explicit MemoryFile(const std::filesystem::path& folder)
      : folder_(folder), file_(folder, MemberMemory::kFile, "the director's last word") {}

  MemberMemory read() const;
  void write(const MemberMemory& memory) { file_.write(memory.encode()); }

 private:
  std::filesystem::path folder_;
  KeptFile file_;
};

}  // namespace convoy::node
