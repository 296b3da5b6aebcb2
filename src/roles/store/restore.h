#pragma once

#include <stdexcept>

#include "roles/store/ledger.h"

namespace convoy::store {

// What must be known of a whole backup before any of it is written.
struct BackupSummary : Findings {
  // Takes checked, packed entries.
  void add(std::string_view entries);

  Erasures in_ledger;  // Set it first. It keeps the records of these students.
  std::map<PositionKey, PositionRecord> records_of_erased;
  Erasures generations;                // Of its own erasures.
  std::optional<std::uint64_t> store;  // Its source's identity, if it says.
  WallTime began = 0;
  std::optional<std::size_t> ledger_lines;  // When it began, if it says.
  // The plain ids may be two platforms'. If the store parts those, they go to this one.
  std::optional<IssuerId> preferred_issuer;
  Forgetting forgetting;
};

// The operator's word, where nothing else can tell.
struct RestoreConsent {
  bool without_ledger = false;  // The ledger need not cover the backup.
  bool trust_clocks = false;    // Times may say whether a save came before an erasure.
};

// All the rest is restored. It says what is in doubt.
struct OnlyClocksCanTell : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Writes a backup's positions into a store of any layout, beside those that are there.
// docs/backups.md gives the rules. `next` gives checked, packed entries, or nothing at the end.
// Where only times could decide about an erasure, or expire the whole backup, it throws
// OnlyClocksCanTell.
Session::Command restore(Session& session, Ledger& ledger, BackupSummary backup,
                         std::function<std::optional<std::string>()> next, RestoreConsent consent);

}  // namespace convoy::store
