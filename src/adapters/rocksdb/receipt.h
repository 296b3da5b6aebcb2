#pragma once

#include <rocksdb/status.h>

#include <boost/asio/thread_pool.hpp>
#include <cstdint>
#include <filesystem>

// RocksDB keeps no record of how far its live log was synced. So a log that has lost confirmed
// writes looks like one whose last write a power cut tore. The receipt tells them apart: it is a
// file of its own with the seal of the last write that may have been confirmed.
//
// It is synced at the same time as the log, so a power cut may leave it one write ahead. For that
// case it holds the write itself.

namespace rocksdb {
class DB;
class WriteBatch;
}  // namespace rocksdb

namespace convoy::store {

// For the committing thread.
class Receipt {
 public:
  explicit Receipt(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Gives a database that has just been opened the receipt's write, if it lacks only that.
  rocksdb::Status complete(rocksdb::DB& database) const;
  // Once after each opening, with the database's seal. There may be no receipt yet.
  rocksdb::Status begin(std::uint64_t seal);
  // Returns once the batch, which sets that seal, is durable in both.
  rocksdb::Status write(rocksdb::DB& database, rocksdb::WriteBatch& batch, std::uint64_t seal);

 private:
  void replace(std::string contents);

  std::filesystem::path folder_;
  std::size_t file_bytes_ = 0;
  std::size_t used_bytes_ = 0;  // The rest are zeros.
  boost::asio::thread_pool writer_{1};
};

enum class Examination : std::uint8_t { kSeal, kEveryBlock };

// Gives damage unless the closed folder holds every write that was confirmed. It changes no file,
// so that a salvage still finds what lies beyond a bad record.
rocksdb::Status examine(const std::filesystem::path& folder, Examination depth);

}  // namespace convoy::store
