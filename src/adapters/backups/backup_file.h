#pragma once

#include <cstdio>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/core/file.h"

// The backup format of docs/backups.md. Everything here throws std::runtime_error on failure.

namespace convoy::store {

// As a file's name, it stands for standard output or input.
inline constexpr std::string_view kStandardStream = "-";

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
  void write(std::string_view bytes);

  std::filesystem::path path_;
  std::filesystem::path partial_path_;
  std::optional<File> file_;  // Nothing for standard output.
  std::uint64_t checksum_;
  bool begun_ = false;
};

class BackupFileReader {
 public:
  // Checks the whole file, so that a damaged one restores nothing, and shows it to `preview`.
  explicit BackupFileReader(
      const std::filesystem::path& path,
      const std::function<void(std::string_view entries)>& preview = [](auto) {});

  // Packed entries, or nothing at the end.
  std::optional<std::string> next();

 private:
  using Stream = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

  void read_header();
  std::string take(std::size_t bytes);
  [[noreturn]] void refuse(std::string_view reason) const;

  std::string name_;
  Stream file_;
  Stream copy_{nullptr, std::fclose};  // Of a pipe, which can be read only once.
  std::uint64_t checksum_ = 0;
};

}  // namespace convoy::store
