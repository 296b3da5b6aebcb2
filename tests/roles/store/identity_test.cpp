// A store that is founded on empty disks is a new one, although its addresses are not.

#include <gtest/gtest.h>

#include "roles/store/backup.h"
#include "roles/store/cluster.h"
#include "roles/store/layout_change.h"
#include "roles/store/operator.h"

namespace convoy::testing {
namespace {

constexpr std::size_t kKeys = 100;
const std::vector<Address> kFirstShard = StoreCluster::shard(0);

// Its config, and its client's, still name only the first of its two shards.
class Identity : public ::testing::TestWithParam<std::uint32_t> {
 protected:
  void SetUp() override {
    ASSERT_EQ(cluster.write_many(kKeys), kKeys);
    const std::vector<Address> second = StoreCluster::shard(1);
    for (const Address& address : second) cluster.node(address);
    const Operator<store::change_layout> job(cluster.world.host("operator"), kFirstShard, second,
                                             1);
    ASSERT_TRUE(cluster.run_until([&] { return job.session().outcome().has_value(); }, 60s));
    cluster.world.run_for(random_between(cluster.world.random(), 1s, 2s));
    lost = cluster.client.layout();
    ASSERT_EQ(lost.shards.size(), 2);
  }

  void wipe(const std::vector<Address>& addresses) {
    for (const Address& address : addresses) {
      cluster.node(address).stop();
      cluster.node(address).disk().contents = {};
    }
  }
  void start_first_shard() {
    for (const Address& address : kFirstShard) {
      cluster.world.run_for(random_between(cluster.world.random(), 0s, 700ms));
      cluster.node(address).start();
    }
    ASSERT_TRUE(cluster.run_until_ready(kFirstShard));
    cluster.world.run_for(2s);
  }

  StoreCluster cluster{1, GetParam()};
  store::Layout lost;
};

INSTANTIATE_TEST_SUITE_P(Seeds, Identity, ::testing::Range(0U, 5U));

TEST_P(Identity, RunningClientsFollowTheStoreThatIsFoundedAfterEveryDiskIsLost) {
  wipe(lost.addresses());
  start_first_shard();
  for (const Address& address : StoreCluster::shard(1)) cluster.node(address).start();
  cluster.world.run_for(2s);
  EXPECT_EQ(cluster.write_many(kKeys, 2), kKeys);
  EXPECT_EQ(cluster.read_many(kKeys, 2), kKeys);
  EXPECT_NE(cluster.client.layout().store, lost.store);
}

TEST_P(Identity, AWriteThatWasGatheredForTheLostStoreDoesNotReachTheNewOne) {
  wipe(lost.addresses());
  for (Duration wait = 0s; wait < 10s; wait += 20ms) {
    cluster.client_host.post(wait, [this](Time now) {
      if (cluster.client.layout().store != lost.store) return;
      cluster.client.submit(now, {key(1), record(1), PositionStore::Urgency::kRoutine},
                            [](Time, const auto&) {});
    });
  }
  start_first_shard();
  for (const Address& address : StoreCluster::shard(1)) cluster.node(address).start();
  cluster.world.run_for(2s);
  EXPECT_NE(cluster.client.layout().store, lost.store);
  const PositionStore::Result result = cluster.read(key(1));
  EXPECT_TRUE(result.quorum);
  EXPECT_FALSE(result.record);
}

TEST_P(Identity, ASpareThatOutlivesTheStoreDoesNotBringItsLayoutBack) {
  cluster.node("spare");
  cluster.world.run_for(1s);
  wipe(lost.addresses());
  start_first_shard();
  for (const Address& address : StoreCluster::shard(1)) cluster.node(address).start();
  cluster.world.run_for(2s);
  EXPECT_EQ(cluster.write_many(kKeys, 2), kKeys) << "a running client";
  EXPECT_NE(cluster.client.layout().store, lost.store);
  cluster.restart_client();
  EXPECT_EQ(cluster.write_many(kKeys, 3), kKeys);
}

TEST_P(Identity, AShardOfTheLostStoreThatReturnsLaterChangesNothing) {
  for (const Address& address : StoreCluster::shard(1)) cluster.node(address).stop();
  wipe(kFirstShard);
  start_first_shard();
  cluster.restart_client();
  ASSERT_EQ(cluster.write_many(kKeys, 2), kKeys);
  for (const Address& address : StoreCluster::shard(1)) cluster.node(address).start();
  cluster.world.run_for(5s);
  for (const Address& address : kFirstShard) cluster.node(address).start();
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.read_many(kKeys, 2), kKeys);
}

TEST_P(Identity, AShardThatLosesAllItsDisksRejoinsTheOneThatRuns) {
  wipe(kFirstShard);
  for (const Address& address : kFirstShard) cluster.node(address).start();
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.client.layout(), lost);
  EXPECT_EQ(cluster.read_many(kKeys), cluster.node("a1").disk().contents.entries.size());
  EXPECT_EQ(cluster.write_many(kKeys, 2), kKeys);
}

TEST_P(Identity, AClientThatFirstHearsAnOldDiskStillFindsTheStore) {
  const auto old = cluster.node("a0").disk().contents;
  wipe(lost.addresses());
  start_first_shard();
  cluster.restart_client();
  ASSERT_TRUE(cluster.read(key(1)).quorum);
  const store::Layout founded = cluster.client.layout();
  wipe({"a0"});
  cluster.node("a0").disk().contents = old;
  cluster.node("a0").start();
  for (const Address other : {"b0", "c0"}) cluster.world.cut("late", other);
  Host& host = cluster.world.host("late");
  store::StoreClient late(host, kFirstShard);
  host.add_actor(late);
  ASSERT_TRUE(cluster.run_until([&] { return late.layout() == lost; }));
  for (const Address other : {"b0", "c0"}) cluster.world.heal("late", other);
  EXPECT_TRUE(cluster.run_until([&] { return late.layout() == founded; }));
  EXPECT_EQ(cluster.client.layout(), founded);
  host.kill();
}

TEST_P(Identity, AShardWhoseMachinesWereOffRejoinsTheOneThatRuns) {
  for (const Address& address : kFirstShard) cluster.world.isolate(address);
  wipe(kFirstShard);
  cluster.world.run_for(random_between(cluster.world.random(), 5s, 8s));
  cluster.world.heal_all_with_backoff(2s);
  for (const Address& address : kFirstShard) cluster.node(address).start();
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.node("a0").stats().shards, 2);
}

TEST_P(Identity, AClientKeepsToAStoreOfWhichAShardIsOnlySilent) {
  for (const Address& address : StoreCluster::shard(1)) cluster.node(address).host().freeze();
  wipe(kFirstShard);
  start_first_shard();
  EXPECT_FALSE(cluster.read(key(1)).quorum);
  for (const Address& address : StoreCluster::shard(1)) cluster.node(address).host().wake();
  cluster.world.run_for(3s);
  EXPECT_EQ(cluster.read_many(kKeys), cluster.node("a1").disk().contents.entries.size());
}

TEST_P(Identity, AShardOfTheLostStoreCannotRecruitAnEmptyNodeOfTheNewOne) {
  for (const Address& address : StoreCluster::shard(1)) cluster.node(address).stop();
  wipe(kFirstShard);
  start_first_shard();
  for (const Address& address : StoreCluster::shard(1)) cluster.node(address).start();
  wipe({"a0"});
  for (const Address peer : {"b0", "c0"}) cluster.node(peer).host().freeze();
  cluster.node("a0").start();
  cluster.world.run_for(GetParam() * 2s + 300ms);
  for (const Address peer : {"b0", "c0"}) cluster.node(peer).host().wake();
  EXPECT_TRUE(cluster.run_until_ready({"a0"}));
  EXPECT_EQ(cluster.node("a0").stats().shards, 1);
}

TEST_P(Identity, ACommandThatFirstHearsAnOldDiskStillFindsTheStore) {
  const auto old = cluster.node("a0").disk().contents;
  wipe(lost.addresses());
  start_first_shard();
  wipe({"a0"});
  cluster.node("a0").disk().contents = old;
  cluster.node("a0").start();
  for (const Address other : {"b0", "c0"}) cluster.node(other).host().set_distance(20ms);
  store::Ledger ledger("ledger", "", [](const std::string&) {});
  const Operator<store::back_up> job(cluster.world.host("operator"), kFirstShard, ledger,
                                     [](const std::string&) {});
  ASSERT_TRUE(cluster.run_until([&] { return job.session().outcome().has_value(); }, 60s));
  EXPECT_NE(job.session().layout().store, lost.store);
  EXPECT_TRUE(job.session().outcome().value().success);
}

void replace_and_clear_every_node(StoreCluster& cluster) {
  ASSERT_EQ(cluster.write_many(kKeys), kKeys);
  for (const Address& leaving : kFirstShard) {
    cluster.node("new-" + leaving);
    const Operator<store::change_layout> job(cluster.world.host("operator"), kFirstShard,
                                             store::Replacement{leaving, "new-" + leaving}, 1);
    ASSERT_TRUE(cluster.run_until([&] { return job.session().outcome().has_value(); }, 60s));
  }
  cluster.world.run_for(1s);
  for (const Address& address : kFirstShard) {
    cluster.node(address).stop();
    cluster.node(address).disk().contents = {};
  }
}

TEST(StrayStore, IsNotFoundedOnReplacedNodesWhileTheRealOneRuns) {
  StoreCluster cluster;
  replace_and_clear_every_node(cluster);
  cluster.world.run_for(10s);
  for (const Address& address : kFirstShard) cluster.node(address).start();
  cluster.world.run_for(5s);
  cluster.restart_client();
  EXPECT_EQ(cluster.read_many(kKeys), kKeys);
}

TEST(StrayStore, OnReplacedNodesTakesNoClientFromTheRealOneDuringAnOutage) {
  StoreCluster cluster;
  replace_and_clear_every_node(cluster);
  for (const Address& address : kFirstShard) cluster.node("new-" + address).host().freeze();
  for (const Address& address : kFirstShard) cluster.node(address).start();
  ASSERT_TRUE(cluster.run_until_ready(kFirstShard));
  cluster.world.run_for(30s);
  EXPECT_FALSE(cluster.read(key(1)).quorum);
  for (const Address& address : kFirstShard) cluster.node("new-" + address).host().wake();
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster.read_many(kKeys), kKeys);
}

TEST(StrayStore, WhatIsLeftOfALostStoreKeepsNoOtherNodesFromFoundingOne) {
  StoreCluster cluster;
  ASSERT_EQ(cluster.write_many(kKeys), kKeys);
  for (const Address& address : kFirstShard) cluster.node(address).stop();
  const std::vector<Address> others{"x", "y", "z"};
  for (const Address address : {"x", "y", "z", "a0"}) {
    cluster.node(address).configure({others});
    cluster.node(address).start();
  }
  EXPECT_TRUE(cluster.run_until_ready(others));
}

void start_unattended(StoreCluster& cluster) {
  for (const Address& address : kFirstShard) {
    cluster.node(address).operator_founds = false;
    cluster.node(address).start();
  }
}

TEST(StrayStore, IsNotFoundedByClearedNodesWhoseSeatsHaveChangedHandsTwice) {
  StoreCluster cluster;
  replace_and_clear_every_node(cluster);
  const std::vector<Address> second{"new-a0", "new-b0", "new-c0"};
  for (const Address& leaving : second) {
    cluster.node("new-" + leaving).configure({second});
    cluster.node("new-" + leaving).start();
    const Operator<store::change_layout> job(cluster.world.host("operator"), second,
                                             store::Replacement{leaving, "new-" + leaving}, 1);
    ASSERT_TRUE(cluster.run_until([&] { return job.session().outcome().has_value(); }, 60s));
    ASSERT_TRUE(job.session().outcome().value().success);
  }
  cluster.world.run_for(1s);
  start_unattended(cluster);
  cluster.world.run_for(5s);
  cluster.restart_client();
  EXPECT_FALSE(cluster.read(key(1)).quorum);
}

TEST(StrayStore, IsNotFoundedByClearedNodesThatTheRealOneCannotReach) {
  StoreCluster cluster;
  replace_and_clear_every_node(cluster);
  for (const Address& address : kFirstShard) cluster.world.isolate("new-" + address);
  start_unattended(cluster);
  cluster.world.run_for(5s);
  cluster.restart_client();
  EXPECT_FALSE(cluster.read(key(1)).quorum);
}

}  // namespace
}  // namespace convoy::testing
