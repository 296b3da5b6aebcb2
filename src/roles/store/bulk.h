#pragma once

#include <deque>
#include <functional>

#include "protocol/positions/forgetting.h"
#include "roles/store/session.h"

// Positions in bulk, for backups, restores and moves between shards.

namespace convoy::store {

// Reads ranges page by page, each from a quorum of serving replicas, so it sees every write that
// was acknowledged before it began. It leaves out what was erased by then, and carries on through
// changes of the layout.
class BulkReader {
 public:
  // Packed entries, or nothing after the last page.
  using OnPage = std::function<void(Time, std::optional<std::string>)>;

  BulkReader(Session& session, const std::vector<KeyRange>& ranges);

  // Tries until it succeeds. Requires that the session knows a layout.
  void next(Time now, OnPage done);
  int percent_done() const;
  // The latest that any replica has given.
  Day first_day_kept() const { return first_day_kept_; }

 private:
  struct Attempt;

  void hand_over(Time now, const OnPage& done);
  void count_reply(Time now, Attempt& attempt, std::size_t seat, const pb::Reply* reply);

  Session& session_;
  std::deque<KeyRange> ranges_;
  Slot slots_;
  Day first_day_kept_ = 0;
  // A page waits until its last slot is read, with that slot's erasures.
  std::deque<Page> held_;
  Forgetting forgetting_;
};

// Takes each entry through a step. Few are under way at once, which leaves the replicas free for
// players.
class BulkWriter {
 public:
  // Called later, with false if the entry must be tried again.
  using StepDone = std::function<void(Time, bool succeeded)>;
  using Step = std::function<void(Time, const Entry&, const StepDone&)>;

  // Its step writes the entry as it is, so a newer position is never displaced.
  explicit BulkWriter(Session& session);
  BulkWriter(Session& session, Step step) : session_(session), step_(std::move(step)) {}

  // Tries until all have succeeded.
  void write(Time now, std::string entries, Session::Task done);
  std::uint64_t written() const { return written_; }

 private:
  void send_more(Time now);

  Session& session_;
  Step step_;
  std::string packed_;
  std::deque<Entry> unsent_;
  std::size_t under_way_ = 0;
  std::uint64_t written_ = 0;
  Session::Task done_;
};

}  // namespace convoy::store
