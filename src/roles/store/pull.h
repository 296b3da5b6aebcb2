#pragma once

#include <memory>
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
  // Short enough that a round of a busy peer's changes holds up no save for long.
  Duration follow_period = 200ms;

  std::size_t log_page_bytes() const { return 4 * page_bytes; }
};

// Raises the local disk to at least what one peer held when this began. It compares the contents
// themselves, so it assumes nothing about the history of either disk.
class Pull : public std::enable_shared_from_this<Pull> {
 public:
  struct Surroundings {
    Caller& caller;
    Disk& disk;
    PullSettings settings;
    std::function<void(Time)> on_disk_error;
    ReplicaStats& stats;
    // Each answer of a peer to a follower, before any of it is merged.
    std::function<void(const pb::Reply&)> on_answer;
  };

  // Dropping it ends it.
  Pull(const Surroundings& surroundings, Address peer, const std::vector<KeyRange>& ranges);

  // Starts what can start, and retries what has failed.
  void advance(Time now);
  bool done() const { return slots_left() == 0; }
  bool is_all_from(Incarnation peer) const { return sources_.size() == sources_.count(peer); }
  double share_done() const { return 1 - static_cast<double>(slots_left()) / slots_; }

 private:
  struct Piece {
    KeyRange left;
    bool busy = false;
    Time next_try{};
  };

  Slot slots_left() const;
  void scan(std::size_t piece);
  void fetch(Time now, std::size_t piece, const Page& local);
  void apply(Time now, std::size_t piece, const pb::Reply* reply);
  void pass(Time now, std::size_t piece, std::string end);
  void postpone(Time now, std::size_t piece);

  const Surroundings& surroundings_;
  Address peer_;
  std::vector<Piece> pieces_;
  Slot slots_ = 0;
  std::set<Incarnation> sources_;
};

// Whether a reply to a fetch from `from` is a well-formed page that makes progress.
bool is_page(const pb::Reply& reply, const std::string& from);

}  // namespace convoy::store
