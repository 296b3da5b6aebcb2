#include "adapters/backups/rotation.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace convoy::store
