// One fault must not stop a shard, and what reports on a shard must not hide a second.

#include <gmock/gmock.h>

#include "roles/store/cluster.h"
#include "roles/store/layout_change.h"
#include "roles/store/operator.h"
#include "roles/store/replica.h"

namespace convoy::testing {
namespace {

using store::change_layout;
using store::Replacement;
using store::Session;
using ::testing::HasSubstr;

constexpr std::size_t kKeys = 100;

class OneFault : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(cluster.write_many(kKeys), kKeys);
    for (const Address& address : spares) cluster.node(address);
    cluster.world.run_for(1s);
  }

  template <typename Change>
  std::unique_ptr<Operator<change_layout>> begin(const Change& change) {
    return std::make_unique<Operator<change_layout>>(cluster.world.host("operator"),
                                                     cluster.seeds(), change, 1);
  }
  Session::Outcome finish(std::unique_ptr<Operator<change_layout>> job) {
    cluster.run_until([&] { return job->session().outcome().has_value(); }, 120s);
    return job->session().outcome().value();
  }
  bool has_accepted(const Address& address) {
    store::pb::State state;
    return state.ParseFromString(cluster.node(address).disk().contents.state) &&
           state.has_accepted();
  }
  // Both replicas that stay have voted, and the command ends before it tells anyone.
  void abandon(const Replacement& replacement) {
    cluster.world.host("operator").set_distance(2ms);  // Longer than a step of run_until.
    const auto job = begin(replacement);
    ASSERT_TRUE(cluster.run_until([&] { return has_accepted("a0") && has_accepted("b0"); }));
  }
  // A process with c0's config, on a machine that c0's address no longer leads to.
  void run_old_machine_of_c0() {
    Host& host = cluster.world.host("old machine");
    SimulatedDisk disk(host, cluster.world.random());
    disk.contents = cluster.node("c0").disk().contents;
    store::Replica replica(host, disk,
                           {.self = "c0", .first_layout = store::first_layout(cluster.shards)}, 7);
    host.add_actor(replica);
    cluster.world.run_for(3s);
    host.kill();
    cluster.world.run_for(5s);
  }

  StoreCluster cluster;
  const std::vector<Address> spares = StoreCluster::shard(1);
};

TEST_F(OneFault, NoKeyMovesToAShardWhoseNodesCannotReachEachOther) {
  for (const Address from : {"a1", "b1"}) cluster.world.cut(from, "c1");
  EXPECT_FALSE(finish(begin(spares)).success);
  EXPECT_EQ(cluster.write_many(kKeys, 2), kKeys);
  cluster.world.heal_all();
  EXPECT_TRUE(finish(begin(spares)).success);
  EXPECT_EQ(cluster.read_many(kKeys, 2), kKeys);
}

TEST_F(OneFault, ANewShardsNodeThatDiesAsItIsSeatedGivesWayToAnother) {
  auto job = begin(spares);
  ASSERT_TRUE(cluster.run_until([&] { return job->session().layout().number == 2; }));
  cluster.node("c1").stop();
  EXPECT_THAT(finish(std::move(job)).message, HasSubstr("c1"));
  EXPECT_EQ(cluster.write_many(kKeys, 2), kKeys);
  cluster.node("other");
  EXPECT_TRUE(finish(begin(std::vector<Address>{"a1", "b1", "other"})).success);
  EXPECT_EQ(cluster.read_many(kKeys, 2), kKeys);
}

TEST_F(OneFault, AMoveBeginsAgainIfTheNewShardLosesWhatItWasGiven) {
  auto job = begin(spares);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.node("a1").stats().writes > 10; }));
  ASSERT_TRUE(job->session().layout().moving);
  for (const Address& address : spares) cluster.node(address).stop();
  for (const Address& address : spares) {
    cluster.node(address).disk().contents = {};
    cluster.node(address).start();
  }
  EXPECT_TRUE(finish(std::move(job)).success);
  EXPECT_EQ(cluster.read_many(kKeys), kKeys);
}

TEST_F(OneFault, ANodeOfAShardThatWasNeverAddedCanReplaceAReplica) {
  cluster.world.cut("a1", "c1");
  EXPECT_FALSE(finish(begin(spares)).success);
  EXPECT_TRUE(finish(begin(Replacement{"a0", "b1"})).success);
  EXPECT_EQ(cluster.read_many(kKeys), kKeys);
}

TEST_F(OneFault, TheReplicasFinishAVoteThatItsCommandAbandoned) {
  abandon({"c0", "a1"});
  cluster.world.run_for(5s);
  EXPECT_TRUE(cluster.node("a1").ready());
  cluster.node("a0").stop();
  EXPECT_TRUE(finish(begin(Replacement{"a0", "b1"})).success);
  EXPECT_EQ(cluster.read_many(kKeys), kKeys);
}

TEST_F(OneFault, AnAbandonedVoteEvictsNoReplicaThatTheQuorumNeeds) {
  abandon({"c0", "a1"});
  cluster.node("a0").stop();
  EXPECT_THAT(finish(begin(Replacement{"a0", "b1"})).message, HasSubstr("earlier command"));
  EXPECT_EQ(cluster.read_many(kKeys), kKeys);
  EXPECT_TRUE(finish(begin(Replacement{"a0", "b1", /*accept_loss=*/true})).success);
  EXPECT_EQ(cluster.read_many(kKeys), kKeys);
}

TEST_F(OneFault, AnOldMachineLeavesTheSeatToTheProcessAtItsAddress) {
  cluster.node("a0").stop();
  run_old_machine_of_c0();
  EXPECT_EQ(cluster.write_many(kKeys, 2), kKeys);
}

TEST_F(OneFault, AReplicaThatAnOldMachineDisplacedTakesItsSeatAgain) {
  cluster.world.cut("old machine", "c0");
  run_old_machine_of_c0();
  cluster.node("a0").stop();
  EXPECT_EQ(cluster.write_many(kKeys, 2), kKeys);
}

TEST_F(OneFault, AReplicaWhoseDiskHangsSaysSoAndNeedsNoCatchUpAfterwards) {
  cluster.node("c0").stop();
  cluster.node("a0").disk().latency = 60s;
  cluster.world.run_for(4s);
  EXPECT_FALSE(cluster.node("a0").ready());
  cluster.world.run_for(2s);
  EXPECT_EQ(cluster.client.shards_reached(cluster.client_host.now()), 0);
  cluster.node("a0").disk().latency = 2ms;
  ASSERT_TRUE(cluster.run_until_ready({"a0"}, 70s));
  EXPECT_EQ(cluster.write_many(kKeys, 2), kKeys);
}

TEST_F(OneFault, AnEdgeThatWasDeafTakesHeldAnswersForNoNewsOfAQuorum) {
  cluster.world.cut("*", "client");
  cluster.world.run_for(600ms);
  for (const Address& name : cluster.seeds()) cluster.world.host(name).freeze();
  const Time lost = cluster.client_host.now();
  cluster.world.run_for(1200ms);
  cluster.world.heal_all();
  cluster.world.run_for(50ms);
  EXPECT_LE(cluster.client.last_reached(), lost);
  EXPECT_EQ(cluster.client.shards_reached(cluster.client_host.now()), 0);
}

// A save that waits behind another slow sync can take over a second, in haste or not.
TEST_F(OneFault, AShardThatAnswersSlowlyStaysInReachAndGivesEveryVictimTheWholeDeadline) {
  cluster.client_host.set_distance(200ms);
  for (const Address& name : cluster.seeds()) cluster.node(name).disk().latency = 350ms;
  cluster.world.run_for(3s);
  for (std::uint64_t sequence = 2; sequence < 50; ++sequence) {
    cluster.await([&](Time now) {
      EXPECT_EQ(cluster.client.shards_reached(now), 1);
      cluster.client.submit(
          now, {key(1), record(sequence), PositionStore::Urgency::kVictim},
          [now](Time then, const auto& got) {
            EXPECT_TRUE(got.quorum || then - now >= PositionStore::kWriteDeadline);
          });
    });
    cluster.world.run_for(30ms);
  }
  EXPECT_LE(cluster.client.stats().failures, 1);
}

TEST_F(OneFault, AVictimIsSavedAsSoonAsItsEdgesNetworkIsBack) {
  for (const Duration outage : {1100ms, 1600ms, 2600ms, 3100ms, 9000ms}) {
    cluster.world.isolate("client");
    cluster.world.run_for(outage);
    cluster.world.heal_all_with_backoff(1s);
    cluster.await([&](Time now) {
      cluster.client.submit(
          now, {key(1), record(outage.count()), PositionStore::Urgency::kVictim},
          [&](Time, const auto& got) { EXPECT_TRUE(got.quorum) << to_seconds(outage); });
    });
    cluster.world.run_for(3s);
  }
}

TEST(DistantShard, IsReportedInReachWhileItSaves) {
  StoreCluster cluster;
  ASSERT_TRUE(cluster.write(key(1), record(1)).quorum);
  cluster.client_host.set_distance(300ms);
  cluster.world.run_for(3s);
  int out_of_reach = 0;
  for (std::uint64_t sequence = 2; sequence < 50; ++sequence) {
    ASSERT_TRUE(cluster.write(key(1), record(sequence)).quorum);
    if (cluster.client.shards_reached(cluster.client_host.now()) == 0) ++out_of_reach;
    cluster.world.run_for(30ms);
  }
  EXPECT_EQ(out_of_reach, 0);
}

}  // namespace
}  // namespace convoy::testing
