#include "roles/store/bad_sector.h"

#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>

namespace {

std::atomic<ino_t> bad_file = 0;
std::atomic<std::uintmax_t> bad_offset = 0;
std::atomic<bool> all_bad = false;

bool fails(int descriptor, std::uintmax_t offset, std::size_t size) {
  struct stat file {};
  const bool at_sector = bad_file != 0 && fstat(descriptor, &file) == 0 &&
                         file.st_ino == bad_file && bad_offset - offset < size;
  if (!at_sector && !all_bad) return false;
  errno = EIO;
  return true;
}

}  // namespace

// These take the place of the C library's in the whole test program.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  return fails(descriptor, offset, size) ? -1
                                         : syscall(SYS_pread64, descriptor, bytes, size, offset);
}

extern "C" ssize_t sendfile(int to, int from, off_t* offset, size_t size) noexcept {
  return fails(from, offset != nullptr ? *offset : 0, size)
             ? -1
             : syscall(SYS_sendfile, to, from, offset, size);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

namespace convoy::testing {

BadSector::BadSector(const std::filesystem::path& file, std::uintmax_t offset) {
  struct stat status {};
  stat(file.c_str(), &status);
  bad_offset = offset;
  bad_file = status.st_ino;
}

BadSector::~BadSector() { bad_file = 0; }

FailingReads::FailingReads() { all_bad = true; }
FailingReads::~FailingReads() { all_bad = false; }

}  // namespace convoy::testing
