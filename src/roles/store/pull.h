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

  std::size_t log_page_bytes() const { return 4 * page_bytes; }
};

Slot count_slots(const std::vector<KeyRange>& ranges);

// A callback to `method`, which does nothing once the object has been dropped.
auto while_alive(auto* object, auto method, auto... bound) {
  return [=, weak = object->weak_from_this()](const auto&... arguments) {
    if (const auto self = weak.lock()) std::invoke(method, *self, bound..., arguments...);
  };
}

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
  bool done() const { return count_slots(left_) == 0; }
  bool is_all_from(Incarnation peer) const { return sources_.size() == sources_.count(peer); }
  double share_done() const { return 1 - static_cast<double>(count_slots(left_)) / slots_; }

 private:
  void fetch(std::size_t piece, Time now, const std::optional<Page>& local);
  void apply(std::size_t piece, Time now, const pb::Reply* reply);
  void pass(std::size_t piece, const std::string& end, Time now,
            const std::optional<std::string>& merged);

  const Surroundings& surroundings_;
  Address peer_;
  std::vector<KeyRange> left_;                // Of each piece.
  std::vector<Time> next_try_{left_.size()};  // kNever while it is under way.
  Slot slots_ = count_slots(left_);
  std::set<Incarnation> sources_;
};

// Whether a reply to a fetch from `from` is a well-formed page that makes progress.
bool is_page(const pb::Reply& reply, const std::string& from);

}  // namespace convoy::store
