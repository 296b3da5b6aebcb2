// What a shard of five outlasts, where it stops, and how a shard of three becomes one.

#include <gmock/gmock.h>

#include "roles/store/cluster.h"
#include "roles/store/layout_change.h"
#include "roles/store/operator.h"
#include "roles/store/status_report.h"

namespace convoy::testing {
namespace {

using store::AcceptLoss;
using store::change_layout;
using store::Growth;
using store::Replacement;
using store::Session;
using ::testing::HasSubstr;

constexpr std::size_t kKeys = 100;
const std::vector<Address> kFive = StoreCluster::shard(0, 5);
const Growth kGrowth{"a0", {"d0", "e0"}};

class Shard : public StoreCluster {
 public:
  explicit Shard(std::size_t replicas)
      : StoreCluster(std::vector<std::vector<Address>>{shard(0, replicas)}) {
    EXPECT_EQ(write_many(kKeys), kKeys);
    for (const Address& address : kFive) node(address);
    world.run_for(3s);
  }

  template <typename Change>
  Session::Outcome run(const Change& change) {
    const Operator<change_layout> job(world.host("operator"), seeds(), change, 1);
    run_until([&] { return job.session().outcome().has_value(); }, 120s);
    return job.session().outcome().value();
  }
  // Kills the command once the replicas have that layout.
  void grow_until(std::uint64_t layout) {
    const Operator<change_layout> job(world.host("operator"), seeds(), kGrowth, 1);
    EXPECT_TRUE(run_until([&] { return node("a0").stats().layout_number == layout; }));
  }
  nlohmann::ordered_json status(const std::map<Address, std::string>& remarks = {}) {
    Host& host = world.host("operator");
    Session session(host, seeds(), host.now());
    host.add_actor(session);
    auto survey = session.survey();
    EXPECT_TRUE(run_until([&] { return survey.await_ready(); }));
    host.kill();
    return store::describe_status(session.layout(), survey.await_resume(), remarks);
  }
  std::string advice() { return status()["health"][0]["advice"]; }

  void stop(const std::vector<Address>& addresses) {
    for (const Address& address : addresses) node(address).stop();
  }
  void start(const std::vector<Address>& addresses) {
    for (const Address& address : addresses) node(address).start();
  }
  void give_disk(const Address& address, SimulatedDisk::Contents contents = {}) {
    node(address).stop();
    node(address).disk().contents = std::move(contents);
    node(address).start();
  }
  bool saves(std::uint64_t sequence) {
    return write_many(kKeys, sequence) == kKeys && read_many(kKeys, sequence) == kKeys;
  }
};

TEST(FiveReplicas, AShardWithASickReplicaIsNotWhole) {
  Shard shard(5);
  ASSERT_TRUE(shard.run_until([&] { return shard.node("e0").stats().files_checked; }));
  shard.world.run_for(5s);
  ASSERT_EQ(shard.status()["health"][0]["whole"], true);
  const auto status = shard.status({{"b0", "sick (stalls)"}});
  EXPECT_EQ(status["shards"][0]["b0"], "serving, sick (stalls)");
  EXPECT_EQ(status["health"][0]["whole"], false);
  EXPECT_EQ(status["health"][0]["outlasts"], 1);
}

TEST(FiveReplicas, SaveOnWithAnyTwoDeadAndNotWithThree) {
  for (std::size_t first = 0; first < kFive.size(); ++first) {
    for (std::size_t second = 0; second < first; ++second) {
      Shard shard(5);
      shard.stop({kFive[first], kFive[second]});
      EXPECT_EQ(shard.read_many(kKeys), kKeys);
      EXPECT_TRUE(shard.saves(2));
      shard.stop({*std::ranges::find_if(kFive, [&](auto& a) { return shard.node(a).running(); })});
      EXPECT_FALSE(shard.write(key(1), record(3)).quorum);
    }
  }
}

// One of three that restarts cannot know that its disk still has what only it and the dead one
// held.
TEST(FiveReplicas, AShardWithADeadReplicaSavesOnWhenASecondRestartsUnlessItHasOnlyThree) {
  for (const std::size_t replicas : {5, 3}) {
    Shard shard(replicas);
    shard.stop({"c0"});
    shard.world.run_for(60s);
    ASSERT_TRUE(shard.saves(2));
    shard.start({"b0"});
    EXPECT_EQ(shard.saves(3), replicas == 5);
    EXPECT_EQ(shard.run_until_ready({"b0"}, 60s), replicas == 5);
    EXPECT_EQ(shard.saves(4), replicas == 5);
  }
}

TEST(ThreeReplicas, AReplacedPeerAndAnOldDiskDoNotServeTheOldLayout) {
  int replaced = 0;
  for (const auto& [away, other] : {std::pair("a0", "c0"), std::pair("c0", "a0")}) {
    Shard shard(3);
    shard.stop({"b0"});
    const auto old = shard.node("b0").disk().contents;
    shard.world.isolate(away);
    shard.start({"b0"});
    shard.world.run_for(2s);
    replaced += shard.run(Replacement{away, "d0", true}).success ? 1 : 0;
    ASSERT_TRUE(shard.saves(2));
    shard.stop({other, "b0", "d0"});
    shard.world.run_for(60s);
    shard.world.heal_all();
    shard.give_disk("b0", old);
    EXPECT_FALSE(shard.run_until_ready({"b0"}, 30s)) << away;
  }
  EXPECT_EQ(replaced, 2);
}

TEST(FiveReplicas, ServeAfterAPowerCutFromWhichOneDoesNotReturn) {
  for (const Day retention_days : {0, 30}) {
    Shard shard(5);
    shard.stop({"d0", "e0"});
    ASSERT_TRUE(shard.saves(2));
    shard.stop(kFive);
    shard.world.isolate("a0");
    for (auto& [name, node] : shard.nodes) {
      node.today = 20'000;
      node.retention_days = retention_days;
    }
    shard.start({"b0", "c0", "d0", "e0"});
    ASSERT_TRUE(shard.run_until_ready({"b0", "c0", "d0", "e0"}, 5s));
    shard.stop({"b0"});
    EXPECT_EQ(shard.read_many(kKeys, 2), kKeys);
  }
}

TEST(FiveReplicas, TwoLostDisksWaitForTheOnlyOtherThatHasTheSaves) {
  for (const bool one_is_old : {false, true}) {
    Shard shard(5);
    const auto old = shard.node("a0").disk().contents;
    shard.stop({"d0", "e0"});
    ASSERT_TRUE(shard.saves(2));
    shard.stop({"c0"});
    shard.give_disk("a0", one_is_old ? old : SimulatedDisk::Contents());
    shard.give_disk("b0");
    shard.start({"d0", "e0"});
    shard.world.run_for(10s);
    EXPECT_FALSE(shard.read(key(1)).quorum);
    shard.start({"c0"});
    ASSERT_TRUE(shard.run_until_ready(kFive));
    shard.stop({"c0"});
    EXPECT_EQ(shard.read_many(kKeys, 2), kKeys);
  }
}

TEST(FiveReplicas, ARefilledDiskThatServesIsNoLongerLostEvenIfItsPowerFailsAtOnce) {
  Shard shard(5);
  for (int round = 0; round < 8; ++round) {
    shard.node("a0").disk().latency = 100ms;
    shard.give_disk("a0");
    ASSERT_TRUE(shard.run_until_ready({"a0"}, 60s));
    shard.start({"a0"});
    shard.give_disk("b0");
    shard.give_disk("c0");
    ASSERT_TRUE(shard.run_until_ready(kFive, 60s));
  }
  EXPECT_EQ(shard.read_many(kKeys), kKeys);
}

TEST(FiveReplicas, ARefilledDiskThatServesIsNoLongerLostEvenIfItIsFullAtOnce) {
  Shard shard(5);
  SimulatedDisk& disk = shard.node("a0").disk();
  disk.latency = 100ms;
  shard.give_disk("a0");
  ASSERT_TRUE(shard.run_until_ready({"a0"}, 60s));
  disk.full = true;
  shard.world.run_for(2s);
  disk.full = false;
  shard.give_disk("b0");
  shard.give_disk("c0");
  ASSERT_TRUE(shard.run_until_ready(kFive, 60s));
  EXPECT_EQ(shard.read_many(kKeys), kKeys);
}

TEST(FiveReplicas, TwoOldDisksWaitForASlowPeerThatHasTheSaves) {
  Shard shard(5);
  const std::array old{shard.node("a0").disk().contents, shard.node("b0").disk().contents};
  shard.stop({"d0", "e0"});
  ASSERT_TRUE(shard.saves(2));
  shard.node("c0").host().set_distance(400ms);
  shard.give_disk("a0", old[0]);
  shard.give_disk("b0", old[1]);
  shard.start({"d0", "e0"});
  ASSERT_TRUE(shard.run_until_ready({"a0", "b0", "d0"}, 30s));
  EXPECT_EQ(shard.read_many(kKeys, 2), kKeys);
}

TEST(FiveReplicas, VotesAreAQuorumOnlyIfEveryPairKnewEachOther) {
  const store::Shard shard = store::first_layout({kFive}).shards[0];
  const store::Vote vote{.crash_vector = {1, 2, 3, 4, 5}};
  for (std::size_t voter = 0; voter < 3; ++voter) {
    for (std::size_t other = 0; other < kFive.size(); ++other) {
      if (other == voter) continue;
      store::Votes votes{vote, vote, vote};
      votes[voter].value().crash_vector[other] = 9;
      EXPECT_EQ(store::find_quorum(shard, votes).any(), other >= 3) << voter << other;
    }
  }
}

TEST(FiveReplicas, AMajorityOfEmptyDisksWaitsForTheOperatorsWord) {
  for (const std::size_t replicas : {5, 3}) {
    Shard shard(replicas);
    for (std::size_t index = 0; index <= replicas / 2; ++index) shard.give_disk(kFive[index]);
    shard.world.run_for(10s);
    EXPECT_FALSE(shard.read(key(1)).quorum);
    EXPECT_THAT(shard.advice(), HasSubstr("accept-loss"));
    EXPECT_TRUE(shard.run(AcceptLoss()).success);
    EXPECT_EQ(shard.read_many(kKeys), kKeys);
  }
}

TEST(FiveReplicas, TheOperatorsWordDoesNotCoverALaterLoss) {
  Shard shard(5);
  EXPECT_TRUE(shard.run(AcceptLoss()).success);
  for (const Address address : {"a0", "b0", "c0"}) shard.give_disk(address);
  shard.world.run_for(10s);
  EXPECT_FALSE(shard.read(key(1)).quorum);
}

TEST(FiveReplicas, AnAcceptLossThatIsRefusedAcceptsNothing) {
  Shard shard(5);
  shard.stop({"d0", "e0"});
  ASSERT_TRUE(shard.saves(2));
  shard.stop({"c0"});
  shard.give_disk("a0");
  shard.give_disk("b0");
  shard.start({"d0"});
  shard.world.run_for(3s);
  EXPECT_THAT(shard.run(AcceptLoss()).message, HasSubstr("too few replicas run"));
  shard.start({"e0"});
  shard.world.run_for(10s);
  EXPECT_FALSE(shard.read(key(1)).quorum);
  shard.start({"c0"});
  ASSERT_TRUE(shard.run_until_ready(kFive));
  EXPECT_EQ(shard.read_many(kKeys, 2), kKeys);
}

// The two that were away still believe that their shard holds no keys.
TEST(FiveReplicas, TwoLostDisksOfAnAddedShardDoNotTrustTwoThatMissedTheMove) {
  Shard shard(5);
  const std::vector<Address> added = StoreCluster::shard(1, 5);
  shard.shards.push_back(added);
  for (const Address& address : added) shard.node(address);
  for (const Address away : {"d1", "e1"}) shard.node(away).disk().latency = 200ms;
  {
    const Operator<change_layout> job(shard.world.host("operator"), shard.seeds(), added, 1);
    ASSERT_TRUE(shard.run_until([&] { return job.session().layout().moving; }, 60s));
    shard.stop({"d1", "e1"});
  }
  ASSERT_TRUE(shard.run(added).success);
  ASSERT_TRUE(shard.saves(2));
  shard.stop({"c1"});
  shard.stop(kFive);
  shard.world.isolate("client");
  shard.give_disk("a1");
  shard.give_disk("b1");
  shard.start({"d1", "e1"});
  shard.world.run_for(20s);
  ASSERT_EQ(shard.node("a1").stats().layout_number, 2);
  shard.start(kFive);
  shard.world.heal_all();
  shard.world.run_for(10s);
  for (std::size_t number = 0; number < kKeys; ++number) {
    const StoreCluster::Result result = shard.read(key(number));
    ASSERT_TRUE(!result.quorum || result.record) << number;
  }
  shard.start({"c1"});
  ASSERT_TRUE(shard.run_until_ready(added));
  EXPECT_EQ(shard.read_many(kKeys, 2), kKeys);
}

TEST(FiveReplicas, AShardThatLosesMostDisksBeforeAnyKeyMovesIsAddedAllTheSame) {
  Shard shard(5);
  const std::vector<Address> added = StoreCluster::shard(1, 5);
  for (const Address& address : added) shard.node(address);
  {
    const Operator<change_layout> job(shard.world.host("operator"), shard.seeds(), added, 1);
    ASSERT_TRUE(shard.run_until([&] { return shard.node("a0").stats().layout_number == 2; }));
  }
  ASSERT_TRUE(shard.run_until_ready(added));
  for (const Address address : {"a1", "b1", "c1"}) shard.give_disk(address);
  ASSERT_TRUE(shard.run(added).success);
  EXPECT_EQ(shard.read_many(kKeys), kKeys);
}

TEST(FiveReplicas, TwoDeadAreReplacedInTurn) {
  Shard shard(5);
  shard.stop({"a0", "b0"});
  for (const Address dead : {"a0", "b0"}) {
    shard.node("new-" + dead);
    ASSERT_TRUE(shard.run(Replacement{dead, "new-" + dead}).success);
  }
  shard.stop({"c0", "d0"});
  EXPECT_EQ(shard.read_many(kKeys), kKeys);
}

TEST(FiveReplicas, TwoDeadAndAThirdThatRestartedNeedConsent) {
  for (const bool empty : {false, true}) {
    Shard shard(5);
    shard.stop({"a0", "b0"});
    empty ? shard.give_disk("c0") : shard.start({"c0"});
    shard.node("new");
    shard.world.run_for(1s);
    EXPECT_THAT(shard.run(Replacement{"a0", "new"}).message, HasSubstr("--accept-loss"));
    ASSERT_TRUE(shard.run(Replacement{"a0", "new", /*accept_loss=*/true}).success);
    EXPECT_EQ(shard.read_many(kKeys), kKeys);
  }
}

TEST(FiveReplicas, StatusSaysWhatAShardCannotOutlast) {
  EXPECT_THAT(Shard(3).advice(), HasSubstr("is whole. It outlasts one failure, and not a second"));
  EXPECT_THAT(Shard(3).advice(), HasSubstr("convoy positions grow"));
  Shard shard(5);
  EXPECT_EQ(shard.advice(), "is whole. It outlasts two failures, and not a third.");
  shard.stop({"a0"});
  EXPECT_THAT(shard.advice(), HasSubstr("is not whole. It outlasts one failure"));
  shard.stop({"b0"});
  EXPECT_THAT(shard.advice(), HasSubstr("cannot outlast another failure"));
  EXPECT_EQ(shard.status()["available"], true);
  shard.stop({"c0"});
  EXPECT_EQ(shard.status()["available"], false);
}

// Catching up from the peers' logs reads none of the damaged keys.
TEST(FileCheck, AShardIsWholeOnlyOnceARestartedReplicaHasReadItsFiles) {
  Shard shard(3);
  SimulatedStoreNode& node = shard.node("a0");
  node.stop();
  node.disk().contents.damage = {store::slot_boundary(3000), store::slot_boundary(store::kSlots)};
  node.disk().latency = 400ms;
  node.start();
  const Time limit = shard.world.now() + 20s;
  while (shard.status()["health"][0]["whole"] == false) {
    ASSERT_LT(shard.world.now(), limit);
  }
  EXPECT_EQ(node.stats().salvages, 1);
  EXPECT_EQ(node.disk().contents.entries, shard.node("b0").disk().contents.entries);
}

TEST(Growing, KeepsSavesThatOnlyTwoOfTheThreeHeld) {
  Shard shard(3);
  shard.world.cut("client", "c0");
  ASSERT_TRUE(shard.saves(2));
  ASSERT_TRUE(shard.run(kGrowth).success);
  EXPECT_EQ(shard.advice(), "is whole. It outlasts two failures, and not a third.");
  shard.stop({"a0", "b0"});
  shard.world.heal_all();
  EXPECT_EQ(shard.read_many(kKeys, 2), kKeys);
  EXPECT_TRUE(shard.run(kGrowth).success);
  EXPECT_EQ(shard.node("c0").stats().layout_number, 4);
}

TEST(Growing, AnEmptyDiskAnOldCopyAndAReplicaThatWasAwayDoNotServeAsTheOldThree) {
  Shard shard(3);
  const SimulatedDisk::Contents old = shard.node("b0").disk().contents;
  const SimulatedDisk::Contents away = shard.node("c0").disk().contents;  // As 0.5.0 allowed.
  ASSERT_TRUE(shard.run(kGrowth).success);
  ASSERT_TRUE(shard.saves(2));
  shard.stop(kFive);
  shard.restart_client();
  for (auto& [name, node] : shard.nodes) node.configure({kFive});
  shard.give_disk("a0");
  shard.give_disk("b0", old);
  shard.give_disk("c0", away);
  shard.world.run_for(15s);
  EXPECT_FALSE(shard.read(key(1)).quorum);
  shard.start({"d0", "e0"});
  ASSERT_TRUE(shard.run_until_ready(kFive));
  EXPECT_EQ(shard.read_many(kKeys, 2), kKeys);
}

TEST(Growing, WaitsForAReplicaThatIsAwayAsItsConfigMayNameOnlyThree) {
  Shard shard(3);
  shard.stop({"c0"});
  EXPECT_THAT(shard.run(kGrowth).message, HasSubstr("c0 to run"));
  EXPECT_TRUE(shard.saves(2));
  shard.start({"c0"});
  EXPECT_TRUE(shard.run(kGrowth).success);
}

TEST(Growing, NewcomersSaySoUntilItHasEnded) {
  Shard shard(3);
  shard.stop({"c0"});
  EXPECT_FALSE(shard.run(kGrowth).success);
  EXPECT_FALSE(shard.node("a0").stats().newcomer);
  EXPECT_TRUE(shard.node("d0").stats().newcomer);
  shard.start({"c0"});
  EXPECT_TRUE(shard.run(kGrowth).success);
  EXPECT_TRUE(shard.run_until([&] { return !shard.node("d0").stats().newcomer; }));
}

TEST(Growing, AConfigThatNamesFiveTooEarlyStopsNoShardOfThreeWhileASpareAnswers) {
  Shard shard(3);
  shard.stop(kFive);
  for (auto& [name, node] : shard.nodes) node.configure({kFive});
  shard.give_disk("a0");
  shard.start({"b0", "c0", "d0"});
  EXPECT_TRUE(shard.run_until_ready({"a0", "b0", "c0"}));
}

TEST(Growing, OutlastsTheDeathOfItsCommandAndOfAnyNodeAtEachStep) {
  for (const std::uint64_t layout : {2, 3, 4}) {
    for (const Address& victim : kFive) {
      SCOPED_TRACE(victim + " under layout " + std::to_string(layout));
      Shard shard(3);
      shard.grow_until(layout);
      shard.stop({victim});
      EXPECT_TRUE(shard.saves(2));
      if (layout < 4) {
        EXPECT_THAT(shard.advice(), HasSubstr("positions grow a0 d0 e0"));
      }
      shard.node("new");
      ASSERT_TRUE(shard.run(Replacement{victim, "new"}).success);
      std::vector<Address> members = kFive;
      std::ranges::replace(members, victim, "new");
      ASSERT_TRUE(shard.run(Growth{members[0], {members[3], members[4]}}).success);
      shard.stop({members[0], members[1]});
      EXPECT_EQ(shard.read_many(kKeys, 2), kKeys);
    }
  }
}

TEST(Growing, ANodeThatOnlyCopiesCostsNothingAndGivesWayToAnother) {
  Shard shard(3);
  shard.grow_until(2);
  shard.stop({"d0", "e0"});
  shard.start({"a0"});
  ASSERT_TRUE(shard.run_until_ready({"a0"}));
  shard.stop({"b0"});
  EXPECT_TRUE(shard.saves(2));
  EXPECT_THAT(shard.run(kGrowth).message, HasSubstr("d0 to run"));
  shard.start({"e0", "other"});
  const Growth growth{"c0", {"e0", "other"}};
  EXPECT_THAT(shard.run(growth).message, HasSubstr("b0 to run"));
  shard.start({"b0"});
  ASSERT_TRUE(shard.run(growth).success);
  shard.stop({"a0", "b0"});
  EXPECT_EQ(shard.read_many(kKeys, 2), kKeys);
}

TEST(Growing, MistakesAreRefusedAndChangeNothing) {
  Shard shard(3);
  const std::vector<std::pair<Growth, std::string>> cases{
      {{"d0", {"e0", "a0"}}, "d0 is not a replica"},
      {{"a0", {"d0", "d0"}}, "two different nodes"},
      {{"a0", {"d0", "b0"}}, "b0 is a replica already"},
      {{"a0", {"d0", "absent"}}, "advertises absent"}};
  for (const auto& [growth, reason] : cases) {
    EXPECT_THAT(shard.run(growth).message, HasSubstr(reason));
  }
  EXPECT_EQ(shard.node("a0").stats().layout_number, 1);
  EXPECT_THAT(Shard(5).run(Growth{"a0", {"x", "y"}}).message, HasSubstr("five replicas already"));
}

}  // namespace
}  // namespace convoy::testing
