#pragma once

#include <boost/random/mersenne_twister.hpp>
#include <list>
#include <memory>

#include "base/core/network.h"
#include "protocol/positions/disk.h"
#include "roles/store/caller.h"
#include "roles/store/follower.h"
#include "roles/store/layout_vote.h"
#include "roles/store/replica_stats.h"
#include "roles/store/retention.h"
#include "roles/store/store_choice.h"

namespace convoy::store {

struct ReplicaSettings {
  Address self;
  // That of a store which the operator founds. Otherwise it only names nodes to ask.
  Layout first_layout;
  PullSettings pull;
  RetentionSettings retention;
  // How often a serving replica checks its files, and compares them with one peer's.
  Duration scrub_period = 1h;
  std::function<std::uint64_t()> clock = [] { return 0; };  // As an epoch.
  std::string zone;
};

// One store node. It cannot know that its disk is old, so after every start or disk error it takes
// a new incarnation, and votes only when it is level with enough other members of its shard.
class Replica final : public LinkHandler, public Actor {
 public:
  // `entropy` must differ at every start.
  Replica(Network& network, Disk& disk, ReplicaSettings settings, std::uint64_t entropy);

  ReplicaStats stats() const;
  // An empty disk may stand in for one that is missing, so these two need the operator's word: to
  // make a store, and to serve in a shard of which no disk has ever served.
  void allow_founding(Time until) { may_found_until_ = until; }
  void allow_empty_start(Time until) { may_start_empty_until_ = until; }

  Time poll(Time now) override;
  void on_message(Time now, LinkId link, Encoding encoding, std::string_view message) override;
  void on_close(Time /*now*/, LinkId /*link*/) override {}

 private:
  static constexpr Duration kSeekPeriod = 100ms;

  // A request that awaits its answer, with the circumstances of its arrival.
  struct Ticket {
    LinkId link = 0;
    std::uint64_t id = 0;
    std::uint64_t store = 0;
    std::uint64_t layout_number = 0;
    Incarnation incarnation = 0;
    bool serving = false;
  };

  // A request that waits for the disk to read.
  struct Scan {
    Ticket ticket;
    int rounds = 0;  // Of contact, so far.
  };
  using Scans = std::list<Scan>;

  // Answering: replica_requests.cpp.
  void refuse_version(Time now, LinkId link, std::uint32_t version);
  void merge(Time now, const Ticket& ticket, const std::string& entries, bool routine);
  void fetch(const Ticket& ticket, pb::Fetch request);
  void follow(const Ticket& ticket, const pb::Follow& request);
  bool takes_scans() const;
  // False if it has been refused meanwhile.
  bool end_scan(Scans::iterator scan);
  void refuse_hung_scans();
  void hear(const Ticket& ticket, const pb::Hello& hello);
  void vote(const Ticket& ticket, const pb::Request& request);
  void report_status(const Ticket& ticket);
  bool can_honour(const Ticket& ticket) const;
  pb::Reply reply_with_crash_vector() const;
  void answer(const Ticket& ticket, pb::Reply reply);

  // Its own life: replica.cpp.
  const Layout& layout() const { return keeper_.layout(); }
  std::shared_ptr<Follower> peer_at(std::size_t seat) const {
    return seat < peers_.size() ? peers_[seat] : nullptr;
  }
  Phase phase() const;
  Phase reported_phase() const;
  void keep_time();
  void on_saved(Time now, bool saved);
  void on_disk_error(Time now);
  void leave_seat();
  void take_seat(Time now);
  Task<> check_files(Time now);
  void check_address(Time now);
  void hear_peer(Time now, std::size_t index, const pb::Reply& reply);
  std::optional<Retention::Days> days_of_other_shards(Seat own) const;
  std::vector<KeyRange> ranges_to_compare(Seat own, std::size_t index) const;
  void save_cursors();
  void tidy_disk();
  void keep_in_touch(Time now);
  void look_for_members(Time now, Seat own);
  Task<> finish_vote(Time now);
  Time advance_peers(Time now, Seat own);
  void scrub(Time now, Seat own);
  std::vector<Address> unheard_newcomers(Seat own) const;
  void catch_up(Time now, Seat own);
  Seats peers_where(bool (Follower::*holds)() const) const;

  // Finding a store with a new disk, and leaving one: replica_joining.cpp.
  void hear_of(Time now, const Layout& layout);
  void hear_founding(Time now, const Ticket& ticket, std::uint64_t run);
  Task<> seek_layout(Time now);
  void join_store(Time now);
  Task<> empty_once_succeeded(Time now);

  // A disk of an earlier format: replica_format.cpp.
  bool has_raised_format() const;
  void raise_format();
  Task<> await_format(Time now);

  Network& network_;
  Disk& disk_;
  ReplicaSettings settings_;
  boost::random::mt19937_64 random_;
  ReplicaStats stats_;
  LayoutKeeper keeper_;
  Retention retention_;
  Caller caller_;
  Pull::Surroundings surroundings_;
  StoreChoice offers_{caller_};  // While its disk is new.
  LayoutVote vote_;

  // Set while it is a member with a working disk. A task that ends that cannot drop itself, so the
  // next poll leaves the seat.
  std::optional<Seat> seat_;
  Member member_;
  Incarnation incarnation_ = 0;
  std::vector<std::shared_ptr<Follower>> peers_;  // Null at its own seat.
  OwnChanges own_changes_;
  std::optional<Pull> scrub_;
  Task<> checking_;
  bool files_checked_ = false;  // Since it took the seat.
  bool caught_up_ = false;
  Time seated_at_{};
  Time first_hello_{};  // kNever while another process answers at its address.

  std::uint64_t layout_seen_ = 0;
  bool disk_failed_ = false;
  bool may_hold_positions_ = true;
  bool probing_disk_ = false;
  int chores_ = 0;
  int rounds_of_chores_ = 0;  // How many contact periods they have taken so far.
  int rounds_undecided_ = 0;
  Task<> voting_;
  Task<> awaiting_format_;
  bool raising_format_ = false;
  Time next_format_complaint_{};
  Slot next_sweep_ = 0;
  Task<> seeking_;  // A layout, or its successor.
  int rounds_all_new_ = 0;
  Time may_found_until_ = Time::min();
  Time may_start_empty_until_ = Time::min();
  std::uint64_t founding_run_ = 0;  // Of the command that last gave its word.
  std::uint64_t founded_by_ = 0;
  std::string hindrance_;
  std::size_t merging_bytes_ = 0;
  Scans scans_;  // Oldest first.
  Time next_contact_{};
  Time next_search_{};
  Time next_complaint_ = kNever;
  std::map<std::string, Time> next_refusal_logged_;  // By host.
  Time next_scrub_ = kNever;
};

}  // namespace convoy::store
