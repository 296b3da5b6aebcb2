#pragma once

#include <atomic>
#include <future>
#include <optional>

#include "protocol/positions/entry.h"

namespace rocksdb {
class DB;
class Status;
class WriteBatch;
}  // namespace rocksdb

namespace convoy::store {

// RocksDB leaves a deleted key's bytes in its files until it happens to compact them. This has it
// rewrite the files that held students who were erased or have moved, in the background. For the
// committing thread.
class Purger {
 public:
  ~Purger() { stop(); }

  // Takes up what was due when the database was last closed.
  rocksdb::Status load(rocksdb::DB& database, std::uint64_t log_offset);
  // For the batch that deletes them. The log of changes names them too, up to `log_offset`.
  void note(rocksdb::WriteBatch& batch, Slot first, Slot last, std::uint64_t log_offset);
  // Begins if there is anything to do, the log has forgotten it, and no purge is running. Adds to
  // the batch once all is done.
  void advance(rocksdb::DB& database, rocksdb::WriteBatch& batch,
               std::uint64_t log_forgotten_before);
  // Call it before the database closes. What was left undone stays due.
  void stop();

 private:
  struct Due {
    Slot first = 0;
    Slot last = 0;
    std::uint64_t log_offset = 0;
  };

  void add(Due more);

  bool noted_on_disk_ = false;
  std::optional<Due> due_;
  std::optional<Due> begun_;
  std::atomic<bool> cancelled_ = false;
  std::future<bool> running_;
};

}  // namespace convoy::store
