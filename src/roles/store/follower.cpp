#include "roles/store/follower.h"

#include <spdlog/spdlog.h>

#include "base/core/invariant.h"
#include "roles/store/planted_bugs.h"

namespace convoy::store {
namespace {

constexpr Duration kRetryPause = 50ms;
constexpr Duration kIdlePause = 1s;
// In pages of a comparison: 64 MiB, or a minute of 90,000 viewers' saves.
constexpr std::size_t kMaxGatheredPages = 256;
// More than players can add meanwhile, or a follower would fall behind a store that is at its
// limit.
constexpr std::size_t kPagesAtOnce = 4;

}  // namespace

Follower::Follower(const Pull::Surroundings& surroundings, const LayoutKeeper& keeper, Address peer,
                   std::vector<KeyRange> ranges, std::optional<Mark> saved_cursor,
                   std::shared_ptr<OwnChanges> own_changes)
    : surroundings_(surroundings),
      keeper_(keeper),
      peer_(std::move(peer)),
      ranges_(std::move(ranges)),
      cursor_(saved_cursor),
      keep_from_(saved_cursor.value_or(Mark()).offset),
      own_changes_(saved_cursor ? std::move(own_changes) : nullptr),
      read_to_(saved_cursor) {}

Time Follower::advance(Time now, bool serving) {
  serving_ = serving;
  if (comparison_) comparison_->advance(now);
  // Pages from another run of the peer may be from another disk, which the cursor is not about.
  if (comparison_ && next_ask_ != kNever && !comparison_->is_all_from(compared_with_)) {
    comparison_.reset();
    cursor_ = read_to_ = std::nullopt;
    reached_head_ = false;
    next_ask_ = now;
  }
  if (comparison_ && comparison_->done() && comparison_->is_all_from(compared_with_)) {
    comparison_.reset();
  }
  level_ = level_ || (reached_head_ && !comparison_);
  level_with_serving_ = level_with_serving_ || (reached_head_ && !comparison_ && head_was_served_);
  if (level_ || comparison_) own_changes_.reset();
  if (own_changes_ && !own_changes_->load()) return now + kRetryPause;
  if (now >= next_ask_) ask(now);
  return comparison_ ? std::min(next_ask_, now + kRetryPause) : next_ask_;
}

void Follower::ask(Time now) {
  pb::Request request;
  pb::Follow& follow = *request.mutable_follow();
  if (read_to_) *follow.mutable_after() = to_message(*read_to_);
  follow.set_seat(keeper_.seat_index());
  follow.set_keep_from(std::min(keep_from_, cursor_.value_or(Mark()).offset));
  follow.set_only_if_serving(serving_);
  next_ask_ = kNever;
  Caller& caller = surroundings_.caller;
  const bool sent = caller.call(now, peer_, caller.encode(std::move(request)),
                                [weak = weak_from_this()](Time then, const pb::Reply* reply) {
                                  if (const auto self = weak.lock()) self->take(then, reply);
                                });
  if (!sent) take(now, nullptr);
}

void Follower::take(Time now, const pb::Reply* reply) {
  const Duration pause = serving_ ? surroundings_.settings.follow_period : kRetryPause;
  if (reply != nullptr) surroundings_.on_answer(*reply);
  peer_never_served_ = reply != nullptr && reply->never_served();
  refused_ = reply == nullptr || !reply->ok();
  if (refused_) return rest(now + pause);
  peer_serves_ = reply->crash_vector_size() > 0;
  const bool gap = reply->changes().gap() && !planted(Bug::kIgnoreGaps);
  if (gap || !cursor_) return compare(now, *reply);
  const auto entries = unpack_entries(pages_.emplace_back(reply->entries()));
  if (!entries) return rest(now + pause);
  // A key's later value in a log includes its earlier ones.
  for (const Entry& entry : *entries) {
    const auto [place, added] = gathered_.try_emplace(name_of(entry.key), unmerged_.size());
    (added ? unmerged_.emplace_back() : unmerged_[place->second]) = entry;
  }
  gathered_bytes_ += reply->entries().size();
  read_to_ = from_message(reply->changes().reached());
  read_all_ = read_to_ == from_message(reply->changes().head());
  if (!read_all_ && gathered_bytes_ < kMaxGatheredPages * surroundings_.settings.page_bytes) {
    return ask(now);
  }
  merge_gathered(now);
}

// The comparison sees at least what the peer held at its head, and the log goes on from there.
void Follower::compare(Time now, const pb::Reply& reply) {
  spdlog::info("store: comparing every position with {}", peer_);
  ++surroundings_.stats.comparisons;
  comparison_ = std::make_shared<Pull>(surroundings_, peer_, ranges_);
  compared_with_ = reply.incarnation();
  cursor_ = from_message(reply.changes().head());
  keep_from_ = cursor_->offset;
  reached_head_ = true;
  head_was_served_ = peer_serves_;
  rest(now + surroundings_.settings.follow_period);
}

// In portions, between which players' saves get their turn.
void Follower::merge_gathered(Time now) {
  std::string page;
  for (; !unmerged_.empty() && page.size() < kPagesAtOnce * surroundings_.settings.page_bytes;
       unmerged_.pop_back()) {
    const Entry& entry = unmerged_.back();
    if (!keeper_.holds(slot_of(entry.key)) || (own_changes_ && own_changes_->has(entry))) continue;
    append_entry(page, entry.key, entry.value);
  }
  if (page.empty()) {
    invariant(read_to_.has_value(), "a round that ends has read from a mark");
    cursor_ = read_to_;
    if (comparison_) keep_from_ = read_to_.value_or(Mark()).offset;
    reached_head_ = reached_head_ || read_all_;
    if (read_all_) head_was_served_ = peer_serves_;
    const Duration period = surroundings_.settings.follow_period;
    return rest(!read_all_ ? now
                           : now + (gathered_.empty() ? std::max(period, kIdlePause) : period));
  }
  surroundings_.disk.merge(std::move(page),
                           [weak = weak_from_this()](Time then, const auto& values) {
                             const auto self = weak.lock();
                             if (!self) return;
                             if (!values) return self->surroundings_.on_disk_error(then);
                             if (!self->level_)
                               self->surroundings_.stats.positions_fetched += count_values(*values);
                             self->merge_gathered(then);
                           });
}

void Follower::rest(Time until) {
  gathered_ = {};
  unmerged_ = {};
  pages_.clear();
  gathered_bytes_ = 0;
  read_to_ = cursor_;
  next_ask_ = until;
}

}  // namespace convoy::store
