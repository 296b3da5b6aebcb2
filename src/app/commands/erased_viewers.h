#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <set>

// The ledger's hashes cannot be turned into the names by which the library knows students. So those
// are noted in a file beside it (docs/backups.md). Each function throws std::runtime_error.

namespace convoy {

// When each name was last erased, in seconds since 1970.
using ErasedViewers = std::map<std::uint64_t, std::int64_t>;

std::filesystem::path erased_viewers_path(const std::filesystem::path& ledger);
// Returns once it is durable.
void note_erased_viewers(const std::filesystem::path& ledger, const std::set<std::uint64_t>& names,
                         std::int64_t time);
// Empty if there is no such file.
ErasedViewers read_erased_viewers(const std::filesystem::path& ledger);

}  // namespace convoy
