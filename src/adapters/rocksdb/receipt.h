#pragma once

#include <rocksdb/status.h>

#include <cstdint>
#include <filesystem>

// RocksDB keeps no record of how far its live log was synced. So a log that has lost confirmed
// writes looks like one whose last write a power cut tore. The receipt tells them apart: it is a
// file of its own with the seal of the last write that may have been confirmed.

namespace convoy::store {

// Call it when that write is synced, and before anybody is told. It returns once it is durable.
rocksdb::Status write_receipt(const std::filesystem::path& folder, std::uint64_t seal);
// The same for a database that has just been opened, which may have no receipt yet.
rocksdb::Status begin_receipts(const std::filesystem::path& folder, std::uint64_t seal);

enum class Examination : std::uint8_t { kSeal, kEveryBlock };

// Gives damage unless the closed database holds every write up to its receipt. It changes no file,
// so that a salvage still finds what lies beyond a bad record.
rocksdb::Status examine(const std::filesystem::path& folder, Examination depth);

}  // namespace convoy::store
