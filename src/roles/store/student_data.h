#pragma once

#include "roles/store/ledger.h"

namespace convoy::store {

// Whom a command is about.
struct Student {
  StudentId stored_id;
  Naming naming;
  // If set, it fails with this rather than act on a student of whom the store knows nothing.
  std::string if_unknown;
  // Another stored id of the same person, which no edge uses any more.
  std::optional<StudentId> unused_id;
};

// All that the store holds about the student, as JSON. `name` is theirs among the sign-outs.
Session::Command export_student(Session& session, Student student, std::uint64_t name);
// A `new_ledger` takes the place of the store's, which is lost.
Session::Command erase_student(Session& session, Student student, Ledger& ledger, bool new_ledger);

}  // namespace convoy::store
