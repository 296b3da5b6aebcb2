#include "adapters/rocksdb/receipt.h"

#include <fcntl.h>

#include <optional>

#include "adapters/rocksdb/database.h"
#include "base/core/file.h"

namespace convoy::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFileName = "RECEIPT";

// It fits one sector, so it is overwritten whole or not at all.
std::string encode(std::uint64_t seal) { return numbered_key(numbered_key("", ~seal), seal); }

// Nothing if it is missing or garbled.
std::optional<std::uint64_t> read_receipt(const fs::path& folder) {
  if (!fs::exists(folder / kFileName)) return std::nullopt;
  const std::string bytes = read_file(folder / kFileName);
  const std::uint64_t seal = trailing_number(bytes);
  return bytes == encode(seal) ? std::optional(seal) : std::nullopt;
}

// Writes that are missing from the middle leave an earlier seal standing.
rocksdb::Status require_seal(rocksdb::DB& database, std::uint64_t confirmed) {
  const std::unique_ptr<rocksdb::Iterator> cursor(database.NewIterator({}));
  cursor->Seek(kSealPrefix);
  const bool sealed = cursor->Valid() && cursor->key().starts_with(kSealPrefix);
  const std::uint64_t seal = sealed ? trailing_number(cursor->key().ToStringView()) : 0;
  return cursor->status().ok() && seal < confirmed
             ? rocksdb::Status::Corruption("confirmed writes are missing")
             : cursor->status();
}

rocksdb::Status require_no_receipt(rocksdb::DB& database) {
  std::string ignored;
  const rocksdb::Status status = database.Get({}, kHasReceiptKey, &ignored);
  if (status.IsNotFound()) return rocksdb::Status::OK();
  return status.ok() ? rocksdb::Status::Corruption("its receipt is missing or garbled") : status;
}

}  // namespace

rocksdb::Status write_receipt(const fs::path& folder, std::uint64_t seal) try {
  File(folder / kFileName, O_WRONLY | O_DSYNC).append(encode(seal));
  return rocksdb::Status::OK();
} catch (const std::exception& error) {
  return rocksdb::Status::IOError(error.what());
}

rocksdb::Status begin_receipts(const fs::path& folder, std::uint64_t seal) try {
  File(folder / kFileName, O_WRONLY | O_CREAT).sync();
  File(folder, O_RDONLY).sync();
  return write_receipt(folder, seal);
} catch (const std::exception& error) {
  return rocksdb::Status::IOError(error.what());
}

rocksdb::Status examine(const fs::path& folder, Examination depth) try {
  const std::optional<std::uint64_t> confirmed = read_receipt(folder);
  if (confirmed.value_or(0) == 0 && !fs::exists(folder / "CURRENT")) return rocksdb::Status::OK();
  rocksdb::Options options = database_options();
  if (confirmed) options.wal_recovery_mode = rocksdb::WALRecoveryMode::kPointInTimeRecovery;
  rocksdb::DB* opened = nullptr;
  rocksdb::Status status = rocksdb::DB::OpenForReadOnly(options, folder, &opened);
  const std::unique_ptr<rocksdb::DB> database(opened);
  if (!status.ok()) return status;
  status = confirmed ? require_seal(*database, *confirmed) : require_no_receipt(*database);
  return status.ok() && depth == Examination::kEveryBlock ? database->VerifyChecksum() : status;
} catch (const std::exception& error) {
  return rocksdb::Status::IOError(error.what());
}

}  // namespace convoy::store
