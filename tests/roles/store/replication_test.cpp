#include <gtest/gtest.h>

#include "roles/store/cluster.h"

namespace convoy::testing {
namespace {

using store::Phase;

TEST(Replication, AnUnwrittenKeyReadsAsAbsent) {
  StoreCluster cluster;
  const auto result = cluster.read(key(1));
  EXPECT_TRUE(result.quorum);
  EXPECT_EQ(result.record, std::nullopt);
}

TEST(Replication, TheLatestPositionWinsAndNotTheLargest) {
  StoreCluster cluster;
  cluster.write(key(1), record(1, 9000));
  cluster.write(key(1), record(2, 30));
  EXPECT_EQ(cluster.read(key(1)).record, record(2, 30));
}

TEST(Replication, AWriteWhoseAnswersWaitUnreadDoesNotFail) {
  StoreCluster cluster;
  cluster.write(key(1), record(1));
  cluster.client_host.set_behind(true);
  cluster.world.at(cluster.world.now() + PositionStore::kWriteDeadline + 300ms,
                   [&] { cluster.client_host.set_behind(false); });
  EXPECT_TRUE(cluster.write(key(1), record(2)).quorum);
}

TEST(Replication, AReadWhoseAnswersWaitUnreadDoesNotFail) {
  StoreCluster cluster;
  cluster.write(key(1), record(1));
  cluster.client_host.set_behind(true);
  cluster.world.at(cluster.world.now() + promise::kStart,
                   [&] { cluster.client_host.set_behind(false); });
  EXPECT_TRUE(cluster.read(key(1)).quorum);
}

TEST(Replication, ASupersededWriteIsToldTheNewerRecord) {
  StoreCluster cluster;
  const PositionRecord newer = record(100, 5);
  cluster.write(key(1), newer);
  const auto result = cluster.write(key(1), record(99));
  EXPECT_TRUE(result.quorum);
  EXPECT_EQ(result.record, newer);
}

TEST(Replication, TwoViewingsRowsLeaveEachOtherAlone) {
  StoreCluster cluster;
  cluster.write(key(1), record(6, 600));
  const Place other{.viewing = 2, .sequence = 50, .frame = 5};
  EXPECT_EQ(cluster.write(key(1), PositionRecord{{other}}).place(), 600);
  const PositionRecord both{{other, record(7, 700).rows[0]}};
  EXPECT_EQ(cluster.write(key(1), record(7, 700)).record, both);
}

TEST(Replication, AReplicaThatIsCatchingUpGivesNoAnswer) {
  StoreCluster cluster;
  cluster.write(key(1), record(1));
  cluster.world.run_for(100ms);
  cluster.node("a0").stop();
  cluster.node("b0").stop();
  cluster.node("c0").start();
  cluster.world.run_for(3s);
  const auto result = cluster.read(key(1));
  EXPECT_FALSE(result.quorum);
  EXPECT_EQ(result.record, std::nullopt);
}

TEST(Replication, AReadWithNoQuorumFailsAtItsOwnDeadline) {
  StoreCluster cluster;
  cluster.write(key(1), record(1));
  cluster.node("a0").stop();
  cluster.node("b0").stop();
  std::map<Duration, Duration> took;
  cluster.client_host.post({}, [&](Time now) {
    for (const Duration limit : {50ms, 63ms, 300ms}) {
      cluster.client.read(now, key(1), now + limit,
                          [&, now, limit](Time then, const auto&) { took[limit] = then - now; });
    }
  });
  cluster.world.run_for(1s);
  ASSERT_EQ(took.size(), 3U);
  for (const auto& [limit, time] : took) {
    EXPECT_LE(time, limit);
    EXPECT_GE(time, limit - 5ms);
  }
}

TEST(Replication, ARecordOfZerosIsNotAbsent) {
  StoreCluster cluster;
  cluster.write({"", 0}, {});
  EXPECT_EQ(cluster.read({"", 0}).record, PositionRecord{});
}

TEST(Replication, WritesOfOneTurnTravelAsOneBatchForEachShard) {
  StoreCluster cluster(2);
  EXPECT_EQ(cluster.write_many(3000), 3000);
  EXPECT_EQ(cluster.client.stats().batches, 2);
  EXPECT_EQ(cluster.read_many(3000), 3000);
}

TEST(Replication, ATrickleOfWritesIsGatheredAndAReadIsNot) {
  StoreCluster cluster;
  cluster.read(key(0));
  for (std::size_t i = 0; i < 1000; ++i) {
    cluster.client_host.post(i * 1ms, [&, i](Time now) {
      cluster.client.write(now, key(i), record(1), [](Time, const auto&) {});
    });
  }
  cluster.world.run_for(1020ms);
  EXPECT_EQ(cluster.client.stats().writes, 1000);
  EXPECT_LT(cluster.client.stats().batches, 110);

  cluster.write(key(1), record(2));
  const Time start = cluster.world.now();
  cluster.read(key(2));
  EXPECT_LE(cluster.world.now() - start, 5ms);
}

TEST(Replication, RoutineWritesLeaveTogetherAndHoldUpNoOther) {
  using enum PositionStore::Urgency;
  StoreCluster cluster;
  cluster.read(key(0));
  for (const Address& address : cluster.seeds()) cluster.node(address).disk().latency = 1ms;
  const auto time_to_write = [&](PositionStore::Urgency urgency, bool hurry) {
    cluster.world.run_for(2s - cluster.world.now().time_since_epoch() % 1s + 20ms);
    Duration taken{};
    cluster.await([&](Time now) {
      cluster.client.submit(now, {key(1), record(1), urgency},
                            [&taken, now](Time then, const auto&) { taken = then - now; });
      if (hurry) cluster.client.hurry();
    });
    return taken;
  };
  // In hundredths of a second. The next tick is three away, and the store takes less than one.
  EXPECT_EQ(time_to_write(kRoutine, false) / 10ms, 3);
  EXPECT_EQ(time_to_write(kRoutine, true) / 10ms, 0);
  EXPECT_EQ(time_to_write(kSoon, false) / 10ms, 0);
  EXPECT_EQ(time_to_write(kPrompt, false) / 10ms, 0);
  EXPECT_EQ(time_to_write(kVictim, false) / 10ms, 0);

  const store::ClientStats before = cluster.client.stats();
  for (std::size_t i = 0; i < 1000; ++i) {
    cluster.client_host.post(i * 1ms, [&, i](Time now) {
      cluster.client.submit(now, {key(i), record(2), kRoutine}, [](Time, const auto&) {});
    });
  }
  cluster.world.run_for(1255ms);
  EXPECT_EQ(cluster.client.stats().writes - before.writes, 1000);
  EXPECT_LE(cluster.client.stats().batches - before.batches, 5);
}

TEST(Replication, AWriteThatCannotWaitTakesAlongOnlyItsOwnShards) {
  StoreCluster cluster(4);
  cluster.read(key(0));
  cluster.world.run_for(2s - cluster.world.now().time_since_epoch() % 1s + 20ms);
  const std::uint64_t before = cluster.client.stats().batches;
  cluster.client_host.post({}, [&](Time now) {
    for (std::size_t i = 0; i < 100; ++i) {
      cluster.client.submit(now, {key(i), record(1), PositionStore::Urgency::kRoutine},
                            [](Time, const auto&) {});
    }
    cluster.client.write(now, key(100), record(1), [](Time, const auto&) {});
  });
  cluster.world.run_for(1us);
  EXPECT_EQ(cluster.client.stats().batches - before, 1);
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster.client.stats().batches - before, 4);
  EXPECT_EQ(cluster.client.stats().writes, 101);
}

// As an edge with 3,000 viewers saves.
TEST(Replication, MoreShardsEachGetFewerBatches) {
  for (const auto& [shards, batches] : {std::pair(1, 100), {4, 80}, {16, 33}}) {
    StoreCluster cluster(shards);
    cluster.read(key(0));
    for (std::size_t i = 0; i < 600; ++i) {
      cluster.client_host.post(i * 1000ms / 600, [&, i](Time now) {
        cluster.client.write(now, key(i), record(1), [](Time, const auto&) {});
      });
    }
    cluster.world.run_for(1020ms);
    const std::uint64_t each = cluster.client.stats().batches / shards;
    EXPECT_NEAR(each, batches, 5);
  }
}

void expect_no_pause(Duration sync) {
  const std::vector<std::function<void(SimulatedStoreNode&)>> faults{
      [](auto& node) { node.stop(); }, [](auto& node) { node.host().freeze(); },
      [](auto& node) { node.disk().full = true; }, [](auto& node) { node.disk().latency = 5s; }};
  for (const auto& fault : faults) {
    StoreCluster cluster;
    cluster.write(key(1), record(1));
    // With no pause a write takes two messages of 1 ms and two syncs at most: the one under way,
    // and its own. `write` adds 1 us.
    const Duration longest = 2 * 1ms + 2 * sync + 1us;
    for (const Address& address : cluster.seeds()) cluster.node(address).disk().latency = sync;
    fault(cluster.node("a0"));
    for (std::uint64_t sequence = 2; sequence < 2000; ++sequence) {
      cluster.world.run_for(store::StoreClient::kGatherTime);
      const Time start = cluster.world.now();
      ASSERT_TRUE(cluster.write(key(1), record(sequence)).quorum);
      ASSERT_LE(cluster.world.now() - start, longest);
    }
  }
}

TEST(Replication, OneFaultyReplicaCausesNoPause) {
  for (const Duration sync : {1ms, 2ms}) expect_no_pause(sync);
}

TEST(Replication, BusyReplicasAreAskedLessAndLessOftenAndTheWritesStillSucceed) {
  StoreCluster cluster;
  cluster.write(key(1), record(1));
  for (const Address& address : cluster.seeds()) cluster.node(address).disk().latency = 200ms;
  EXPECT_EQ(cluster.write_many(24'000, 2), 24'000);
  const std::uint64_t refused = cluster.node("a0").stats().refused_batches;
  EXPECT_GT(refused, 0);
  EXPECT_LT(refused, 12);
}

TEST(Replication, WithoutAQuorumCallsFailInTimeAndThenHeal) {
  StoreCluster cluster;
  cluster.write(key(1), record(1));
  cluster.node("a0").host().freeze();
  cluster.world.isolate("b0");
  Time start = cluster.world.now();
  EXPECT_FALSE(cluster.read(key(1)).quorum);
  EXPECT_LE(cluster.world.now() - start, kReadTime + 1ms);
  start = cluster.world.now();
  EXPECT_FALSE(cluster.write(key(1), record(2)).quorum);
  EXPECT_LE(cluster.world.now() - start, PositionStore::kWriteDeadline + 1ms);
  cluster.world.heal_all();
  EXPECT_TRUE(cluster.write(key(1), record(3)).quorum);
}

TEST(Replication, AVictimDoesNotWaitOutAnOutageThatIsKnown) {
  StoreCluster cluster;
  cluster.write(key(1), record(1));
  const auto time_to_fail = [&](const PositionRecord& written) {
    const Time start = cluster.world.now();
    cluster.await([&](Time now) {
      cluster.client.submit(now, {key(1), written, PositionStore::Urgency::kVictim},
                            [](Time, const auto& result) { EXPECT_FALSE(result.quorum); });
    });
    return to_seconds(cluster.world.now() - start);
  };
  cluster.world.isolate("a0");
  cluster.world.isolate("b0");
  EXPECT_NEAR(time_to_fail(record(2)), 1.0, 0.01);
  cluster.world.run_for(500ms);
  EXPECT_NEAR(time_to_fail(record(3)), 0.3, 0.01);
  cluster.world.heal_all();
  EXPECT_TRUE(cluster.write(key(1), record(4)).quorum);
  cluster.world.isolate("a0");
  cluster.world.isolate("b0");
  EXPECT_NEAR(time_to_fail(record(5)), 1.0, 0.01);
}

TEST(Replication, AReadMakesWhatItReturnsDurable) {
  StoreCluster cluster;
  cluster.read(key(1));
  cluster.node("a0").disk().contents.entries[store::encode_key(key(1))] =
      store::encode_value(record(1));
  cluster.node("c0").host().freeze();
  EXPECT_EQ(cluster.read(key(1)).record, record(1));
  cluster.node("c0").host().wake();
  cluster.node("a0").stop();
  EXPECT_EQ(cluster.read(key(1)).record, record(1));
}

TEST(Replication, WorkPastTheBoundsFailsAndTheRestSucceeds) {
  StoreCluster cluster;
  EXPECT_FALSE(cluster.write({std::string(store::kMaxStudentBytes + 1, 's'), 1}, record(1)).quorum);
  EXPECT_TRUE(cluster.write({std::string(store::kMaxStudentBytes, 's'), 1}, record(1)).quorum);
  EXPECT_EQ(cluster.write_many(store::StoreClient::kMaxPending + 10),
            store::StoreClient::kMaxPending);
}

TEST(CatchUp, AnOldOrEmptyDiskGetsWhatOnlyOnePeerHolds) {
  for (const bool empty : {false, true}) {
    StoreCluster cluster;
    cluster.write_many(200, 1);
    const auto old = cluster.node("a0").disk().contents;
    cluster.world.cut("client", "c0");
    ASSERT_EQ(cluster.write_many(300, 2), 300);
    cluster.world.run_for(3s);
    cluster.node("c0").host().freeze();
    cluster.node("a0").stop();
    cluster.node("a0").disk().contents = empty ? SimulatedDisk::Contents{} : old;
    cluster.node("a0").start();
    EXPECT_FALSE(cluster.run_until_ready({"a0"}, 5s));
    cluster.node("c0").host().wake();
    ASSERT_TRUE(cluster.run_until_ready({"a0"}));
    EXPECT_EQ(cluster.node("a0").disk().contents.entries,
              cluster.node("b0").disk().contents.entries);
  }
}

TEST(CatchUp, AShortAbsenceFetchesLittle) {
  StoreCluster cluster;
  cluster.write_many(5000, 1);
  cluster.world.run_for(100ms);
  cluster.node("a0").stop();
  cluster.write_many(20, 2);
  cluster.node("a0").start();
  ASSERT_TRUE(cluster.run_until_ready({"a0"}));
  EXPECT_GE(cluster.node("a0").stats().positions_fetched, 20);
  EXPECT_LT(cluster.node("a0").stats().positions_fetched, 41);
}

TEST(CatchUp, AllReplicasStartTogetherAfterAPowerLoss) {
  StoreCluster cluster(2);
  ASSERT_EQ(cluster.write_many(500), 500);
  for (auto& [address, node] : cluster.nodes) node.stop();
  for (auto& [address, node] : cluster.nodes) node.start();
  ASSERT_TRUE(cluster.run_until_ready(cluster.seeds()));
  EXPECT_EQ(cluster.read_many(500), 500);
}

TEST(CatchUp, AFullDiskAcknowledgesNothingAndHeals) {
  StoreCluster cluster;
  cluster.node("a0").disk().full = true;
  cluster.node("b0").disk().full = true;
  EXPECT_FALSE(cluster.write(key(1), record(1)).quorum);
  EXPECT_EQ(cluster.node("a0").stats().phase, Phase::kDiskFailed);
  cluster.node("a0").disk().full = false;
  cluster.node("b0").disk().full = false;
  ASSERT_TRUE(cluster.run_until_ready(cluster.seeds()));
  EXPECT_TRUE(cluster.write(key(1), record(2)).quorum);
}

TEST(CatchUp, AFullDiskThatIsClearedUnderARunningReplicaIsRefilledBeforeItServes) {
  for (const bool emptied : {false, true}) {
    StoreCluster cluster;
    SimulatedDisk& disk = cluster.node("a0").disk();
    cluster.write_many(20, 1);
    cluster.world.run_for(3s);
    const auto old = disk.contents;
    ASSERT_EQ(cluster.write_many(50, 2), 50);
    cluster.world.run_for(5s);
    disk.full = true;
    ASSERT_TRUE(cluster.write(key(50), record(1)).quorum);
    cluster.world.run_for(1500ms);
    ASSERT_EQ(cluster.node("a0").stats().phase, Phase::kDiskFailed);
    disk.contents = emptied ? SimulatedDisk::Contents{} : old;
    disk.full = false;
    ASSERT_TRUE(cluster.run_until_ready({"a0"}));
    EXPECT_EQ(disk.contents.entries, cluster.node("b0").disk().contents.entries) << emptied;
  }
}

TEST(CatchUp, AReplicaThatMissedWritesRepairsItselfWithoutARestart) {
  StoreCluster cluster;
  cluster.world.cut("client", "c0");
  cluster.write_many(100);
  EXPECT_TRUE(cluster.node("c0").disk().contents.entries.empty());
  cluster.world.run_for(60s);
  EXPECT_EQ(cluster.node("c0").disk().contents.entries.size(), 100);
}

TEST(FirstStart, NeedsEveryNodeWithTheSameConfig) {
  StoreCluster cluster;
  const std::vector<Address> shard = StoreCluster::shard(5);
  SimulatedStoreNode first(cluster.world, shard[0], {shard});
  SimulatedStoreNode second(cluster.world, shard[1], {shard});
  SimulatedStoreNode third(cluster.world, shard[2], {{shard[2], shard[1], shard[0]}});
  cluster.world.run_for(5s);
  EXPECT_EQ(first.stats().phase, Phase::kSeekingLayout);
  EXPECT_EQ(third.stats().phase, Phase::kSeekingLayout);
}

TEST(FirstStart, AConfigThatListsTodaysNodesFindsTheSameStore) {
  StoreCluster cluster;
  cluster.write_many(50);
  cluster.node("c0").stop();
  SimulatedStoreNode blank(cluster.world, "c0", {{"c0", "b0", "a0"}, {"x", "y", "z"}});
  ASSERT_TRUE(cluster.run_until([&] { return blank.ready(); }));
  EXPECT_EQ(blank.disk().contents.entries.size(), 50);
}

TEST(FirstStart, AShardAddedOnlyToTheConfigBecomesSpares) {
  StoreCluster cluster;
  cluster.shards.push_back(StoreCluster::shard(1));
  for (const Address& address : cluster.shards[1]) cluster.node(address);
  cluster.world.run_for(5s);
  for (const Address& address : cluster.shards[1]) {
    EXPECT_EQ(cluster.node(address).stats().phase, Phase::kSpare);
  }
}

}  // namespace
}  // namespace convoy::testing
