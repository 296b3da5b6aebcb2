// A disk counts as lost, by taking a new identity, exactly if it may lack a write that it
// confirmed.

#include <fstream>

#include "roles/store/bad_sector.h"
#include "roles/store/failing_syncs.h"
#include "roles/store/rocks_disk_fixture.h"

namespace convoy::store {
namespace {

namespace fs = std::filesystem;

class Soundness : public RocksDiskTest {
 protected:
  // Key 1 is in a table. Key 2 is the only record of the write-ahead log.
  void SetUp() override {
    ASSERT_TRUE(merge(entry(1, encode_value(record(1)))));
    open();
    ASSERT_TRUE(merge(entry(2, encode_value(record(2)))));
  }

  fs::path newest(std::string_view extension) const {
    fs::path found;
    for (const fs::directory_entry& file : fs::directory_iterator(folder.path())) {
      if (file.path().extension() == extension) found = std::max(found, file.path());
    }
    return found;
  }
  void change_log(const std::function<void(std::string&)>& change) {
    disk.reset();
    std::string bytes = read_file(newest(".log"));
    change(bytes);
    write_file(newest(".log"), bytes);
  }
  void expect_lost() {
    open();
    EXPECT_NE(disk->identity(), 0);
    EXPECT_EQ(read(1), record(1));
  }
  void expect_sound() {
    EXPECT_EQ(disk->identity(), 0);
    EXPECT_EQ(read(1), record(1));
    EXPECT_EQ(read(2), record(2));
    EXPECT_TRUE(merge(entry(3, encode_value(record(4)))));
    open();
    EXPECT_EQ(disk->identity(), 0);
    EXPECT_EQ(read(3), record(4));
  }
};

TEST_F(Soundness, ALogThatWasCutIsNoticed) {
  change_log([](std::string& bytes) { bytes.pop_back(); });
  expect_lost();
}

TEST_F(Soundness, ARecordWhoseLengthGrewIsNoticed) {
  change_log([](std::string& bytes) { bytes[5] ^= 0x40; });
  expect_lost();
}

TEST_F(Soundness, DamageToTheLastConfirmedWriteIsNotTakenForATornOne) {
  change_log([](std::string& bytes) { bytes.back() ^= 1; });
  expect_lost();
}

TEST_F(Soundness, AMissingLogIsNoticed) {
  disk.reset();
  fs::remove(newest(".log"));
  expect_lost();
}

TEST_F(Soundness, AMissingLogIsNoticedWithoutTheReceiptToo) {
  disk.reset();
  fs::remove(newest(".log"));
  fs::remove(folder.path() / "RECEIPT");
  expect_lost();
}

TEST_F(Soundness, AWriteThatAPowerCutToreIsNoLoss) {
  change_log([](std::string& bytes) {
    const std::size_t size = bytes.size();
    bytes += bytes.substr(0, size / 2);
    bytes.resize(2 * size);
  });
  open();
  expect_sound();
}

TEST_F(Soundness, SyncsThatFailForAWhileAreNoLoss) {
  {
    const testing::FailingSyncs failing;
    EXPECT_FALSE(merge(entry(3, encode_value(record(3)))));
    EXPECT_FALSE(reopen());
    EXPECT_FALSE(reopen());
  }
  ASSERT_TRUE(reopen());
  expect_sound();
}

TEST_F(Soundness, AReadThatFailsOnceIsNoLoss) {
  {
    const testing::BadSector sector(newest(".sst"), 0);
    EXPECT_TRUE(scan(kEverything, SIZE_MAX).entries.empty());
  }
  ASSERT_TRUE(reopen());
  expect_sound();
}

TEST_F(Soundness, AVolumeThatIsAwayForAWhileIsNoLoss) {
  {
    const testing::BadSector sector(newest(".sst"), 0);
    const testing::FailingSyncs failing;
    EXPECT_TRUE(scan(kEverything, SIZE_MAX).entries.empty());
    EXPECT_FALSE(reopen());
    EXPECT_FALSE(reopen());
  }
  ASSERT_TRUE(reopen());
  expect_sound();
}

TEST(HungDisk, HoldsUpNoReplicaThatCatchesUp) {
  for (const Duration hung_for : {0s, 10s}) {
    testing::StoreCluster cluster(
        std::vector<std::vector<Address>>{testing::StoreCluster::shard(0, 5)});
    ASSERT_EQ(cluster.write_many(100), 100);
    cluster.world.run_for(3s);
    cluster.node("e0").disk().latency = 24h;
    cluster.world.run_for(hung_for);
    for (const char* name : {"a0", "b0"}) cluster.node(name).stop();
    for (const char* name : {"a0", "b0"}) cluster.node(name).start();
    EXPECT_TRUE(cluster.run_until_ready({"a0", "b0"}, 5s));
    EXPECT_EQ(cluster.read_many(100), 100);
  }
}

}  // namespace
}  // namespace convoy::store
