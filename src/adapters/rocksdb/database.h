#pragma once

#include <rocksdb/db.h>

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "protocol/positions/entry.h"

// How a replica's RocksDB is set up, and what it holds beside the positions (docs/store.md).

namespace convoy::store {

// These sort after every position.
inline constexpr std::string_view kFormatKey = "\xff/format";
inline constexpr std::string_view kStateKey = "\xff/state";
inline constexpr std::string_view kIdentityKey = "\xff/identity";
// Each write adds a key with its number and deletes the previous write's. So there are two of them
// if RocksDB has passed over a stretch of its write-ahead log, as it does with one that is zeroed.
// Its value is the head of the log of changes.
inline constexpr std::string_view kSealPrefix = "\xff/seal/";
// Present once the folder must have a receipt (receipt.h).
inline constexpr std::string_view kHasReceiptKey = "\xff/receipt";
// Each erasure is also under this prefix, so that opening need not look in every slot.
inline constexpr std::string_view kErasurePrefix = "\xff/erased/";
// Present while deleted students' bytes may still be in the files.
inline constexpr std::string_view kPurgeKey = "\xff/purge";

inline constexpr std::string_view kFormat = "convoy-positions-5";
bool is_known_format(std::string_view format);
rocksdb::Status unknown_format(std::string_view format);

// `prefix` and a number, so that keys sort as their numbers do.
std::string numbered_key(std::string_view prefix, std::uint64_t number);
// The number with which `bytes` ends, or 0 if it is too short for one.
std::uint64_t trailing_number(std::string_view bytes);

// Never 0.
std::uint64_t random_name();

rocksdb::Options database_options();
// It drops for good whatever follows a bad record of the log, so `examine` the folder first.
rocksdb::Status open_database(const std::filesystem::path& folder,
                              std::unique_ptr<rocksdb::DB>& database);
rocksdb::Status write_synced(rocksdb::DB& database, rocksdb::WriteBatch& batch);

// EIO: a bad sector, or else a device that is away for a moment.
bool is_device_error(const rocksdb::Status& status);
// Whether it takes a new file in that folder, and gives it back.
bool device_works(const std::filesystem::path& folder);
// Whether a read shows the files to be at fault. A full disk is no damage.
bool is_damage(const rocksdb::Status& status);

}  // namespace convoy::store
