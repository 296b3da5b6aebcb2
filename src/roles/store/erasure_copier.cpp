#include "roles/store/erasure_copier.h"

#include <utility>

#include "roles/store/erasure_copies.h"
#include "roles/store/quorum.h"
#include "roles/store/store.pb.h"

namespace convoy::store {
namespace {

// A new copy makes its replicas read a whole slot between two commits, so they go one at a time.
constexpr Duration kStepPause = 20ms;
constexpr Duration kRetryPause = 5s;

KeyRange all_keys() { return {slot_boundary(0), slot_boundary(kSlots)}; }

bool has_quorum(const Shard& shard, const Caller::Replies& replies) {
  Votes votes;
  for (std::size_t index = 0; index < shard.size(); ++index) {
    const auto reply = replies.find(shard[index].address);
    if (reply != replies.end()) votes[index] = vote_in(reply->second);
  }
  return find_quorum(shard, votes).any();
}

}  // namespace

ErasureCopier::ErasureCopier(const Pull::Surroundings& surroundings, Layout layout,
                             std::size_t shard, Duration period)
    : surroundings_(surroundings),
      layout_(std::move(layout)),
      shard_(shard),
      period_(period),
      left_(all_keys()) {}

Time ErasureCopier::advance(Time now) {
  if (layout_.shards.size() < 2 || layout_.moving || awaited_ > 0) return kNever;
  if (now < next_step_) return next_step_;
  awaited_ = 1;
  surroundings_.disk.scan_erasures(
      left_, /*max_bytes=*/1,
      [weak = weak_from_this()](Time then, const std::optional<Page>& page) {
        const auto self = weak.lock();
        if (self) page ? self->copy(then, *page) : self->surroundings_.on_disk_error(then);
      });
  return kNever;
}

void ErasureCopier::copy(Time now, const Page& page) {
  left_.from = page.end;
  for (const auto& [key, value] : unpack_trusted(page.entries)) {
    const std::optional<PositionRecord> erasure = decode_value(value);
    if (!erasure || erasure->origin != PositionRecord::Origin::kLive || is_erasure_copy(key) ||
        layout_.route(slot_of(key)).source != shard_) {
      continue;
    }
    for (const PositionKey& each : copies_of(decode_key(key), layout_))
      send(now, each, as_copy(*erasure, held_after(*erasure)));
  }
  end_step(now);
}

void ErasureCopier::send(Time now, const PositionKey& key, const PositionRecord& copy) {
  const std::string encoded = encode_key(key);
  const Shard& shard = layout_.shards[layout_.route(slot_of(encoded)).source];
  pb::Request request;
  append_entry(*request.mutable_merge(), encoded, encode_value(copy));
  ++awaited_;
  next_step_ = now + kStepPause;
  const auto done = [weak = weak_from_this(), shard](Time then, const Caller::Replies& replies) {
    const auto self = weak.lock();
    if (!self) return;
    self->missed_some_ = self->missed_some_ || !has_quorum(shard, replies);
    self->end_step(then);
  };
  Caller& caller = surroundings_.caller;
  caller.call_all(now, addresses_of(shard), caller.encode(std::move(request)), done,
                  std::bind_front(has_quorum, shard));
}

void ErasureCopier::end_step(Time now) {
  if (--awaited_ > 0 || !left_.empty()) return;
  left_ = all_keys();
  next_step_ = now + (std::exchange(missed_some_, false) ? kRetryPause : period_);
}

}  // namespace convoy::store
