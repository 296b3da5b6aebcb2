#pragma once

#include <functional>

#include "base/core/paced_clock.h"
#include "protocol/positions/disk.h"
#include "roles/store/layout.h"
#include "roles/store/store.pb.h"

namespace convoy::store {

struct RetentionSettings {
  struct Clocks {
    Time monotonic{};
    Duration wall{};  // Since 1970. With 0, records are given no day.
  };
  Day days = 0;  // 0 keeps positions for ever.
  std::function<Clocks()> clocks = [] { return Clocks(); };
};

// Agrees with the shard's other replicas which days have expired, and tells the disk. A day expires
// only when all of them want it to, so one wrong config deletes nothing. They may share one clock,
// so most of them must also have seen the time pass. A day is kept again once all of them want
// that.
class Retention {
 public:
  Retention(Disk& disk, RetentionSettings settings, const pb::PassedTime& stored);

  // All else goes by the last reading, so nothing is dated by one that the paced clock has missed.
  void read_clocks();
  // What the disk should hold in place of `stored`, if that is outdated.
  std::optional<pb::PassedTime> time_to_store(const pb::PassedTime& stored) const;

  // Until then its changes are not for a peer, which could merge an expired record over a new one.
  bool knows_what_has_expired() const;
  void tell(pb::Reply& reply, Day stored) const;
  // Of some replicas' paced clocks. 0 if none has one.
  struct Days {
    Day lowest = 0;  // It deletes by no later one.
    Day latest = 0;  // It dates no write earlier, which they might take for expired.
    void add(Day proven, Day latest_proven);
  };
  // A new disk takes its paced clock from its peers. If they are all new too, it waits for that of
  // the store's other shards, which is nothing while it is not known.
  bool has_new_clock() const { return !vouched_; }
  void hear_other_shards(std::optional<Days> days) { other_shards_ = days; }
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
    Day proven = 0;  // Today, by its paced clock. 0 if it does not say.
    Day latest_proven = 0;
    Time heard;
  };

  void take_peers_time();
  Day wanted() const;
  Day first_day_kept_on(Day day) const;
  // The latest that a majority has reached, of itself and the peers that it has heard.
  Day reached_by_most(Day own, Day Peer::*theirs) const;
  // By its own clock, unless that is ahead of all its peers', or behind most.
  Day today(Time now) const;

  Disk& disk_;
  RetentionSettings settings_;
  PacedClock paced_;
  bool vouched_;  // A new disk's paced clock is only a guess until it has heard its peers'.
  std::optional<Days> other_shards_;
  Day today_ = 0;
  Day proven_ = 0;
  // When the clock goes back this stays, for one period. No write is dated before it.
  Day latest_proven_;
  Day days_behind_;
  std::vector<std::optional<Peer>> peers_;  // Empty until one is heard.
  bool has_heard_enough_ = false;
  Expiry expiry_;
};

}  // namespace convoy::store
