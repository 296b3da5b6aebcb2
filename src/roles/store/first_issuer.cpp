#include "roles/store/first_issuer.h"

#include <fmt/format.h>

#include <limits>
#include <memory>
#include <utility>

namespace convoy::store {
namespace {

using Origin = PositionRecord::Origin;
using Result = PositionStore::Result;

constexpr char kEndOfPrefix = '\x1f';
constexpr std::uint16_t kNeverExpires = std::numeric_limits<std::uint16_t>::max();

std::string prefix_of(IssuerId issuer) { return fmt::format("{:016x}{}", issuer, kEndOfPrefix); }

// As a ballot it is proposed and then live. Once it is chosen it is stored as restored.
PositionRecord record_of(const FirstIssuer& first, Origin origin, std::uint64_t ballot = 0) {
  return {.version = {ballot, first.id, first.shares_with_no_issuer ? 0U : 1U},
          .position = kNoPosition,
          .origin = origin,
          .day = kNeverExpires};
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

// The choice is single-decree Paxos on kFirstIssuer: a ticket is a promise, and a proposal under it
// is accepted unless a higher one has come.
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
    if (result.record && result.record->origin == Origin::kRestored) {
      return end(now, {true, first_issuer_in(result.record)});
    }
    if (result.record) ballots_ = *result.record;
    if (--awaited_ > 0) return;
    if (!all_answered_) return end(now, {});
    if (const auto proposed = first_issuer_in(ballots_)) candidate_ = proposed;
    if (!candidate_) return end(now, {.known = true});
    take_ticket(now, *candidate_);
  }

  void take_ticket(Time now, const FirstIssuer& first) {
    PositionRecord ticket = ticket_alone({ballots_.highest_ticket().epoch + 1, first.id});
    ticket.day = kNeverExpires;
    write(now, ticket, [=, this](Time then) {
      if (first_issuer_in(ballots_).value_or(first) != first) return end(then, {});
      write(then, record_of(first, Origin::kProposed, ticket.ticket.epoch), [=, this](Time later) {
        const bool chosen =
            ballots_.owner() == ticket.ticket && ballots_.highest_ticket() == ticket.ticket;
        chosen ? spread(later, first_issuer_in(ballots_).value_or(first)) : end(later, {});
      });
    });
  }

  // No student is stored under a choice that one shard's loss could undo.
  void spread(Time now, const FirstIssuer& first) {
    const std::vector<PositionKey> keys = keys_in(client_.layout());
    awaited_ = keys.size();
    for (const PositionKey& key : keys) {
      client_.write(now, key, record_of(first, Origin::kRestored),
                    [self = shared_from_this(), first](Time then, const Result& result) {
                      if (!result.quorum) return self->end(then, {});
                      if (--self->awaited_ == 0) self->end(then, {true, first});
                    });
    }
  }

  void write(Time now, const PositionRecord& record, std::function<void(Time)> next) {
    client_.write(
        now, kFirstIssuer, record,
        [self = shared_from_this(), next = std::move(next)](Time then, const Result& result) {
          if (!result.record || !self->in_same_store()) return self->end(then, {});
          self->ballots_ = *result.record;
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
  PositionRecord ballots_ = ticket_alone({});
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

std::optional<FirstIssuer> first_issuer_in(const std::optional<PositionRecord>& record) {
  if (!record || record->origin == Origin::kNone) return std::nullopt;
  return FirstIssuer{record->version.viewing, record->version.sequence == 0};
}

void find_first_issuer(Time now, StoreClient& client, std::optional<FirstIssuer> candidate,
                       IssuerCallback done) {
  std::make_shared<Search>(client, candidate, std::move(done))->begin(now);
}

void copy_first_issuer(Time now, StoreClient& client, const FirstIssuer& first) {
  for (const PositionKey& key : keys_in(client.layout())) {
    client.write(now, key, record_of(first, Origin::kRestored), [](Time, const Result&) {});
  }
}

}  // namespace convoy::store
