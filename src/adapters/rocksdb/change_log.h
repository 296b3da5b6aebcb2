#pragma once

#include <mutex>
#include <string>
#include <string_view>

#include "protocol/positions/disk.h"

namespace rocksdb {
class DB;
class Status;
class WriteBatch;
}  // namespace rocksdb

namespace convoy::store {

// The entries that each commit changed, kept in the database by that same commit. A mark's offset
// counts their bytes. Any thread may read, and the rest is for the committing thread.
class ChangeLog {
 public:
  // For a database that has just been opened, with the last encode(head()) that it stored.
  void load(std::string_view stored_head);
  static std::string encode(Mark mark);

  Mark head() const;
  // Returns the head that there will be. Pass it to advance() once the batch is synced.
  Mark append(rocksdb::WriteBatch& batch, std::string entries) const;
  void advance(Mark head);
  // Adds nothing to the batch if nothing is to go.
  void trim(rocksdb::WriteBatch& batch, std::uint64_t before);

  std::uint64_t trimmed() const { return trimmed_; }

  rocksdb::Status read(rocksdb::DB& database, std::optional<Mark> after, std::size_t max_bytes,
                       Changes& changes) const;

 private:
  mutable std::mutex mutex_;
  Mark head_;
  std::uint64_t trimmed_ = 0;
  std::uint64_t branch_ = 0;  // Of what is written until the database is next opened.
};

}  // namespace convoy::store
