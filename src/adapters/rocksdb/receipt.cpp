#include "adapters/rocksdb/receipt.h"

#include <fcntl.h>
#include <xxhash.h>

#include <bit>
#include <boost/asio/packaged_task.hpp>
#include <boost/asio/post.hpp>
#include <optional>

#include "adapters/rocksdb/database.h"
#include "base/core/file.h"

namespace convoy::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFileName = "RECEIPT";
constexpr std::size_t kNumberBytes = sizeof(std::uint64_t);
constexpr std::size_t kHeadBytes = 4 * kNumberBytes;
constexpr std::size_t kLeastFileBytes = 64 << 10;

struct Contents {
  std::uint64_t confirmed = 0;  // A seal that the log has reached.
  std::string next;             // The write after it. Empty if there is none, or it was torn.
};

std::uint64_t checksum(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

// It fits one sector, so it is overwritten whole or not at all. `next` follows it.
std::string head_of(std::uint64_t confirmed, std::string_view next = {}) {
  std::string head;
  for (const std::uint64_t number : {confirmed, next.size(), checksum(next)})
    head = numbered_key(head, number);
  return numbered_key(head, checksum(head));
}

// Nothing if it is missing or garbled.
std::optional<Contents> read_receipt(const fs::path& folder) {
  if (!fs::exists(folder / kFileName)) return std::nullopt;
  const std::string bytes = read_file(folder / kFileName);
  const auto number = [&](std::size_t index) {
    return trailing_number(bytes.substr(index * kNumberBytes, kNumberBytes));
  };
  if (bytes.size() < kHeadBytes || number(3) != checksum(bytes.substr(0, 3 * kNumberBytes)) ||
      number(1) > bytes.size() - kHeadBytes) {
    return std::nullopt;
  }
  Contents contents{number(0), bytes.substr(kHeadBytes, number(1))};
  if (checksum(contents.next) != number(2)) contents.next.clear();
  return contents;
}

// Writes that are missing from the middle leave an earlier seal standing.
rocksdb::Status read_seal(rocksdb::DB& database, std::uint64_t& seal) {
  const std::unique_ptr<rocksdb::Iterator> cursor(database.NewIterator({}));
  cursor->Seek(kSealPrefix);
  const bool sealed = cursor->Valid() && cursor->key().starts_with(kSealPrefix);
  seal = sealed ? trailing_number(cursor->key().ToStringView()) : 0;
  return cursor->status();
}

rocksdb::Status require_seal(rocksdb::DB& database, std::uint64_t confirmed) {
  std::uint64_t seal = 0;
  const rocksdb::Status status = read_seal(database, seal);
  return status.ok() && seal < confirmed
             ? rocksdb::Status::Corruption("confirmed writes are missing")
             : status;
}

rocksdb::Status require_no_receipt(rocksdb::DB& database) {
  std::string ignored;
  const rocksdb::Status status = database.Get({}, kHasReceiptKey, &ignored);
  if (status.IsNotFound()) return rocksdb::Status::OK();
  return status.ok() ? rocksdb::Status::Corruption("its receipt is missing or garbled") : status;
}

}  // namespace

rocksdb::Status Receipt::complete(rocksdb::DB& database) const try {
  const std::optional<Contents> receipt = read_receipt(folder_);
  if (!receipt || receipt->next.empty()) return rocksdb::Status::OK();
  std::uint64_t seal = 0;
  rocksdb::Status status = read_seal(database, seal);
  if (!status.ok() || seal != receipt->confirmed) return status;
  rocksdb::WriteBatch batch(receipt->next);
  return write_synced(database, batch);
} catch (const std::exception& error) {
  return rocksdb::Status::IOError(error.what());
}

rocksdb::Status Receipt::begin(std::uint64_t seal) try {
  File(folder_ / kFileName, O_WRONLY | O_CREAT).sync();
  File(folder_, O_RDONLY).sync();
  file_bytes_ = used_bytes_ = fs::file_size(folder_ / kFileName);
  replace(head_of(seal));
  return rocksdb::Status::OK();
} catch (const std::exception& error) {
  return rocksdb::Status::IOError(error.what());
}

rocksdb::Status Receipt::write(rocksdb::DB& database, rocksdb::WriteBatch& batch,
                               std::uint64_t seal) try {
  std::packaged_task<void()> task(
      [this, contents = head_of(seal - 1, batch.Data()) + batch.Data()]() mutable {
        replace(std::move(contents));
      });
  std::future<void> written = boost::asio::post(writer_, std::move(task));
  rocksdb::Status status = write_synced(database, batch);
  written.get();
  // Unsynced. It serves only to show damage that hits this write in both files.
  if (status.ok()) File(folder_ / kFileName, O_WRONLY).append(head_of(seal));
  return status;
} catch (const std::exception& error) {
  return rocksdb::Status::IOError(error.what());
}

void Receipt::replace(std::string contents) {
  // It grows beforehand, so one that is shorter than its head says has been cut.
  if (contents.size() > file_bytes_) {
    const std::size_t size = std::bit_ceil(std::max(contents.size(), kLeastFileBytes));
    File(folder_ / kFileName, O_WRONLY | O_APPEND | O_DSYNC)
        .append(std::string(size - file_bytes_, '\0'));
    file_bytes_ = size;
  }
  // The last write may name a student who is being erased.
  const std::size_t used_before = std::exchange(used_bytes_, contents.size());
  contents.resize(std::max(used_bytes_, used_before));
  File(folder_ / kFileName, O_WRONLY | O_DSYNC).append(contents);
}

rocksdb::Status examine(const fs::path& folder, Examination depth) try {
  const std::optional<Contents> receipt = read_receipt(folder);
  if ((!receipt || receipt->confirmed == 0) && !fs::exists(folder / "CURRENT"))
    return rocksdb::Status::OK();
  rocksdb::Options options = database_options();
  if (receipt) options.wal_recovery_mode = rocksdb::WALRecoveryMode::kPointInTimeRecovery;
  rocksdb::DB* opened = nullptr;
  rocksdb::Status status = rocksdb::DB::OpenForReadOnly(options, folder, &opened);
  const std::unique_ptr<rocksdb::DB> database(opened);
  if (!status.ok()) return status;
  status = receipt ? require_seal(*database, receipt->confirmed) : require_no_receipt(*database);
  return status.ok() && depth == Examination::kEveryBlock ? database->VerifyChecksum() : status;
} catch (const std::exception& error) {
  return rocksdb::Status::IOError(error.what());
}

}  // namespace convoy::store
