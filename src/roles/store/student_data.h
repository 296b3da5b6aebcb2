#pragma once

#include <map>
#include <set>

#include "roles/store/ledger.h"

namespace convoy::store {

// Exports or erases all that the store holds about one student, and ends the session.
class StudentData {
 public:
  enum class Action : std::uint8_t { kExport, kErase };

  struct Options {
    Naming naming;
    // If set, it fails with this rather than act on a student of whom the store knows nothing.
    std::string if_unknown;
    // Another stored id of the same person, which no edge uses any more.
    std::optional<StudentId> unused_id;
    Ledger* ledger = nullptr;  // An erasure needs one.
    bool new_ledger = false;   // It takes the place of the store's, which is lost.
    WallTime signed_out = 0;   // For an export, if the student ever was.
  };

  // It starts at the session's next poll. An export's message is its JSON.
  StudentData(Session& session, Action action, StudentId student, Options options);

 private:
  void check_ledger(Time now);
  void read_afresh(Time now);
  void read(Time now);
  void act(Time now);
  void take(const std::string& entries);
  std::map<PositionKey, PositionRecord> remaining() const;
  std::string describe() const;
  void erase(Time now, std::set<StudentId>::const_iterator id);

  Session& session_;
  Action action_;
  StudentId student_;
  Options options_;
  std::set<StudentId> ids_;
  std::optional<BulkReader> reader_;
  std::optional<std::set<PositionKey>> erased_;  // Those with a position, once it has begun.
  std::map<std::string, Value> records_;         // With the student's erasure, if there is one.
  std::optional<LedgerScan> scan_;
};

}  // namespace convoy::store
