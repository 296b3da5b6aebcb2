#include "roles/store/sign_in_records.h"

#include <fmt/format.h>

#include <utility>

namespace convoy::store {
namespace {

using Result = PositionStore::Result;
using enum PositionStore::Urgency;

// No student's id has a control character.
PositionKey key_of_link(std::uint64_t link) { return {fmt::format("\037link {:016x}", link)}; }
PositionKey key_of_sign_outs() { return {"\037sign-outs"}; }

bool has_only(const std::optional<Fact>& fact, std::uint64_t attempt) {
  return fact && fact->entries.size() == 1 && fact->entries.contains(attempt);
}

}  // namespace

// Two quorums share a replica, so of two attempts at least one sees the other.
void use_link(Time now, PositionStore& store, std::uint64_t link, std::uint64_t expiry_s,
              std::uint64_t attempt, std::function<void(std::optional<bool>)> done) {
  const auto conclude = [attempt, done = std::move(done)](Time /*now*/, const Result& result) {
    done(result.quorum ? std::optional(has_only(result.fact, attempt)) : std::nullopt);
  };
  // A day more, for the edges' clocks.
  const Fact use{{{attempt, 1}}, static_cast<Day>(expiry_s * 1s / 24h + 1)};
  // The read keeps a late attempt from spoiling the first one's retry, and an outage from leaving
  // a link half used.
  store.submit(now, {key_of_link(link)},
               [&store, link, use, conclude](Time then, const Result& held) {
                 if (!held.quorum || held.fact) return conclude(then, held);
                 store.write(then, key_of_link(link), use, conclude);
               });
}

void find_link(Time now, PositionStore& store, std::uint64_t link,
               std::function<void(Time, bool)> done) {
  store.submit(now, {key_of_link(link), {}, kSoon},
               [done = std::move(done)](Time then, const Result& result) {
                 done(then, result.fact.has_value());
               });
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
