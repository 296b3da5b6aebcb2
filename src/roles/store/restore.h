#pragma once

#include "base/core/random.h"
#include "protocol/positions/revise.h"
#include "roles/store/ledger.h"

namespace convoy::store {

// What must be known of a whole backup before any of it is written.
struct BackupSummary : Findings {
  // Takes checked, packed entries.
  void add(std::string_view entries);

  std::optional<std::uint64_t> store;  // Its source's identity, if it says.
  WallTime began = 0;
  // The plain ids may be two platforms'. If the store parts those, they go to this one.
  std::optional<IssuerId> preferred_issuer;
  Forgetting forgetting;
};

// Writes a backup's positions into a store of any layout, beside those that are there, and ends the
// session. docs/backups.md gives the rules.
class Restore {
 public:
  // `next` gives checked, packed entries, or nothing at the end. It starts at the session's next
  // poll, and refuses a ledger that does not cover the backup unless `without_ledger` is set.
  Restore(Session& session, Ledger& ledger, BackupSummary summary,
          std::function<std::optional<std::string>()> next, std::uint32_t seed,
          bool without_ledger = false);

 private:
  using Done = Session::Task;

  void begin(Time now);
  void scan(Time now);
  void mend_erasures(Time now, const Scan& found);
  // What the store keeps of a record of its own, once it has the erasures.
  Places spared(const StudentId& student, const PositionRecord& stored) const;
  void spare(bool renew, Time now, const Entry& entry, const Done& done);
  void write_page(Time now);
  void restore(Time now, const Entry& entry, const Done& done);
  // Blanks the places that an erasure at that time covers. True if it leaves none.
  bool apply_erasure(PositionRecord& backed_up, WallTime erased) const;
  // `stored` is the store's latest answer.
  void join(const PositionKey& key, PositionRecord backed_up, const Done& done, bool written,
            Time now, const PositionStore::Result& stored);
  Places joined(const PositionRecord& stored, const PositionRecord& backed_up) const;
  void count(const PositionRecord& backed_up, const PositionRecord& stored);
  void revise_until_done(Time now, const Revising& task);
  std::string report() const;

  Session& session_;
  Ledger& ledger_;
  BackupSummary backup_;
  std::function<std::optional<std::string>()> next_;
  Random random_;
  Naming naming_;         // The store's.
  bool renames_ = false;  // The store and the backup give the plain ids to different issuers.
  FirstIssuer source_;    // If it renames.
  bool own_ = false;      // The backup is of this store.
  std::string erased_students_records_;
  Forgetting retention_;
  std::uint64_t restored_ = 0;
  std::uint64_t kept_below_ = 0;
  std::uint64_t outranked_ = 0;
  std::uint64_t erased_ = 0;
  std::uint64_t expired_ = 0;
};

}  // namespace convoy::store
