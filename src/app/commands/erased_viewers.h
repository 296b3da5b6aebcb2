#pragma once

#include <cstdint>
#include <filesystem>
#include <map>

#include "roles/store/ledger.h"

// The ledger's hashes cannot be turned into the names by which the library knows students. So those
// are noted in a file beside it (docs/backups.md). Each function throws std::runtime_error.

namespace convoy {

struct ErasedViewers {
  // Those of the ledger's erasures whose students may not be among `names`.
  store::Erasures lacking_of(const store::Ledger& ledger) const;

  // When each was last erased, in seconds since 1970.
  std::map<std::uint64_t, std::int64_t> names;
  // What the ledger got for them.
  store::Erasures erasures;
};

std::filesystem::path erased_viewers_path(const std::filesystem::path& ledger);
// Returns once it is durable.
void note_erased_viewers(const std::filesystem::path& ledger, const ErasedViewers& erased);
// Empty if there is no such file.
ErasedViewers read_erased_viewers(const std::filesystem::path& ledger);

}  // namespace convoy
