#pragma once

#include "roles/store/ledger.h"

namespace convoy::store {

// Hands over every position that was acknowledged before it began, and ends the session.
class Backup {
 public:
  // `keep` takes packed entries. It starts at the session's next poll.
  Backup(Session& session, Ledger& ledger, std::function<void(const std::string&)> keep);

 private:
  void finish(Time now, const Scan& found);

  Session& session_;
  Ledger& ledger_;
  std::function<void(const std::string&)> keep_;
  Time began_;
  std::uint64_t positions_ = 0;
};

}  // namespace convoy::store
