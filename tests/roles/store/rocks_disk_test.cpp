#include <rocksdb/db.h>

#include <numeric>

#include "roles/store/rocks_disk_fixture.h"

namespace convoy::store {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

TEST_F(RocksDiskTest, AMergeAtLeisureNeedsNoCompanyAndKeepsItsTurn) {
  const Value first = encode_value(record(1));
  const Value second = encode_value(record(2));
  EXPECT_EQ(await<std::optional<std::string>>(
                [&](auto done) { disk->merge_at_leisure(entry(1, first), done); }),
            bytes_of(first));
  bool answered = false;
  disk->merge_at_leisure(entry(1, second), [&](Time, const auto&) { answered = true; });
  EXPECT_EQ(merge(entry(1, kAbsent)), bytes_of(second));
  EXPECT_TRUE(answered);
  open();
  EXPECT_EQ(merge(entry(1, kAbsent)), bytes_of(second));
}

// As when a disk has hung.
TEST_F(RocksDiskTest, OneStudentsQueuedSavesGiveOneResultInAnyOrder) {
  std::vector<std::string> saves;
  PositionRecord quorum;
  for (Frame frame = 1; frame <= 100; ++frame) {
    quorum = accepted(quorum, {.place = {frame, 1, frame, frame}, .claim = true, .from = frame - 1})
                 .value();
    saves.push_back(entry(1, encode_value(quorum)) + entry(frame + 1, kAbsent));
  }
  std::ranges::shuffle(saves, Random(1));
  ASSERT_TRUE(merge(std::accumulate(saves.begin(), saves.end(), std::string())));
  EXPECT_EQ(read(1), quorum);
  EXPECT_EQ(quorum.shown().size(), 1);
}

TEST_F(RocksDiskTest, AgreesWithAMapThroughMergesDiscardsAndRestarts) {
  Random random(1);
  std::map<std::string, Value> model;
  for (int round = 0; round < 120; ++round) {
    std::string entries;
    for (int i = 0; i < 50; ++i) {
      const std::uint64_t sequence = random_below(random, 20 + round);
      entries += entry(random_below(random, 300),
                       sequence % 4 == 0 ? kAbsent : encode_value(record(sequence)));
    }
    for (const auto& [key, value] : unpack_trusted(entries)) {
      model[std::string(key)] = std::max(model[std::string(key)], value);
    }
    std::string expected;
    for (const Entry& each : unpack_trusted(entries))
      expected += bytes_of(model[std::string(each.key)]);
    ASSERT_EQ(merge(entries), expected) << round;
    if (round % 10 == 0) {
      const Slot first = random_below(random, kSlots / 2);
      const KeyRange discard{slot_boundary(first), slot_boundary(first + kSlots / 4)};
      ASSERT_TRUE(save(std::to_string(round), {discard}));
      model.erase(model.lower_bound(discard.from), model.lower_bound(discard.to));
    }
    if (round % 25 == 0) open();
  }
  open();
  EXPECT_EQ(disk->state_at_start(), "110");
  std::string expected;
  for (const auto& [key, value] : model) {
    if (value != kAbsent) append_entry(expected, key, value);
  }
  std::string scanned;
  for (KeyRange left = kEverything; !left.empty();) {
    const Page page = scan(left, 500);
    ASSERT_LT(page.entries.size(), 600);
    scanned += page.entries;
    left.from = page.end;
  }
  EXPECT_EQ(scanned, expected);
}

TEST_F(RocksDiskTest, AnErasureThatIsDiscardedCoversNothingAndTheOthersStillDo) {
  std::string erasures;
  for (const std::size_t number : {1, 2}) {
    append_entry(erasures, encode_key(erasure_key(key(number).student)),
                 encode_value(erasure_at(2)));
  }
  ASSERT_TRUE(merge(erasures));
  const Slot slot = slot_for(key(1).student);
  ASSERT_TRUE(save("state", {{slot_boundary(slot), slot_boundary(slot + 1)}}));
  ASSERT_TRUE(merge(entry(1, encode_value(record(1))) + entry(2, encode_value(record(1)))));
  for (const bool reopened : {false, true}) {
    if (reopened) open();
    EXPECT_EQ(read(1).value().place(), 100) << reopened;
    EXPECT_EQ(read(2).value().place(), std::nullopt) << reopened;
  }
}

TEST_F(RocksDiskTest, CallsBackInTheOrderOfTheCalls) {
  std::vector<int> order;
  for (int i = 0; i < 300; ++i) {
    const auto note = [&order, i](Time, const auto&) { order.push_back(i); };
    if (i % 50 == 0) {
      disk->save_state("state", {}, note);
    } else {
      disk->merge(entry(1, encode_value(record(i))), note);
    }
  }
  EXPECT_EQ(read(1), record(299));
  EXPECT_EQ(order.size(), 300);
  EXPECT_TRUE(std::ranges::is_sorted(order));
}

TEST_F(RocksDiskTest, AWriteErrorIsNeverReportedAsSyncedAndHeals) {
  ASSERT_TRUE(save("before"));
  ASSERT_TRUE(merge(entry(1, encode_value(record(1)))));
  std::vector<bool> succeeded;
  {
    const NoRoom no_room;
    succeeded = {merge(entry(1, encode_value(record(2)))).has_value(),
                 merge(entry(1, encode_value(record(2)))).has_value(), save("during")};
  }
  EXPECT_THAT(succeeded, ::testing::Each(false));
  EXPECT_FALSE(save("too soon"));
  EXPECT_TRUE(reopen());
  EXPECT_EQ(disk->state_at_start(), "before");
  EXPECT_TRUE(save("after"));
  EXPECT_EQ(read(1), record(1));
  EXPECT_TRUE(merge(entry(1, encode_value(record(2)))));
  open();
  EXPECT_EQ(read(1), record(2));
}

TEST_F(RocksDiskTest, AFolderThatWasClearedAfterAnErrorReopensAsAnEmptyOne) {
  ASSERT_TRUE(save("before"));
  ASSERT_TRUE(merge(entry(1, encode_value(record(1)))));
  {
    const NoRoom no_room;
    ASSERT_FALSE(save("during"));
  }
  for (const auto& file : std::filesystem::directory_iterator(folder.path())) remove(file.path());
  ASSERT_TRUE(reopen());
  EXPECT_EQ(disk->state_at_start(), "");
  EXPECT_EQ(read(1), std::nullopt);
}

TEST_F(RocksDiskTest, RefusesAFolderInUse) {
  EXPECT_THAT([&] { RocksDisk(folder.path(), loop); },
              ThrowsMessage<std::runtime_error>(HasSubstr("LOCK")));
}

TEST_F(RocksDiskTest, RefusesAnUnknownFormat) {
  ASSERT_TRUE(save("state"));
  disk.reset();
  rocksdb::DB* database = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open({}, folder.path(), &database).ok());
  ASSERT_TRUE(std::unique_ptr<rocksdb::DB>(database)->Put({}, "\xff/format", "future").ok());
  EXPECT_THAT([&] { open(); }, ThrowsMessage<std::runtime_error>(HasSubstr("format \"future\"")));
}

TEST(RecentValuesTest, KeepsOneGenerationAndNeverAnOlderValue) {
  RecentValues recent(10);
  for (std::uint64_t i = 0; i < 100; ++i) {
    recent.set("hot", encode_value(record(i)));
    recent.set(std::to_string(i), encode_value(record(i)));
    ASSERT_EQ(recent.find("hot"), encode_value(record(i)));
  }
  EXPECT_EQ(recent.find("95"), encode_value(record(95)));
  EXPECT_EQ(recent.find("79"), std::nullopt);
}

}  // namespace
}  // namespace convoy::store
