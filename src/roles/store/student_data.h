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
  void read(Time now);
  void take(Time now, const std::string& entries, const Session::Task& go_on);
  void act(Time now);
  std::string describe() const;
  void check_ledger(Time now);
  void erase(Time now);

  Session& session_;
  Action action_;
  StudentId student_;
  Options options_;
  std::set<StudentId> ids_;
  std::map<PositionKey, PositionRecord> records_;
  std::optional<WallTime> last_erasure_;
  std::optional<std::set<PositionKey>> erased_;  // Those with a position, once it has begun.
};

}  // namespace convoy::store
