#include "adapters/media/chunk_cache.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <map>
#include <vector>

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kDiskBlockBytes = 4096;
// A chunk and an index for each of 300 streams.
constexpr std::uint64_t kMemoryBytes = 256 << 20;

std::uint64_t on_disk(std::uint64_t bytes) {
  return (bytes + kDiskBlockBytes - 1) / kDiskBlockBytes * kDiskBlockBytes;
}

}  // namespace

void ChunkCache::Shelf::add(Entry entry) {
  drop(entry.name);
  bytes += entry.bytes;
  by_use.push_back(std::move(entry));
  entries[by_use.back().name] = std::prev(by_use.end());
}

const ChunkCache::Entry* ChunkCache::Shelf::use(const std::string& name) {
  const auto found = entries.find(name);
  if (found == entries.end()) return nullptr;
  by_use.splice(by_use.end(), by_use, found->second);
  return &*found->second;
}

bool ChunkCache::Shelf::drop(const std::string& name) {
  const auto found = entries.extract(name);
  if (!found) return false;
  bytes -= found.mapped()->bytes;
  by_use.erase(found.mapped());
  return true;
}

ChunkCache::ChunkCache(fs::path folder, std::uint64_t max_bytes)
    : folder_(std::move(folder)), max_bytes_(max_bytes) {
  try {
    take_folder();
    const std::uint64_t bytes = room();
    if (bytes < max_bytes_) {
      spdlog::warn("the disk has room for a cache of only {} MiB in {}", bytes >> 20,
                   folder_.string());
    }
    shrink_to(bytes);
  } catch (const std::system_error& error) {
    set_trouble(error.what());
  }
}

void ChunkCache::take_folder() {
  const std::scoped_lock one_at_a_time(folder_mutex_);
  if (fs::create_directories(folder_)) lock_.reset();
  if (lock_) return;
  auto folder = std::make_unique<File>(folder_, O_RDONLY);
  if (!folder->lock(LOCK_EX | LOCK_NB)) {
    throw std::runtime_error("another process keeps its cache in " + folder_.string());
  }
  std::multimap<fs::file_time_type, Entry> by_age;
  for (const auto& file : fs::directory_iterator(folder_)) {
    if (!file.is_regular_file()) continue;
    by_age.emplace(file.last_write_time(),
                   Entry{file.path().filename(), on_disk(file.file_size())});
  }
  lock_ = std::move(folder);
  const std::scoped_lock lock(mutex_);
  disk_ = {};
  for (auto& [time, entry] : by_age) disk_.add(std::move(entry));
}

// Others write to the disk too, such as the position store and other caches.
std::uint64_t ChunkCache::room() const {
  return std::min(max_bytes_, (bytes() + fs::space(folder_).available) / 10 * 8);
}

bool ChunkCache::holds(const std::string& name) const {
  const std::scoped_lock lock(mutex_);
  return disk_.entries.contains(name) || memory_.entries.contains(name);
}

std::uint64_t ChunkCache::bytes() const {
  const std::scoped_lock lock(mutex_);
  return disk_.bytes;
}

std::optional<std::string> ChunkCache::trouble() const {
  const std::scoped_lock lock(mutex_);
  return trouble_;
}

std::optional<std::string> ChunkCache::read(const std::string& name, std::uint64_t offset,
                                            std::size_t size) {
  {
    const std::scoped_lock lock(mutex_);
    const bool stored = disk_.use(name) != nullptr;
    if (const Entry* held = memory_.use(name); held && offset + size <= held->content.size()) {
      return held->content.substr(offset, size);
    }
    if (!stored) return std::nullopt;
  }
  try {
    return File(folder_ / name, O_RDONLY).read(offset, size);
  } catch (const std::runtime_error&) {
    forget(name);  // Deleted meanwhile, or cut short by a crash.
    return std::nullopt;
  }
}

void ChunkCache::write(const std::string& name, std::string_view bytes) {
  forget(name);
  try {
    take_folder();
    const std::uint64_t limit = room();
    write_to_disk(name, bytes, limit);
    set_trouble(std::nullopt);
    if (limit >= std::min(max_bytes_, kMemoryBytes)) return;
  } catch (const std::runtime_error& error) {
    set_trouble(error.what());
  }
  const std::scoped_lock lock(mutex_);
  memory_.add({name, bytes.size(), std::string(bytes)});
  while (memory_.bytes > kMemoryBytes) memory_.drop(std::string(memory_.by_use.front().name));
}

void ChunkCache::write_to_disk(const std::string& name, std::string_view bytes,
                               std::uint64_t room) {
  const std::uint64_t size = on_disk(bytes.size());
  if (size > room) throw std::runtime_error("there is no room");
  std::unique_lock lock(mutex_);
  arriving_ += size;
  lock.unlock();
  shrink_to(room);
  try {
    write_file(folder_ / name, bytes);
  } catch (const std::system_error& error) {
    std::error_code never_made;
    fs::remove(folder_ / name, never_made);
    lock.lock();
    arriving_ -= size;
    const std::uint64_t stored = disk_.bytes;
    lock.unlock();
    // A quota, or a lack of inodes, does not show in the disk's room.
    if (error.code().value() == ENOSPC || error.code().value() == EDQUOT) {
      shrink_to(stored - std::min(stored, 2 * size));
    }
    throw;
  }
  lock.lock();
  arriving_ -= size;
  disk_.add({name, size});
}

void ChunkCache::set_trouble(std::optional<std::string> problem) {
  if (problem) problem = fmt::format("cannot keep a cache in {}: {}", folder_.string(), *problem);
  const std::scoped_lock lock(mutex_);
  if (problem && !trouble_) spdlog::warn("{}; chunks stay in memory meanwhile", *problem);
  // Each failure names another chunk.
  if (!problem || !trouble_) trouble_ = std::move(problem);
}

void ChunkCache::forget(const std::string& name) {
  drop_from_disk(name);
  const std::scoped_lock lock(mutex_);
  memory_.drop(name);
}

void ChunkCache::drop_from_disk(const std::string& name) {
  {
    const std::scoped_lock lock(mutex_);
    if (!disk_.drop(name)) return;
  }
  std::error_code gone_already;
  fs::remove(folder_ / name, gone_already);
}

void ChunkCache::shrink_to(std::uint64_t bytes) {
  std::unique_lock lock(mutex_);
  while (disk_.bytes + arriving_ > bytes && !disk_.by_use.empty()) {
    const std::string oldest = disk_.by_use.front().name;
    lock.unlock();
    drop_from_disk(oldest);
    lock.lock();
  }
}

}  // namespace convoy::media
