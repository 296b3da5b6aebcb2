// The folders format-* hold what each release stored, as `tests/audit/upgrade.py --sample` left it:
// the data folders of killed replicas, of which every third missed the last saves, and a backup.
//
//   format-1          0.2.0
//   format-2          0.3.0: also restored positions, tickets and an erasure
//   format-2-issuers  0.3.1: the store's identity, a second issuer, a save after a restored erasure
//   format-2-timed    0.4.0: timed epochs, two shards with erasures' copies, an earlier backup
//   format-3          0.6.0: several places, of which some were replaced, notes and the ledger
//   format-4          0.7.0: the same as rows and marks
//
// up-0.4.0 is the config and the store of that release's `convoy up`, for process_test.cpp.

#include <fstream>

#include "adapters/backups/backup_file.h"
#include "adapters/rocksdb/database.h"
#include "base/core/file.h"
#include "roles/store/format_gate.h"
#include "roles/store/layout_change.h"
#include "roles/store/operated_store.h"
#include "roles/store/rocks_disk_fixture.h"

namespace convoy::store {
namespace {

namespace fs = std::filesystem;
using testing::OldValue;
using testing::OperatedStore;

constexpr std::array kSamples{"1", "2", "2-issuers", "2-timed", "3", "4"};

class OldData : public RocksDiskTest, public ::testing::WithParamInterface<int> {
 protected:
  OldData() {
    std::ifstream rows(sample / "positions.txt");
    PositionKey key;
    for (Frame frame = 0; rows >> key.lecture >> frame >> std::ws;) {
      std::getline(rows, key.student);
      saved[key] = frame;
    }
    EXPECT_EQ(saved.size(), GetParam() < 2 ? 126 : GetParam() < 4 ? 127 : 131);
    if (GetParam() >= 4) several = nlohmann::json::parse(read_file(sample / "places.json"));
    if (GetParam() < 2) return;
    const FirstIssuer first{id_of_issuer("https://first.example.edu")};
    saved[{first.stored_id(id_of_issuer("https://other.example.edu"), "student-1"), 7}] = 42;
  }

  fs::path copy_of(const std::string& node) {
    disk.reset();
    fs::remove_all(copies.path() / node);
    fs::copy(sample / node, copies.path() / node);
    return copies.path() / node;
  }
  testing::SimulatedDisk::Contents open(const fs::path& data) {
    disk.reset();
    disk = std::make_unique<RocksDisk>(data, loop);
    testing::SimulatedDisk::Contents contents{.state = disk->state_at_start(),
                                              .identity = disk->identity(),
                                              .awaits_format = disk->awaits_format()};
    const Page all = scan(kEverything, 1 << 20);
    for (const Entry& entry : unpack_trusted(all.entries)) {
      contents.entries.emplace(entry.key, entry.value);
    }
    return contents;
  }
  void start_on_old_disk(OperatedStore& cluster, const Address& address) {
    cluster.node(address).stop();
    cluster.node(address).disk().contents = open(copy_of(std::string("store-") + address.back()));
    cluster.node(address).start();
  }
  std::unique_ptr<OperatedStore> upgraded_store() {
    std::vector<std::vector<Address>> shards{
        {"127.0.0.1:7601", "127.0.0.1:7602", "127.0.0.1:7603"},
        {"127.0.0.1:7604", "127.0.0.1:7605", "127.0.0.1:7606"}};
    shards.resize(GetParam() < 3 ? 1 : 2);
    auto cluster = std::make_unique<OperatedStore>(shards);
    cluster->set_clock(epoch_of_day(30'000));
    if (GetParam() >= 4) cluster->ledger_text = read_file(sample / "erasures.ledger");
    for (const Address& address : cluster->seeds()) cluster->node(address).stop();
    for (const Address& address : cluster->seeds()) start_on_old_disk(*cluster, address);
    EXPECT_NE(cluster->node(shards[0][2]).disk().contents.entries,
              cluster->node(shards[0][0]).disk().contents.entries);
    cluster->run<raise_format>(false);
    EXPECT_TRUE(cluster->run_until_ready(cluster->seeds()));
    cluster->restart_client();
    return cluster;
  }
  testing::Pages read_backup(const char* name) const {
    BackupFileReader file(sample / name);
    testing::Pages pages;
    while (const std::optional<std::string> page = file.next()) pages.push_back(*page);
    return pages;
  }

  // As the earlier release offered them, once the student has continued from the first to `frame`.
  std::vector<Frame> places_of(const PositionKey& key, Frame frame) const {
    const auto found = several.find({key.student, key.lecture});
    std::vector<Frame> frames = found != several.end() ? found->second : std::vector<Frame>(1);
    frames.front() = frame;
    return frames;
  }
  bool raise() {
    return await<bool>([&](auto done) { disk->raise_format(done); });
  }

  void expect_all_and_save_over_them(OperatedStore& cluster, bool may_be_its_store = true) {
    for (const auto& [key, frame] : saved) {
      ASSERT_EQ(cluster.places(key), places_of(key, frame)) << key.student;
      cluster.play(1, key);
      EXPECT_EQ(cluster.places(key), places_of(key, 1));
      const bool watched = cluster.read(key).record.value().watched({.frames = {0, 90'000}});
      EXPECT_EQ(watched, GetParam() < 5 && frame >= 88'200) << key.student;
    }
    if (GetParam() < 1) return;
    // Neither a backup from before the erasure must bring the student back, nor an old disk.
    const PositionKey erased{"erased", 7};
    testing::Pages earlier(1);
    append_entry(earlier[0], encode_key(erased), OldValue{1, 1, 1, 5}.upgraded(erased));
    cluster.restore(earlier);
    if (may_be_its_store) cluster.write(erased, OldValue{1, 1, 1, 5}.record());
    EXPECT_THAT(cluster.exported("erased")["positions"], ::testing::IsEmpty());
    if (GetParam() < 2) return;
    EXPECT_EQ(cluster.first_issuer(),
              (FirstIssuer{id_of_issuer("https://first.example.edu"), GetParam() == 2}));
  }

  fs::path sample = SAMPLES "/format-" + std::string(kSamples.at(GetParam()));
  local::ScratchFolder copies;
  std::map<PositionKey, Frame> saved;
  std::map<std::pair<StudentId, LectureId>, std::vector<Frame>> several;
};

INSTANTIATE_TEST_SUITE_P(Formats, OldData, ::testing::Range(0, 6));

TEST_P(OldData, DataFoldersOpenWholeAndTheirReplicasCatchUp) {
  const auto cluster = upgraded_store();
  for (const std::vector<Address>& shard : cluster->shards) {
    EXPECT_EQ(cluster->node(shard[2]).disk().contents.entries,
              cluster->node(shard[0]).disk().contents.entries);
  }
  expect_all_and_save_over_them(*cluster);
}

TEST_P(OldData, ADiskThatTurnsUpLaterIsMigratedAndUndoesNothing) {
  const auto cluster = upgraded_store();
  for (const auto& [key, frame] : saved) cluster->play(2, key);
  cluster->erase("student-2");
  start_on_old_disk(*cluster, "127.0.0.1:7603");
  ASSERT_TRUE(cluster->run_until_ready(cluster->seeds()));
  cluster->node("127.0.0.1:7601").stop();
  for (const auto& [key, frame] : saved)
    EXPECT_EQ(cluster->places(key),
              key.student == "student-2" ? std::vector<Frame>() : places_of(key, 2));
}

TEST_P(OldData, ADiskThatTurnsUpAfterItsSeatHasGoneIsSetAside) {
  const Address late = "127.0.0.1:7603";
  for (const bool seated_again : {false, true}) {
    const auto cluster = upgraded_store();
    const auto& contents = cluster->node(late).disk().contents;
    cluster->node("new");
    cluster->run<change_layout>(Replacement{late, "new"}, 1);
    cluster->world.run_for(5s);
    EXPECT_TRUE(contents.entries.empty() && contents.set_aside.empty()) << "this one has served";
    if (seated_again) cluster->run<change_layout>(Replacement{"new", late}, 2);
    start_on_old_disk(*cluster, late);
    const auto held = contents.entries;
    cluster->world.run_for(10s);
    // One that has served since 0.5.0 has given the store all that it held.
    EXPECT_TRUE(GetParam() < 4 ? contents.set_aside == held : contents.set_aside.empty())
        << seated_again;
    EXPECT_EQ(contents.entries.empty(), !seated_again);
  }
}

TEST_P(OldData, WhatIsSetAsideIsABackupAndNothingIsDiscardedWithoutIt) {
  const fs::path data = copy_of("store-1");
  const auto held = open(data).entries;
  ASSERT_TRUE(raise());
  {
    const NoRoom no_room;
    disk->set_aside({kEverything});
    await<bool>([&](auto done) { disk->sweep(0, done); });
  }
  EXPECT_FALSE(save("", {kEverything}));
  ASSERT_TRUE(reopen());
  for (int time = 0; time < 2; ++time) {
    disk->set_aside({kEverything});
    ASSERT_TRUE(save("", {kEverything}));
  }
  std::vector<fs::path> files;
  for (const fs::path& file : fs::directory_iterator(data)) {
    if (file.filename().string().starts_with("set-aside")) files.push_back(file);
  }
  ASSERT_EQ(files.size(), 1);
  const testing::Pages pages = read_backup(files[0].c_str());
  EXPECT_EQ(unpack_trusted(pages.at(0)).size(), held.size());
  OperatedStore cluster;
  cluster.set_clock(epoch_of_day(30'000));
  cluster.restore(pages);
  for (const auto& [key, frame] : saved) {
    EXPECT_EQ(cluster.place(key),
              held.contains(encode_key(key)) ? std::optional(frame) : std::nullopt);
  }
}

TEST_P(OldData, AFolderIsWholeAfterASecondOpeningAndAfterASalvage) {
  const fs::path data = copy_of("store-1");
  const auto first = open(data);
  EXPECT_EQ(open(data).entries, first.entries);
  EXPECT_EQ(disk->state_at_start(), first.state);
  fs::remove(copy_of("store-1") / "CURRENT");
  const auto salvaged = open(data).entries;
  for (const auto& [key, value] : first.entries) EXPECT_TRUE(includes(salvaged.at(key), value));
}

TEST_P(OldData, AFolderTakesNoPositionAndKeepsItsFormatUntilThatIsRaised) {
  const fs::path data = copy_of("store-1");
  const auto stored_format = [&] {
    disk.reset();
    std::unique_ptr<rocksdb::DB> database;
    std::string format;
    EXPECT_TRUE(open_database(data, database).ok() && database->Get({}, kFormatKey, &format).ok());
    return format;
  };
  const auto count_obsolete = [&] {
    disk.reset();
    std::unique_ptr<rocksdb::DB> database;
    EXPECT_TRUE(open_database(data, database).ok());
    const std::unique_ptr<rocksdb::Iterator> cursor(database->NewIterator({}));
    int count = 0;
    for (cursor->SeekToFirst(); cursor->Valid() && is_key(cursor->key().ToStringView());
         cursor->Next())
      count += lecture_of(cursor->key().ToStringView()) == kNoLecture ? 1 : 0;
    return count;
  };
  const auto before = open(data);
  ASSERT_TRUE(save(before.state));
  EXPECT_FALSE(merge(entry(1000, encode_value(record(1)))));
  EXPECT_EQ(stored_format(), std::string("convoy-positions-") + kSamples.at(GetParam())[0]);
  EXPECT_TRUE(GetParam() != 4 || count_obsolete() > 0) << "it has notes";
  ASSERT_TRUE(open(data).awaits_format);
  {
    const NoRoom no_room;
    EXPECT_FALSE(raise());
  }
  EXPECT_EQ(open(data).entries, before.entries);
  ASSERT_TRUE(raise());
  for (Slot slot = 0; slot < kSlots; ++slot) disk->sweep(slot, [](Time, bool) {});
  ASSERT_TRUE(save(before.state));
  EXPECT_EQ(stored_format(), "convoy-positions-5");
  EXPECT_EQ(count_obsolete(), 0);
  const auto after = open(data);
  EXPECT_FALSE(after.awaits_format);
  ASSERT_EQ(after.entries.size(), before.entries.size());
  for (const auto& [key, value] : before.entries) {
    EXPECT_TRUE(includes(after.entries.at(key), value));
    EXPECT_EQ(decode_value(after.entries.at(key)).value_or(PositionRecord()).rows,
              decode_value(value).value_or(PositionRecord()).rows);
  }
}

TEST_P(OldData, ABackupFromBeforeTheUpgradeTakesNothingFromItsOwnStore) {
  const auto cluster = upgraded_store();
  cluster->restore(read_backup("positions.backup"));
  for (const auto& [key, frame] : saved) EXPECT_EQ(cluster->places(key), places_of(key, frame));
  if (GetParam() < 3) return;
  // It may add places that the student has gone on from.
  cluster->restore(read_backup("earlier.backup"));
  for (const auto& [key, frame] : saved) {
    EXPECT_EQ(cluster->place(key), frame);
    EXPECT_THAT(cluster->places(key), ::testing::IsSupersetOf(places_of(key, frame)));
  }
  EXPECT_THAT(cluster->exported("erased")["positions"], ::testing::IsEmpty());
}

TEST_P(OldData, ABackupRestoresWhole) {
  OperatedStore cluster(2);
  cluster.set_clock(epoch_of_day(30'000));
  EXPECT_EQ(cluster.restore(read_backup("positions.backup")),
            "restored " + std::to_string(saved.size()) + " positions");
  expect_all_and_save_over_them(cluster, /*may_be_its_store=*/GetParam() < 2);
}

using OldDataWithCopies = OldData;
INSTANTIATE_TEST_SUITE_P(Formats, OldDataWithCopies, ::testing::Values(3));

TEST_P(OldDataWithCopies, TheLedgerStartsWithItsErasuresAndKeepsThemOutOfANewStore) {
  const auto cluster = upgraded_store();
  cluster->back_up();
  OperatedStore fresh;
  fresh.set_clock(cluster->clock());
  fresh.ledger_text = cluster->ledger_text;
  EXPECT_THAT(fresh.try_to_restore(read_backup("earlier.backup")).message,
              ::testing::AllOf(::testing::HasSubstr("2 positions, as their students were erased"),
                               ::testing::HasSubstr("has 2 erased students")));
  EXPECT_THAT(fresh.exported("erased")["positions"], ::testing::IsEmpty());
  EXPECT_EQ(fresh.place({"returned", 7}), 6);
}

// Replicas upgrade their values apart, whenever they return.
TEST(OldValues, MergeAfterTheUpgradeAsTheyDidBefore) {
  const PositionKey key{"ada", 7};
  Random random(1);
  const auto any = [&] {
    const std::array<std::uint64_t, 4> epochs{1, 2, 1ULL << 40, epoch_of_day(20'000)};
    return OldValue{epochs.at(random_below(random, 4)),
                    1 + random_below(random, 2),
                    1 + random_below(random, 2),
                    static_cast<Frame>(random_below(random, 3)),
                    static_cast<Day>(20'000 + random_below(random, 2)),
                    random_below(random, 2) == 0};
  };
  const auto rank = [](const OldValue& old) {
    return std::tuple(!old.restored, old.epoch, old.viewing, old.sequence, old.frame);
  };
  for (int i = 0; i < 5000; ++i) {
    const OldValue one = any();
    OldValue other = any();
    ASSERT_EQ(merged(one.record(), other.record()).place(),
              std::ranges::max(one, other, {}, rank).frame);
    other = {.epoch = other.epoch, .day = other.day, .restored = other.restored};
    Forgetting forgetting;
    forgetting.note_erasure(encode_key(erasure_key("ada")), other.upgraded(erasure_key("ada")));
    ASSERT_EQ(forgetting.kept(encode_key(key), one.upgraded(key)) == kAbsent,
              rank(one) < rank(other));
  }
}

}  // namespace
}  // namespace convoy::store
