// The guard itself. It stands in for the calls by which FFmpeg uses files.

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdarg>

#include "adapters/disk_guard/disk_guard.h"

namespace {

void report_and_end(int error) {
  ::syscall(SYS_pwrite64, STDERR_FILENO, &error, sizeof error, 0L);
  ::_exit(convoy::disk_guard::kExitCode);
}

ssize_t checked(int descriptor, ssize_t count) {
  if (count >= 0 || errno == EINTR || errno == EAGAIN) return count;
  const int error = errno;
  struct stat status {};
  // A file that outgrows its limit is the recording's doing.
  if (error != EFBIG && ::fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode))
    report_and_end(error);
  errno = error;
  return count;
}

}  // namespace

extern "C" ssize_t read(int descriptor, void* bytes, size_t size) {
  return checked(descriptor, ::syscall(SYS_read, descriptor, bytes, size));
}

extern "C" ssize_t write(int descriptor, const void* bytes, size_t size) {
  return checked(descriptor, ::syscall(SYS_write, descriptor, bytes, size));
}

extern "C" int open64(const char* path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  const bool creates = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  const mode_t mode = creates ? va_arg(more, mode_t) : 0;
  va_end(more);
  const long descriptor = ::syscall(SYS_openat, AT_FDCWD, path, flags, mode);
  if (descriptor < 0 && convoy::disk_guard::is_disks_error(errno)) report_and_end(errno);
  return static_cast<int>(descriptor);
}
