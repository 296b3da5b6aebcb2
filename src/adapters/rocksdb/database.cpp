#include "adapters/rocksdb/database.h"

#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <boost/endian/conversion.hpp>
#include <random>

#include "adapters/rocksdb/slot_memtable.h"

namespace convoy::store {
namespace {

// RocksDB's own log is a file in the data folder, and Debian's build aborts if that is full.
class WarningsLogger final : public rocksdb::Logger {
 public:
  WarningsLogger() : Logger(rocksdb::WARN_LEVEL) {}

  using Logger::Logv;
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 512> line{};
    std::vsnprintf(line.data(), line.size(), format, arguments);
    spdlog::warn("store: RocksDB: {}", line.data());
  }
  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
};

}  // namespace

bool is_known_format(std::string_view format) {
  return format == kFormat || format == "convoy-positions-1" || format == "convoy-positions-2" ||
         format == "convoy-positions-3" || format == "convoy-positions-4";
}

rocksdb::Status unknown_format(std::string_view format) {
  return rocksdb::Status::InvalidArgument(
      fmt::format("it has the format \"{}\", and this version reads up to {}", format, kFormat));
}

std::string numbered_key(std::string_view prefix, std::uint64_t number) {
  boost::endian::native_to_big_inplace(number);
  return std::string(prefix).append(reinterpret_cast<const char*>(&number), sizeof number);
}

std::uint64_t trailing_number(std::string_view bytes) {
  if (bytes.size() < sizeof(std::uint64_t)) return 0;
  bytes.remove_prefix(bytes.size() - sizeof(std::uint64_t));
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(bytes.data()));
}

std::uint64_t random_name() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

rocksdb::Options database_options() {
  rocksdb::Options options;
  options.create_if_missing = true;
  options.compression = rocksdb::kLZ4Compression;
  options.level_compaction_dynamic_level_bytes = true;
  options.memtable_factory = make_slot_memtables();
  options.allow_concurrent_memtable_write = false;
  // With half as much, flushes and compactions take 80% longer (journal/a-cheaper-store.md).
  options.write_buffer_size = 64 << 20;
  options.max_write_buffer_number = 4;
  options.bytes_per_sync = 1 << 20;
  // Every write first reads its key, which is in few of the places where it could be.
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = 0.05;
  rocksdb::BlockBasedTableOptions table;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  // Reads that miss the recent values are scattered, and the system caches the files anyway.
  table.no_block_cache = true;
  // Or a file's last positions share their block with a whole commit of the log of changes.
  table.block_size_deviation = 99;
  table.checksum = rocksdb::kXXH3;  // table_blocks.cpp finds the blocks by it.
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  // Reserving space ahead would take tens of megabytes for an empty store.
  options.allow_fallocate = false;
  // By default RocksDB stops at a damaged write without a word, and drops the synced ones after it.
  options.wal_recovery_mode = rocksdb::WALRecoveryMode::kTolerateCorruptedTailRecords;
  // So that a deleted position's bytes leave even a file that no write comes near.
  options.periodic_compaction_seconds = std::chrono::seconds(std::chrono::weeks(1)).count();
  // The manifest names each file's first and last key. This starts a new one at every change.
  options.max_manifest_file_size = 1;
  options.info_log = std::make_shared<WarningsLogger>();
  return options;
}

rocksdb::Status write_synced(rocksdb::DB& database, rocksdb::WriteBatch& batch) {
  rocksdb::WriteOptions options;
  options.sync = true;
  return database.Write(options, &batch);
}

rocksdb::Status open_database(const std::filesystem::path& folder,
                              std::unique_ptr<rocksdb::DB>& database) {
  database.reset();
  rocksdb::DB* opened = nullptr;
  rocksdb::Options options = database_options();
  options.wal_recovery_mode = rocksdb::WALRecoveryMode::kPointInTimeRecovery;
  rocksdb::Status status = rocksdb::DB::Open(options, folder, &opened);
  database.reset(opened);
  return status;
}

// RocksDB gives it no code of its own, and calls some that it meets in opening corruption.
bool is_device_error(const rocksdb::Status& status) {
  return (status.IsIOError() || status.IsCorruption()) &&
         status.ToString().find(std::generic_category().message(EIO)) != std::string::npos;
}

bool device_works(const std::filesystem::path& folder) {
  rocksdb::Env* system = rocksdb::Env::Default();
  const std::string path = folder / "PROBE";
  std::unique_ptr<rocksdb::RandomAccessFile> file;
  std::array<char, kFormat.size()> space{};
  rocksdb::Slice read;
  const bool works = rocksdb::WriteStringToFile(system, kFormat, path, /*should_sync=*/true).ok() &&
                     system->NewRandomAccessFile(path, &file, {}).ok() &&
                     file->InvalidateCache(0, 0).ok() &&
                     file->Read(0, space.size(), &read, space.data()).ok();
  return system->DeleteFile(path).ok() && works;
}

// A file's footer has no checksum, so damage there reads as a feature that RocksDB lacks.
bool is_damage(const rocksdb::Status& status) {
  return status.IsCorruption() || status.IsPathNotFound() || status.IsNotSupported() ||
         is_device_error(status);
}

}  // namespace convoy::store
