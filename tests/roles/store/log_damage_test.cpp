// Seeded damage to a real write-ahead log. The storms' disk has no files, so they rest on this: a
// disk that lacks a confirmed write takes a new identity.

#include "base/core/random.h"
#include "roles/store/rocks_disk_fixture.h"

namespace convoy::store {
namespace {

namespace fs = std::filesystem;

class LogDamage : public RocksDiskTest, public ::testing::WithParamInterface<std::uint32_t> {
 protected:
  // Some batches span several of the log's blocks.
  void write_some() {
    for (std::size_t batches = 1 + below(6); batches > 0; --batches) {
      std::string entries;
      for (std::size_t keys = 1 + below(below(4) == 0 ? 1500 : 3); keys > 0; --keys)
        entries += entry(written_++, encode_value(record(1)));
      ASSERT_TRUE(merge(entries));
    }
  }

  void damage_log() {
    fs::path log;
    for (const fs::directory_entry& file : fs::directory_iterator(folder.path())) {
      if (file.path().extension() == ".log") log = std::max(log, file.path());
    }
    std::string bytes = read_file(log);
    const std::size_t at = below(bytes.size());
    switch (below(5)) {
      case 0:
        return static_cast<void>(fs::remove(log));
      case 1:
        bytes.resize(at);
        break;
      case 2:
        bytes.replace(at, bytes.size() - at, bytes.size() - at, '\0');
        break;
      case 3:
        bytes[5] ^= static_cast<char>(1 << below(8));  // The first record's length.
        break;
      default:
        bytes[at] ^= static_cast<char>(1 << below(8));
    }
    write_file(log, bytes);
  }

  std::size_t below(std::size_t bound) { return random_below(random_, bound); }

  Random random_{GetParam()};
  std::size_t written_ = 0;
};

TEST_P(LogDamage, LosesNoConfirmedWriteUnnoticed) {
  for (std::size_t starts = below(3); starts > 0; --starts) {
    write_some();
    open();
  }
  ASSERT_EQ(disk->identity(), 0);
  write_some();
  disk.reset();
  damage_log();
  open();
  const std::size_t held = unpack_trusted(scan(kEverything, SIZE_MAX).entries).size();
  EXPECT_TRUE(held == written_ || disk->identity() != 0) << held << " of " << written_;
}

INSTANTIATE_TEST_SUITE_P(Seeds, LogDamage, ::testing::Range(1U, 31U));

}  // namespace
}  // namespace convoy::store
