#include <gtest/gtest.h>

#include <map>
#include <thread>

#include "adapters/rocksdb/database.h"
#include "base/core/random.h"
#include "tools/local/scratch_folder.h"

namespace convoy::store {
namespace {

class SlotMemtable : public ::testing::Test {
 protected:
  SlotMemtable() { EXPECT_TRUE(open_database(folder.path(), database).ok()); }

  std::unique_ptr<rocksdb::Iterator> cursor() const {
    return std::unique_ptr<rocksdb::Iterator>(database->NewIterator({}));
  }

  local::ScratchFolder folder;
  std::unique_ptr<rocksdb::DB> database;
  Random random{1};
};

TEST_F(SlotMemtable, ReadsAsASortedMapDoes) {
  // Keys that are too short for a slot, lie in the first or the last, or are past all.
  const auto draw = [&] {
    std::string key(random_below(random, 5), '\0');
    for (char& byte : key) byte = "\x00\x01\x0f\x10\xff"[random_below(random, 5)];
    return key;
  };
  std::map<std::string, std::string> expected;
  for (int step = 0; step < 1500; ++step) {
    const std::string written = draw();
    ASSERT_TRUE(database->Put({}, written, expected[written] = std::to_string(step)).ok());
    const std::string deleted = draw();
    expected.erase(deleted);
    ASSERT_TRUE(database->Delete({}, deleted).ok());
    ASSERT_TRUE(step != 1000 || database->Flush({}).ok());

    const std::string sought = draw();
    std::string value;
    ASSERT_EQ(database->Get({}, sought, &value).ok(), expected.contains(sought));
    ASSERT_EQ(value, expected.contains(sought) ? expected.at(sought) : "");
    const auto place = cursor();
    const auto shown = [&] { return place->Valid() ? place->value().ToString() : ""; };
    auto next = expected.lower_bound(sought);
    place->Seek(sought);
    for (int count = 0; count < 5 && next != expected.end(); ++count, place->Next())
      ASSERT_EQ(shown(), next++->second);
    ASSERT_EQ(place->Valid(), next != expected.end());
    next = expected.upper_bound(sought);
    place->SeekForPrev(sought);
    for (int count = 0; count < 5 && next != expected.begin(); ++count, place->Prev())
      ASSERT_EQ(shown(), (--next)->second);
    ASSERT_EQ(place->Valid(), next != expected.begin());
  }
}

TEST_F(SlotMemtable, AScanBesideWritesSeesAllThatCameBeforeIt) {
  constexpr std::uint64_t kKeys = 30'000;
  std::atomic<std::uint64_t> written = 0;
  const std::jthread writer([&] {
    for (; written < kKeys; ++written) {
      EXPECT_TRUE(database->Put({}, numbered_key(slot_boundary(random() % 8), written), "").ok());
    }
  });
  for (std::uint64_t before = 0; before < kKeys;) {
    before = written;
    std::uint64_t seen = 0;
    const auto place = cursor();
    for (place->SeekToFirst(); place->Valid(); place->Next())
      seen += trailing_number(place->key().ToStringView()) < before ? 1 : 0;
    ASSERT_EQ(seen, before);
  }
}

}  // namespace
}  // namespace convoy::store
