#pragma once

#include <set>
#include <vector>

#include "protocol/positions/disk.h"
#include "roles/store/caller.h"
#include "roles/store/quorum.h"
#include "roles/store/replica_stats.h"

namespace convoy::store {

struct PullSettings {
  // Of the local disk. The peer may answer with twice as much.
  std::size_t page_bytes = 256 << 10;
  std::size_t entries_per_bucket = 8;

  std::size_t log_page_bytes() const { return 4 * page_bytes; }
};

Slot count_slots(const std::vector<KeyRange>& ranges);

// Raises the local disk to at least what one peer held when this began. It compares the contents
// themselves, so it assumes nothing about the history of either disk.
class Pull {
 public:
  struct Surroundings {
    Caller& caller;
    Disk& disk;
    PullSettings settings;
    std::function<void(Time)> on_disk_error;
    ReplicaStats& stats;
    // Each answer of a peer to a follower, before any of it is merged.
    std::function<void(Time, std::size_t seat, const pb::Reply&)> on_answer;
  };

  // Dropping it ends it.
  Pull(Time now, const Surroundings& surroundings, Address peer,
       const std::vector<KeyRange>& ranges);

  bool done() const { return count_slots(left_) == 0; }
  bool is_all_from(Incarnation peer) const { return sources_.size() == sources_.count(peer); }
  double share_done() const { return 1 - static_cast<double>(count_slots(left_)) / slots_; }

 private:
  Task<> pull_pieces(Time now);

  const Surroundings& surroundings_;
  Address peer_;
  std::vector<KeyRange> left_;  // Of each piece.
  std::size_t pieces_begun_ = 0;
  Slot slots_ = count_slots(left_);
  std::set<Incarnation> sources_;
  std::array<Task<>, 2> pulling_;  // One piece is scanned here while another is at the peer.
};

// Whether a reply to a fetch from `from` is a well-formed page that makes progress.
bool is_page(const pb::Reply& reply, const std::string& from);

}  // namespace convoy::store
