#include "base/core/file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <system_error>

namespace convoy {

File::File(std::filesystem::path path, int flags)
    : path_(std::move(path)), descriptor_(::open(path_.c_str(), flags | O_CLOEXEC, 0666)) {
  if (descriptor_ < 0) fail("open");
}

File::~File() { ::close(descriptor_); }

std::string File::read(std::uint64_t offset, std::size_t size) const {
  std::string bytes(size, '\0');
  for (std::size_t done = 0; done < size;) {
    const ssize_t count =
        ::pread(descriptor_, bytes.data() + done, size - done, static_cast<off_t>(offset + done));
    if (count < 0) fail("read");
    if (count == 0) throw std::runtime_error(fmt::format("{} is too short", path_.string()));
    done += count;
  }
  return bytes;
}

std::size_t File::read_if_cached(std::uint64_t offset, std::span<char> space) const {
  const iovec part{space.data(), space.size()};
  return std::max<ssize_t>(::preadv2(descriptor_, &part, 1, static_cast<off_t>(offset), RWF_NOWAIT),
                           0);
}

void File::expect_read(std::uint64_t offset, std::size_t size) const {
  ::posix_fadvise(descriptor_, static_cast<off_t>(offset), static_cast<off_t>(size),
                  POSIX_FADV_WILLNEED);
}

bool File::has_name() const {
  struct stat status {};
  return ::fstat(descriptor_, &status) == 0 && status.st_nlink > 0;
}

void File::append(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = ::write(descriptor_, bytes.data(), bytes.size());
    if (count < 0) fail("write");
    bytes.remove_prefix(count);
  }
}

void File::sync() const {
  if (::fsync(descriptor_) != 0) fail("sync");
}

bool File::lock(int operation) const {
  if (::flock(descriptor_, operation) == 0) return true;
  if (errno != EWOULDBLOCK) fail("lock");
  return false;
}

void File::mark_in_use() const {
  struct flock whole {
    .l_type = F_RDLCK, .l_whence = SEEK_SET
  };
  if (::fcntl(descriptor_, F_OFD_SETLK, &whole) != 0) fail("lock");
}

bool File::used_by_others() const {
  struct flock whole {
    .l_type = F_WRLCK, .l_whence = SEEK_SET
  };
  if (::fcntl(descriptor_, F_OFD_GETLK, &whole) != 0) fail("lock");
  return whole.l_type != F_UNLCK;
}

void File::fail(const char* action) const {
  const int error = errno;
  throw std::system_error(error, std::generic_category(),
                          fmt::format("cannot {} {}", action, path_.string()));
}

std::string read_file(const std::filesystem::path& path) {
  const File file(path, O_RDONLY);
  return file.read(0, std::filesystem::file_size(path));
}

void write_file(const std::filesystem::path& path, std::string_view content) {
  File(path, O_WRONLY | O_CREAT | O_TRUNC).append(content);
}

}  // namespace convoy
