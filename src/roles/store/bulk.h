#pragma once

#include "protocol/positions/forgetting.h"
#include "roles/store/session.h"

// Positions in bulk, for backups, restores and moves between shards. Each of these tries until it
// succeeds, and carries on through changes of the layout. The session must know one.

namespace convoy::store {

// Reads ranges page by page, each from a quorum of serving replicas, so it sees every write that
// was acknowledged before it began. It leaves out what was erased by then.
struct Reading {
  std::vector<KeyRange> ranges;
  std::string activity;  // The session's, with the share that is done.
  // Takes packed entries, and calls `go_on` when it is ready for more.
  std::function<void(Time, const std::string& entries, const Session::Task& go_on)> take;
  // The day is the latest that any replica gave.
  std::function<void(Time, Day first_day_kept)> done;
};
void read_ranges(Time now, Session& session, Reading reading);

// It calls `done` later, and the entry lasts until then.
using EntryStep = std::function<void(Time, const Entry&, const Session::Task& done)>;
// Few steps are under way at once, which leaves the replicas free for players.
void for_each_entry(Time now, Session& session, std::string entries, EntryStep step,
                    Session::Task done);
// Writes them as they are, so a newer position is never displaced.
void write_entries(Time now, Session& session, std::string entries, Session::Task done);

}  // namespace convoy::store
