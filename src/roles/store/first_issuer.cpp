#include "roles/store/first_issuer.h"

#include <fmt/format.h>

#include <set>

namespace convoy::store {
namespace {

using Result = PositionStore::Result;

constexpr char kEndOfPrefix = '\x1f';

std::string prefix_of(IssuerId issuer) { return fmt::format("{:016x}{}", issuer, kEndOfPrefix); }

std::uint64_t ballot_for(const FirstIssuer& first, std::uint64_t round) {
  return issuer_ballot(round, first.id, first.shares_with_no_issuer);
}

Fact choice_of(const FirstIssuer& first) { return {{{ballot_for(first, kChosenRound), first.id}}}; }

// What the highest ballot names, if it is of `least_round` or later.
std::optional<FirstIssuer> issuer_in(const std::optional<Fact>& fact, std::uint64_t least_round) {
  if (!fact || fact->entries.empty()) return std::nullopt;
  const auto [ballot, id] = *fact->entries.rbegin();
  if (round_of(ballot) < least_round) return std::nullopt;
  return FirstIssuer{id, ballot % 2 == 0};
}

PositionKey key_of_copy(const Layout& layout, std::size_t shard, std::size_t Route::*side) {
  for (int number = 0;; ++number) {
    const StudentId name = fmt::format("{} {}", kFirstIssuer.student, number);
    if (layout.route(slot_for(name)).*side == shard) return {name, 0};
  }
}

// kFirstIssuer, and a key in each shard. During a move, also those that count once it has ended.
std::set<PositionKey> keys_in(const Layout& layout) {
  std::set<PositionKey> keys{kFirstIssuer};
  for (std::size_t shard = 0; shard < layout.shards.size(); ++shard) {
    keys.insert(key_of_copy(layout, shard, &Route::target));
    if (layout.moving && shard + 1 < layout.shards.size())
      keys.insert(key_of_copy(layout, shard, &Route::source));
  }
  return keys;
}

// Reads or writes all those keys. It answers with a choice as soon as it reads one, and otherwise
// has a quorum only if all had.
void ask_every_shard(Time now, StoreClient& client, const std::optional<Written>& written,
                     const PositionStore::Callback& done) {
  const std::set<PositionKey> keys = keys_in(client.layout());
  const auto awaited = std::make_shared<std::size_t>(keys.size());
  const auto all = std::make_shared<Result>(Result{.quorum = true});
  const auto gather = [=](Time then, const Result& result) {
    if (!written && issuer_in(result.fact, kChosenRound)) return done(then, result);
    all->quorum = all->quorum && result.quorum;
    if (result.fact) all->fact = result.fact;
    if (--*awaited == 0) done(then, *all);
  };
  for (const PositionKey& key : keys) client.submit(now, {key, written}, gather);
}

}  // namespace

IssuerId id_of_issuer(const std::string& issuer) {
  return name_of(issuer.empty() ? kNoIssuer : issuer).first;
}

bool FirstIssuer::gives_plain_ids_to(IssuerId issuer) const {
  return issuer == id || (shares_with_no_issuer && issuer == id_of_issuer(kNoIssuer));
}

StudentId FirstIssuer::stored_id(IssuerId issuer, const StudentId& student) const {
  return gives_plain_ids_to(issuer) ? student : prefix_of(issuer) + student;
}

StudentId FirstIssuer::translated(const StudentId& stored, const FirstIssuer& other) const {
  const StudentId student = without_prefix(stored);
  return stored_id(student == stored ? other.id : std::strtoull(stored.c_str(), nullptr, 16),
                   student);
}

StudentId without_prefix(const StudentId& stored) {
  return stored.substr(stored.find(kEndOfPrefix) + 1);
}

bool is_about_first_issuer(std::string_view student) {
  return student.starts_with(kFirstIssuer.student);
}

void note_first_issuer(std::optional<FirstIssuer>& first, const Entry& entry) {
  if (!is_about_first_issuer(student_of(entry.key))) return;
  if (const auto chosen = issuer_in(decode_fact(entry.value), kChosenRound)) first = chosen;
}

// The choice is single-decree Paxos on kFirstIssuer: a proposal is chosen if no replica of
// its quorum has promised a higher ballot.
Task<IssuerAnswer> find_first_issuer(Time& now, StoreClient& client,
                                     std::optional<FirstIssuer> candidate) {
  const std::uint64_t store = client.layout().store;
  const auto counts = [&](const Result& result) {
    return result.quorum && client.layout().store == store;
  };
  Result held =
      co_await called_back<Result>(now, [&](auto done) { ask_every_shard(now, client, {}, done); });
  if (!counts(held)) co_return IssuerAnswer();
  if (const auto proposed = issuer_in(held.fact, 1)) candidate = proposed;
  if (!candidate || issuer_in(held.fact, kChosenRound)) co_return IssuerAnswer{true, candidate};

  const FirstIssuer first = *candidate;
  const std::uint64_t ballot =
      ballot_for(first, round_of(held.fact.value_or(Fact()).entries[kPromisedBallot]) + 1);
  const std::array promise_and_proposal{Fact{{{kPromisedBallot, ballot}}},
                                        Fact{{{ballot, first.id}}}};
  for (const Fact& fact : promise_and_proposal) {
    held = co_await called_back<Result>(
        now, [&](auto done) { client.write(now, kFirstIssuer, fact, done); });
    const bool stands = counts(held) && held.fact &&
                        held.fact->entries[kPromisedBallot] == ballot &&
                        issuer_in(held.fact, 1).value_or(first) == first;
    if (!stands) co_return IssuerAnswer();
  }
  // No student is stored under a choice that one shard's loss could undo.
  held = co_await called_back<Result>(
      now, [&](auto done) { ask_every_shard(now, client, choice_of(first), done); });
  co_return counts(held) ? IssuerAnswer{true, first} : IssuerAnswer();
}

Task<std::optional<FirstIssuer>> await_first_issuer(Session& session,
                                                    std::optional<FirstIssuer> candidate) {
  co_await session.find_layout();
  session.set_activity("asking the shards which issuer was the first");
  while (true) {
    const IssuerAnswer answer =
        co_await find_first_issuer(session.now, session.client(), candidate);
    if (answer.known) co_return answer.first;
    co_await session.pause(100ms);
  }
}

void copy_first_issuer(Time now, StoreClient& client, const FirstIssuer& first,
                       const Copied& copied) {
  for (const PositionKey& key : keys_in(client.layout())) {
    client.write(now, key, choice_of(first),
                 [copied, shard = client.layout().route(slot_for(key.student)).source](
                     Time, const Result& result) { copied(shard, result); });
  }
}

PositionStore::Request copy_of_first_issuer(const Layout& layout, std::size_t shard,
                                            const FirstIssuer& first) {
  return {key_of_copy(layout, shard, &Route::source), choice_of(first)};
}

Task<std::optional<FirstIssuer>> spread_first_issuer(Session& session,
                                                     std::optional<FirstIssuer> candidate) {
  const std::optional<FirstIssuer> first = co_await await_first_issuer(session, candidate);
  if (!first) co_return first;
  const std::optional<Written> choice = choice_of(*first);
  const std::set<PositionKey> keys = keys_in(session.layout());
  for (const PositionKey& key : keys) co_await session.ask(key, choice);
  co_return first;
}

}  // namespace convoy::store
