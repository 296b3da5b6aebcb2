#pragma once

#include <map>
#include <set>

#include "roles/store/bulk.h"

// An erasure must outlive its shard's disks, or a restore would bring the student back. So the
// other shards keep copies of it, which erase nothing.

namespace convoy::store {

// A key in each shard but its own.
std::vector<PositionKey> copies_of(const PositionKey& erasure, const Layout& layout);
// Their value. An erasure's epoch is above the student's tickets, and so can be far ahead of the
// time. A copy's sequence is a time at which the store held the erasure, as an epoch.
PositionRecord as_copy(PositionRecord erasure, std::uint64_t held_at);
// A moment that is no later than the erasure, as an epoch.
std::uint64_t held_after(const PositionRecord& erasure);
bool is_erasure_copy(std::string_view key);

// Finds the erasures that a store made and has lost, from their copies and a backup of its own.
class LostErasures {
 public:
  // By erasure_key().student.
  using Erasures = std::map<StudentId, PositionRecord>;

  struct Findings {
    std::string to_write;  // Packed erasures and copies, as they were.
    // To be written as restored ones, which rank among a backup's records and delete no live save.
    Erasures to_restore;
    // Their erasures would delete a place that may have been saved since.
    std::set<StudentId> students_in_doubt;
  };
  using Done = std::function<void(Time, Findings)>;

  // `backup_began` is an epoch, or 0 if it is unknown. Requires that the session knows a layout.
  LostErasures(Session& session, const Erasures& backed_up, std::uint64_t backup_began);
  void find(Time now, Done done);

 private:
  struct Known {
    PositionRecord erasure = ticket_alone({});
    std::uint64_t lost_after = 0;  // An epoch.
  };

  void read(Time now, const std::function<void(const Entry&)>& take, const Session::Task& done);
  void note(const StudentId& hash, PositionRecord erasure, std::uint64_t lost_after);
  bool lacks(const PositionKey& key, const PositionRecord& erasure) const;
  bool ranks_among_backups(const PositionRecord& erasure) const;
  void check_places(Time now);
  void check_place(const Entry& entry);
  void finish(Time now);

  Session& session_;
  std::uint64_t backup_began_;
  std::optional<BulkReader> reader_;
  std::map<StudentId, Known> known_;
  Erasures stored_;  // With the copies.
  Findings findings_;
  Done done_;
};

}  // namespace convoy::store
