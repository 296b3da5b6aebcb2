#pragma once

#include <map>
#include <vector>

#include "base/core/network.h"
#include "protocol/positions/position_store.h"
#include "roles/store/caller.h"
#include "roles/store/quorum.h"
#include "roles/store/reach.h"
#include "roles/store/store_choice.h"

namespace convoy::store {

struct ClientStats {
  std::uint64_t reads = 0;   // Answered by a quorum.
  std::uint64_t writes = 0;  // Acknowledged by a quorum.
  std::uint64_t failures = 0;
  std::uint64_t batches = 0;
  std::uint64_t pending = 0;
};

// Asks all the replicas of a key and goes on with the first quorum, so one that is dead, frozen or
// slow costs no time. Operations leave in batches when it is polled: add it to the loop after the
// actors that call it.
class StoreClient final : public PositionStore, public Actor {
 public:
  // An operation past this many fails at the next poll, as does one whose student id is longer
  // than kMaxStudentBytes.
  static constexpr std::size_t kMaxPending = 200'000;

  // A trickle of writes leaves at most this often, since a message costs far more than a write in
  // it. A write after a pause, a read or a burst leaves at once.
  static constexpr Duration kGatherTime = 10ms;
  // Routine writes leave at a tick of the store's clock, so that several edges' share a sync, and
  // then rest. If all edges took the same tick, a read could wait behind all their writes.
  static constexpr Duration kRoutineTick = 50ms;
  static constexpr Duration kRoutineRest = 220ms;

  // The layout is learnt from the seeds, so one live replica among them is enough. Once it has
  // found a quorum it keeps to that store, unless every shard's members answer for another.
  StoreClient(Network& network, std::vector<Address> seeds);

  void submit(Time now, Request request, Callback done) override;
  void hurry() override { gathered_until_ = gathered_.empty() ? kNever : Time{}; }
  Time poll(Time now) override;

  // For a shard that is out of reach, it tries the nodes that `relays` names. Each runs a Relay.
  void use_relays(std::function<std::vector<Address>()> relays) { relays_ = std::move(relays); }

  // A bit for each shard that it can save to with no relay.
  std::uint64_t shards_reached(Time now) const;
  // It could save to every shard in that way at that time or later.
  std::optional<Time> last_reached() const;
  // The time as an epoch: the median of `own` and the clocks of the key's two fastest replicas, so
  // that no one wrong clock counts. It is `own` until two have told theirs.
  std::uint64_t agreed_epoch(Time now, const PositionKey& key, std::uint64_t own) const;
  // The same, but 0 until they have.
  std::uint64_t known_epoch(Time now, const PositionKey& key, std::uint64_t own) const;
  // Takes that store, unless it has found a quorum of another.
  void keep_to(const Layout& layout);
  const Layout& layout() const { return layout_; }
  const ClientStats& stats() const { return stats_; }

 private:
  struct Operation {
    std::string key;
    Value value = kAbsent;
    Time deadline;
    Callback done;  // Empty once called.
    bool is_read = false;
    bool shares_sync = false;
    bool unsent = false;
    // `value` is the answer, and needs only to reach a quorum.
    bool writing_back = false;
    Time intact_since = Time::min();
  };
  struct ShardVotes {
    std::size_t shard = 0;
    Votes votes;
    Seats waiting;
  };
  // One attempt, under one layout, at operations that share a route.
  struct Batch {
    std::vector<Operation> operations;
    Caller::Message message;
    std::vector<ShardVotes> shards;
    Time deadline = kNever;  // The earliest of its operations'.
    Time started{};
    Time rests_until{};  // Set while it waits after a busy replica's refusal.
  };

  Time deadline_of(Time now, const Request& request) const;
  Time tick_after(Time time) const;
  void enqueue(Time now, Operation operation, Time deadline);
  void end_gathering(Time now, Route route);
  void choose_store(Time now);
  void adopt(const Layout& layout);
  void greet(Time now);
  void try_detours(Time now);
  void send_queued(Time now);
  void start_batch(Time now, Route route, std::vector<Operation> operations);
  void ask(Time now, Batch& batch);
  void count_reply(Time now, std::uint64_t id, Seat seat, const pb::Reply* reply);
  bool reaches(Time now, std::size_t shard) const;
  void insist(Time now, const Batch& batch);
  void wake_one(Time now, std::size_t shard);
  void conclude(Time now, Batch& batch, const std::vector<const Vote*>& quorum);
  void review(Time now);
  // Fails those whose time is up. Returns the earliest other deadline.
  Time expire(Time now, std::vector<Operation>& operations);
  void finish(Time now, Operation& operation, bool quorum);

  Network& network_;
  std::vector<Address> seeds_;
  std::function<std::vector<Address>()> relays_;
  Layout layout_;
  Caller caller_;
  Reach reach_{caller_, layout_};
  StoreChoice choice_{caller_};
  bool bound_ = false;  // To the store of `layout_`.
  std::size_t shards_left_ = 0;
  std::map<Route, std::vector<Operation>> gathered_;
  Time gathered_until_ = kNever;
  Time routine_rests_until_{};
  std::vector<Operation> queued_;
  std::vector<Operation> failed_;
  std::map<std::uint64_t, Batch> batches_;
  std::array<Restarts, kMaxShards> restarts_;
  Time next_send_{};
  Time next_review_{};
  Time next_retry_{};
  Time next_greeting_{};
  Time last_without_layout_{};  // An outage that it started in counts from this greeting.
  ClientStats stats_;
};

}  // namespace convoy::store
