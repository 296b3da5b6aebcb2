#include "roles/edge/bench.h"

namespace convoy::testing {
namespace {

class Beats : public EdgeBench {
 protected:
  Client& waiting(Frame frame, Duration patience, bool few_beats) {
    return connect({.request = 1,
                    .lecture = 7,
                    .frame = frame,
                    .few_beats = few_beats,
                    .reason = wire::PlayReason::kSeek,
                    .viewing = 5,
                    .patience = patience});
  }
  static Duration longest_silence(const Client& client, Time from, Time to) {
    Duration longest{};
    for (std::size_t i = 1; i < client.heard.size(); ++i) {
      if (client.heard[i] > from && client.heard[i - 1] < to)
        longest = std::max(longest, client.heard[i] - client.heard[i - 1]);
    }
    return longest;
  }
};

TEST_F(Beats, AreFewWhilePatienceHasARecoverysTimeLeft) {
  start();
  const Time began = world.now();
  const Client& client = waiting(1000, 33s, /*few_beats=*/true);
  world.run_for(30s);
  EXPECT_LE(client.told<wire::Beat>().size(), 30U);
  world.run_for(4s);
  EXPECT_LE(longest_silence(client, began, began + 30s), 1200ms);
  EXPECT_LE(longest_silence(client, began + 30100ms, began + 34s), 400ms);
  EXPECT_FALSE(client.frames.empty());
}

TEST_F(Beats, ComeEvery400MsToAPlayerThatHasNotAskedForFew) {
  start();
  const Client& client = waiting(1000, 33s, /*few_beats=*/false);
  world.run_for(30s);
  EXPECT_GE(client.told<wire::Beat>().size(), 70U);
  EXPECT_LE(longest_silence(client, Time{}, kNever), 400ms);
}

// Players of earlier releases take a longer silence for a failure sooner.
TEST_F(Beats, FillTheGapsBetweenLongMessagesForAPlayerThatHasNotAskedForFew) {
  start();
  const Client& client = connect({.request = 1, .lecture = 7, .frame = 0, .reports = true});
  world.run_for(30s);
  EXPECT_GT(client.longest_gap(), 400ms);
  EXPECT_LE(longest_silence(client, Time{}, kNever), 400ms);
}

TEST_F(Beats, BeginSoonAfterTheLastFramesOfAStreamThatHasLostItsServerHavePlayed) {
  start();
  Client& client =
      connect({.request = 1, .lecture = 7, .frame = 0, .reports = true, .few_beats = true});
  world.run_for(1s);
  client.save(1);
  world.run_for(19s);
  EXPECT_TRUE(client.told<wire::Beat>().empty());
  const Time failed = world.now();
  store.latency = 900ms;
  server_of(client).freeze();
  world.run_for(3s);
  const auto gap = std::ranges::max_element(client.frames, {}, &Client::Received::message_bytes);
  const Duration longest_message =
      std::ranges::count(client.frames, gap->at, &Client::Received::at) * 40ms;
  EXPECT_GT(client.longest_gap(), 900ms);
  EXPECT_FALSE(client.told<wire::Beat>().empty());
  EXPECT_LE(longest_silence(client, failed, kNever), longest_message + 200ms);
}

}  // namespace
}  // namespace convoy::testing
