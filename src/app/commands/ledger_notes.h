#pragma once

#include <filesystem>

#include "base/config/config.h"
#include "roles/store/ledger.h"

// Only something that outlives both a store and its ledger can show a copy of that ledger to be
// outdated. So etcd has a mark for each erasure and sign-out in each store. Each function throws
// std::runtime_error if it does not answer.

namespace convoy::store {

// Call it when the store's ledger has been written. False if it lacks something that was noted
// before. That stays noted, unless the operator has just given the earlier ledger up for lost.
bool note_ledger(const Config& config, const std::filesystem::path& path, std::uint64_t store,
                 bool replaces_lost = false);
// Throws if it lacks a line that was noted in that store or a later one, unless the present store
// is another, and has that erasure or sign-out itself. It also throws if that store has no note.
void require_current_ledger(const Config& config, const Ledger& ledger, std::uint64_t backed_up);
// Whether it lacks a line that was noted in the latest store.
bool lacks_what_is_noted(const Config& config, const Ledger& ledger);

}  // namespace convoy::store
