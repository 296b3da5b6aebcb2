#include "roles/store/sign_in_records.h"

#include <fmt/format.h>

#include <charconv>
#include <utility>

namespace convoy::store {
namespace {

using Result = PositionStore::Result;
using enum PositionStore::Urgency;

constexpr std::string_view kLinkPrefix = "\037link ";

// A fact only grows, and a cut-off may be moved back. So each is an entry with a higher number.
std::pair<std::uint64_t, WallTime> latest_cut_off(const std::optional<Fact>& orders) {
  if (!orders || orders->entries.empty()) return {};
  return *orders->entries.rbegin();
}

// A day more, for the edges' clocks.
Day last_day_of_link(std::uint64_t expiry_s) { return static_cast<Day>(expiry_s * 1s / 24h + 1); }

// A link's fact holds how far each attempt has come in a race (journal/one-time-links.md). Everyone
// moves the leader on, and one that is two steps ahead of all others has won.
struct Race {
  // Where an attempt stands until it is in the fact. Up to 0.5.0 this was written, and never moved.
  static constexpr std::uint64_t kStart = 1;

  PositionStore& store;
  PositionKey key;
  std::uint64_t attempt = 0;
  std::function<void(std::optional<bool>)> done;
  int writes_left = 12;

  // Two quorums share a replica. So of two facts whose writes found nothing new, one has all of the
  // other, and only such a fact is acted on.
  void write(Time now, const Fact& fact) {
    if (writes_left-- == 0) return done(std::nullopt);
    store.write(now, key, fact, [race = *this, fact](Time then, const Result& held) mutable {
      if (!held.quorum || !held.fact) return race.done(std::nullopt);
      *held.fact == fact ? race.judge(then, fact) : race.write(then, *held.fact);
    });
  }

  void judge(Time now, Fact fact) {
    auto& steps = fact.entries;
    if (std::ranges::any_of(steps, [](const auto& one) { return one.second == kStart; }))
      return done(steps.size() == 1 && steps.contains(attempt));
    const auto leader = std::ranges::max_element(
        steps, {}, [](const auto& one) { return std::pair(one.second, one.first); });
    std::uint64_t second = kStart;
    for (const auto& [other, step] : steps) {
      if (other != leader->first) second = std::max(second, step);
    }
    if (leader->second >= second + 2) return done(leader->first == attempt);
    ++leader->second;
    write(now, fact);
  }
};

}  // namespace

// No student's id has a control character.
PositionKey key_of_link(std::uint64_t link) {
  return {fmt::format("{}{:016x}", kLinkPrefix, link)};
}
PositionKey key_of_cut_offs() { return {"\037link cut-offs"}; }
PositionKey key_of_sign_outs() { return {"\037sign-outs"}; }

std::optional<std::uint64_t> link_of(std::string_view student) {
  std::uint64_t link = 0;
  if (!student.starts_with(kLinkPrefix)) return std::nullopt;
  std::from_chars(student.begin() + kLinkPrefix.size(), student.end(), link, 16);
  return key_of_link(link).student == student ? std::optional(link) : std::nullopt;
}

void use_link(Time now, PositionStore& store, std::uint64_t link, std::uint64_t expiry_s,
              std::uint64_t attempt, std::function<void(std::optional<bool>)> done) {
  const Fact entry{{{attempt, Race::kStart + 1}}, last_day_of_link(expiry_s)};
  // The read keeps late attempts out of the fact, and an outage from leaving a link half used.
  store.submit(now, {key_of_link(link)},
               [race = Race{store, key_of_link(link), attempt, std::move(done)}, entry](
                   Time then, const Result& held) mutable {
                 if (!held.quorum) return race.done(std::nullopt);
                 race.write(then, held.fact.value_or(entry));
               });
}

void keep_link_used(Time now, PositionStore& store, std::uint64_t link, std::uint64_t expiry_s,
                    std::uint64_t attempt, std::function<void(Time, std::optional<bool>)> done) {
  // No race that has begun meanwhile can catch up with that.
  constexpr std::uint64_t kFarAhead = 1U << 20U;
  const Fact won{{{attempt, kFarAhead}}, last_day_of_link(expiry_s)};
  store.submit(now, {key_of_link(link), {}, kSoon},
               [&store, link, won, done = std::move(done)](Time then, const Result& held) {
                 if (!held.quorum) return done(then, std::nullopt);
                 if (held.fact) return done(then, false);
                 store.write(then, key_of_link(link), won, [done](Time end, const Result& result) {
                   done(end, result.quorum ? std::optional(true) : std::nullopt);
                 });
               });
}

void find_link_cut_off(Time now, PositionStore& store,
                       std::function<void(Time, std::optional<WallTime>)> done) {
  store.submit(now, {key_of_cut_offs()}, [done = std::move(done)](Time then, const Result& held) {
    done(then, held.quorum ? std::optional(latest_cut_off(held.fact).second) : std::nullopt);
  });
}

Task<WallTime> find_link_cut_off(Session& session) {
  co_await session.find_layout();
  session.set_activity("waiting for a quorum of the shard that has the cut-off for links");
  const Result held = co_await session.ask(key_of_cut_offs());
  co_return latest_cut_off(held.fact).second;
}

Task<WallTime> set_link_cut_off(Session& session, std::optional<WallTime> time) {
  co_await session.find_layout();
  session.set_activity("waiting for a quorum of the shard that has the cut-off for links");
  const PositionKey key = key_of_cut_offs();
  const Result held = co_await session.ask(key);
  Fact order;
  const WallTime present = session.clock(session.now, key);
  // By the clock too, as the shard may have lost orders that an old disk or a backup still has.
  order.entries[std::max(latest_cut_off(held.fact).first + 1, present)] = time.value_or(present);
  const std::optional<Written> written = std::move(order);
  const Result after = co_await session.ask(key, written);
  co_return latest_cut_off(after.fact).second;
}

Task<> restore_link_cut_off(Session& session, Fact orders) {
  const Result held = co_await session.ask(key_of_cut_offs());
  if (latest_cut_off(orders).second <= latest_cut_off(held.fact).second) co_return;
  const std::optional<Written> written = std::move(orders);
  co_await session.ask(key_of_cut_offs(), written);
}

void share_sign_outs(Time now, PositionStore& store, SignOuts known,
                     std::function<void(Time, std::optional<SignOuts>)> done) {
  const auto conclude = [done = std::move(done)](Time then, const Result& result) {
    done(then, result.quorum ? std::optional(result.fact.value_or(Fact{}).entries) : std::nullopt);
  };
  store.submit(now, {key_of_sign_outs(), {}, kSoon},
               [&store, known = Fact{std::move(known)}, conclude](Time then, const Result& held) {
                 const Fact stored = held.fact.value_or(Fact{});
                 if (!held.quorum || merged(stored, known) == stored) return conclude(then, held);
                 store.write(then, key_of_sign_outs(), known, conclude);
               });
}

Task<SignOuts> share_sign_outs(Session& session, SignOuts known) {
  co_await session.find_layout();
  session.set_activity("waiting for a quorum of the shard that has the sign-outs");
  std::optional<Written> news;
  if (!known.empty()) news = Fact{std::move(known)};
  const Result all = co_await session.ask(key_of_sign_outs(), news);
  co_return all.fact.value_or(Fact()).entries;
}

Session::Command sign_out(Session& session, std::uint64_t student, Duration longest_life) {
  const SignOuts all = co_await share_sign_outs(session);
  const WallTime time = session.clock(session.now, key_of_sign_outs());
  const auto needs_room = [&](const auto& other) {
    return other.first != student && other.second + longest_life / 1us > time;
  };
  if (std::cmp_greater_equal(std::ranges::count_if(all, needs_room), Fact::kMostEntries)) {
    throw std::runtime_error(
        fmt::format("nobody was signed out, as {} students already are, "
                    "which is the limit. Retire the tokens' key instead",
                    Fact::kMostEntries));
  }
  const SignOuts own{{student, time}};
  co_await share_sign_outs(session, own);
  co_return "";
}

}  // namespace convoy::store
