// Openings of one link, over three replicas that take their requests in any order.

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "roles/store/sign_in_records.h"

namespace convoy::store {
namespace {

class ShuffledStore final : public PositionStore {
 public:
  explicit ShuffledStore(unsigned seed, const Fact& held = {{}, 0})
      : random_(seed), replicas_{held, held, held} {}

  void submit(Time now, Request request, Callback done) override {
    const auto answers = std::make_shared<std::vector<Fact>>();
    for (Fact& replica : replicas_) {
      on_the_way_.emplace_back([=, this, &replica] {
        if (request.written) replica = merged(replica, std::get<Fact>(*request.written));
        answers->push_back(replica);
        if (answers->size() != 2) return;
        const Fact all = merged(answers->front(), answers->back());
        const Result result{.quorum = true,
                            .fact = all.entries.empty() ? std::nullopt : std::optional(all)};
        done(now, random_() % 10 == 0 ? Result() : result);
      });
    }
  }

  // Each tries until it is told. Returns those that won.
  std::set<std::uint64_t> open(const std::vector<std::uint64_t>& attempts) {
    std::set<std::uint64_t> winners;
    const std::function<void(std::uint64_t)> ask = [&](std::uint64_t attempt) {
      use_link({}, *this, 7, 0, attempt, [&, attempt](std::optional<bool> won) {
        if (!won) return ask(attempt);
        if (*won) winners.insert(attempt);
      });
    };
    std::ranges::for_each(attempts, ask);
    while (!on_the_way_.empty()) {
      std::swap(on_the_way_[random_() % on_the_way_.size()], on_the_way_.back());
      const auto arrive = std::move(on_the_way_.back());
      on_the_way_.pop_back();
      arrive();
    }
    return winners;
  }

 private:
  std::mt19937 random_;
  std::array<Fact, 3> replicas_;
  std::vector<std::function<void()>> on_the_way_;
};

TEST(LinkRace, ExactlyOneAttemptWinsAndStaysTheWinner) {
  for (unsigned seed = 0; seed < 5000; ++seed) {
    ShuffledStore store(seed);
    const auto winners = seed % 2 == 0 ? store.open({1, 2}) : store.open({0, 1, 2, 3});
    ASSERT_EQ(winners.size(), 1) << "seed " << seed;
    ASSERT_EQ(store.open({0, 1, 2, 3, 4}), winners) << "seed " << seed;
  }
}

TEST(LinkRace, ALinkThatAnEarlierReleaseRecordedGetsNoNewWinner) {
  EXPECT_EQ(ShuffledStore(0, {{{1, 1}}}).open({1, 2}), std::set<std::uint64_t>{1});
  EXPECT_TRUE(ShuffledStore(0, {{{1, 1}, {2, 1}}}).open({2, 3}).empty());
}

}  // namespace
}  // namespace convoy::store
