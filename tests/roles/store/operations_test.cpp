#include <fmt/format.h>
#include <gmock/gmock.h>

#include <list>

#include "roles/store/layout_change.h"
#include "roles/store/operated_store.h"
#include "roles/store/status_report.h"

namespace convoy::testing {
namespace {

using store::change_layout;
using store::Replacement;
using store::Session;
using ::testing::HasSubstr;

class Operations : public ::testing::Test {
 protected:
  static constexpr std::size_t kKeys = 600;

  void SetUp() override { ASSERT_EQ(cluster.write_many(kKeys), kKeys); }

  template <auto Job, typename... Arguments>
  static Session::Outcome run(StoreCluster& on, Arguments&&... arguments) {
    const Operator<Job> job(on.world.host("operator"), on.seeds(), arguments...);
    on.run_until([&] { return job.session().outcome().has_value(); }, 120s);
    return job.session().outcome().value_or(Session::Outcome{false, "it never ended"});
  }
  Session::Outcome replace(const Replacement& replacement) {
    return run<change_layout>(cluster, replacement, 1);
  }
  Session::Outcome add_shard(const std::vector<Address>& addresses) {
    for (const Address& address : addresses) cluster.node(address);
    return run<change_layout>(cluster, addresses, 1);
  }
  std::size_t held_by(const Address& address) {
    return cluster.node(address).disk().contents.entries.size();
  }

  OperatedStore cluster;
};

TEST_F(Operations, RecordsWithNoPlaceAndFactsGoThroughMoves) {
  const PositionRecord watched{.progress = {{.watched = 0}}};
  cluster.write(key(kKeys), watched);
  for (std::size_t i = 1; i < 9; ++i) cluster.write(key(kKeys + i), Fact{{{i, i}}});
  ASSERT_TRUE(add_shard(StoreCluster::shard(1)).success);
  EXPECT_EQ(cluster.read(key(kKeys)).record, watched);
  for (std::size_t i = 1; i < 9; ++i)
    EXPECT_EQ(cluster.read(key(kKeys + i)).fact, (Fact{{{i, i}}}));
}

TEST_F(Operations, WhatHidesAPlaceGoesThroughMovesAndRestores) {
  const auto name = [](std::size_t number) { return key(kKeys + number); };
  for (std::size_t i = 1; i < 20; ++i) {
    for (const Frame frame : {100, 200}) cluster.play(frame, name(i));
  }
  OperatedStore other(1, 2);
  other.restore(cluster.back_up());
  ASSERT_TRUE(add_shard(StoreCluster::shard(1)).success);
  for (OperatedStore* store : {&cluster, &other}) {
    for (std::size_t i = 1; i < 20; ++i) {
      store->save(name(i), PlaceUpdate{{.viewing = 100, .sequence = 2, .frame = 100}});
      EXPECT_EQ(store->places(name(i)), std::vector<Frame>{200}) << (store == &other);
    }
  }
}

TEST_F(Operations, ARestoreBringsBackALaterSaveOfTheViewingThatOwnsThePosition) {
  cluster.write(key(1), record(2, 7));
  OperatedStore other(1, 2);
  other.write(key(1), record(1, 500));
  other.restore(cluster.back_up());
  EXPECT_EQ(other.read(key(1)).record.value().places(),
            merged(record(1, 500), record(2, 7)).places());
  EXPECT_EQ(other.places(key(1)), std::vector<Frame>{7});
}

TEST_F(Operations, ReplacingTheDeadReplicaRevivesAShardThatARestartStopped) {
  cluster.node("c0").stop();
  cluster.node("b0").start();
  cluster.world.run_for(5s);
  EXPECT_FALSE(cluster.read(key(1)).quorum);
  cluster.node("new");
  EXPECT_THAT(replace({"c0", "new"}).message, HasSubstr("b0 has restarted"));
  EXPECT_TRUE(replace({"c0", "new", /*accept_loss=*/true}).success);
  ASSERT_TRUE(cluster.run_until_ready({"b0"}));
  cluster.node("a0").stop();
  EXPECT_EQ(cluster.read_many(kKeys), kKeys);
}

TEST_F(Operations, AReplacedReplicaCanReturnAsANewMember) {
  cluster.node("new");
  cluster.node("c0").host().freeze();
  ASSERT_TRUE(replace({"c0", "new"}).success);
  cluster.world.cut("client", "c0");
  ASSERT_EQ(cluster.write_many(kKeys, 2), kKeys);
  cluster.node("c0").host().wake();
  ASSERT_TRUE(replace({"new", "c0"}).success);
  EXPECT_EQ(cluster.node("c0").disk().contents.entries, cluster.node("a0").disk().contents.entries);
  EXPECT_EQ(cluster.node("new").stats().phase, store::Phase::kSpare);
}

TEST_F(Operations, ADiskOlderThanEveryPeerLearnsTheLayout) {
  const auto old = cluster.node("b0").disk().contents;
  for (const Address leaving : {"a0", "c0"}) {
    cluster.node(leaving).stop();
    cluster.node("new-" + leaving);
    ASSERT_TRUE(replace({leaving, "new-" + leaving}).success);
  }
  for (const auto& contents : {old, SimulatedDisk::Contents{}}) {
    cluster.node("b0").stop();
    cluster.node("b0").disk().contents = contents;
    cluster.node("b0").start();
    ASSERT_TRUE(cluster.run_until_ready({"b0"}));
    EXPECT_EQ(cluster.node("b0").stats().layout_number, 3);
    EXPECT_EQ(held_by("b0"), kKeys);
  }
}

TEST_F(Operations, GivingUpASecondDiskNeedsConsent) {
  cluster.node("c0").stop();
  cluster.node("b0").stop();
  cluster.node("b0").disk().contents = {};
  cluster.node("b0").start();
  cluster.node("new");
  EXPECT_THAT(replace({"c0", "new"}).message, HasSubstr("--accept-loss"));
  EXPECT_EQ(cluster.node("a0").stats().layout_number, 1);
  EXPECT_TRUE(replace({"c0", "new", /*accept_loss=*/true}).success);
}

TEST_F(Operations, ASurvivorThatHasNotCaughtUpMayHaveAnOldDisk) {
  const auto old = cluster.node("a0").disk().contents;
  cluster.node("b0").stop();
  ASSERT_EQ(cluster.write_many(kKeys, 2), kKeys);
  cluster.node("c0").stop();
  cluster.node("a0").stop();
  cluster.node("a0").disk().contents = old;
  for (const Address address : {"a0", "b0", "new"}) cluster.node(address).start();
  cluster.world.run_for(1s);
  EXPECT_THAT(replace({"c0", "new"}).message, HasSubstr("--accept-loss"));
  cluster.node("c0").start();
  ASSERT_TRUE(cluster.run_until_ready(cluster.seeds()));
  EXPECT_EQ(cluster.read_many(kKeys, 2), kKeys);
}

TEST_F(Operations, SurvivorsWithSoundDisksLoseNothingThoughOnlyOneHoldsTheSaves) {
  cluster.node("b0").stop();
  ASSERT_EQ(cluster.write_many(kKeys, 2), kKeys);
  for (const Address address : {"a0", "c0"}) cluster.node(address).stop();
  for (const Address address : {"a0", "b0", "new"}) cluster.node(address).start();
  cluster.world.run_for(1s);
  ASSERT_TRUE(replace({"c0", "new", /*accept_loss=*/true}).success);
  ASSERT_TRUE(cluster.run_until_ready({"a0", "b0", "new"}));
  cluster.node("a0").stop();
  EXPECT_EQ(cluster.read_many(kKeys, 2), kKeys);
}

TEST_F(Operations, AFinishedReplacementIsToldFromOneWithItsArgumentsSwapped) {
  for (const Address spare : {"new", "spare"}) cluster.node(spare);
  ASSERT_TRUE(replace({"c0", "new"}).success);
  EXPECT_TRUE(replace({"c0", "new"}).success);
  EXPECT_THAT(replace({"spare", "new"}).message, HasSubstr("name first the node that leaves"));
  EXPECT_THAT(replace({"absent", "new"}).message, HasSubstr("name first the node that leaves"));
  ASSERT_TRUE(replace({"b0", "spare"}).success);
  EXPECT_THAT(replace({"b0", "new"}).message, HasSubstr("name first the node that leaves"));
}

TEST_F(Operations, MistakesAreRefusedAndChangeNothing) {
  const std::vector<Address> foreign = StoreCluster::shard(7);
  std::list<SimulatedStoreNode> other_store;
  for (const Address& address : foreign) {
    other_store.emplace_back(cluster.world, address, std::vector<std::vector<Address>>{foreign});
  }
  cluster.world.run_for(2s);
  const std::vector<std::pair<Session::Outcome, std::string>> cases{
      {replace({"nobody", "new"}), "nobody is not a replica"},
      {replace({"a0", "b0"}), "b0 is a replica already"},
      {replace({"spare", "b0"}), "name first the node that leaves"},
      {replace({"a0", "a0"}), "empty data folder"},
      {replace({"a0", "absent"}), "advertises absent"},
      {replace({"a0", foreign[0]}), "another store"},
      {add_shard({"x", "x", "y"}), "three different"},
      {add_shard({"x", "y", "a0"}), "a replica already"}};
  for (const auto& [outcome, reason] : cases) {
    EXPECT_FALSE(outcome.success);
    EXPECT_THAT(outcome.message, HasSubstr(reason));
  }
  EXPECT_EQ(cluster.node("a0").stats().layout_number, 1);
}

TEST_F(Operations, AddedShardsTakeTheirShareAndTheOldOnesLetGo) {
  ASSERT_TRUE(add_shard(StoreCluster::shard(1)).success);
  ASSERT_TRUE(add_shard(StoreCluster::shard(2)).success);
  EXPECT_EQ(cluster.read_many(kKeys), kKeys);
  EXPECT_EQ(held_by("a0") + held_by("a1") + held_by("a2"), kKeys);
  EXPECT_NEAR(held_by("a2"), kKeys / 3.0, kKeys / 10.0);
  EXPECT_TRUE(add_shard(StoreCluster::shard(1)).success);
  EXPECT_EQ(cluster.node("a0").stats().layout_number, 7);
}

TEST_F(Operations, AnInterruptedMoveServesBacksUpAndResumes) {
  const std::vector<Address> shard = StoreCluster::shard(1);
  for (const Address& address : shard) cluster.node(address);
  {
    const Operator<change_layout> job(cluster.world.host("operator"), cluster.seeds(), shard, 1);
    ASSERT_TRUE(cluster.run_until([&] { return held_by("a1") > 20; }));
  }
  EXPECT_EQ(cluster.read_many(kKeys / 2), kKeys / 2);
  EXPECT_EQ(OperatedStore(1, 2).restore(cluster.back_up()), "restored 600 positions");
  EXPECT_THAT(add_shard(StoreCluster::shard(2)).message, HasSubstr("add-shard a1 b1 c1"));
  ASSERT_TRUE(add_shard(shard).success);
  EXPECT_EQ(cluster.read_many(kKeys), kKeys);
  EXPECT_FALSE(cluster.client.layout().moving);
}

Session::Command stall_after_votes(Session& session, const store::Layout& current,
                                   const store::Layout& next) {
  session.adopt(current);
  store::pb::Request request;
  request.mutable_accept()->set_ballot(1);
  store::to_message(next, *request.mutable_accept()->mutable_layout());
  const std::vector<Address> voters{"a0", "b0"};
  co_await session.caller().ask_all(session.now, voters, request);
  co_return "";
}

// The first operator had the votes of a0 and b0 and may yet announce its layout, so a second one
// must not give that number to another, whether or not b0 has caught up since it lost its disk.
TEST_F(Operations, AnAgreedLayoutOutlivesAVotersDisk) {
  for (const auto& [caught_up, leaving] : {std::pair(false, 0), {true, 0}, {false, 2}, {true, 2}}) {
    StoreCluster other;
    other.write_many(1);
    const store::Layout first = other.client.layout();
    store::Layout agreed = first;
    agreed.shards[0][leaving] = {"new", ++agreed.number};
    run<stall_after_votes>(other, first, agreed);
    other.node("b0").stop();
    other.node("b0").disk().contents = {};
    other.node("b0").start();
    if (caught_up) other.run_until_ready({"b0"});
    other.node("a0").stop();
    const std::vector<Address> shard = StoreCluster::shard(1);
    for (const Address& address : shard) other.node(address);
    const Operator<change_layout> rival(other.world.host("rival"), other.seeds(), shard, 1);
    other.run_until([&] { return rival.session().layout().number == 2; });
    // Without a0, the quorum needs c0.
    EXPECT_EQ(rival.session().layout(), caught_up && leaving == 0 ? agreed : first);
    other.node("a0").start();
    EXPECT_TRUE(other.run_until([&] { return rival.session().layout().number >= 2; }));
    EXPECT_EQ(rival.session().layout().shards[0], agreed.shards[0]);
  }
}

TEST_F(Operations, TwoStoppedShardsAreRevivedOneAfterTheOther) {
  StoreCluster other(2);
  other.write_many(kKeys);
  for (auto& [address, node] : other.nodes) node.stop();
  for (const Address address : {"a0", "b0", "a1", "b1"}) other.node(address).start();
  for (const Address dead : {"c0", "c1"}) {
    other.node("new-" + dead);
    ASSERT_TRUE(run<change_layout>(other, Replacement{dead, "new-" + dead, true}, 1).success);
  }
  EXPECT_EQ(other.read_many(kKeys), kKeys);
}

TEST_F(Operations, ABackupHasWhatOnlyOneAnsweringReplicaHolds) {
  cluster.world.cut("client", "a0");
  ASSERT_EQ(cluster.write_many(kKeys, 2), kKeys);
  cluster.node("b0").host().freeze();
  OperatedStore fresh(3, 2);
  fresh.restore(cluster.back_up());
  EXPECT_EQ(fresh.read_many(kKeys, 2), kKeys);
}

TEST_F(Operations, ABackupWithoutAQuorumFails) {
  cluster.node("a0").stop();
  cluster.node("b0").start();
  store::Ledger ledger = cluster.ledger();
  EXPECT_FALSE(run<store::back_up>(cluster, ledger, [](const std::string&) { FAIL(); }).success);
}

Session::Command survey(Session& session, std::string& text) {
  const store::Caller::Replies replies = co_await session.survey();
  text = store::format_status(store::describe_status(session.layout(), replies));
  co_return "";
}

TEST_F(Operations, StatusNamesWhatIsWrong) {
  cluster.node("a0").stop();
  cluster.node("b0").start();
  cluster.world.run_for(1s);
  std::string text;
  run<survey>(cluster, text);
  EXPECT_EQ(text,
            "layout 1: NO QUORUM\n"
            "shard 1   a0                       no answer\n"
            "shard 1   b0                       catching up, 50%\n"
            "shard 1   c0                       serving\n"
            "Shard 1 has no quorum until more of its replicas run.\n");
}

}  // namespace
}  // namespace convoy::testing
