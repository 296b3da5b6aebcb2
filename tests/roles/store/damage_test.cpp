#include <rocksdb/db.h>

#include <fstream>

#include "adapters/rocksdb/database.h"
#include "roles/store/bad_sector.h"
#include "roles/store/rocks_disk_fixture.h"

// Real RocksDB files, damaged in each of the ways that files get damaged.

namespace convoy::store {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kKeys = 6000;
constexpr std::size_t kBatch = 60;

class DamagedDisk : public RocksDiskTest {
 protected:
  // Sequence 1 of every key is in a table, and sequence 2 of every other in the write-ahead log.
  void SetUp() override {
    ASSERT_TRUE(save("state"));
    fill(1, kKeys, 1);
    open();
    fill(2, kBatch, 2);
    ASSERT_TRUE(save("state"));
  }

  void fill(std::uint64_t sequence, std::size_t batch, std::size_t stride) {
    for (std::size_t first = 0; first < kKeys; first += batch * stride) {
      std::string entries;
      for (std::size_t i = 0; i < batch; ++i) {
        const std::size_t number = first + i * stride;
        const Value value = encode_value(record(sequence, number));
        entries += entry(number, value);
        written[encode_key(key(number))].push_back(value);
      }
      ASSERT_TRUE(merge(entries));
    }
  }

  fs::path largest(std::string_view part_of_name) const {
    fs::path found;
    for (const fs::directory_entry& file : fs::directory_iterator(folder.path())) {
      if (file.path().filename().string().find(part_of_name) == std::string::npos) continue;
      if (found.empty() || file.file_size() > fs::file_size(found)) found = file;
    }
    return found;
  }

  static void overwrite(const fs::path& file, std::uintmax_t offset, const std::string& bytes) {
    std::fstream(file).seekp(static_cast<std::streamoff>(offset)) << bytes;
  }
  void damage(std::string_view part_of_name, double where = 0.5) const {
    const fs::path file = largest(part_of_name);
    overwrite(file, static_cast<std::uintmax_t>((fs::file_size(file) - 4) * where), "oops");
  }

  std::optional<Page> try_scan() {
    return await<std::optional<Page>>([&](auto done) { disk->scan(kEverything, ~0ULL, done); });
  }

  // Also requires that the disk works, and holds nothing that was not written.
  std::size_t count_up_to_date() {
    EXPECT_TRUE(save("state"));
    const std::optional<Page> page = try_scan();
    EXPECT_TRUE(page);
    const std::string entries = page.value_or(Page()).entries;
    std::size_t count = 0;
    for (const auto& [key, value] : unpack_trusted(entries)) {
      const std::vector<Value>& values = written.at(std::string(key));
      EXPECT_THAT(values, ::testing::Contains(value));
      count += value == values.back() ? 1 : 0;
    }
    return count;
  }

  void expect_salvaged(std::size_t at_least) {
    EXPECT_GE(count_up_to_date(), at_least);
    const std::uint64_t identity = disk->identity();
    EXPECT_NE(identity, 0);
    open();
    EXPECT_EQ(disk->identity(), identity);
    EXPECT_EQ(disk->state_at_start(), "state");
    EXPECT_GE(count_up_to_date(), at_least);
  }

  std::map<std::string, std::vector<Value>> written;
};

TEST_F(DamagedDisk, AnIntactOneIsLeftAlone) {
  open();
  EXPECT_EQ(count_up_to_date(), kKeys);
  EXPECT_EQ(disk->identity(), 0);
}

TEST_F(DamagedDisk, AScanFindsADamagedTableAndOnlyItsBlockIsLost) {
  damage(".sst");
  EXPECT_FALSE(try_scan());
  EXPECT_FALSE(merge(entry(0, kAbsent))) << "the replica is told before the contents change";
  ASSERT_TRUE(reopen());
  expect_salvaged(kKeys - 100);
  EXPECT_FALSE(fs::is_empty(folder.path() / "damaged"));
}

TEST_F(DamagedDisk, DamagedFilesGoWhenStudentsLeaveForAnotherShard) {
  damage(".sst");
  ASSERT_FALSE(try_scan());
  ASSERT_TRUE(reopen());
  ASSERT_TRUE(save("state", {{slot_boundary(kSlots / 2), slot_boundary(kSlots)}}));
  EXPECT_FALSE(fs::exists(folder.path() / "damaged"));
}

TEST_F(DamagedDisk, AReadFindsADamagedTable) {
  open();
  damage(".sst");
  std::string entries;
  for (std::size_t number = 0; number < kKeys; ++number) entries += entry(number, kAbsent);
  EXPECT_FALSE(merge(entries));
  ASSERT_TRUE(reopen());
  expect_salvaged(kKeys - 100);
}

TEST_F(DamagedDisk, ACompactionFindsADamagedTable) {
  damage(".sst");
  // Each opening adds a table, and four of them are compacted.
  for (int round = 0; round < 4 && disk->identity() == 0; ++round) {
    open();
    for (std::size_t number = 0; number < 40; number += 2) {
      written[encode_key(key(number))].push_back(encode_value(record(3 + round, number)));
      while (!merge(entry(number, encode_value(record(3 + round, number))))) reopen();
    }
  }
  for (int tries = 0; tries < 10'000 && disk->identity() == 0; ++tries) {
    if (!save("state")) reopen();
  }
  expect_salvaged(kKeys - 100);
}

TEST_F(DamagedDisk, ATableSurvivesDamageAnywhere) {
  disk.reset();
  const local::ScratchFolder copy;
  fs::copy(folder.path(), copy.path());
  const std::uintmax_t size = fs::file_size(largest(".sst"));
  // The filter, the index, the properties and the footer are at the end.
  for (const std::uintmax_t from_end : {4, 12, 30, 48, 53, 70, 300, 1200, 2000, 6000}) {
    SCOPED_TRACE(from_end);
    disk.reset();
    fs::remove_all(folder.path());
    fs::copy(copy.path(), folder.path());
    overwrite(largest(".sst"), size - from_end, "oops");
    open();
    if (!try_scan()) reopen();
    const std::size_t count = count_up_to_date();
    EXPECT_EQ(count, kKeys);
  }
}

TEST_F(DamagedDisk, ATableThatHasLostItsIndexAndFooterLosesNoPosition) {
  disk.reset();
  const fs::path table = largest(".sst");
  overwrite(table, fs::file_size(table) - 4096, std::string(4096, '\0'));
  open();
  expect_salvaged(kKeys);
}

TEST_F(DamagedDisk, AMissingOrCutTableLeavesTheRest) {
  disk.reset();
  fs::resize_file(largest(".sst"), 1000);
  open();
  expect_salvaged(kKeys / 2);
  const std::uint64_t before = disk->identity();
  disk.reset();
  fs::remove(largest(".sst"));
  open();
  EXPECT_TRUE(save("state"));
  EXPECT_NE(disk->identity(), before);
}

TEST_F(DamagedDisk, WritesAfterADamagedOneInTheLogAreKept) {
  disk.reset();
  damage(".log", 0.05);
  open();
  expect_salvaged(kKeys - 800);
}

TEST_F(DamagedDisk, AnUnreadableSectorOfTheLogCostsOnlyItsBlock) {
  disk.reset();
  damage(".log", 0.05);
  const testing::BadSector sector(largest(".log"), fs::file_size(largest(".log")) / 20);
  open();
  expect_salvaged(kKeys - 800);
  EXPECT_FALSE(fs::is_empty(folder.path() / "damaged"));
}

TEST_F(DamagedDisk, TwoBadBlocksAmongOneStudentsPlacesCostOnlyThemselves) {
  std::string entries;
  for (LectureId lecture = 0; lecture < 100'000; ++lecture) {
    const std::string stored = encode_key({"ada", lecture});
    const Value value = encode_value(record(1, lecture));
    append_entry(entries, stored, written[stored].emplace_back(value));
  }
  ASSERT_TRUE(merge(entries));
  ASSERT_TRUE(await<bool>([&](auto done) { disk->forget_changes(~0ULL, done); }));
  open();
  disk.reset();
  damage(".sst", 0.1);
  damage(".sst", 0.3);
  damage("CURRENT", 0);
  open();
  expect_salvaged(written.size() - 200);
}

// The log of changes follows the positions in a table.
TEST_F(DamagedDisk, ABadBlockThatNoScanReadsIsFoundByVerifying) {
  const auto verify = [&] { return await<bool>([&](auto done) { disk->verify(done); }); };
  for (const std::uint64_t sequence : {3, 4, 5, 6, 7, 8}) fill(sequence, kKeys, 1);
  open();
  EXPECT_TRUE(verify());
  disk.reset();
  damage(".sst", 0.7);
  open();
  EXPECT_FALSE(scan(kEverything, SIZE_MAX).entries.empty());
  EXPECT_FALSE(verify());
  ASSERT_TRUE(reopen());
  EXPECT_TRUE(verify());
  expect_salvaged(kKeys);
}

TEST_F(DamagedDisk, ABadFirstBlockOfATableCostsOnlyItself) {
  open();
  disk.reset();
  overwrite(largest(".sst"), 100, "bad!");
  open();
  if (!try_scan()) reopen();
  expect_salvaged(kKeys - 100);
}

TEST_F(DamagedDisk, ATableThatVanishesAfterASalvageIsNoticed) {
  disk.reset();
  fs::remove(largest("CURRENT"));
  open();
  const std::uint64_t salvaged = disk->identity();
  fill(3, kKeys, 1);
  open();
  ASSERT_TRUE(save("state"));
  disk.reset();
  fs::resize_file(largest("MANIFEST"), fs::file_size(largest("MANIFEST")) - 60);
  open();
  EXPECT_NE(disk->identity(), salvaged);
}

TEST_F(DamagedDisk, AZeroedStretchOfTheLogIsNoticed) {
  open();
  // One log block is 32 KiB. RocksDB takes zeros at the start of a write for padding.
  std::uintmax_t offset = 0;
  while (fs::file_size(largest(".log")) < 40'000) {
    if (offset == 0) offset = fs::file_size(largest(".log"));
    ASSERT_TRUE(save(std::string(1000, 's')));
  }
  ASSERT_TRUE(save("state"));
  disk.reset();
  overwrite(largest(".log"), offset, std::string(512, '\0'));
  open();
  expect_salvaged(kKeys);
}

TEST_F(DamagedDisk, ADamagedManifestLosesNothing) {
  disk.reset();
  damage("MANIFEST");
  open();
  EXPECT_EQ(disk->state_at_start(), "state");
  expect_salvaged(kKeys);
}

TEST_F(DamagedDisk, AMissingManifestLosesNothing) {
  for (const char* name : {"MANIFEST", "CURRENT"}) {
    disk.reset();
    fs::remove(largest(name));
    open();
    expect_salvaged(kKeys);
  }
}

TEST_F(DamagedDisk, ASalvageWithoutRoomLosesNothingAndIsFinishedLater) {
  disk.reset();
  damage("CURRENT", 0);
  {
    const NoRoom no_room;
    EXPECT_THROW(open(), std::runtime_error);
  }
  open();
  expect_salvaged(kKeys);
}

TEST_F(DamagedDisk, ALaterFormatIsNotSalvagedIntoThisOne) {
  disk.reset();
  {
    std::unique_ptr<rocksdb::DB> database;
    ASSERT_TRUE(open_database(folder.path(), database).ok());
    ASSERT_TRUE(database->Put({}, kFormatKey, "future").ok());
  }
  damage("MANIFEST");
  EXPECT_THAT([&] { open(); }, ::testing::ThrowsMessage<std::runtime_error>(
                                   ::testing::HasSubstr("format \"future\"")));
}

}  // namespace
}  // namespace convoy::store
