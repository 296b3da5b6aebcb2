#pragma once

#include <atomic>

#include "adapters/media/frame_file.h"
#include "adapters/media/threads.h"

namespace convoy::media {

// Reads a file of frames straight from the page cache, just as they are to be sent. So a stream
// holds none of them, and they cross the memory bus once (journal/stored-video.md). It never waits
// for the disk: `threads` ask the kernel for what lies ahead, and must outlive it.
class PageCacheCursor {
 public:
  // Blocks, and throws if the file cannot be opened. The record of `frame` is at `offset`.
  PageCacheCursor(const std::filesystem::path& folder, const StoredRendition& stored, Frame frame,
                  std::uint64_t offset, Threads& threads);
  PageCacheCursor(const PageCacheCursor&) = delete;
  PageCacheCursor& operator=(const PageCacheCursor&) = delete;
  ~PageCacheCursor();

  // Each keeps a file open, and together they may take half of the process's limit.
  static bool affordable();

  // The page cache seems to have the next second, and this file system can tell.
  bool promising() const;
  // Appends at least one frame and at most `count`. False if the next is not in the page cache, or
  // is damaged, and within seconds of the file being deleted or replaced.
  bool read(Frame count, std::vector<Slice>& payloads);
  Frame frame() const { return frame_; }

 private:
  struct OpenFile : File {
    explicit OpenFile(std::filesystem::path path);
    ~OpenFile();

    static inline std::atomic<std::size_t> count = 0;
    std::atomic<bool> deleted = false;
  };

  Slice read_bytes(std::size_t size) const;

  std::shared_ptr<OpenFile> file_;
  Threads& threads_;
  std::uint32_t salt_;
  Frame frame_;
  std::uint64_t offset_;
  std::uint64_t file_bytes_;
  std::uint64_t second_bytes_;  // At the rendition's peak.
  std::uint64_t asked_until_;
  // Only a record's own header has its size, so a read guesses how far its last one reaches.
  std::size_t next_record_bytes_ = 0;
  std::size_t usual_record_bytes_;
};

}  // namespace convoy::media
