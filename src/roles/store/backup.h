#pragma once

#include "roles/store/bulk.h"

namespace convoy::store {

// A backup's last entry. Its ticket's viewing is the identity of the store that gave it, and its
// epoch the time at which the backup began.
inline const PositionKey kSourceOfBackup{
    "\x1f"
    "store",
    kNoLecture};

// Hands over every position that was acknowledged before it began, and ends the session.
class Backup {
 public:
  // `keep` takes packed entries, and `epoch_now` is by this machine's clock. It starts at the
  // session's next poll.
  Backup(Session& session, std::function<void(const std::string&)> keep,
         std::uint64_t epoch_now = 0);

 private:
  void read(Time now);

  Session& session_;
  std::function<void(const std::string&)> keep_;
  BulkReader reader_;
  std::uint64_t epoch_at_start_;
  Time began_;
  std::uint64_t positions_ = 0;
};

}  // namespace convoy::store
