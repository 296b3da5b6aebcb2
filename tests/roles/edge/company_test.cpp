#include "roles/edge/bench.h"

namespace convoy::testing {
namespace {

class Company : public EdgeBench {
 protected:
  static std::optional<Duration> advice(const Client& client) {
    const std::vector<wire::Company> all = client.told<wire::Company>();
    return all.empty() ? std::nullopt : all.back().wait;
  }
  // As a player does that leaves its stream, just after frames that were sent ahead.
  void wait_for_a_stream(Client& client, Duration patience) {
    for (const Frame next = client.next(); client.next() == next;) world.run_for(1ms);
    wire::Play refill = seek(client, client.next());
    refill.patience = patience;
    client.send(wire::Halt{});
    client.send(refill);
  }
};

TEST_F(Company, ALoneViewerIsAskedToStayWhileAStreamIsNearAhead) {
  start();
  const Client& rear = play(0);
  Client& front = play(1000);
  world.run_for(5s);
  EXPECT_EQ(advice(rear), 1h);
  EXPECT_EQ(advice(front), std::nullopt);
  front.close();
  world.run_for(5s);
  EXPECT_EQ(advice(rear), std::nullopt);
  EXPECT_EQ(rear.told<wire::Company>().size(), 2);
}

TEST_F(Company, NobodyIsAdvisedWhileSlotsAreScarce) {
  start(/*server_count=*/2, /*slots=*/8);
  const Client& rear = play(0);
  play(1000);
  world.run_for(5s);
  EXPECT_EQ(streams_served(), 2);
  EXPECT_EQ(advice(rear), std::nullopt);
}

TEST_F(Company, APausedViewerFarAheadKeepsNobodyOnAStream) {
  start();
  const Client& rear = play(0);
  Client& paused = play(50'000);
  world.run_for(2s);
  wait_for_a_stream(paused, 1h);
  world.run_for(5s);
  EXPECT_EQ(advice(rear), 0s);
}

TEST_F(Company, TwoWhoLeaveOnAdviceJoinTheStreamBehind) {
  start();
  const Client& rear = play(0);
  const std::array pair{&play(500), &play(500)};
  world.run_for(5s);
  ASSERT_EQ(streams_served(), 2);
  for (Client* client : pair) {
    EXPECT_EQ(advice(*client), client == pair[0] ? std::optional(20s) : std::nullopt);
    wait_for_a_stream(*client, 30s);
    world.run_for(3s);
  }
  world.run_for(25s);
  EXPECT_EQ(streams_served(), 1);
  for (const Client* client : pair) {
    EXPECT_EQ(client->stream(), rear.stream());
    EXPECT_TRUE(client->in_order());
  }
}

}  // namespace
}  // namespace convoy::testing
