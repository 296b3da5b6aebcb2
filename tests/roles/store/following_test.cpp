#include "roles/store/rocks_disk_fixture.h"

// Catching up from the peers' logs of changes.

namespace convoy::store {
namespace {

using testing::SimulatedDisk;
using testing::StoreCluster;

class Following : public ::testing::Test {
 protected:
  Following() {
    EXPECT_EQ(cluster.write_many(2000, 1), 2000);
    cluster.world.run_for(5s);
  }

  SimulatedDisk::Contents& disk(const Address& name) { return cluster.node(name).disk().contents; }
  ReplicaStats restart(const Address& name) {
    cluster.node(name).start();
    EXPECT_TRUE(cluster.run_until_ready({name}));
    return cluster.node(name).stats();
  }

  StoreCluster cluster;
};

TEST_F(Following, AnAbsenceCostsEachMissedKeyOnceForEachPeer) {
  cluster.node("a0").stop();
  for (int sequence = 2; sequence < 8; ++sequence) {
    cluster.write_many(20, sequence);
    cluster.world.run_for(5s);
  }
  const ReplicaStats stats = restart("a0");
  EXPECT_EQ(stats.comparisons, 0);
  EXPECT_EQ(stats.positions_fetched, 40);
  EXPECT_EQ(disk("a0").entries, disk("b0").entries);
}

TEST_F(Following, ABurstJustBeforeAStopIsNotMergedAgain) {
  std::uint64_t sequence = 1;
  for (Duration rest = 100ms; rest < 4s; rest += 300ms) {
    cluster.write_many(2000, ++sequence);
    cluster.world.run_for(rest);
    cluster.node("a0").stop();
    cluster.write_many(20, ++sequence);
    EXPECT_EQ(restart("a0").positions_fetched, 40) << to_seconds(rest);
    EXPECT_EQ(disk("a0").entries, disk("b0").entries);
  }
}

TEST_F(Following, NeitherARollingRestartNorAPowerLossComparesAnything) {
  for (const Address& name : cluster.seeds()) {
    cluster.write_many(20, 2);
    EXPECT_EQ(restart(name).comparisons, 0);
  }
  cluster.write_many(20, 3);
  for (auto& [name, node] : cluster.nodes) node.stop();
  for (auto& [name, node] : cluster.nodes) node.start();
  ASSERT_TRUE(cluster.run_until_ready(cluster.seeds()));
  for (auto& [name, node] : cluster.nodes) EXPECT_EQ(node.stats().comparisons, 0);
  EXPECT_EQ(cluster.read_many(20, 3), 20);
}

TEST_F(Following, ALogHoldsOnlyWhatAPeerStillNeeds) {
  EXPECT_TRUE(disk("b0").log.empty());
  cluster.node("a0").stop();
  cluster.write_many(20, 2);
  cluster.world.run_for(10s);
  EXPECT_EQ(disk("b0").log.size(), 20);
  restart("a0");
  cluster.world.run_for(5s);
  EXPECT_TRUE(disk("b0").log.empty());
}

TEST_F(Following, ADiskOlderThanTheLogsIsComparedAndThenFollowedAgain) {
  const SimulatedDisk::Contents old = disk("a0");
  cluster.write_many(300, 2);
  cluster.world.run_for(5s);
  cluster.node("a0").stop();
  disk("a0") = old;
  EXPECT_EQ(restart("a0").comparisons, 2);
  EXPECT_EQ(disk("a0").entries, disk("b0").entries);
  cluster.world.run_for(10s);
  EXPECT_EQ(restart("b0").comparisons, 0);
}

TEST_F(Following, ASalvagedDiskDoesNotTrustItsCursors) {
  disk("a0").damage = {slot_boundary(0), slot_boundary(kSlots / 2)};
  cluster.read_many(100);
  cluster.world.run_for(100ms);
  ASSERT_TRUE(cluster.run_until_ready({"a0"}));
  EXPECT_EQ(cluster.node("a0").stats().salvages, 1);
  EXPECT_EQ(disk("a0").entries, disk("b0").entries);
}

TEST_F(Following, AScrubFindsDamageThatNobodyReads) {
  disk("a0").damage = {slot_boundary(100), slot_boundary(200)};
  cluster.world.run_for(60s);
  EXPECT_EQ(cluster.node("a0").stats().salvages, 1);
  EXPECT_EQ(disk("a0").entries, disk("b0").entries);
}

class ChangeLogTest : public RocksDiskTest {
 protected:
  Changes changes(Mark after, std::size_t max_bytes = 1 << 20) {
    return changes_from(after, max_bytes);
  }
  Changes changes_from(std::optional<Mark> after, std::size_t max_bytes = 1 << 20) {
    return await<std::optional<Changes>>(
               [&](auto done) { disk->read_changes(after, max_bytes, done); })
        .value_or(Changes());
  }
  std::string write(std::size_t number, std::uint64_t sequence) {
    std::string written = entry(number, encode_value(record(sequence)));
    EXPECT_TRUE(merge(written));
    return written;
  }
};

TEST_F(ChangeLogTest, HoldsWhatChangedThroughRestartsUntilItIsForgotten) {
  const Changes none = changes({});
  EXPECT_TRUE(none.gap);
  EXPECT_FALSE(changes_from(std::nullopt).gap);
  const std::string first = write(1, 5);
  write(1, 4);
  read(2);
  open();
  const std::string second = write(2, 1);
  open();
  EXPECT_EQ(changes(none.head).entries, first + second);

  const Changes page = changes(none.head, 1);
  EXPECT_EQ(page.entries, first);
  EXPECT_TRUE(await<bool>([&](auto done) { disk->forget_changes(page.reached.offset, done); }));
  EXPECT_TRUE(changes(none.head).gap);
  EXPECT_EQ(changes(page.reached).entries, second);
  EXPECT_FALSE(changes(page.head).gap);
  EXPECT_EQ(changes_from(std::nullopt).entries, second);
}

TEST_F(ChangeLogTest, AnOldDiskThatHasWrittenAsMuchAgainIsNotTakenForTheNewOne) {
  write(1, 1);
  disk.reset();
  const local::ScratchFolder old;
  std::filesystem::copy(folder.path(), old.path());
  open();
  write(1, 2);
  const Mark lost = changes({}).head;
  disk.reset();
  std::filesystem::remove_all(folder.path());
  std::filesystem::copy(old.path(), folder.path());
  open();
  EXPECT_TRUE(changes(lost).gap);
  write(2, 2);
  ASSERT_EQ(changes({}).head.offset, lost.offset);
  EXPECT_TRUE(changes(lost).gap);
  write(3, 2);
  EXPECT_TRUE(changes(lost).gap);
}

}  // namespace
}  // namespace convoy::store
