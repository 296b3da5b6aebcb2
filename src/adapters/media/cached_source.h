#pragma once

#include "adapters/media/chunk_cache.h"
#include "adapters/media/disk_source.h"

namespace convoy::media {

// Reads a remote storage through a cache on this machine's disk, a chunk of a file at a time.
//
// Three sets of threads keep one kind of wait from delaying another: for the disk, for chunks that
// a reader needs now, and for chunks that a reader will reach soon. So a slow store holds up no
// stream whose chunks are here, and a crowd of new starts holds up no stream's supply.
class CachedSource : public BlockSource {
 public:
  static constexpr std::uint64_t kChunkBytes = 512 << 10;

  CachedSource(const Storage& storage, ChunkCache& cache, Failures& failures);
  ~CachedSource() override;

  void read(Place place, std::optional<Duration> delay, std::weak_ptr<void> wanter,
            Done done) override;
  std::uint64_t fetched_bytes() const { return fetched_bytes_; }

 private:
  struct Chunk {
    std::shared_ptr<const Lecture> lecture;
    std::string file;
    std::uint64_t file_bytes = 0;
    std::uint64_t number = 0;

    std::string name() const;
  };
  // Null if the cache had the chunk after all.
  using Bytes = std::shared_ptr<const std::string>;
  // What was fetched for one read, by name. A small cache may drop one chunk to take the next.
  using InHand = std::map<std::string, Bytes>;
  struct Waiter {
    std::weak_ptr<void> wanter;
    std::function<void(bool fetched, Bytes)> resume;
  };
  struct Fetch {
    bool started = false;
    bool urgent = false;
    std::vector<Waiter> waiters;
  };

  void attempt(const Place& place, const InHand& in_hand, const std::weak_ptr<void>& wanter,
               const Done& done);
  // False if a chunk is missing, which is then the last of `used`.
  bool read_cached(const Place& place, const InHand& in_hand, std::vector<Chunk>& used,
                   std::vector<Slice>& payloads);
  void fetch_ahead(const Place& place, Chunk from, const std::weak_ptr<void>& wanter, bool cold);
  void fetch(const Chunk& chunk, bool urgent, Waiter waiter);
  void run_fetch(const Chunk& chunk);

  const Storage& storage_;
  ChunkCache& cache_;
  Failures& failures_;
  std::mutex mutex_;
  std::map<std::string, Fetch> fetches_;
  std::atomic<std::uint64_t> fetched_bytes_ = 0;
  Threads disk_;
  Threads urgent_;
  Threads ahead_;
};

}  // namespace convoy::media
