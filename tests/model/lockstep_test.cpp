// Writers of one record whose requests always share a batch, as on one edge.

#include <gtest/gtest.h>

#include <string>
#include <utility>

#include "roles/edge/bench.h"
#include "roles/edge/position_writer.h"

namespace convoy::testing {
namespace {

// As on a replica's disk, each answer shows the whole batch.
class BatchingStore : public PositionStore {
 public:
  void submit(Time, Request request, Callback done) override {
    // A note takes a round, and changes no record.
    if (request.note_of != 0) request.written = PlaceUpdate();
    batch_.emplace_back(request.written.value(), std::move(done));
  }

  void run(int batches) {
    for (; batches > 0; --batches) {
      const auto batch = std::exchange(batch_, {});
      for (const auto& [sent, done] : batch) merge_into(held_, sent);
      for (const auto& [sent, done] : batch) done({}, {.quorum = true, .record = held_});
    }
  }

  std::shared_ptr<PositionWriter> writer(std::uint64_t viewing, PositionWriter::Answer answer) {
    return std::make_shared<PositionWriter>(Time(), *this, random_, PositionKey{"ana", 7}, viewing,
                                            std::move(answer));
  }

 private:
  Random random_;
  std::vector<std::pair<store::Written, Callback>> batch_;
  std::optional<PositionRecord> held_;
};

// Neither has a place. With one viewing they are its old connection and its new one.
TEST(Lockstep, TwoWritersThatReviseTogetherAreSoonBothAnswered) {
  for (const auto& [first, second] : {std::pair(1, 2), std::pair(2, 1), std::pair(1, 1)}) {
    for (int lead = 0; lead < 5; ++lead) {
      SCOPED_TRACE(::testing::Message() << first << ' ' << second << ' ' << lead);
      BatchingStore store;
      std::vector<wire::EdgeMessage> answers;
      std::uint64_t sequence = 0;
      std::vector<std::shared_ptr<PositionWriter>> writers;
      const auto save = [&](std::uint64_t viewing) {
        const wire::Save sent{.sequence = ++sequence, .position = 100, .epoch = 5};
        writers.push_back(store.writer(viewing, [&, sent](Time, const wire::EdgeMessage& answer) {
          if (!std::holds_alternative<wire::Ticket>(answer)) return answers.push_back(answer);
          writers[sent.sequence - 1]->save({}, sent);
        }));
        writers.back()->save({}, sent);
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
          EXPECT_TRUE(std::get<wire::Unsaved>(answer).kept);
        }
      }
      EXPECT_GE(saved, first == second ? 2 : 1);
    }
  }
}

TEST(Lockstep, AWriterThatRivalsKeepOutDoesNotBlameTheStore) {
  BatchingStore store;
  bool answered = false;
  const auto writer = store.writer(1, [&](Time, const wire::EdgeMessage&) { answered = true; });
  writer->save({}, {.sequence = 1, .position = 100});
  for (std::uint64_t rival = 1; rival < 2000 && !answered; ++rival) {
    store.write({}, {}, reservation({.counter = 10 * rival}), [](Time, const auto&) {});
    store.run(1);
  }
  EXPECT_EQ(writer->failure(), PositionStore::Failure::kRivals);
}

// It plays on, so it takes up each offer of a ticket.
class Tab {
 public:
  Tab(BatchingStore& store, std::uint64_t viewing)
      : writer_(store.writer(viewing,
                             [this](Time, const wire::EdgeMessage& answer) { note(answer); })) {}

  void start() {
    writer_->on_admitted({.frame = 0}, {});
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

TEST(Lockstep, TwoTabsThatStartTogetherAreBothSaved) {
  for (int apart = 0; apart <= 10; ++apart) {
    EXPECT_EQ(outcomes_of_two_tabs(apart), "saved saved") << apart;
  }
}

}  // namespace
}  // namespace convoy::testing
