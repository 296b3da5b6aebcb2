#pragma once

#include "roles/store/bulk.h"

namespace convoy::store {

// A backup's last entry. Its ticket's viewing is the identity of the store that gave it.
inline const PositionKey kSourceOfBackup{
    "\x1f"
    "store",
    kNoLecture};

// Hands over every position that was acknowledged before it began, and ends the session.
class Backup {
 public:
  // `keep` takes packed entries. It starts at the session's next poll.
  Backup(Session& session, std::function<void(const std::string&)> keep);

 private:
  void read(Time now);

  Session& session_;
  std::function<void(const std::string&)> keep_;
  BulkReader reader_;
  std::uint64_t positions_ = 0;
};

}  // namespace convoy::store
