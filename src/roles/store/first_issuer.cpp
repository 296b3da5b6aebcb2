#include "roles/store/first_issuer.h"

#include <fmt/format.h>

#include <memory>
#include <utility>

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

// kFirstIssuer, and then a key in each shard.
std::vector<PositionKey> keys_in(const Layout& layout) {
  std::vector<PositionKey> keys{kFirstIssuer};
  std::vector<bool> served(layout.shards.size());
  for (int number = 0; keys.size() <= served.size() - (layout.moving ? 1 : 0); ++number) {
    const StudentId name = fmt::format("{} {}", kFirstIssuer.student, number);
    const std::size_t shard = layout.route(slot_for(name)).source;
    if (!served[shard]) keys.push_back({name, 0});
    served[shard] = true;
  }
  return keys;
}

// The choice is single-decree Paxos on kFirstIssuer: a proposal is chosen if no replica of
// its quorum has promised a higher ballot.
class Search : public std::enable_shared_from_this<Search> {
 public:
  Search(StoreClient& client, std::optional<FirstIssuer> candidate, IssuerCallback done)
      : client_(client), candidate_(candidate), done_(std::move(done)) {}

  void begin(Time now) {
    if (client_.layout().known()) return read_all(now);
    // A read waits for the layout.
    client_.read(now, kFirstIssuer, now + promise::kLongestAnswer,
                 [self = shared_from_this()](Time then, const Result&) {
                   self->client_.layout().known() ? self->read_all(then) : self->end(then, {});
                 });
  }

 private:
  void read_all(Time now) {
    store_ = client_.layout().store;
    const std::vector<PositionKey> keys = keys_in(client_.layout());
    awaited_ = keys.size();
    for (const PositionKey& key : keys) {
      client_.read(now, key, now + PositionStore::kWriteDeadline,
                   std::bind_front(&Search::on_read, shared_from_this()));
    }
  }

  void on_read(Time now, const Result& result) {
    all_answered_ = all_answered_ && result.quorum;
    if (const auto chosen = issuer_in(result.fact, kChosenRound)) return end(now, {true, chosen});
    if (result.fact) ballots_ = *result.fact;
    if (--awaited_ > 0) return;
    if (!all_answered_) return end(now, {});
    if (const auto proposed = issuer_in(ballots_, 1)) candidate_ = proposed;
    if (!candidate_) return end(now, {.known = true});
    propose(now, *candidate_);
  }

  void propose(Time now, const FirstIssuer& first) {
    const std::uint64_t ballot = ballot_for(first, round_of(ballots_.entries[kPromisedBallot]) + 1);
    const auto stands = [=, this] {
      return ballots_.entries[kPromisedBallot] == ballot &&
             issuer_in(ballots_, 1).value_or(first) == first;
    };
    write(now, {{{kPromisedBallot, ballot}}}, [=, this](Time then) {
      if (!stands()) return end(then, {});
      write(then, {{{ballot, first.id}}},
            [=, this](Time later) { stands() ? spread(later, first) : end(later, {}); });
    });
  }

  // No student is stored under a choice that one shard's loss could undo.
  void spread(Time now, const FirstIssuer& first) {
    const std::vector<PositionKey> keys = keys_in(client_.layout());
    awaited_ = keys.size();
    for (const PositionKey& key : keys) {
      client_.write(now, key, choice_of(first),
                    [self = shared_from_this(), first](Time then, const Result& result) {
                      if (!result.quorum) return self->end(then, {});
                      if (--self->awaited_ == 0) self->end(then, {true, first});
                    });
    }
  }

  void write(Time now, const Fact& fact, std::function<void(Time)> next) {
    client_.write(
        now, kFirstIssuer, fact,
        [self = shared_from_this(), next = std::move(next)](Time then, const Result& result) {
          if (!result.fact || !self->in_same_store()) return self->end(then, {});
          self->ballots_ = *result.fact;
          next(then);
        });
  }

  bool in_same_store() const { return client_.layout().store == store_; }

  void end(Time now, const IssuerAnswer& answer) {
    if (done_) std::exchange(done_, nullptr)(now, in_same_store() ? answer : IssuerAnswer());
  }

  StoreClient& client_;
  std::optional<FirstIssuer> candidate_;
  IssuerCallback done_;  // Empty once called.
  std::uint64_t store_ = 0;
  std::size_t awaited_ = 0;
  bool all_answered_ = true;
  Fact ballots_;
};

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

void find_first_issuer(Time now, StoreClient& client, std::optional<FirstIssuer> candidate,
                       IssuerCallback done) {
  std::make_shared<Search>(client, candidate, std::move(done))->begin(now);
}

void copy_first_issuer(Time now, StoreClient& client, const FirstIssuer& first) {
  for (const PositionKey& key : keys_in(client.layout())) {
    client.write(now, key, choice_of(first), [](Time, const Result&) {});
  }
}

}  // namespace convoy::store
