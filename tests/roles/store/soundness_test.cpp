// A disk counts as lost, by taking a new identity, exactly if it may lack a write that it
// confirmed.

#include <fstream>

#include "roles/store/bad_sector.h"
#include "roles/store/failing_syncs.h"
#include "roles/store/rocks_disk_fixture.h"
#include "roles/store/store.pb.h"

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

TEST_F(Soundness, ADeviceThatReadsNothingIsNoLossHoweverLongThatLasts) {
  {
    const testing::FailingReads failing;
    EXPECT_TRUE(scan(kEverything, SIZE_MAX).entries.empty());
    for (int tries = 0; tries < 40; ++tries) EXPECT_FALSE(reopen());
    EXPECT_ANY_THROW(open());
  }
  open();
  expect_sound();
}

TEST_F(Soundness, ASectorIsALossOnlyIfItStaysUnreadable) {
  {
    const testing::BadSector sector(newest(".sst"), 0);
    EXPECT_TRUE(scan(kEverything, SIZE_MAX).entries.empty());
    for (int tries = 0; tries < 10; ++tries) EXPECT_FALSE(reopen());
  }
  ASSERT_TRUE(reopen());
  expect_sound();
  const testing::BadSector sector(newest(".sst"), 0);
  EXPECT_TRUE(scan(kEverything, SIZE_MAX).entries.empty());
  for (int tries = 0; !reopen(); ++tries) ASSERT_LT(tries, 20);
  EXPECT_NE(disk->identity(), 0);
}

// The power fails while key 3 is written, or before the receipt's next change is on the disk.
class PowerCut : public Soundness {
 protected:
  void SetUp() override {
    Soundness::SetUp();
    confirmed_bytes = fs::file_size(newest(".log"));
    const testing::FailingSyncs failing;
    ASSERT_FALSE(merge(entry(3, encode_value(record(3)))));
    disk.reset();
  }
  void cut_log(std::size_t size) {
    change_log([size](std::string& bytes) { bytes.resize(size); });
  }

  const fs::path receipt = folder.path() / "RECEIPT";
  std::size_t confirmed_bytes = 0;
};

TEST_F(PowerCut, TheReceiptWaitsForNoSyncOfTheLogAndMakesUpForIt) {
  cut_log(confirmed_bytes + 10);
  open();
  EXPECT_EQ(read(3), record(3));
  expect_sound();
}

TEST_F(PowerCut, AWriteThatIsTornInBothFilesIsNoLoss) {
  cut_log(confirmed_bytes + 10);
  write_file(receipt, read_file(receipt).replace(60, 20, 20, 'x'));
  open();
  EXPECT_EQ(read(3), std::nullopt);
  expect_sound();
}

TEST_F(PowerCut, ALogThatLacksAnEarlierWriteTooIsNoticed) {
  cut_log(confirmed_bytes - 1);
  expect_lost();
}

TEST_F(PowerCut, ACutInBothFilesIsNoticed) {
  cut_log(confirmed_bytes + 10);
  fs::resize_file(receipt, 60);
  expect_lost();
}

TEST_F(Soundness, TheReceiptKeepsNothingOfEarlierWrites) {
  const auto names_ada = [&] {
    return read_file(folder.path() / "RECEIPT").find("ada lovelace") != std::string::npos;
  };
  for (const std::uint64_t round : {1, 2}) {
    std::string entries;
    for (LectureId lecture = 0; lecture < 5000; ++lecture)
      append_entry(entries, encode_key({"ada lovelace", lecture}), encode_value(record(round)));
    ASSERT_TRUE(merge(entries));
    ASSERT_TRUE(names_ada());
    ASSERT_TRUE(round == 1 ? save("short") : reopen());
    EXPECT_FALSE(names_ada());
  }
}

// A replica that catches up goes on without a peer only if that refuses, or falls silent.
TEST(HungDisk, ItsReplicaRefusesReadsThoughItStillAnswersProbes) {
  testing::StoreCluster cluster;
  cluster.node("c0").disk().latency = 24h;
  testing::Host& host = cluster.world.host("peer");
  Caller caller(
      host, cluster.client.layout(), [](Time, const Layout&) {}, 3s);
  host.add_actor(caller);
  ASSERT_TRUE(cluster.read(key(1)).quorum);
  pb::Request request;
  request.mutable_fetch()->set_from(kEverything.from);
  request.mutable_fetch()->set_to(kEverything.to);
  int refusals = 0;
  const auto fetch = [&] {
    caller.call(host.now(), "c0", caller.encode(request), [&](Time, const pb::Reply* reply) {
      refusals += reply != nullptr && !reply->ok() ? 1 : 0;
    });
  };
  fetch();
  for (int second = 0; second < 5; ++second) {
    caller.probe(host.now(), "c0");
    cluster.world.run_for(1s);
  }
  EXPECT_EQ(refusals, 1);
  fetch();
  cluster.world.run_for(100ms);
  EXPECT_EQ(refusals, 2);
  host.kill();
}

}  // namespace
}  // namespace convoy::store
