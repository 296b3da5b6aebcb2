#include "roles/store/bulk.h"

#include <fmt/format.h>

#include <deque>

#include "roles/store/pull.h"
#include "roles/store/retry.h"

namespace convoy::store {
namespace {

constexpr std::size_t kMaxStepsUnderWay = 4096;

// From the start of the range, as far as it lies in one shard.
Task<Page> read_page(Session& session, KeyRange range, Day& first_day_kept) {
  while (true) {
    const Layout& layout = session.layout();
    Slot end = slot_of(range.from);
    const std::size_t source = layout.route(end).source;
    while (end < kSlots && layout.route(end).source == source) ++end;
    const Shard shard = layout.shards[source];

    pb::Request request;
    request.mutable_fetch()->set_from(range.from);
    request.mutable_fetch()->set_to(std::min(range.to, slot_boundary(end)));
    request.mutable_fetch()->set_only_if_serving(true);
    const auto enough = [shard](const Caller::Replies& replies) {
      return is_quorum(shard, seats_where(shard, [&](const Member& member) {
                         return replies.contains(member.address) && replies.at(member.address).ok();
                       }));
    };
    auto replies =
        co_await session.caller().ask_all(session.now, addresses_of(shard), request, enough);
    std::erase_if(replies, [&](const auto& reply) { return !is_page(reply.second, range.from); });
    Page page{.end = range.to};
    std::map<std::string_view, Value> newest;
    for (const auto& [address, reply] : replies) {
      page.end = std::min(page.end, reply.end());
      for (const auto& [key, value] : unpack_trusted(reply.entries())) {
        Value& known = newest.try_emplace(key, value).first->second;
        known = merged(known, value);
      }
      first_day_kept = std::max(first_day_kept, static_cast<Day>(reply.first_day_kept()));
    }
    newest.erase(newest.lower_bound(page.end), newest.end());
    for (const auto& [key, value] : newest) append_entry(page.entries, key, value);
    if (enough(replies)) co_return page;
    co_await session.pause(kRetryPause);
  }
}

}  // namespace

Task<Day> read_ranges(Session& session, std::vector<KeyRange> ranges, std::string activity,
                      std::function<Task<>(const std::string&)> take) {
  const Slot slots = count_slots(ranges);
  Day first_day_kept = 0;
  std::deque<Page> held;  // A page waits until its last slot is read, with that slot's erasures.
  Forgetting forgetting;
  for (KeyRange& range : ranges) {
    while (!range.empty()) {
      session.set_activity(
          fmt::format("{} ({}%)", activity, 100 - 100 * count_slots(ranges) / slots));
      held.push_back(co_await read_page(session, range, first_day_kept));
      session.note_progress(session.now);
      range.from = held.back().end;
      for (const auto& [key, value] : unpack_trusted(held.back().entries)) {
        if (is_erasure(key)) forgetting.note_erasure(key, value);
      }
      for (; !held.empty() && held.front().end <= slot_boundary(slot_of(range.from));
           held.pop_front()) {
        std::string entries;
        for (const auto& [key, value] : unpack_trusted(held.front().entries)) {
          if (const Value left = forgetting.kept(key, value); left != kAbsent)
            append_entry(entries, key, left);
        }
        co_await take(entries);
      }
    }
  }
  co_return first_day_kept;
}

Task<> for_each_entry(Session& session, std::string packed,
                      std::function<Task<>(const Entry&)> step) {
  const std::vector<Entry> entries = unpack_trusted(packed);
  std::deque<Task<>> under_way;
  for (auto next = entries.begin(); next != entries.end() || !under_way.empty();
       under_way.pop_front()) {
    while (next != entries.end() && under_way.size() < kMaxStepsUnderWay)
      under_way.push_back(step(*next++));
    co_await std::move(under_way.front());
    session.note_progress(session.now);
  }
}

Task<> write_entry(Session& session, const Entry& entry) {
  const std::optional<Fact> fact = decode_fact(entry.value);
  const Written written =
      fact ? Written(*fact) : decode_value(entry.value).value_or(PositionRecord());
  co_await session.ask(decode_key(entry.key), written);
}

Task<> write_entries(Session& session, std::string packed) {
  return for_each_entry(session, std::move(packed),
                        std::bind_front(write_entry, std::ref(session)));
}

}  // namespace convoy::store
