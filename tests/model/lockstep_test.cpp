// Writers of one record whose requests always share a batch, as on one edge.

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace convoy::testing
