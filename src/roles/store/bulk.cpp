#include "roles/store/bulk.h"

#include <utility>

#include "roles/store/pull.h"

namespace convoy::store {
namespace {

constexpr Duration kRetryPause = 100ms;
constexpr std::size_t kMaxWritesUnderWay = 2048;

// The newest of each key, as far as both pages reach.
Page combine(const Page& first, const Page& second) {
  const std::vector<Entry> left = unpack_trusted(first.entries);
  const std::vector<Entry> right = unpack_trusted(second.entries);
  std::vector<Entry> all;
  std::ranges::merge(left, right, std::back_inserter(all), {}, &Entry::key, &Entry::key);
  Page combined{.end = std::min(first.end, second.end)};
  for (std::size_t i = 0; i < all.size() && all[i].key < combined.end; ++i) {
    if (i + 1 < all.size() && all[i + 1].key == all[i].key) {
      all[i + 1].value = merged(all[i].value, all[i + 1].value);
    } else {
      append_entry(combined.entries, all[i].key, all[i].value);
    }
  }
  return combined;
}

template <typename Ranges>
Slot count_slots(const Ranges& ranges) {
  Slot slots = 0;
  for (const KeyRange& range : ranges) slots += range.slots();
  return slots;
}

}  // namespace

struct BulkReader::Attempt {
  OnPage done;  // Empty once the attempt is over.
  Shard shard;
  std::vector<Page> pages;
  Seats answered;
  Seats failed;
};

BulkReader::BulkReader(Session& session, const std::vector<KeyRange>& ranges)
    : session_(session), ranges_(ranges.begin(), ranges.end()), slots_(count_slots(ranges)) {}

int BulkReader::percent_done() const { return 100 - 100 * count_slots(ranges_) / slots_; }

void BulkReader::next(Time now, OnPage done) {
  const bool slot_is_read =
      !held_.empty() &&
      (ranges_.empty() || held_.front().end <= slot_boundary(slot_of(ranges_.front().from)));
  if (slot_is_read) return hand_over(now, done);
  if (ranges_.empty()) return done(now, std::nullopt);
  const Layout& layout = session_.layout();
  const KeyRange& range = ranges_.front();
  Slot end = slot_of(range.from);
  const std::size_t shard = layout.route(end).source;
  while (end < kSlots && layout.route(end).source == shard) ++end;

  pb::Request request;
  request.mutable_fetch()->set_from(range.from);
  request.mutable_fetch()->set_to(std::min(range.to, slot_boundary(end)));
  request.mutable_fetch()->set_only_if_serving(true);
  const Caller::Message message = session_.caller().encode(std::move(request));
  const auto attempt = std::make_shared<Attempt>(Attempt{std::move(done), layout.shards[shard]});
  for (std::size_t seat = 0; seat < attempt->shard.size(); ++seat) {
    const auto count = [this, attempt, seat](Time then, const pb::Reply* reply) {
      count_reply(then, *attempt, seat, reply);
    };
    if (!session_.caller().call(now, attempt->shard[seat].address, message, count)) {
      count(now, nullptr);
    }
  }
}

void BulkReader::hand_over(Time now, const OnPage& done) {
  std::string entries;
  for (const auto& [key, value] : unpack_trusted(held_.front().entries)) {
    if (const Value left = forgetting_.kept(key, value); left != kAbsent)
      append_entry(entries, key, left);
  }
  held_.pop_front();
  done(now, std::move(entries));
}

void BulkReader::count_reply(Time now, Attempt& attempt, std::size_t seat, const pb::Reply* reply) {
  if (!attempt.done) return;
  if (reply == nullptr || !is_page(*reply, ranges_.front().from)) {
    if (is_quorum(attempt.shard, ~attempt.failed.set(seat))) return;
    return session_.at(now + kRetryPause, [this, done = std::exchange(attempt.done, nullptr)](
                                              Time then) { next(then, done); });
  }
  attempt.pages.push_back({reply->entries(), reply->end()});
  first_day_kept_ = std::max(first_day_kept_, static_cast<Day>(reply->first_day_kept()));
  if (!is_quorum(attempt.shard, attempt.answered.set(seat))) return;
  Page page{.end = reply->end()};
  for (const Page& each : attempt.pages) page = combine(page, each);
  for (const auto& [key, value] : unpack_trusted(page.entries)) {
    if (is_erasure(key)) forgetting_.note_erasure(key, value);
  }
  ranges_.front().from = page.end;
  if (ranges_.front().empty()) ranges_.pop_front();
  session_.note_progress(now);
  held_.push_back(std::move(page));
  next(now, std::exchange(attempt.done, nullptr));
}

BulkWriter::BulkWriter(Session& session)
    : BulkWriter(session, [&session](Time now, const Entry& entry, const StepDone& done) {
        const std::optional<Fact> fact = decode_fact(entry.value);
        session.client().write(
            now, decode_key(entry.key),
            fact ? Written(*fact) : decode_value(entry.value).value_or(PositionRecord()),
            [done](Time then, const PositionStore::Result& result) { done(then, result.quorum); });
      }) {}

void BulkWriter::write(Time now, std::string entries, Session::Task done) {
  packed_ = std::move(entries);
  const std::vector<Entry> unpacked = unpack_trusted(packed_);
  unsent_.assign(unpacked.begin(), unpacked.end());
  done_ = std::move(done);
  send_more(now);
}

void BulkWriter::send_more(Time now) {
  for (; !unsent_.empty() && under_way_ < kMaxWritesUnderWay; unsent_.pop_front()) {
    const Entry entry = unsent_.front();
    if (entry.value == kAbsent) continue;
    ++under_way_;
    step_(now, entry, [this, entry](Time then, bool succeeded) {
      --under_way_;
      if (succeeded) {
        written_ += is_position(entry) ? 1 : 0;
        session_.note_progress(then);
      } else {
        unsent_.push_back(entry);
      }
      send_more(then);
    });
  }
  if (under_way_ == 0) session_.at(now, std::exchange(done_, nullptr));
}

}  // namespace convoy::store
