#include "roles/edge/bench.h"

namespace convoy::testing {
namespace {

constexpr int kStreams = 20;
constexpr int kCompanions = 5;

class Routes : public EdgeBench {
 protected:
  void SetUp() override {
    start(2, 100, {.planner = {.policy = "none"}});
    for (int stream = 0; stream < kStreams; ++stream) {
      for (int companion = 0; companion < kCompanions; ++companion) play(stream * 1000);
    }
    world.run_for(2s);
  }

  void change_route(Frame bands) {
    directory.bands = bands;
    ++directory.changes;
  }
  static bool is_informed(const Client& client) { return client.told<wire::Route>().size() > 1; }
  int informed() const { return static_cast<int>(std::ranges::count_if(clients, is_informed)); }
};

TEST_F(Routes, ASmallOneReachesEveryoneInASecond) {
  change_route(3);
  world.run_for(1010ms);
  EXPECT_EQ(informed(), kStreams * kCompanions);
  world.run_for(20s);
  EXPECT_EQ(clients.front().told<wire::Route>().size(), 2U);
}

TEST_F(Routes, AMiddlingOneTakesAFewSeconds) {
  change_route(40);
  world.run_for(1s);
  EXPECT_LT(informed(), kStreams * kCompanions / 2);
  world.run_for(3010ms);
  EXPECT_EQ(informed(), kStreams * kCompanions);
}

TEST_F(Routes, ALargeOneComesAsNoBurstAndToCompanionsTogether) {
  change_route(300);
  std::map<StreamId, Time> first_told;
  for (int second = 0; second < 11; ++second) {
    const int before = informed();
    world.run_for(1010ms);
    // A second of this test spans two of the edge's.
    EXPECT_LE(informed() - before, kStreams * kCompanions / 5);
    for (const Client& client : clients) {
      if (is_informed(client)) {
        first_told.emplace(client.stream(), world.now());
      } else if (first_told.contains(client.stream())) {
        EXPECT_EQ(first_told.at(client.stream()), world.now());
      }
    }
  }
  EXPECT_EQ(first_told.size(), kStreams);
  EXPECT_EQ(informed(), kStreams * kCompanions);
}

TEST_F(Routes, ALargeOneThatKeepsChangingIsSentEveryTenSeconds) {
  const auto routes_told_after = [this](int seconds) {
    for (int second = 0; second < seconds; ++second) {
      change_route(300);
      world.run_for(1s);
    }
    std::size_t told = 0;
    for (const Client& client : clients) told += client.told<wire::Route>().size();
    return told;
  };
  const std::size_t before = routes_told_after(5);
  EXPECT_EQ(routes_told_after(30) - before, 3 * clients.size());
}

TEST_F(Routes, ACompanionFromAnotherZoneGetsThatZones) {
  world.host("viewer" + std::to_string(clients.size())).list_for("-north");
  const Client& guest = play(50'000);
  const Client& local = play(50'000);
  world.run_for(1s);
  ASSERT_EQ(guest.stream(), local.stream());
  change_route(1);
  world.run_for(2s);
  EXPECT_EQ(guest.told<wire::Route>().at(1).bands[0].edges[0], "edge-north");
  EXPECT_EQ(local.told<wire::Route>().at(1).bands[0].edges[0], "edge");
}

TEST_F(Routes, ANewcomerWaitsForNoTurn) {
  change_route(300);
  for (Frame i = 0; i < 10; ++i) {
    const Client& client = play(50'000 + i * 1000);
    world.run_for(20ms);
    EXPECT_EQ(client.told<wire::Route>().at(0).bands.size(), 300U);
  }
}

}  // namespace
}  // namespace convoy::testing
