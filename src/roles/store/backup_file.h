#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/core/file.h"
#include "roles/store/restore.h"

// The backup format of docs/positions.md. Everything here throws std::runtime_error on failure.

namespace convoy::store {

// The file appears under its name only when it is complete and synced.
class BackupFileWriter {
 public:
  // Refuses a name that exists.
  explicit BackupFileWriter(std::filesystem::path path);
  ~BackupFileWriter();

  void append(const std::string& entries);
  void finish();

 private:
  void append_block(const std::string& entries);

  std::filesystem::path path_;
  std::filesystem::path partial_path_;
  File file_;
  std::uint64_t checksum_ = 0;
};

class BackupFileReader {
 public:
  // Checks the whole file, so that a damaged one restores nothing.
  explicit BackupFileReader(const std::filesystem::path& path);

  const BackupSummary& summary() const { return summary_; }
  // Packed entries, or nothing at the end.
  std::optional<std::string> next();

 private:
  void rewind();
  std::string take(std::size_t bytes);
  [[noreturn]] void refuse(std::string_view reason) const;

  std::filesystem::path path_;
  File file_;
  std::uint64_t size_;
  BackupSummary summary_;
  std::uint64_t offset_ = 0;
  std::uint64_t checksum_ = 0;
};

}  // namespace convoy::store
