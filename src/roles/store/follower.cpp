#include "roles/store/follower.h"

#include <spdlog/spdlog.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "roles/store/planted_bugs.h"
#include "roles/store/retry.h"

namespace convoy::store {
namespace {

constexpr Duration kFollowPeriod = 1s;
// In pages of a comparison: 64 MiB, or a minute of 90,000 viewers' saves.
constexpr std::size_t kMaxGatheredPages = 256;
// More than players can add meanwhile, or a follower would fall behind a store that is at its
// limit.
constexpr std::size_t kPagesAtOnce = 4;

KeyName name_of_entry(const KeyName& key, const Value& value) {
  const auto [low, high] = name_of(bytes_of(value));
  return {key.first + low, key.second + high};
}

}  // namespace

void OwnChanges::note(const KeyName& key, const Value& value) {
  newer.insert(name_of_entry(key, value));
}

bool OwnChanges::has(const Entry& entry) const {
  const KeyName name = name_of_entry(name_of(entry.key), entry.value);
  return newer.contains(name) || older.contains(name);
}

Task<> OwnChanges::load(Time now, const Pull::Surroundings& surroundings) {
  for (std::optional<Mark> after;;) {
    const auto changes = co_await called_back<std::optional<Changes>>(now, [&](auto done) {
      surroundings.disk.read_changes(after, surroundings.settings.log_page_bytes(), done);
    });
    if (!changes) co_return surroundings.on_disk_error(now);
    for (const auto& [key, value] : unpack_trusted(changes->entries)) note(name_of(key), value);
    if (changes->reached == changes->head) co_return;
    after = changes->reached;
  }
}

Follower::Follower(const Pull::Surroundings& surroundings, const LayoutKeeper& keeper, Self self,
                   const Peer& peer, std::vector<KeyRange> ranges, std::optional<Mark> saved_cursor,
                   const OwnChanges& own_changes)
    : surroundings_(surroundings),
      keeper_(keeper),
      self_(self),
      peer_(peer),
      ranges_(std::move(ranges)),
      cursor_(saved_cursor),
      keep_from_(saved_cursor.value_or(Mark()).offset),
      own_changes_(own_changes) {}

void Follower::hear(const pb::Hello& hello) {
  if (hello.replaces() != peer_.incarnation) return;
  peer_.incarnation = hello.incarnation();
  knows_peer_ = true;
}

Time Follower::advance(Time now, bool serving) {
  serving_ = serving;
  // Pages from another run of the peer may be from another disk, which the cursor is not about.
  const bool spoilt = comparison_ && !comparison_->is_all_from(compared_with_);
  if (spoilt && round_.await_ready()) {
    cursor_.reset();
    reached_head_ = false;
    next_ask_ = now;
  }
  if (!cursor_ || (comparison_ && comparison_->done() && !spoilt)) comparison_.reset();
  level_ = level_ || (reached_head_ && !comparison_);
  level_with_serving_ = level_with_serving_ || (reached_head_ && !comparison_ && head_was_served_);
  const bool known = known_as_ == self_.incarnation;
  if (!round_.await_ready() || (known && cursor_ && !own_changes_.loading.await_ready()))
    return kNever;
  if (now < next_ask_) return next_ask_;
  round_ = known ? follow(now) : introduce(now);
  return kNever;
}

Task<> Follower::introduce(Time now) {
  pb::Request request;
  pb::Hello& hello = *request.mutable_hello();
  hello.set_seat(self_.seat);
  hello.set_incarnation(self_.incarnation);
  hello.set_replaces(known_as_);
  const pb::Reply reply = co_await surroundings_.caller.ask(now, peer_.member.address, request);
  const std::optional<Vote> vote = vote_in(reply);
  refused_ =
      !vote || std::cmp_less_equal(reply.crash_vector_size(), std::max(self_.seat, peer_.seat));
  next_ask_ = refused_ ? now + kRetryPause : now;
  if (refused_) co_return;
  // A hello of the peer's that overtook this answer may come from a later incarnation.
  if (!std::exchange(knows_peer_, true)) peer_.incarnation = vote->crash_vector[peer_.seat];
  known_as_ = vote->crash_vector[self_.seat];
}

// It gathers changes first, since a viewer's key is in the log once for every save.
Task<> Follower::follow(Time now) {
  const std::size_t page_bytes = surroundings_.settings.page_bytes;
  std::deque<pb::Reply> replies;
  std::vector<Entry> unmerged;                               // Their keys are in the replies.
  boost::unordered_flat_map<KeyName, std::size_t> gathered;  // Indices into `unmerged`.
  std::optional<Mark> read_to = cursor_;
  bool read_all = false;
  for (std::size_t bytes = 0; !read_all && bytes < kMaxGatheredPages * page_bytes;) {
    pb::Request request;
    pb::Follow& follow = *request.mutable_follow();
    if (read_to) *follow.mutable_after() = to_message(*read_to);
    follow.set_seat(self_.seat);
    follow.set_keep_from(std::min(keep_from_, cursor_.value_or(Mark()).offset));
    follow.set_only_if_serving(serving_);
    replies.push_back(co_await surroundings_.caller.ask(now, peer_.member.address, request));
    const pb::Reply& reply = replies.back();
    next_ask_ = now + (serving_ ? kFollowPeriod : kRetryPause);
    surroundings_.on_answer(now, peer_.seat, reply);
    peer_never_served_ = reply.never_served();
    refused_ = !reply.ok();
    const auto entries = unpack_entries(reply.entries());
    if (refused_ || !entries) co_return;
    const bool gap = reply.changes().gap() && !planted(Bug::kIgnoreGaps);
    if (gap || !cursor_) co_return compare(now, reply);
    // A key's later value in a log includes its earlier ones.
    for (const Entry& entry : *entries) {
      if (own_changes_.has(entry)) continue;
      const auto [place, added] = gathered.try_emplace(name_of(entry.key), unmerged.size());
      (added ? unmerged.emplace_back() : unmerged[place->second]) = entry;
    }
    bytes += reply.entries().size();
    read_to = from_message(reply.changes().reached());
    read_all = read_to == from_message(reply.changes().head());
  }
  // In portions, between which players' saves get their turn.
  while (true) {
    std::string page;
    for (; !unmerged.empty() && page.size() < kPagesAtOnce * page_bytes; unmerged.pop_back()) {
      const Entry& entry = unmerged.back();
      if (keeper_.holds(slot_of(entry.key))) append_entry(page, entry.key, entry.value);
    }
    if (page.empty()) break;
    const auto values = co_await called_back<std::optional<std::string>>(
        now, [&](auto done) { surroundings_.disk.merge(std::move(page), done); });
    if (!values) co_return surroundings_.on_disk_error(now);
    if (!level_) surroundings_.stats.positions_fetched += count_values(*values);
  }
  cursor_ = read_to;
  if (comparison_) keep_from_ = read_to.value().offset;
  next_ask_ = read_all ? now + kFollowPeriod : now;
  if (!read_all) co_return;
  note_head(replies.back());
}

void Follower::note_head(const pb::Reply& reply) {
  reached_head_ = true;
  head_was_served_ = reply.crash_vector_size() > 0;
}

// The comparison sees at least what the peer held at its head, and the log goes on from there.
void Follower::compare(Time now, const pb::Reply& reply) {
  spdlog::info("store: comparing every position with {}", peer_.member.address);
  ++surroundings_.stats.comparisons;
  comparison_.emplace(now, surroundings_, peer_.member.address, ranges_);
  compared_with_ = reply.incarnation();
  cursor_ = from_message(reply.changes().head());
  keep_from_ = cursor_->offset;
  note_head(reply);
  next_ask_ = now + kFollowPeriod;
}

}  // namespace convoy::store
