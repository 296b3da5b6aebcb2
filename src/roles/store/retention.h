#pragma once

#include <functional>

#include "protocol/positions/disk.h"
#include "roles/store/layout.h"
#include "roles/store/store.pb.h"

namespace convoy::store {

struct RetentionSettings {
  Day days = 0;                                        // 0 keeps positions for ever.
  std::function<Day()> today = [] { return Day{0}; };  // With 0, records are given no day.
};

// Agrees with the shard's other replicas which days have expired, and tells the disk. A day expires
// only when all of them want it to, so one wrong clock or config deletes nothing. It is kept again
// once all of them want that.
class Retention {
 public:
  Retention(Disk& disk, RetentionSettings settings) : disk_(disk), settings_(std::move(settings)) {}

  // Until then its changes are not for a peer, which could merge an expired record over a new one.
  bool knows_what_has_expired() const;
  void tell(pb::Reply& reply, Day stored) const;
  // For a new seat, whose shard may have another period by now.
  void forget_agreement();
  // Call it before merging anything that the peer has sent. It returns the first day kept, which is
  // `stored` until a quorum of peers is heard. Keep that on disk, or one slow clock could lower it
  // when all restart. It counts only as far as two disks have it, since one may be old.
  Day hear(Time now, const Shard& shard, std::size_t own_seat, std::size_t peer_seat,
           const pb::Reply& reply, Day stored);
  // Gives today's date to each of these entries that is a write and has none.
  std::string stamp(Time now, const std::vector<Entry>& entries) const;

 private:
  struct Peer {
    Day wanted = 0;    // The first day that it would keep.
    Day in_force = 0;  // The first that it does keep.
    Day today = 0;     // 0 if it does not say.
    Day stored = 0;
    Time heard;
  };

  Day wanted() const;
  // By its own clock, unless that is ahead of all its peers'.
  Day today(Time now) const;

  Disk& disk_;
  RetentionSettings settings_;
  std::vector<std::optional<Peer>> peers_;  // Empty until one is heard.
  bool has_heard_enough_ = false;
  Expiry expiry_;
};

}  // namespace convoy::store
