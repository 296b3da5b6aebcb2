#pragma once

#include "roles/store/ledger.h"

namespace convoy::store {

// What must be known of a whole backup before any of it is written.
struct BackupSummary : Findings {
  // Takes checked, packed entries.
  void add(std::string_view entries);

  std::optional<std::uint64_t> store;  // Its source's identity, if it says.
  WallTime began = 0;
  std::optional<std::size_t> ledger_lines;  // When it began, if it says.
  // The plain ids may be two platforms'. If the store parts those, they go to this one.
  std::optional<IssuerId> preferred_issuer;
  Forgetting forgetting;
};

// Writes a backup's positions into a store of any layout, beside those that are there.
// docs/backups.md gives the rules. `next` gives checked, packed entries, or nothing at the end. It
// refuses a ledger that does not cover the backup unless `without_ledger` is set.
Session::Command restore(Session& session, Ledger& ledger, BackupSummary backup,
                         std::function<std::optional<std::string>()> next, std::uint32_t seed,
                         bool without_ledger);

}  // namespace convoy::store
