#include "adapters/media/page_cache_cursor.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <utility>

namespace convoy::media {
namespace {

// The kernel is asked for this much more whenever less is left.
constexpr std::uint64_t kSecondsAhead = 4;

// A thread sends what it has read before it reads much more. So the same memory, which is in its
// core's cache, can take the next frames. Two blocks take turns, as the last frames of one may
// still wait for a write to fill.
struct ReadSpace {
  struct Block {
    std::shared_ptr<char[]> memory;
    std::size_t capacity = 0;
    std::size_t used = 0;
  };

  std::span<char> take(std::size_t size) {
    constexpr std::size_t kUsualBytes = 512 << 10;
    if (block.memory.use_count() > 1 && spare.memory.use_count() <= 1) std::swap(block, spare);
    if (block.memory.use_count() == 1) block.used = 0;
    std::atomic_thread_fence(std::memory_order_acquire);  // Any thread may have had the last slice.
    if (block.used + size > block.capacity) {
      const std::size_t capacity = std::max(size, kUsualBytes);
      block = {std::make_unique_for_overwrite<char[]>(capacity), capacity};
    }
    return {block.memory.get() + std::exchange(block.used, block.used + size), size};
  }

  Block block;
  Block spare;
};

}  // namespace

PageCacheCursor::OpenFile::OpenFile(std::filesystem::path path) : File(std::move(path), O_RDONLY) {
  ++count;
}

PageCacheCursor::OpenFile::~OpenFile() { --count; }

bool PageCacheCursor::affordable() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return OpenFile::count < limit.rlim_cur / 2;
}

PageCacheCursor::PageCacheCursor(const std::filesystem::path& folder, const StoredRendition& stored,
                                 Frame frame, std::uint64_t offset, Threads& threads)
    : file_(std::make_shared<OpenFile>(folder / stored.frames_file())),
      threads_(threads),
      salt_(stored.salt),
      frame_(frame),
      offset_(offset),
      file_bytes_(stored.bytes),
      second_bytes_(std::min<std::uint64_t>(stored.peak_bits_per_second / 8, kMaxBlockBytes)),
      asked_until_(offset + kSecondsAhead * second_bytes_),
      usual_record_bytes_(second_bytes_ / kFramesPerSecond + kRecordHeaderBytes) {
  file_->expect_read(offset_, asked_until_ - offset_);
}

// Closing a file that has been deleted waits for the disk.
PageCacheCursor::~PageCacheCursor() {
  threads_.run_soon([file = std::move(file_)] {});
}

bool PageCacheCursor::promising() const {
  char byte = 0;
  return file_->read_if_cached(std::min(offset_ + second_bytes_, file_bytes_ - 1), {&byte, 1}) == 1;
}

bool PageCacheCursor::read(Frame count, std::vector<Slice>& payloads) {
  if (file_->deleted) return false;
  if (offset_ + kSecondsAhead * second_bytes_ > asked_until_) {
    const std::uint64_t size = kSecondsAhead * second_bytes_;
    threads_.run_soon([file = file_, from = asked_until_, size] {
      file->expect_read(from, size);
      file->deleted = !file->has_name();
    });
    asked_until_ += size;
  }
  if (next_record_bytes_ == 0) next_record_bytes_ = record_bytes(read_bytes(kRecordHeaderBytes));
  const std::size_t guess = next_record_bytes_ + (count - 1) * usual_record_bytes_;
  const Slice records = read_bytes(std::min(guess, kMaxBlockBytes) + kRecordHeaderBytes);
  std::string_view rest = records;
  const Frame first = frame_;
  for (; frame_ < first + count; ++frame_) {
    const auto payload = take_record(rest, salt_, frame_);
    if (!payload) break;
    payloads.push_back(records.narrowed_to(*payload));
    // A key frame says little about the others.
    const std::size_t telling = std::min(payload->size(), 2 * usual_record_bytes_);
    usual_record_bytes_ = (7 * usual_record_bytes_ + telling + kRecordHeaderBytes) / 8;
  }
  offset_ += records.size() - rest.size();
  next_record_bytes_ = record_bytes(rest);
  return frame_ > first;
}

Slice PageCacheCursor::read_bytes(std::size_t size) const {
  thread_local ReadSpace space;
  const std::span<char> room = space.take(size);
  return {space.block.memory, {room.data(), file_->read_if_cached(offset_, room)}};
}

}  // namespace convoy::media
