#include "protocol/routing/witnesses.h"

#include <gtest/gtest.h>

#include <deque>

#include "support/world/world.h"

namespace convoy::testing {
namespace {

// Every host has a clock of its own, which is wrong by up to weeks.
class EdgeThatAsks : public Actor {
 public:
  EdgeThatAsks(World& world, const NodeInfo& self, const ClusterMap& map)
      : host(world.host(self.name)),
        witnesses(host, self, map, [this] { return std::min(host.now(), lost_store_at_); }) {
    host.listen_for_nodes(witnesses);
    host.add_actor(*this);
  }

  void lose_store() { lost_store_at_ = host.now(); }
  void regain_store() { lost_store_at_ = kNever; }
  bool others_can_save() const { return witnesses.others_can_save(host.now()); }
  Time poll(Time now) override { return witnesses.poll(now, director_heard); }
  std::optional<wire::EdgeHealth> health_of(const Address& edge, Duration asked_ago = 1s) const {
    return witnesses.health_of(host.now(), edge, host.now() - asked_ago);
  }

  Host& host;
  Witnesses witnesses;
  Time director_heard = kNever;

 private:
  Time lost_store_at_ = kNever;
};

class Witnessing : public ::testing::Test {
 protected:
  // A letter for each edge names its zone.
  void start(std::string_view zones) {
    for (const char zone : zones) {
      const NodeName name = std::to_string(edges.size());
      map.nodes[name] = {.name = name, .address = name, .admin_address = name, .zone = {zone}};
      edges.emplace_back(world, map.nodes[name], map);
    }
    world.run_for(1s);
  }
  void stop_store() {
    for (EdgeThatAsks& edge : edges) edge.lose_store();
  }
  void expect_an_outage_at(const EdgeThatAsks& edge) {
    world.run_for(1s);
    for (int look = 0; look < 500; ++look) {
      ASSERT_FALSE(edge.others_can_save() || edge.witnesses.unheard()) << look;
      world.run_for(10ms);
    }
  }

  World world{1, 20ms};
  ClusterMap map;
  std::deque<EdgeThatAsks> edges;
};

TEST_F(Witnessing, CostsNothingWhileAllIsWell) {
  start("abc");
  world.run_for(10s);
  EXPECT_EQ(edges[0].host.bytes_sent(), 0);
}

TEST_F(Witnessing, TellsAnEdgeOfItsOwnCutBeforeItsFirstSaveFails) {
  start("aaa");
  edges[0].lose_store();
  world.run_for(900ms);
  EXPECT_TRUE(edges[0].others_can_save());
  EXPECT_FALSE(edges[1].others_can_save());
}

TEST_F(Witnessing, InAnOutageLoadsNoEdgeMuchAndLeavesNoLinkBehind) {
  start(std::string(100, 'a'));
  stop_store();
  expect_an_outage_at(edges[0]);
  for (const EdgeThatAsks& edge : edges) EXPECT_LE(edge.host.open_links(), 20);
  for (EdgeThatAsks& edge : edges) edge.regain_store();
  world.run_for(12s);
  for (const EdgeThatAsks& edge : edges) EXPECT_EQ(edge.host.open_links(), 0);
}

TEST_F(Witnessing, TakesNoAnswerThatWasHeldUpForNews) {
  start("aa");
  world.cut("1", "0");
  edges[0].lose_store();
  world.run_for(1s);
  edges[1].lose_store();
  world.at(world.now() + 1s, [this] { world.heal_all(); });
  expect_an_outage_at(edges[0]);
}

TEST_F(Witnessing, PutsNoHopeInOneSilentZoneOfThree) {
  start("abc");
  world.isolate("2");
  stop_store();
  expect_an_outage_at(edges[0]);
}

TEST_F(Witnessing, SeversNoEdgeOfASingleZone) {
  start("aa");
  world.isolate("0");
  stop_store();
  expect_an_outage_at(edges[0]);
}

TEST_F(Witnessing, UnlessItHearsNoDirectorEither) {
  start("aaa");
  world.isolate("0");
  edges[0].lose_store();
  edges[0].director_heard = edges[0].host.now();
  world.run_for(1s);
  EXPECT_TRUE(edges[0].others_can_save());
  world.run_for(700ms);
  EXPECT_TRUE(edges[0].witnesses.severed());
}

TEST_F(Witnessing, FindsOutWhetherASilentEdgeHasFailed) {
  using enum wire::EdgeHealth;
  start(std::string(30, 'a'));
  stop_store();
  world.run_for(5s);
  world.isolate("1");
  edges[2].host.freeze();
  for (const char* edge : {"1", "2", "3"}) edges[0].health_of(edge);
  world.run_for(1s);
  EXPECT_EQ(edges[0].health_of("1"), kFailed);
  EXPECT_EQ(edges[0].health_of("2"), kFailed);
  EXPECT_EQ(edges[0].health_of("3"), kSound);
  edges[2].host.wake();
  world.run_for(1s);
  EXPECT_EQ(edges[0].health_of("2"), kUnknown);
  EXPECT_EQ(edges[1].health_of({}), kUnknown);
  EXPECT_EQ(edges[0].health_of({}), kSound);
}

// A player doubts its edge after 700 ms.
TEST_F(Witnessing, NoEdgeCallsItselfSoundAfterAStallAsTheStoreFails) {
  start(std::string(12, 'a'));
  world.run_for(5s);
  for (EdgeThatAsks& edge : edges) {
    ASSERT_EQ(edge.health_of({}), wire::EdgeHealth::kSound);
    edge.host.freeze();
    edge.lose_store();
    world.run_for(650ms);
    edge.host.wake();
    world.run_for(1s);
    EXPECT_EQ(edge.health_of({}), wire::EdgeHealth::kUnknown) << edge.host.address();
  }
}

TEST_F(Witnessing, HasNoVerdictUntilAnEdgeHasAnsweredSinceOrHasHadItsTime) {
  using enum wire::EdgeHealth;
  start(std::string(30, 'a'));
  stop_store();
  world.run_for(5s);
  for (std::size_t index = 10; index < 30; ++index) edges[index].host.freeze();
  const auto expect = [this](int from, int to, Duration ago,
                             std::optional<wire::EdgeHealth> health) {
    for (int edge = from; edge < to; ++edge)
      EXPECT_EQ(edges[0].health_of(std::to_string(edge), ago), health) << edge;
  };
  expect(1, 30, 0s, std::nullopt);
  world.run_for(300ms);
  expect(1, 10, 300ms, kSound);
  expect(10, 30, 300ms, std::nullopt);
  world.run_for(600ms);
  expect(10, 30, 900ms, kFailed);
}

TEST_F(Witnessing, BlamesACutThatHasJustEndedForTheSavesThatFailThen) {
  start("abc");
  world.isolate("0");
  edges[0].lose_store();
  world.run_for(1s);
  edges[0].regain_store();
  world.run_for(200ms);
  EXPECT_TRUE(edges[0].others_can_save());
}

TEST_F(Witnessing, SeversAnEdgeThatHearsOnlyItsOwnZoneUntilAnotherAnswers) {
  start("aabc");
  for (const char* far : {"2", "3"}) world.isolate(far);
  stop_store();
  world.run_for(1s);
  EXPECT_TRUE(edges[0].others_can_save());
  world.run_for(700ms);
  EXPECT_TRUE(edges[0].witnesses.severed());
  world.heal_all();
  world.run_for(300ms);
  EXPECT_FALSE(edges[0].witnesses.severed());
}

}  // namespace
}  // namespace convoy::testing
