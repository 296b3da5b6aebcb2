#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>

#include "adapters/media/scratch.h"

namespace {

std::atomic<bool> far = false;
std::atomic<int> waiting = 0;
std::atomic<bool> overlapped = false;

}  // namespace

// Stands in for the C library's, as on a file server.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int stat(const char* path, struct stat* status) noexcept {
  if (far) {
    if (++waiting > 1) overlapped = true;
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    --waiting;
  }
  return ::fstatat(AT_FDCWD, path, status, 0);
}

namespace convoy::media {
namespace {

using SlowShareTest = ScratchTest;

TEST_F(SlowShareTest, DescriptionsAreLookedAtManyAtOnce) {
  constexpr int kLectures = 20;
  for (int lecture = 0; lecture < kLectures; ++lecture) publish(1);
  far = true;
  EXPECT_EQ(folder.stamps().size(), kLectures);
  far = false;
  EXPECT_TRUE(overlapped);
}

}  // namespace
}  // namespace convoy::media
