#include "roles/store/store_client.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/core/invariant.h"
#include "roles/store/planted_bugs.h"
#include "roles/store/store.pb.h"

namespace convoy::store {
namespace {

constexpr std::size_t kMaxBatchOperations = 4096;
constexpr std::size_t kBurstOperations = 1024;
// Batches without a quorum are sent again this often to the replicas that failed or refused them.
constexpr Duration kRetryPeriod = 20ms;
// Operations whose deadlines are this close fail together, so that reviews come no oftener.
constexpr Duration kDeadlineGrain = 4ms;
constexpr Duration kLongWait = 100ms;
constexpr Duration kPatience = 2s;

// A replica stops itself before it gives an answer that fails this. Should one come all the same,
// it is no vote, and no reason to stop an edge.
bool answers(const std::vector<Value>& values, const auto& operations) {
  return std::ranges::equal(values, operations, [](const Value& value, const auto& operation) {
    return honours(value, operation.value);
  });
}

// An erased student's record has no day where the erasure is known, and gets one anywhere else.
bool agree(const Value& one, const Value& other) {
  return dated(one, day_of(other)) == dated(other, day_of(one));
}

}  // namespace

StoreClient::StoreClient(Network& network, std::vector<Address> seeds)
    : network_(network),
      seeds_(std::move(seeds)),
      caller_(
          network, layout_,
          [this](Time now, const Layout& layout) {
            choice_.hear(now, layout);
            if (layout_.known() && layout.supersedes(layout_)) adopt(layout);
          },
          kPatience) {}

void StoreClient::submit(Time now, Request request, Callback done) {
  Operation operation{.done = std::move(done), .is_read = !request.written};
  operation.unsent = ++stats_.pending > kMaxPending;
  if (operation.unsent || request.key.student.size() > kMaxStudentBytes) {
    return failed_.push_back(std::move(operation));
  }
  operation.key = encode_key(request.key);
  if (request.written) operation.value = encode_value(*request.written);
  operation.shares_sync = request.urgency <= Urgency::kSoon;
  const Route route = layout_.route(slot_of(operation.key));
  if (request.urgency != Urgency::kRoutine) {
    enqueue(now, std::move(operation), deadline_of(now, request));
    if (request.written) end_gathering(now, route);  // They can share its sync.
    return;
  }
  if (gathered_.empty()) gathered_until_ = tick_after(std::max(now, routine_rests_until_));
  gathered_[route].push_back(std::move(operation));
}

void StoreClient::end_gathering(Time now, Route route) {
  const auto gathered = gathered_.extract(route);
  if (!gathered) return;
  for (Operation& each : gathered.mapped()) enqueue(now, std::move(each), now + kWriteDeadline);
  if (!gathered_.empty()) return;
  gathered_until_ = kNever;
  routine_rests_until_ = now + kRoutineRest;
}

Time StoreClient::tick_after(Time time) const {
  const std::uint64_t clock = agreed_epoch(time, {}, time.time_since_epoch() / 1us);
  return time + kRoutineTick - static_cast<int>(clock % (kRoutineTick / 1us)) * 1us;
}

// The wait for a quorum counts from the first greeting that found none, so a victim does not sit
// out at each edge an outage that the edge knows of. A shard that is back gets as long as a read.
Time StoreClient::deadline_of(Time now, const Request& request) const {
  const Time latest = request.read_by.value_or(now + kWriteDeadline);
  if (request.urgency != Urgency::kVictim || !layout_.known()) return latest;
  const std::size_t shard = layout_.route(slot_of(encode_key(request.key))).source;
  const Time reached = std::max(reach_.completed(shard), last_without_layout_);
  const Duration missed_for = network_.read_until(now) - (reached + Reach::kRollPeriod);
  return std::clamp(latest - missed_for, now + promise::kLongestAnswer, latest);
}

void StoreClient::enqueue(Time now, Operation operation, Time deadline) {
  operation.deadline = deadline;
  next_review_ = std::min(next_review_, std::max(deadline, now));
  if (operation.is_read || queued_.size() >= kBurstOperations) next_send_ = {};
  queued_.push_back(std::move(operation));
}

Time StoreClient::poll(Time now) {
  const std::uint64_t failures = stats_.failures;
  caller_.poll(now);
  if (!layout_.known() || now >= next_greeting_) choose_store(now);
  if (now >= next_greeting_) greet(now);
  reach_.poll(now);
  while (now >= gathered_until_) end_gathering(now, gathered_.begin()->first);
  if (now >= next_review_) review(now);
  for (Operation& operation : std::exchange(failed_, {})) finish(now, operation, false);
  const auto send_time = [this] {
    return layout_.known() && !queued_.empty() ? next_send_ : kNever;
  };
  if (now >= send_time()) send_queued(now);
  // The actors that were called back have had their poll in this turn, and need another.
  if (stats_.failures != failures) return now;
  return std::min({caller_.poll(now), next_greeting_, gathered_until_, send_time(),
                   stats_.pending > 0 ? next_review_ : kNever});
}

std::uint64_t StoreClient::shards_reached(Time now) const {
  static_assert(kMaxShards <= 64);
  std::uint64_t reached = 0;
  for (std::size_t shard = 0; shard < layout_.shards.size(); ++shard) {
    if (reaches(now, shard)) reached |= std::uint64_t{1} << shard;
  }
  return reached;
}

std::optional<Time> StoreClient::last_reached() const {
  Time reached = layout_.known() ? kNever : Time::min();
  for (std::size_t shard = 0; shard < layout_.shards.size(); ++shard) {
    reached = std::min(reached, reach_.asked(shard));
  }
  return reached == Time::min() ? std::nullopt : std::optional(reached);
}

std::uint64_t StoreClient::agreed_epoch(Time now, const PositionKey& key, std::uint64_t own) const {
  if (!layout_.known()) return own;
  std::array<std::uint64_t, kMostReplicas> clocks{};
  const Shard& shard = layout_.shards[layout_.route(slot_for(key.student)).source];
  std::ranges::transform(shard, clocks.begin(), [&](const Member& member) {
    const std::optional<Duration> offset = caller_.seen(member.address).clock_offset;
    return offset ? std::max<std::int64_t>((now.time_since_epoch() + *offset) / 1us, 0) : 0;
  });
  std::ranges::sort(clocks, std::greater());
  return clocks[1] == 0 ? own : std::clamp(own, clocks[1], clocks[0]);
}

std::uint64_t StoreClient::known_epoch(Time now, const PositionKey& key, std::uint64_t own) const {
  if (!layout_.known()) return 0;
  const Shard& shard = layout_.shards[layout_.route(slot_for(key.student)).source];
  const auto told = [&](const Member& member) { return caller_.seen(member.address).told_clock; };
  const bool known = std::ranges::count_if(shard, told) >= (shard.size() > 1 ? 2 : 1);
  return known ? agreed_epoch(now, key, own) : 0;
}

bool StoreClient::reaches(Time now, std::size_t shard) const {
  return reach_.reaches(network_.read_until(now), shard);
}

// Keeps the links warm and the layout fresh, too.
void StoreClient::greet(Time now) {
  if (!layout_.known()) last_without_layout_ = now;
  next_greeting_ = now + (layout_.known() ? Reach::kRollPeriod : 5 * kRetryPeriod);
  for (std::size_t shard = 0; shard < layout_.shards.size(); ++shard) {
    // After a cut, TCP may wait for seconds before it sends the last call again.
    if (!reaches(now, shard)) {
      for (const Member& member : layout_.shards[shard]) caller_.insist(now, member.address);
    }
    reach_.call_roll(now, shard);
  }
  for (const auto& addresses : {layout_.addresses(), seeds_}) {
    for (const Address& address : addresses) caller_.probe(now, address);
  }
  if (relays_) try_detours(now);
}

// Each replica gets another relay if there is one, so a relay's failure leaves a quorum.
void StoreClient::try_detours(Time now) {
  caller_.end_detours(now);
  if (!layout_.known()) caller_.try_detours(now, seeds_, relays_());
  for (std::size_t shard = 0; shard < layout_.shards.size(); ++shard) {
    if (!reaches(now, shard))
      caller_.try_detours(now, addresses_of(layout_.shards[shard]), relays_());
  }
}

// The seeds may have left the store long ago. So once the client is bound, only the store's own
// members can say that it is lost, and a shard that is silent may still hold its positions.
void StoreClient::choose_store(Time now) {
  bound_ = bound_ || shards_reached(now) != 0;
  const std::size_t left = bound_ ? choice_.shards_left(layout_) : 0;
  const bool news = std::exchange(shards_left_, left) < left;
  if (bound_ && left < layout_.shards.size()) {
    if (!news) return;
    return spdlog::error(
        "store: another store has taken over {} of {} shards. If the rest are lost for good, "
        "restart this node",
        left, layout_.shards.size());
  }
  const Layout* chosen = choice_.choose(now, bound_ ? layout_.addresses() : seeds_);
  if (chosen == nullptr || chosen->store == layout_.store) return;
  if (layout_.known()) {
    spdlog::warn("store: changing to another store, which is at {}", chosen->at({}).address);
  }
  adopt(*chosen);
  if (!bound_) return;
  // Their keys and values were the other store's, and may mean somebody else in this one.
  while (!gathered_.empty()) end_gathering(now, gathered_.begin()->first);
  for (Operation& operation : queued_) operation.unsent = true;
  std::ranges::move(std::exchange(queued_, {}), std::back_inserter(failed_));
}

void StoreClient::keep_to(const Layout& layout) {
  if (!std::exchange(bound_, true) && layout.store != layout_.store) adopt(layout);
}

void StoreClient::adopt(const Layout& layout) {
  if (layout.store != layout_.store) reach_.forget();
  layout_ = layout;
  next_send_ = next_greeting_ = {};
  for (auto& [id, batch] : std::exchange(batches_, {})) {
    for (Operation& operation : batch.operations) {
      if (operation.done) queued_.push_back(std::move(operation));
    }
  }
}

void StoreClient::send_queued(Time now) {
  std::map<Route, std::vector<Operation>> routed;
  for (Operation& operation : queued_) {
    const Route route = layout_.route(slot_of(operation.key));
    std::vector<Operation>& operations = routed[route];
    operations.push_back(std::move(operation));
    if (operations.size() == kMaxBatchOperations) {
      start_batch(now, route, std::exchange(operations, {}));
    }
  }
  queued_.clear();
  next_send_ = now + kGatherTime;
  for (auto& [route, operations] : routed) {
    if (!operations.empty()) start_batch(now, route, std::move(operations));
  }
}

void StoreClient::start_batch(Time now, Route route, std::vector<Operation> operations) {
  Batch batch{
      .operations = std::move(operations), .shards = {{.shard = route.source}}, .started = now};
  if (route.target != route.source && !planted(Bug::kWriteOnlyToOldShard)) {
    batch.shards.push_back({.shard = route.target});
  }
  pb::Request request;
  request.set_routine(std::ranges::all_of(batch.operations, &Operation::shares_sync));
  for (const Operation& operation : batch.operations) {
    append_entry(*request.mutable_merge(), operation.key, operation.value);
    batch.deadline = std::min(batch.deadline, operation.deadline);
  }
  batch.message = caller_.encode(std::move(request));
  ++stats_.batches;
  const std::uint64_t id = batch.message.id;
  ask(now, batches_.emplace(id, std::move(batch)).first->second);
}

void StoreClient::ask(Time now, Batch& batch) {
  batch.rests_until = {};
  for (ShardVotes& shard : batch.shards) {
    const Shard& members = layout_.shards[shard.shard];
    if (find_quorum(members, shard.votes).any()) continue;
    // Votes that are enough, and yet no quorum, span a restart. Only fresh ones can agree.
    const Seats voted = seats_of(shard.votes);
    const Seats to_ask =
        voters_of(members) & ~shard.waiting & ~(is_quorum(members, voted) ? Seats() : voted);
    for (std::size_t index = 0; index < members.size(); ++index) {
      if (!to_ask[index]) continue;
      const Seat seat{shard.shard, index};
      if (!caller_.seen(layout_.at(seat).address).told_clock)
        caller_.probe(now, layout_.at(seat).address);
      shard.waiting[index] =
          caller_.call(now, layout_.at(seat).address, batch.message,
                       [this, id = batch.message.id, seat](Time then, const pb::Reply* reply) {
                         count_reply(then, id, seat, reply);
                       });
    }
  }
}

// Not while the others answer, or every edge would keep dialling a replica that is down.
void StoreClient::insist(Time now, const Batch& batch) {
  for (const ShardVotes& voted : batch.shards) {
    const Shard& shard = layout_.shards[voted.shard];
    if (reaches(now, voted.shard) &&
        now - batch.started < kLongWait + reach_.usual_wait(voted.shard))
      continue;
    for (const Member& member : shard) caller_.insist(now, member.address);
  }
}

void StoreClient::count_reply(Time now, std::uint64_t id, Seat seat, const pb::Reply* reply) {
  const auto found = batches_.find(id);
  if (found == batches_.end()) return;
  Batch& batch = found->second;
  ShardVotes& voted = *std::ranges::find(batch.shards, seat.shard, &ShardVotes::shard);
  voted.waiting[seat.index] = false;
  // The pause doubles, or repeats would take the time that a busy replica has left.
  if (reply != nullptr && reply->busy()) batch.rests_until = now + (now - batch.started);
  std::optional<Vote> vote = reply == nullptr ? std::nullopt : vote_in(*reply);
  if (!vote || !answers(vote->values, batch.operations)) return;
  restarts_[seat.shard].note(now, *vote);
  voted.votes[seat.index] = std::move(vote);

  std::vector<const Vote*> quorum;
  for (const ShardVotes& shard : batch.shards) {
    const Seats seats = find_quorum(layout_.shards[shard.shard], shard.votes);
    if (seats.none()) return;
    for (std::size_t index = 0; index < seats.size(); ++index) {
      if (const auto& each = shard.votes[index]; each && seats[index]) quorum.push_back(&*each);
    }
  }
  bound_ = true;
  conclude(now, batch, quorum);
  batches_.erase(found);
  wake_one(now, seat.shard);
}

// A batch that is done leaves room for another. The newest has the most time left.
void StoreClient::wake_one(Time now, std::size_t shard) {
  for (auto next = batches_.rbegin(); next != batches_.rend(); ++next) {
    Batch& batch = next->second;
    if (batch.rests_until == Time{} ||
        std::ranges::count(batch.shards, shard, &ShardVotes::shard) == 0) {
      continue;
    }
    return ask(now, batch);
  }
}

void StoreClient::conclude(Time now, Batch& batch, const std::vector<const Vote*>& quorum) {
  Time intact_since = Time::min();
  for (const ShardVotes& voted : batch.shards) {
    intact_since =
        std::max(intact_since, restarts_[voted.shard].intact_since(layout_.shards[voted.shard]));
  }
  for (std::size_t i = 0; i < batch.operations.size(); ++i) {
    Operation& operation = batch.operations[i];
    if (!operation.done) continue;
    operation.intact_since = std::max(operation.intact_since, intact_since);
    bool unanimous = true;
    if (!operation.writing_back) {
      operation.value = quorum.front()->values[i];
      for (const Vote* vote : quorum) {
        const Value& value = vote->values[i];
        if (value == operation.value) continue;
        unanimous = unanimous && agree(value, operation.value);
        operation.value = merged(operation.value, value);
      }
    }
    if (unanimous || planted(Bug::kSkipWriteBack)) {
      finish(now, operation, true);
    } else {
      operation.writing_back = true;
      next_send_ = {};
      queued_.push_back(std::move(operation));
    }
  }
}

void StoreClient::review(Time now) {
  const bool retry = now >= next_retry_;
  if (retry) next_retry_ = now + kRetryPeriod;
  if (retry && relays_ && !batches_.empty()) try_detours(now);
  Time earliest = expire(now, queued_);
  std::erase_if(queued_, [](const Operation& operation) { return !operation.done; });
  for (auto next = batches_.begin(); next != batches_.end();) {
    const auto current = next++;
    Batch& batch = current->second;
    if (batch.deadline < now + kDeadlineGrain) batch.deadline = expire(now, batch.operations);
    earliest = std::min(earliest, batch.deadline);
    if (batch.deadline == kNever) {
      batches_.erase(current);
    } else if (retry && now >= batch.rests_until) {
      insist(now, batch);
      ask(now, batch);
    }
  }
  next_review_ = std::min(next_retry_, std::max(earliest, now + kDeadlineGrain));
}

Time StoreClient::expire(Time now, std::vector<Operation>& operations) {
  const Time read_until = network_.read_until(now);
  Time earliest = kNever;
  for (Operation& operation : operations) {
    if (!operation.done) continue;
    // A failure sends a victim back or refuses a student, so the answer must not be waiting unread.
    if (operation.deadline < read_until + kDeadlineGrain) {
      failed_.push_back({.key = operation.key, .done = std::exchange(operation.done, nullptr)});
    } else {
      earliest = std::min(earliest, operation.deadline);
    }
  }
  return earliest;
}

void StoreClient::finish(Time now, Operation& operation, bool quorum) {
  invariant(operation.done && stats_.pending > 0, "each operation is answered once");
  --stats_.pending;
  ++(!quorum ? stats_.failures : operation.is_read ? stats_.reads : stats_.writes);
  const Value& value = quorum ? operation.value : kAbsent;
  Result result{quorum, decode_value(value), operation.intact_since, decode_fact(value)};
  if (operation.unsent) {
    result.failure = Failure::kUnsent;
  } else if (!quorum && layout_.known() && !operation.key.empty() &&
             reach_.held_up(now, layout_.route(slot_of(operation.key)).source)) {
    result.failure = Failure::kHeldUp;
  }
  std::exchange(operation.done, nullptr)(now, result);
}

}  // namespace convoy::store
