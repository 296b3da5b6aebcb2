#include "roles/store/follower.h"

#include <spdlog/spdlog.h>

#include "base/core/invariant.h"
#include "roles/store/planted_bugs.h"

namespace convoy::store {
namespace {

constexpr Duration kRetryPause = 50ms;
constexpr Duration kFollowPeriod = 1s;
// In pages of a comparison: 64 MiB, or a minute of 90,000 viewers' saves.
constexpr std::size_t kMaxGatheredPages = 256;
// More than players can add meanwhile, or a follower would fall behind a store that is at its
// limit.
constexpr std::size_t kPagesAtOnce = 4;

}  // namespace

Follower::Follower(const Pull::Surroundings& surroundings, const LayoutKeeper& keeper, Self self,
                   const Peer& peer, std::vector<KeyRange> ranges, std::optional<Mark> saved_cursor,
                   std::shared_ptr<OwnChanges> own_changes)
    : surroundings_(surroundings),
      keeper_(keeper),
      self_(self),
      peer_(peer),
      ranges_(std::move(ranges)),
      cursor_(saved_cursor),
      keep_from_(saved_cursor.value_or(Mark()).offset),
      own_changes_(saved_cursor ? std::move(own_changes) : nullptr),
      read_to_(saved_cursor) {}

void Follower::hear(const pb::Hello& hello) {
  if (hello.replaces() != peer_.incarnation) return;
  peer_.incarnation = hello.incarnation();
  knows_peer_ = true;
}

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
  if (known_as_ == self_.incarnation && own_changes_ && !own_changes_->load())
    return now + kRetryPause;
  if (now >= next_ask_) ask(now);
  return comparison_ ? std::min(next_ask_, now + kRetryPause) : next_ask_;
}

void Follower::ask(Time now) {
  next_ask_ = kNever;
  pb::Request request;
  if (known_as_ != self_.incarnation) {
    pb::Hello& hello = *request.mutable_hello();
    hello.set_seat(self_.seat);
    hello.set_incarnation(self_.incarnation);
    hello.set_replaces(known_as_);
    return surroundings_.caller.ask(now, peer_.member.address, std::move(request),
                                    while_alive(this, &Follower::take_greeting));
  }
  pb::Follow& follow = *request.mutable_follow();
  if (read_to_) *follow.mutable_after() = to_message(*read_to_);
  follow.set_seat(self_.seat);
  follow.set_keep_from(std::min(keep_from_, cursor_.value_or(Mark()).offset));
  follow.set_only_if_serving(serving_);
  surroundings_.caller.ask(now, peer_.member.address, std::move(request),
                           while_alive(this, &Follower::take));
}

void Follower::take_greeting(Time now, const pb::Reply* reply) {
  const auto own_seat = static_cast<int>(self_.seat);
  const auto its_seat = static_cast<int>(peer_.seat);
  refused_ = reply == nullptr || !reply->ok() ||
             reply->crash_vector_size() <= std::max(own_seat, its_seat);
  if (refused_) return rest(now + kRetryPause);
  // A hello of the peer's that overtook this answer may come from a later incarnation.
  if (!std::exchange(knows_peer_, true)) peer_.incarnation = reply->crash_vector(its_seat);
  known_as_ = reply->crash_vector(own_seat);
  rest(now);
}

void Follower::take(Time now, const pb::Reply* reply) {
  const Duration pause = serving_ ? kFollowPeriod : kRetryPause;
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
  spdlog::info("store: comparing every position with {}", peer_.member.address);
  ++surroundings_.stats.comparisons;
  comparison_ = std::make_shared<Pull>(surroundings_, peer_.member.address, ranges_);
  compared_with_ = reply.incarnation();
  cursor_ = from_message(reply.changes().head());
  keep_from_ = cursor_->offset;
  reached_head_ = true;
  head_was_served_ = peer_serves_;
  rest(now + kFollowPeriod);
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
    return rest(read_all_ ? now + kFollowPeriod : now);
  }
  surroundings_.disk.merge(std::move(page), while_alive(this, &Follower::on_merged));
}

void Follower::on_merged(Time now, const std::optional<std::string>& values) {
  if (!values) return surroundings_.on_disk_error(now);
  if (!level_) surroundings_.stats.positions_fetched += count_values(*values);
  merge_gathered(now);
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
