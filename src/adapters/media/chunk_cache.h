#pragma once

#include <filesystem>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>

#include "base/core/file.h"

namespace convoy::media {

// Small files in a folder of their own, within a bound on their bytes: the one that was read
// longest ago goes first. They outlast a restart. While the disk fails or is nearly full, the
// latest are kept in memory. Any thread may call it, and it blocks on the disk. Nothing is synced,
// so readers must check what they get.
class ChunkCache {
 public:
  // Takes at most four fifths of the room that the disk has for it at any time.
  // Throws if another process uses the folder.
  ChunkCache(std::filesystem::path folder, std::uint64_t max_bytes);

  bool holds(const std::string& name) const;
  // Nothing if the chunk is not here, or has not those bytes.
  std::optional<std::string> read(const std::string& name, std::uint64_t offset, std::size_t size);
  // One thread at a time for each name.
  void write(const std::string& name, std::string_view bytes);
  void forget(const std::string& name);
  // On the disk.
  std::uint64_t bytes() const;
  // Why the latest chunk could not be written, if so.
  std::optional<std::string> trouble() const;

 private:
  struct Entry {
    std::string name;
    std::uint64_t bytes = 0;
    std::string content;  // If it is in memory.
  };
  struct Shelf {
    std::list<Entry> by_use;  // The latest last.
    std::unordered_map<std::string, std::list<Entry>::iterator> entries;
    std::uint64_t bytes = 0;

    void add(Entry entry);
    const Entry* use(const std::string& name);
    bool drop(const std::string& name);
  };

  // Makes and locks the folder, if it is new or was deleted, and learns what it holds.
  void take_folder();
  std::uint64_t room() const;
  void shrink_to(std::uint64_t bytes);
  void write_to_disk(const std::string& name, std::string_view bytes, std::uint64_t room);
  void drop_from_disk(const std::string& name);
  void set_trouble(std::optional<std::string> problem);

  const std::filesystem::path folder_;
  const std::uint64_t max_bytes_;
  std::mutex folder_mutex_;
  std::unique_ptr<File> lock_;
  mutable std::mutex mutex_;
  Shelf disk_;
  Shelf memory_;
  std::uint64_t arriving_ = 0;  // Bytes that are being written.
  std::optional<std::string> trouble_;
};

}  // namespace convoy::media
