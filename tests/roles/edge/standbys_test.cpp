// Connections that wait for another edge's failure.

#include "roles/edge/bench.h"

namespace convoy::testing {
namespace {

class Standbys : public EdgeBench {
 protected:
  Client& stand_by(LectureId lecture) {
    Host& host = world.host("standby" + std::to_string(clients.size()), false);
    Client& client = clients.emplace_back(host, "student", wire::StandBy{lecture});
    world.run_for(10ms);
    return client;
  }
};

TEST_F(Standbys, AreAskedForOnceTheEdgeHasEnoughViewers) {
  start(2, 100, {.standbys_from = 2});
  for (const bool asked : {false, true}) {
    const Client& client = play(0);
    world.run_for(1s);
    EXPECT_EQ(client.told<wire::Admitted>().at(0).standby, asked);
  }
  world.run_for(30s);
  EXPECT_TRUE(clients.front().told<wire::Pass>().at(0).standby);
}

TEST_F(Standbys, TakeNoPlaceAndHearNothingUntilTheyPlay) {
  start();
  Client& client = stand_by(7);
  world.run_for(100s);
  EXPECT_TRUE(client.messages().empty());
  EXPECT_EQ(edge->viewers(), 0);
  client.send(wire::Play{.request = 1, .lecture = 7, .frame = 50});
  world.run_for(1s);
  EXPECT_EQ(client.frames.at(0).frame, 50);
  EXPECT_EQ(edge->stats().fed_viewers, 1);
}

TEST_F(Standbys, ServeOnlyOneLectureThatWasOpenWhenTheyCame) {
  start();
  EXPECT_TRUE(stand_by(999'999).closed);
  Client& client = stand_by(7);
  client.send(wire::Play{.request = 1, .lecture = 8, .frame = 0});
  world.run_for(1s);
  EXPECT_EQ(client.told<wire::Error>().at(0).code, "malformed");
}

TEST_F(Standbys, EndWithTheirKey) {
  start();
  const Client& client = stand_by(7);
  edge->close_withdrawn(edge_host.now(), [](const Grant&) { return TokenFault{}; });
  world.run_for(10ms);
  EXPECT_TRUE(client.closed);
}

TEST_F(Standbys, MakeWayForAStudentsSeventeenthConnection) {
  start();
  for (int count = 0; count < 16; ++count) stand_by(7);
  const Client& client = play(0, "student");
  world.run_for(1s);
  EXPECT_FALSE(client.frames.empty());
  EXPECT_TRUE(clients.front().closed);
}

}  // namespace
}  // namespace convoy::testing
