// A faulty device under $DISK_FAULTS/store-N/. The link store-N.sync-ms names how long a sync takes,
// and while store-N.unreadable exists, reads fail with EIO.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fault(int fd, const char* name) {
  char link[64], path[4200] = "", value[32] = "";
  const char* root = getenv("DISK_FAULTS");
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, 4096) < 0 || strncmp(path, root, strlen(root)) != 0) return 0;
  sprintf(strchrnul(path + strlen(root) + 1, '/'), ".%s", name);
  const int before = errno;
  readlink(path, value, sizeof value - 1);
  errno = before;
  return atoi(value);
}

static void await_device(int fd) { usleep(1000 * fault(fd, "sync-ms")); }

int fsync(int fd) { return await_device(fd), syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return await_device(fd), syscall(SYS_fdatasync, fd); }

ssize_t write(int fd, const void* bytes, size_t size) {
  if (fcntl(fd, F_GETFL) & O_DSYNC) await_device(fd);
  return syscall(SYS_write, fd, bytes, size);
}

ssize_t pread(int fd, void* bytes, size_t size, off_t at) {
  return fault(fd, "unreadable") ? (errno = EIO, -1) : syscall(SYS_pread64, fd, bytes, size, at);
}

ssize_t pread64(int fd, void* bytes, size_t size, off_t at) { return pread(fd, bytes, size, at); }
