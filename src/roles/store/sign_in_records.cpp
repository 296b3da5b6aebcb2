#include "roles/store/sign_in_records.h"

#include <fmt/format.h>

#include <utility>

namespace convoy::store {
namespace {

using Result = PositionStore::Result;
using SignOuts = SignInRecords::SignOuts;

// No student's id has a control character.
PositionKey key_of_link(std::uint64_t link) { return {fmt::format("\037link {:016x}", link)}; }
PositionKey key_of_sign_outs() { return {"\037sign-outs"}; }

bool has_only(const std::optional<Fact>& fact, std::uint64_t attempt) {
  return fact && fact->entries.size() == 1 && fact->entries.contains(attempt);
}

}  // namespace

void SignInRecords::read(Time now, const PositionKey& key, PositionStore::Callback done) const {
  store_.read(now, key, now + PositionStore::kWriteDeadline, std::move(done));
}

// Two quorums share a replica, so of two attempts at least one sees the other.
void SignInRecords::use_link(Time now, std::uint64_t link, std::uint64_t expiry_s,
                             std::uint64_t attempt, std::function<void(std::optional<bool>)> done) {
  const auto conclude = [attempt, done = std::move(done)](Time /*now*/, const Result& result) {
    done(result.quorum ? std::optional(has_only(result.fact, attempt)) : std::nullopt);
  };
  // A day more, for the edges' clocks.
  const Fact use{{{attempt, 1}}, static_cast<Day>(expiry_s * 1s / 24h + 1)};
  // The read keeps a late attempt from spoiling the first one's retry, and an outage from leaving
  // a link half used.
  read(now, key_of_link(link), [this, link, use, conclude](Time then, const Result& held) {
    if (!held.quorum || held.fact) return conclude(then, held);
    store_.write(then, key_of_link(link), use, conclude);
  });
}

void SignInRecords::find_link(Time now, std::uint64_t link, std::function<void(Time, bool)> done) {
  read(now, key_of_link(link), [done = std::move(done)](Time then, const Result& result) {
    done(then, result.fact.has_value());
  });
}

void SignInRecords::share_sign_outs(Time now, SignOuts known,
                                    std::function<void(Time, std::optional<SignOuts>)> done) const {
  const auto conclude = [done = std::move(done)](Time then, const Result& result) {
    done(then, result.quorum ? std::optional(result.fact.value_or(Fact{}).entries) : std::nullopt);
  };
  read(now, key_of_sign_outs(),
       [&store = store_, known = Fact{std::move(known)}, conclude](Time then, const Result& held) {
         const Fact stored = held.fact.value_or(Fact{});
         if (!held.quorum || merged(stored, known) == stored) return conclude(then, held);
         store.write(then, key_of_sign_outs(), known, conclude);
       });
}

void share_sign_outs(Session& session, const SignOuts& known,
                     const std::function<void(Time, const SignOuts&)>& done) {
  session.await_layout([&session, known, done](Time now) {
    session.set_activity("waiting for a quorum of the shard that has the sign-outs");
    SignInRecords(session).share_sign_outs(
        now, known, [done](Time then, const auto& all) { done(then, all.value()); });
  });
}

void sign_out(Session& session, std::uint64_t student, Duration longest_life) {
  share_sign_outs(session, {}, [&session, student, longest_life](Time now, const SignOuts& all) {
    const WallTime time = session.clock(now, key_of_sign_outs());
    const auto needs_room = [&](const auto& other) {
      return other.first != student && other.second + longest_life / 1us > time;
    };
    if (std::cmp_greater_equal(std::ranges::count_if(all, needs_room), Fact::kMostEntries)) {
      return session.end(false, fmt::format("nobody was signed out, as {} students already are, "
                                            "which is the limit. Retire the tokens' key instead",
                                            Fact::kMostEntries));
    }
    share_sign_outs(session, {{student, time}},
                    [&session](Time /*now*/, const SignOuts& /*all*/) { session.end(true, ""); });
  });
}

}  // namespace convoy::store
