#pragma once

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <condition_variable>
#include <filesystem>
#include <memory>
#include <mutex>
#include <shared_mutex>

#include "adapters/net/event_loop.h"
#include "adapters/rocksdb/change_log.h"
#include "adapters/rocksdb/purger.h"
#include "adapters/rocksdb/receipt.h"
#include "adapters/rocksdb/recent_values.h"
#include "adapters/rocksdb/write_times.h"
#include "base/core/file.h"
#include "protocol/positions/disk.h"

namespace rocksdb {
class DB;
class Status;
class WriteBatch;
}  // namespace rocksdb

namespace convoy::store {

// A Disk on RocksDB. One thread commits all the merges that are waiting with a single sync, and
// others scan, so that a catch-up does not delay writes.
class RocksDisk final : public Disk {
 public:
  // Calls back on `loop`. Throws std::runtime_error if the folder is locked, cannot be written or
  // is of an unknown format.
  RocksDisk(std::filesystem::path folder, net::EventLoop& loop, Duration flush_period = 1h);
  // Work that has not begun is dropped.
  ~RocksDisk() override;

  std::string state_at_start() const override { return state_at_start_; }
  void reopen(Saved done) override;
  std::uint64_t identity() const override { return identity_; }
  bool awaits_format() const override { return awaits_format_; }
  void raise_format(Saved done) override;
  void merge(std::string entries, Merged done) override;
  void merge_at_leisure(std::string entries, Merged done) override;
  void scan(KeyRange range, std::size_t max_bytes, Scanned done) override;
  void verify(Saved done) override;
  void read_changes(std::optional<Mark> after, std::size_t max_bytes, Changed done) override;
  void forget_changes(std::uint64_t before_offset, Saved done) override;
  void set_expiry(Expiry expiry) override;
  void sweep(Slot slot, Saved done) override;
  void set_aside(std::vector<KeyRange> ranges) override;
  void save_state(std::string state, std::vector<KeyRange> discard, Saved done) override;

  bool slow(Time now) const { return write_times_.slow(now); }

 private:
  struct Merge {
    std::string entries;
    Merged done;
    std::optional<std::string> values;
  };
  // Merges that share one sync.
  struct Group {
    std::vector<Merge> merges;
    std::size_t bytes = 0;
    Time due = kNever;
  };

  rocksdb::Status open();
  rocksdb::Status examine_files(Examination depth);
  rocksdb::Status open_examined();
  rocksdb::Status take_up_database();
  rocksdb::Status inspect();
  rocksdb::Status seal_old_contents();
  rocksdb::Status write(rocksdb::WriteBatch& batch, std::string changes = {});
  // Writes what `fill` adds, if anything, after all that has been asked for so far.
  void write_in_turn(std::function<rocksdb::Status(rocksdb::WriteBatch&)> fill, Saved done);
  void report(std::function<void(Time)> callback);
  void add_to_group(Merge merge, Duration patience);
  void commit(const std::shared_ptr<Group>& group);
  rocksdb::Status read_values(std::vector<Entry>& sorted);
  rocksdb::Status merge_all(std::vector<Merge>& merges);
  rocksdb::Status flush_if_due(rocksdb::WriteBatch& batch);
  rocksdb::Status add_sweep(rocksdb::WriteBatch& batch, Slot slot, bool erased);
  rocksdb::Status write_backup();
  // The `obsolete` entries of earlier formats have absent values.
  std::optional<Page> read_page(const KeyRange& range, std::size_t max_bytes,
                                bool obsolete = false);
  // Logs the error, and notes damage. For any thread.
  std::nullopt_t fail(const rocksdb::Status& status);
  // Runs `work` on the committing thread, and says whether it succeeded.
  bool try_write(const std::function<rocksdb::Status()>& work);

  std::filesystem::path folder_;
  File lock_;  // RocksDB's own lock lapses while the database is salvaged.
  net::EventLoop& loop_;
  Duration flush_period_;
  std::string state_at_start_;
  std::atomic<std::uint64_t> identity_ = 0;
  std::atomic<bool> awaits_format_ = false;
  std::atomic<bool> damaged_ = false;
  std::atomic<bool> doubted_ = false;  // The device has failed a call, perhaps only once.

  // The committing thread alone replaces the database, so only scans lock to use it.
  std::shared_mutex database_mutex_;
  std::unique_ptr<rocksdb::DB> database_;
  ChangeLog log_;

  // For the committing thread.
  bool failing_ = false;
  std::string state_at_open_;
  std::string format_;  // Empty until the first write.
  std::uint64_t seal_ = 0;
  Receipt receipt_{folder_};
  int rereads_left_ = 0;  // Before an unreadable sector counts as bad. A start cannot wait.
  Time last_flush_ = net::EventLoop::now();
  Forgetting forgetting_;
  Purger purger_;
  WriteTimes write_times_;
  RecentValues recent_;  // Never differs from the database.

  std::mutex group_mutex_;
  std::condition_variable hurried_;
  std::shared_ptr<Group> open_group_;  // Queued, and still taking merges.

  boost::asio::thread_pool committer_{1};
  boost::asio::thread_pool scanners_{2};
};

}  // namespace convoy::store
