#include "adapters/rocksdb/slot_memtable.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <memory_resource>
#include <mutex>
#include <utility>

#include "base/core/prefetch.h"
#include "protocol/positions/entry.h"

namespace convoy::store {
namespace {

// Each points to a key and its value, in RocksDB's memory.
using Writes = std::vector<const char*>;

class SlotMemtable final : public rocksdb::MemTableRep {
 public:
  SlotMemtable(const KeyComparator& compare, rocksdb::Allocator* allocator)
      : MemTableRep(allocator), compare_(compare) {}

  void Insert(rocksdb::KeyHandle handle) override {
    const auto* write = static_cast<const char*>(handle);
    Bucket& bucket = buckets_[bucket_of(compare_.decode_key(write))];
    const std::lock_guard lock(bucket.mutex);
    bucket.unsorted.push_back(write);
    ++count_;
  }

  bool Contains(const char* write) const override {
    return std::ranges::binary_search(*sorted(bucket_of(compare_.decode_key(write))), write,
                                      Before{compare_});
  }

  // RocksDB requires that reading does not change it.
  std::size_t ApproximateMemoryUsage() override { return count_ * sizeof(const char*); }

  // With an arena the caller frees nothing, and RocksDB does not publish how to allocate from one.
  Iterator* GetIterator(rocksdb::Arena* arena) override {
    if (arena == nullptr) return new Cursor(*this);
    const std::lock_guard lock(cursors_mutex_);
    return ::new (cursors_.allocate(sizeof(KeptCursor))) KeptCursor(*this);
  }

  // Only RocksDB's own version can read a LookupKey, and it never frees the cursor that it asks
  // for.
  void Get(const rocksdb::LookupKey& key, void* state, bool (*take)(void*, const char*)) override {
    KeptCursor cursor(*this, /*for_one_key=*/true);
    lent_ = &cursor;
    MemTableRep::Get(key, state, take);
    lent_ = nullptr;
  }
  Iterator* GetDynamicPrefixIterator(rocksdb::Arena* arena) override {
    return lent_ != nullptr ? lent_ : GetIterator(arena);
  }

 private:
  // One for each slot, and one for the disk's own keys.
  static constexpr int kBuckets = kSlots + 1;

  struct Bucket {
    std::mutex mutex;
    Writes unsorted;
    std::shared_ptr<const Writes> sorted;  // Replaced and never changed, as cursors share it.
  };

  struct Before {
    const KeyComparator& compare;
    bool operator()(const char* one, const char* other) const { return compare(one, other) < 0; }
  };

  // It sees at least what was written before it was made, and RocksDB passes over the rest.
  class Cursor : public Iterator {
   public:
    explicit Cursor(const SlotMemtable& table, bool for_one_key = false)
        : table_(table), for_one_key_(for_one_key) {}

    bool Valid() const override { return writes_ && index_ >= 0 && index_ < std::ssize(*writes_); }
    const char* key() const override { return (*writes_)[index_]; }
    void Next() override { go_to(index_ + 1, 1); }
    void Prev() override { go_to(index_ - 1, -1); }
    void Seek(const rocksdb::Slice& key, const char* /*write*/) override {
      go_to(enter_at(key, /*past_equal=*/false), 1);
    }
    void SeekForPrev(const rocksdb::Slice& key, const char* /*write*/) override {
      go_to(enter_at(key, /*past_equal=*/true) - 1, -1);
    }
    void SeekToFirst() override {
      enter(0);
      go_to(0, 1);
    }
    void SeekToLast() override {
      enter(kBuckets - 1);
      go_to(std::ssize(*writes_) - 1, -1);
    }

   private:
    void enter(int bucket) { writes_ = table_.sorted(bucket_ = bucket); }

    std::ptrdiff_t enter_at(const rocksdb::Slice& key, bool past_equal) {
      enter(bucket_of(key));
      const auto passed = [&](const char* write) {
        const int order = table_.compare_(write, key);
        return order < 0 || (order == 0 && past_equal);
      };
      return std::ranges::partition_point(*writes_, passed) - writes_->begin();
    }

    void go_to(std::ptrdiff_t index, int direction) {
      index_ = index;
      if (for_one_key_) return;  // Thousands of empty buckets may follow.
      while (!Valid() && bucket_ + direction >= 0 && bucket_ + direction < kBuckets) {
        enter(bucket_ + direction);
        index_ = direction > 0 ? 0 : std::ssize(*writes_) - 1;
      }
    }

    const SlotMemtable& table_;
    bool for_one_key_;
    int bucket_ = 0;
    std::shared_ptr<const Writes> writes_;
    std::ptrdiff_t index_ = 0;
  };

  // Its memory is not the caller's to free.
  struct KeptCursor final : Cursor {
    using Cursor::Cursor;
    static void* operator new(std::size_t) = delete;
    static void operator delete(void* /*memory*/) {}
  };

  // RocksDB ends each key with eight bytes of its own. Buckets are in the order of any keys.
  static int bucket_of(const rocksdb::Slice& inner_key) {
    const auto byte = [&](std::size_t index) {
      return index + 8 < inner_key.size() ? static_cast<unsigned char>(inner_key[index]) : 0;
    };
    return std::min(byte(0) << 8 | byte(1), kBuckets - 1);
  }

  std::shared_ptr<const Writes> sorted(int index) const {
    Bucket& bucket = buckets_[index];
    const std::lock_guard lock(bucket.mutex);
    if (!bucket.sorted) bucket.sorted = none_;
    if (!bucket.unsorted.empty()) {
      bucket.sorted = std::make_shared<Writes>(joined(*bucket.sorted, std::move(bucket.unsorted)));
      bucket.unsorted.clear();
    }
    return bucket.sorted;
  }

  // By searching, since a plain merge would read every old write.
  Writes joined(const Writes& old, Writes fresh) const {
    for (const char* write : fresh) fetch_early(write, 32);
    std::ranges::stable_sort(fresh, Before{compare_});
    Writes all;
    all.reserve(old.size() + fresh.size());
    auto next = old.begin();
    for (const char* write : fresh) {
      const auto place = std::lower_bound(next, old.end(), write, Before{compare_});
      all.insert(all.end(), std::exchange(next, place), place);
      all.push_back(write);
    }
    all.insert(all.end(), next, old.end());
    return all;
  }

  static inline thread_local Iterator* lent_ = nullptr;

  const KeyComparator& compare_;
  const std::shared_ptr<const Writes> none_ = std::make_shared<Writes>();
  mutable std::array<Bucket, kBuckets> buckets_;
  std::atomic<std::size_t> count_ = 0;
  std::mutex cursors_mutex_;
  std::pmr::monotonic_buffer_resource cursors_;
};

class Factory final : public rocksdb::MemTableRepFactory {
 public:
  using MemTableRepFactory::CreateMemTableRep;
  rocksdb::MemTableRep* CreateMemTableRep(const rocksdb::MemTableRep::KeyComparator& compare,
                                          rocksdb::Allocator* allocator,
                                          const rocksdb::SliceTransform* /*prefixes*/,
                                          rocksdb::Logger* /*log*/) override {
    return new SlotMemtable(compare, allocator);
  }
  const char* Name() const override { return "ConvoySlotMemtable"; }
};

}  // namespace

std::shared_ptr<rocksdb::MemTableRepFactory> make_slot_memtables() {
  return std::make_shared<Factory>();
}

}  // namespace convoy::store
