// Writers of one record whose requests always share a batch, as on one edge.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <string>
#include <utility>

#include "roles/edge/position_writer.h"

namespace convoy::testing {
namespace {

// As on a replica's disk, each answer shows the whole batch.
class BatchingStore : public PositionStore {
 public:
  void read(Time now, const PositionKey& key, Time, Callback done) override {
    write(now, key, ticket_alone({}), std::move(done));
  }
  void write(Time, const PositionKey&, const PositionRecord& record, Callback done) override {
    batch_.emplace_back(record, std::move(done));
  }

  void run(int batches) {
    for (; batches > 0; --batches) {
      const auto batch = std::exchange(batch_, {});
      for (const auto& [sent, done] : batch) {
        held_ = merged(held_, accepted(held_, sent).value_or(held_));
      }
      for (const auto& [sent, done] : batch) done({}, {.quorum = true, .record = held_});
    }
  }

 private:
  std::vector<std::pair<PositionRecord, Callback>> batch_;
  PositionRecord held_ = ticket_alone({});
};

// Each holds a void ticket. With one viewing they are its old connection and its new one.
TEST(Lockstep, TwoWritersThatRenewTogetherAreSoonBothAnswered) {
  for (const auto& [first, second] : {std::pair(1, 2), std::pair(2, 1), std::pair(1, 1)}) {
    for (int lead = 0; lead < 5; ++lead) {
      SCOPED_TRACE(::testing::Message() << first << ' ' << second << ' ' << lead);
      BatchingStore store;
      std::vector<wire::EdgeMessage> answers;
      std::uint64_t sequence = 0;
      const auto save = [&](std::uint64_t viewing) {
        std::make_shared<PositionWriter>(
            store, PositionKey{"ana", 7}, viewing,
            [&](Time, const wire::EdgeMessage& answer) { answers.push_back(answer); })
            ->save({}, {.sequence = ++sequence, .position = 100, .epoch = 5});
      };
      save(first);
      store.run(lead);
      save(second);
      store.run(16);
      ASSERT_EQ(answers.size(), 2);
      int saved = 0;
      for (const wire::EdgeMessage& answer : answers) {
        if (std::holds_alternative<wire::Saved>(answer)) {
          ++saved;
        } else {
          EXPECT_EQ(std::get<wire::Unsaved>(answer).reason, wire::UnsavedReason::kSuperseded);
        }
      }
      EXPECT_GE(saved, first == second ? 2 : 1);
    }
  }
}

// It plays on, so it takes up each offer of a ticket.
class Tab {
 public:
  Tab(PositionStore& store, std::uint64_t viewing)
      : writer_(std::make_shared<PositionWriter>(
            store, PositionKey{"ana", 7}, viewing,
            [this](Time, const wire::EdgeMessage& answer) { note(answer); })) {}

  void start() {
    writer_->on_admitted({}, {}, 0);
    save(0);
  }
  void take_up_offer() {
    if (offer_ != 0) save(std::exchange(offer_, 0));
  }
  const std::string& outcome() const { return outcome_; }

 private:
  void save(std::uint64_t epoch) {
    writer_->save({}, {.sequence = 1, .position = 100, .epoch = epoch, .claim = true});
  }
  void note(const wire::EdgeMessage& answer) {
    if (const auto* ticket = std::get_if<wire::Ticket>(&answer)) {
      offer_ = ticket->epoch;
    } else if (const auto* unsaved = std::get_if<wire::Unsaved>(&answer)) {
      outcome_ = unsaved->reason == wire::UnsavedReason::kNoQuorum ? "no_quorum" : "superseded";
    } else {
      outcome_ = "saved";
    }
  }

  std::shared_ptr<PositionWriter> writer_;
  std::uint64_t offer_ = 0;
  std::string outcome_;
};

// Over a stored place, on a path so short that an offer is back in time for the next batch.
std::string outcomes_of_two_tabs(int batches_apart) {
  BatchingStore store;
  Tab yesterday(store, 1);
  Tab first(store, 2);
  Tab second(store, 3);
  yesterday.start();
  store.run(8);
  EXPECT_EQ(yesterday.outcome(), "saved");
  first.start();
  for (int batch = 0; batch < 200; ++batch) {
    if (batch == batches_apart) second.start();
    store.run(1);
    first.take_up_offer();
    second.take_up_offer();
  }
  return first.outcome() + " " + second.outcome();
}

TEST(KnownBug, TwoTabsThatStartTogetherAreToldNoQuorumByAHealthyStore) {
  EXPECT_EQ(outcomes_of_two_tabs(/*batches_apart=*/10), "saved saved");
  const std::string together = outcomes_of_two_tabs(/*batches_apart=*/0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(together, "saved saved"), "no_quorum");
}

}  // namespace
}  // namespace convoy::testing
