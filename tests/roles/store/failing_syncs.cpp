#include "roles/store/failing_syncs.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>

namespace {

std::atomic<bool> failing = false;

int sync_or_fail(int call, int descriptor) {
  if (!failing) return static_cast<int>(syscall(call, descriptor));
  errno = EIO;
  return -1;
}

}  // namespace

// These take the place of the C library's in the whole test program.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) { return sync_or_fail(SYS_fsync, descriptor); }
extern "C" int fdatasync(int descriptor) { return sync_or_fail(SYS_fdatasync, descriptor); }
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

namespace convoy::testing {

FailingSyncs::FailingSyncs() { failing = true; }
FailingSyncs::~FailingSyncs() { failing = false; }

}  // namespace convoy::testing
