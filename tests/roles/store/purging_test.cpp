// What is deleted must also leave the files.

#include "roles/store/rocks_disk_fixture.h"

namespace convoy::store {
namespace {

namespace fs = std::filesystem;

class Purging : public RocksDiskTest {
 protected:
  static constexpr std::string_view kName = "Zq7-Xylophone-Wq9";

  void SetUp() override {
    ASSERT_TRUE(write({std::string(kName), 7}, record(1)));
    open();
    ASSERT_TRUE(files_name_the_student());
  }

  bool write(const PositionKey& key, const PositionRecord& record) {
    std::string entries;
    append_entry(entries, encode_key(key), encode_value(record));
    return merge(entries).has_value();
  }
  bool erase() { return write(erasure_key(kName), erasure_at(2)); }
  bool files_name_the_student() const {
    return std::ranges::any_of(fs::directory_iterator(folder.path()), [](const auto& file) {
      try {
        return read_file(file).find("Xylophone") != std::string::npos;
      } catch (const std::exception&) {
        return true;  // A compaction is still at work.
      }
    });
  }
  bool tidy_until(const std::function<bool()>& holds) {
    for (const Time end = net::EventLoop::now() + 20s; net::EventLoop::now() < end;) {
      await<bool>([&](auto done) { disk->forget_changes(~0ULL, done); });
      if (holds()) return true;
    }
    return false;
  }
};

TEST_F(Purging, AStudentWhoMovesToAnotherShardLeavesNoTrace) {
  ASSERT_TRUE(save("state", {kEverything}));
  EXPECT_TRUE(tidy_until([this] { return !files_name_the_student(); }));
}

TEST_F(Purging, GoesOnAfterARestart) {
  ASSERT_TRUE(erase());
  open();
  EXPECT_TRUE(tidy_until([this] { return !files_name_the_student(); }));
}

TEST_F(Purging, ASalvageKeepsNoDamagedFileFromBeforeAnErasure) {
  ASSERT_TRUE(erase());
  disk.reset();
  for (const fs::directory_entry& file : fs::directory_iterator(folder.path())) {
    if (file.path().extension() == ".sst") fs::resize_file(file, file.file_size() - 1);
  }
  open();
  ASSERT_NE(disk->identity(), 0);
  EXPECT_FALSE(fs::exists(folder.path() / "damaged"));
}

TEST_F(Purging, AQuietDiskStillFlushesWhichIsWhenOldFilesAreCompacted) {
  const auto newest_table = [this] {
    fs::path newest;
    for (const fs::directory_entry& file : fs::directory_iterator(folder.path())) {
      if (file.path().extension() == ".sst") newest = std::max(newest, file.path());
    }
    return newest;
  };
  disk.reset();
  disk = std::make_unique<RocksDisk>(folder.path(), loop, /*flush_period=*/50ms);
  for (int flushes = 0; flushes < 3; ++flushes) {
    ASSERT_TRUE(tidy_until([&, before = newest_table()] { return newest_table() != before; }));
  }
}

}  // namespace
}  // namespace convoy::store
