#pragma once

#include <map>
#include <set>

#include "roles/store/bulk.h"

namespace convoy::store {

// Exports or erases all that the store holds about one student, and ends the session.
class StudentData {
 public:
  enum class Action : std::uint8_t { kExport, kErase };

  struct Options {
    std::uint64_t epoch_now = 0;
    // If set, it fails with this rather than act on a student of whom the store knows nothing.
    std::string if_unknown;
    // Another stored id of the same person, which no edge uses any more.
    std::optional<StudentId> unused_id;
  };

  // It starts at the session's next poll. An export's message is its JSON.
  StudentData(Session& session, Action action, StudentId student, Options options);

 private:
  void read_afresh(Time now);
  void read(Time now);
  void act(Time now);
  void take(const std::string& entries);
  std::map<PositionKey, PositionRecord> remaining() const;
  std::string describe() const;
  void erase(Time now, std::set<StudentId>::const_iterator id);
  void copy_erasures(Time now, std::size_t erased);

  Session& session_;
  Action action_;
  StudentId student_;
  Options options_;
  std::set<StudentId> ids_;
  std::optional<BulkReader> reader_;
  std::optional<std::set<PositionKey>> erased_;  // Those with a position, once it has begun.
  std::map<std::string, Value> records_;         // With the student's erasure, if there is one.
  BulkWriter copier_{session_};
};

}  // namespace convoy::store
