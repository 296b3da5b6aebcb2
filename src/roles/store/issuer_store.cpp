#include "roles/store/issuer_store.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "protocol/positions/clock_epoch.h"

namespace convoy::store {
namespace {

constexpr Duration kLookAgainAfter = 20ms;

}  // namespace

IssuerStore::IssuerStore(StoreClient& client, const std::string& issuer)
    : client_(client), issuer_(id_of_issuer(issuer)), named_(!issuer.empty()), first_{issuer_} {}

Task<> IssuerStore::look(Time now) {
  next_look_ = now + kLookAgainAfter;
  const IssuerAnswer answer = co_await find_first_issuer(now, client_, first_);
  if (!answer.first) co_return;
  awaits_operator_ = !named_ && answer.first->id != issuer_ && answer.first->shares_with_no_issuer;
  if (awaits_operator_) co_return;
  first_ = *answer.first;
  known_in_ = client_.layout().store;
  if (!first_.gives_plain_ids_to(issuer_)) {
    spdlog::info("the store began under another issuer: this one's students have their own places");
  }
  for (Waiting& each : std::exchange(waiting_, {})) submit(now, each.request, each.done);
}

// An answer from another store may be about another platform's student.
void IssuerStore::submit(Time now, Request request, Callback done) {
  if (!knows_first()) {
    const bool victim = request.urgency == Urgency::kVictim;
    const Time write_by = now + (victim ? promise::kLongestAnswer : kWriteDeadline);
    request.urgency = std::max(request.urgency, Urgency::kPrompt);  // It is gathered here.
    return waiting_.push_back({request.read_by.value_or(write_by), request, done});
  }
  request.key.student = first_.stored_id(issuer_, request.key.student);
  auto answer = [this, store = known_in_, slot = slot_for(request.key.student),
                 deadline = now + kWriteDeadline, writes = request.written.has_value(),
                 done = std::move(done)](Time then, const Result& result) {
    if (store != client_.layout().store) return done(then, Result());
    if (!writes || !result.quorum) return done(then, result);
    acknowledge(then, slot, deadline, result, done);
  };
  client_.submit(now, std::move(request), std::move(answer));
}

void IssuerStore::note_copy(std::size_t shard, const Result& result) {
  if (result.quorum) copied_[shard] = std::max(copied_[shard], result.intact_since);
}

// A stored id means somebody only together with the choice. So no write counts in a shard that may
// have lost that, until it has it again.
void IssuerStore::acknowledge(Time now, Slot slot, Time deadline, const Result& result,
                              const Callback& done) {
  const std::size_t shard = client_.layout().route(slot).source;
  if (result.intact_since <= copied_[shard]) return done(now, result);
  Request copy = copy_of_first_issuer(client_.layout(), shard, first_);
  copy.read_by = std::max(deadline, now + promise::kLongestAnswer);
  client_.submit(now, std::move(copy),
                 [=, this, store = known_in_](Time then, const Result& copied) {
                   if (store != client_.layout().store) return done(then, Result());
                   note_copy(shard, copied);
                   done(then, copied.quorum ? result : copied);
                 });
}

WallTime IssuerStore::clock(Time now, const PositionKey& key) const {
  return client_.known_epoch(now, {first_.stored_id(issuer_, key.student), key.lecture},
                             epoch_now());
}

WallTime IssuerStore::least_clock(Time now, const PositionKey& key) const {
  return client_.agreed_epoch(now, {first_.stored_id(issuer_, key.student), key.lecture}, 0);
}

Time IssuerStore::poll(Time now) {
  if (knows_first()) {
    if (now >= next_copy_) {
      next_copy_ = now + promise::kSaveInterval;
      copy_first_issuer(now, client_, first_, std::bind_front(&IssuerStore::note_copy, this));
    }
    return next_copy_;
  }
  if (client_.layout().known() && looking_.await_ready() && now >= next_look_) looking_ = look(now);
  Time next = now + kLookAgainAfter;
  for (Waiting& each : std::exchange(waiting_, {})) {
    // The actors that are called back need another poll.
    next = std::min(next, std::max(each.deadline, now));
    each.deadline <= now ? each.done(now, {}) : waiting_.push_back(std::move(each));
  }
  return next;
}

}  // namespace convoy::store
