#include "adapters/backups/rotation.h"

#include <gtest/gtest.h>

#include <future>

#include "adapters/backups/backup_file.h"
#include "tools/local/scratch_folder.h"

namespace convoy::store {
namespace {

TEST(Rotation, DeletesWhatAKilledBackupLeftAndSparesOneUnderWay) {
  const local::ScratchFolder folder;
  const auto on_day = [&](int day) {
    return dated_backup(folder.path(), 1,
                        std::chrono::system_clock::time_point(std::chrono::days(day)));
  };
  const std::string left = on_day(1).string() + ".0123abcd.partial";
  write_file(left, "ada");
  BackupFileWriter under_way(on_day(2));
  BackupFileWriter(on_day(3)).finish();
  rotate_backups(on_day(3), 14);
  EXPECT_FALSE(std::filesystem::exists(left));
  EXPECT_NO_THROW(under_way.finish());
}

TEST(Rotation, TwoThatEndTogetherLeaveABackup) {
  const local::ScratchFolder folder;
  for (int round = 0; round < 100; ++round) {
    std::vector<std::filesystem::path> both;
    for (const int second : {2 * round, 2 * round + 1}) {
      const std::chrono::system_clock::time_point time{std::chrono::seconds(second)};
      BackupFileWriter(both.emplace_back(dated_backup(folder.path(), 1, time))).finish();
    }
    auto first = std::async(std::launch::async, rotate_backups, both[0], 1);
    EXPECT_NO_THROW(rotate_backups(both[1], 1));
    EXPECT_NO_THROW(first.get());
    ASSERT_NE(exists(both[0]), exists(both[1])) << round;
  }
}

}  // namespace
}  // namespace convoy::store
