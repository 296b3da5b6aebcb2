#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>

namespace convoy {

// An open file or folder. Every failure throws an error that names it.
class File {
 public:
  // `flags` as for open(2).
  File(std::filesystem::path path, int flags);
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File();

  std::string read(std::uint64_t offset, std::size_t size) const;
  // Fills as much of `space` as it can without waiting for a disk, and returns how much. Never
  // throws.
  std::size_t read_if_cached(std::uint64_t offset, std::span<char> space) const;
  // Has the kernel begin to fetch these bytes into the page cache.
  void expect_read(std::uint64_t offset, std::size_t size) const;
  // False once it has been deleted or replaced. Never throws.
  bool has_name() const;
  void append(std::string_view bytes);
  void sync() const;
  // `operation` as for flock(2). False if it has LOCK_NB and somebody else holds the lock.
  bool lock(int operation) const;
  // Marks it as in use until this is closed, and tells whether it is so marked through another
  // File, in any process. Neither waits for anybody.
  void mark_in_use() const;
  bool used_by_others() const;

 private:
  [[noreturn]] void fail(const char* action) const;

  std::filesystem::path path_;
  int descriptor_;
};

std::string read_file(const std::filesystem::path& path);
void write_file(const std::filesystem::path& path, std::string_view content);

}  // namespace convoy
