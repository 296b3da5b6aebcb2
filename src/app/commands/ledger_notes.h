#pragma once

#include <filesystem>

#include "base/config/config.h"
#include "roles/store/ledger.h"

// Only something that outlives both a store and its ledger can show a copy of that ledger to be
// outdated. So etcd has a mark for each erasure and sign-out in each store. Each function throws
// std::runtime_error if it does not answer.

namespace convoy::store {

// What a command has done with the ledger, beside writing to it.
enum class LedgerState : std::uint8_t {
  kUnchecked,
  kHasWhatStoreHas,
  kReplacesLost,  // That too, and the operator has given the earlier one up.
};

// Call it when the store's ledger has been written. False if it lacks something that was noted
// before, which stays noted. A store's first note is of a ledger that has all that the store has.
bool note_ledger(const Config& config, const std::filesystem::path& path, std::uint64_t store,
                 LedgerState state);
// The same for `erase` and `sign-out`, which fail if it is outdated.
void note_current_ledger(const Config& config, const std::filesystem::path& path,
                         std::uint64_t store, LedgerState state = LedgerState::kUnchecked);
// Throws if it lacks a line that was noted in that store or a later one, unless the present store
// is another, and has that erasure or sign-out itself. It also throws if that store has no note.
void require_current_ledger(const Config& config, const std::filesystem::path& path,
                            std::uint64_t backed_up);
// Throws unless etcd's notes and the present store show that it has every erasure since that time.
void require_erasures_since(const Config& config, const std::filesystem::path& path, WallTime time);

}  // namespace convoy::store
