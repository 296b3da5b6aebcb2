#pragma once

#include <map>

#include "protocol/positions/forgetting.h"
#include "roles/store/bulk.h"
#include "roles/store/erasure_copies.h"
#include "roles/store/first_issuer.h"

namespace convoy::store {

// What must be known of a whole backup before any of it is written.
struct BackupSummary {
  // Takes checked, packed entries.
  void add(std::string_view entries);

  std::optional<std::uint64_t> store;  // Its source's identity, if it says.
  std::uint64_t began = 0;             // As an epoch, if it says.
  std::optional<FirstIssuer> first_issuer;
  Forgetting forgetting;
  // The plain ids may be two platforms'. If the store parts those, they go to this one.
  std::optional<IssuerId> preferred_issuer;
  LostErasures::Erasures erasures;
};

// Writes a backup's positions into a store of any layout, keeping any that are newer, and ends the
// session. docs/positions.md, "Backup and restore", gives the rules.
class Restore {
 public:
  // `next` gives checked, packed entries, or nothing at the end. It starts at the session's next
  // poll.
  Restore(Session& session, BackupSummary summary,
          std::function<std::optional<std::string>()> next);

 private:
  // Calls back with whether the entry is dealt with.
  using Done = BulkWriter::StepDone;

  void begin(Time now);
  void choose_names(FirstIssuer source, const FirstIssuer& own);
  void mend_erasures(Time now);
  void write_page(Time now);
  void restore(Time now, const Entry& entry, const Done& done);
  // `stored` is the store's latest answer.
  void mend(Time now, const Entry& entry, const PositionKey& key, const PositionRecord& backed_up,
            const PositionStore::Result& stored, const PositionStore::Callback& finish,
            bool ticket_written = false);
  bool is_own_backup() const;
  // What to write for a record of the backup, if the store lacks it.
  std::optional<PositionRecord> to_write(std::string_view key, const PositionRecord& backed_up,
                                         const PositionRecord& stored) const;
  bool shows_a_step_back(const PositionRecord& backed_up, const PositionRecord& stored) const;
  void count(const PositionRecord& backed_up, const PositionRecord& stored);
  std::string report() const;

  Session& session_;
  BackupSummary backup_;
  std::function<std::optional<std::string>()> next_;
  std::optional<LostErasures> lost_erasures_;
  BulkWriter erasure_writer_{session_};
  BulkWriter writer_;
  std::set<StudentId> not_erased_;
  // Empty unless the store and the backup give the plain ids to different issuers.
  std::function<StudentId(const StudentId&)> rename_;
  std::uint64_t restored_ = 0;
  std::uint64_t outranked_ = 0;
  std::uint64_t in_doubt_ = 0;
  std::uint64_t erased_ = 0;
  std::uint64_t expired_ = 0;
  std::uint64_t erasures_left_out_ = 0;
};

}  // namespace convoy::store
