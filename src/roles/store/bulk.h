#pragma once

#include "protocol/positions/forgetting.h"
#include "roles/store/session.h"

// Positions in bulk, for backups, restores and moves between shards. Each of these tries until it
// succeeds, and carries on through changes of the layout. The session must know one.

namespace convoy::store {

// Gives `take` the ranges page by page, each from a quorum of serving replicas, so it sees every
// write that was acknowledged before it began. It leaves out what was erased by then. The session
// shows `activity` with the share that is done. Returns the latest first day kept that any replica
// gave.
Task<Day> read_ranges(Session& session, std::vector<KeyRange> ranges, std::string activity,
                      std::function<Task<>(const std::string& entries)> take);

// Few steps are under way at once, which leaves the replicas free for players.
Task<> for_each_entry(Session& session, std::string packed,
                      std::function<Task<>(const Entry&)> step);
// These write them as they are, so a newer position is never displaced.
Task<> write_entry(Session& session, const Entry& entry);
Task<> write_entries(Session& session, std::string packed);

}  // namespace convoy::store
