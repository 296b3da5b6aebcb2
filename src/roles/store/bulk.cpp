#include "roles/store/bulk.h"

#include <fmt/format.h>

#include <deque>

#include "roles/store/pull.h"

namespace convoy::store {
namespace {

constexpr Duration kRetryPause = 100ms;
constexpr std::size_t kMaxStepsUnderWay = 2048;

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

class Reader : public std::enable_shared_from_this<Reader> {
 public:
  Reader(Session& session, Reading task) : session_(session), task_(std::move(task)) {}

  void next(Time now) {
    const std::vector<KeyRange>& left = task_.ranges;
    if (!held_.empty() &&
        (left.empty() || held_.front().end <= slot_boundary(slot_of(left.front().from)))) {
      return hand_over(now);
    }
    left.empty() ? task_.done(now, first_day_kept_) : fetch(now, left.front());
  }

 private:
  Session::Task go_on() { return std::bind_front(&Reader::next, shared_from_this()); }

  void fetch(Time now, const KeyRange& range) {
    session_.set_activity(
        fmt::format("{} ({}%)", task_.activity, 100 - 100 * count_slots(task_.ranges) / slots_));
    const Layout& layout = session_.layout();
    Slot end = slot_of(range.from);
    const std::size_t source = layout.route(end).source;
    while (end < kSlots && layout.route(end).source == source) ++end;
    const Shard& shard = layout.shards[source];

    pb::Request request;
    request.mutable_fetch()->set_from(range.from);
    request.mutable_fetch()->set_to(std::min(range.to, slot_boundary(end)));
    request.mutable_fetch()->set_only_if_serving(true);
    const auto enough = [shard](const Caller::Replies& replies) {
      return is_quorum(shard, seats_where(shard, [&](const Member& member) {
                         return replies.contains(member.address) && replies.at(member.address).ok();
                       }));
    };
    Caller& caller = session_.caller();
    caller.call_all(now, addresses_of(shard), caller.encode(std::move(request)),
                    std::bind_front(&Reader::hold, shared_from_this(), shard), enough);
  }

  void hold(const Shard& shard, Time now, const Caller::Replies& replies) {
    KeyRange& range = task_.ranges.front();
    Page page{.end = range.to};
    Seats answered;
    for (std::size_t seat = 0; seat < shard.size(); ++seat) {
      const auto reply = replies.find(shard[seat].address);
      if (reply == replies.end() || !is_page(reply->second, range.from)) continue;
      answered.set(seat);
      page = combine(page, {reply->second.entries(), reply->second.end()});
      first_day_kept_ = std::max(first_day_kept_, static_cast<Day>(reply->second.first_day_kept()));
    }
    if (!is_quorum(shard, answered)) return session_.at(now + kRetryPause, go_on());
    for (const auto& [key, value] : unpack_trusted(page.entries)) {
      if (is_erasure(key)) forgetting_.note_erasure(key, value);
    }
    range.from = page.end;
    if (range.empty()) task_.ranges.erase(task_.ranges.begin());
    session_.note_progress(now);
    held_.push_back(std::move(page));
    next(now);
  }

  void hand_over(Time now) {
    std::string entries;
    for (const auto& [key, value] : unpack_trusted(held_.front().entries)) {
      if (const Value left = forgetting_.kept(key, value); left != kAbsent)
        append_entry(entries, key, left);
    }
    held_.pop_front();
    task_.take(now, entries, go_on());
  }

  Session& session_;
  Reading task_;
  Slot slots_ = count_slots(task_.ranges);
  Day first_day_kept_ = 0;
  std::deque<Page> held_;  // A page waits until its last slot is read, with that slot's erasures.
  Forgetting forgetting_;
};

struct Steps {
  Session& session;
  std::string packed;
  EntryStep step;
  Session::Task done;
  std::vector<Entry> entries;  // Their keys are in `packed`.
  std::size_t begun = 0;
  std::size_t ended = 0;
};

void take_steps(Time now, const std::shared_ptr<Steps>& steps) {
  if (steps->ended == steps->entries.size()) return steps->session.at(now, steps->done);
  while (steps->begun < std::min(steps->entries.size(), steps->ended + kMaxStepsUnderWay)) {
    steps->step(now, steps->entries[steps->begun++], [steps](Time then) {
      ++steps->ended;
      steps->session.note_progress(then);
      take_steps(then, steps);
    });
  }
}

}  // namespace

void read_ranges(Time now, Session& session, Reading reading) {
  std::make_shared<Reader>(session, std::move(reading))->next(now);
}

void for_each_entry(Time now, Session& session, std::string entries, EntryStep step,
                    Session::Task done) {
  const auto steps =
      std::make_shared<Steps>(Steps{session, std::move(entries), std::move(step), std::move(done)});
  steps->entries = unpack_trusted(steps->packed);
  take_steps(now, steps);
}

void write_entries(Time now, Session& session, std::string entries, Session::Task done) {
  const auto write = [&session](Time then, const Entry& entry, const Session::Task& written) {
    const std::optional<Fact> fact = decode_fact(entry.value);
    session.write(then, decode_key(entry.key),
                  fact ? Written(*fact) : decode_value(entry.value).value_or(PositionRecord()),
                  [written](Time later, const PositionStore::Result&) { written(later); });
  };
  for_each_entry(now, session, std::move(entries), write, std::move(done));
}

}  // namespace convoy::store
