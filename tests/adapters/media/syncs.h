#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <functional>
#include <string>

// Stands in for the C library's fsync, in the test program that includes it.

namespace convoy::media {

// While it lives, `works` is told of each file that this thread syncs, and may fail the call.
class SyncWatch {
 public:
  using Works = std::function<bool(const std::filesystem::path&)>;

  explicit SyncWatch(Works works) { current = std::move(works); }
  ~SyncWatch() { current = {}; }

  static inline thread_local Works current;
};

}  // namespace convoy::media

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name,misc-definitions-in-headers)
extern "C" int fsync(int descriptor) {
  const auto& works = convoy::media::SyncWatch::current;
  if (!works ||
      works(std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor)))) {
    return static_cast<int>(::syscall(SYS_fsync, descriptor));
  }
  errno = EIO;
  return -1;
}
