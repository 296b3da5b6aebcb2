#include "adapters/backups/backup_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>
#include <xxhash.h>

#include <boost/endian/buffers.hpp>
#include <cstring>
#include <random>
#include <utility>

#include "protocol/positions/old_formats.h"

namespace convoy::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMagic = "convoy-positions-backup ";
constexpr std::string_view kVersion = "5\n";  // Earlier ones differ only in their values.
constexpr std::uint64_t kFirstSeed = 5;       // The version, from 3 on. It was 0 before.
constexpr std::size_t kMaxBlockBytes = 16 << 20;

struct BlockHeader {
  boost::endian::big_uint32_buf_t bytes;
  boost::endian::big_uint64_buf_t checksum;
};

// Each checksum covers the one before, so a missing or repeated block shows too.
std::uint64_t chain(std::uint64_t checksum, const std::string& entries) {
  return XXH3_64bits_withSeed(entries.data(), entries.size(), checksum);
}

fs::path require_unused(fs::path path) {
  if (fs::exists(path)) throw std::runtime_error(fmt::format("{} exists already", path.string()));
  return path;
}

void require(bool done, std::string_view action) {
  if (!done)
    throw std::system_error(errno, std::generic_category(), fmt::format("cannot {}", action));
}

}  // namespace

BackupFileWriter::BackupFileWriter(fs::path path) : path_(std::move(path)), checksum_(kFirstSeed) {
  if (path_ != kStandardStream) {
    partial_path_ =
        fmt::format("{}.{:08x}.partial", require_unused(path_).string(), std::random_device()());
    file_.emplace(partial_path_, O_WRONLY | O_CREAT | O_EXCL);
    file_->lock(LOCK_EX);
    // It says who watched what.
    fs::permissions(partial_path_, fs::perms::owner_read | fs::perms::owner_write);
  } else if (::isatty(STDOUT_FILENO) != 0) {
    throw std::runtime_error("a backup is not text: send standard output to a file or a pipe");
  }
}

BackupFileWriter::~BackupFileWriter() {
  std::error_code ignored;
  fs::remove(partial_path_, ignored);
}

void BackupFileWriter::append(const std::string& entries) {
  if (!entries.empty()) append_block(entries);
}

void BackupFileWriter::append_block(const std::string& entries) {
  // Not in the constructor, after whose failure nothing would remove the file.
  if (!std::exchange(begun_, true)) write(fmt::format("{}{}", kMagic, kVersion));
  checksum_ = chain(checksum_, entries);
  BlockHeader header;
  header.bytes = entries.size();
  header.checksum = checksum_;
  write({reinterpret_cast<const char*>(&header), sizeof header});
  write(entries);
}

void BackupFileWriter::write(std::string_view bytes) {
  if (file_) return file_->append(bytes);
  require(std::fwrite(bytes.data(), 1, bytes.size(), stdout) == bytes.size() &&
              std::fflush(stdout) == 0,
          "write to standard output");
}

void BackupFileWriter::finish() {
  append_block({});
  if (!file_) return;
  file_->sync();
  fs::rename(partial_path_, require_unused(path_));
  File(fs::absolute(path_).parent_path(), O_RDONLY).sync();
}

BackupFileReader::BackupFileReader(const fs::path& path,
                                   const std::function<void(std::string_view)>& preview)
    : name_(path == kStandardStream ? "standard input" : path.string()),
      file_(path == kStandardStream ? stdin : std::fopen(path.c_str(), "rbe"), std::fclose) {
  require(file_ != nullptr, "open " + name_);
  if (std::ftell(file_.get()) != 0) {
    copy_.reset(std::tmpfile());
    require(copy_ != nullptr, "make a temporary file");
  }
  read_header();
  while (const std::optional<std::string> entries = next()) preview(*entries);
  if (copy_) file_ = std::move(copy_);
  require(std::fseek(file_.get(), 0, SEEK_SET) == 0, "read " + name_ + " again");
  read_header();
}

void BackupFileReader::read_header() {
  for (const char expected : kMagic) {
    if (take(1)[0] != expected) refuse("is not a backup of positions");
  }
  const std::string version = take(kVersion.size());
  if (version[0] < '1' || version[0] > kVersion[0] || version[1] != '\n')
    refuse("has a format that this version cannot read");
  checksum_ = version[0] < '3' ? 0 : version[0] - '0';
}

std::optional<std::string> BackupFileReader::next() {
  BlockHeader header;
  std::memcpy(&header, take(sizeof header).data(), sizeof header);
  if (header.bytes.value() > kMaxBlockBytes) refuse("is damaged");
  const std::string entries = take(header.bytes.value());
  checksum_ = chain(checksum_, entries);
  std::optional<std::string> upgraded = upgraded_entries(entries);
  if (checksum_ != header.checksum.value() || !upgraded) refuse("is damaged");
  if (!entries.empty()) return upgraded;
  if (std::fgetc(file_.get()) != EOF) refuse("has data after its end");
  return std::nullopt;
}

std::string BackupFileReader::take(std::size_t size) {
  std::string bytes(size, '\0');
  const bool whole = std::fread(bytes.data(), 1, size, file_.get()) == size;
  require(std::ferror(file_.get()) == 0, "read " + name_);
  if (!whole) refuse("is cut short");
  require(!copy_ || std::fwrite(bytes.data(), 1, size, copy_.get()) == size,
          "copy the backup to a temporary file");
  return bytes;
}

void BackupFileReader::refuse(std::string_view reason) const {
  throw std::runtime_error(fmt::format("{} {}", name_, reason));
}

}  // namespace convoy::store
