#include "roles/store/backup_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <boost/endian/buffers.hpp>
#include <cstring>
#include <random>

#include "protocol/positions/entry.h"

namespace convoy::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMagic = "convoy-positions-backup ";
constexpr std::string_view kVersion = "2\n";
constexpr std::string_view kFirstVersion = "1\n";  // Its values are in format 1.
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

}  // namespace

BackupFileWriter::BackupFileWriter(fs::path path)
    : path_(require_unused(std::move(path))),
      partial_path_(fmt::format("{}.{:08x}.partial", path_.string(), std::random_device()())),
      file_(partial_path_, O_WRONLY | O_CREAT | O_EXCL) {
  // It says who watched what.
  fs::permissions(partial_path_, fs::perms::owner_read | fs::perms::owner_write);
  file_.append(fmt::format("{}{}", kMagic, kVersion));
}

BackupFileWriter::~BackupFileWriter() {
  std::error_code ignored;
  fs::remove(partial_path_, ignored);
}

void BackupFileWriter::append(const std::string& entries) {
  if (!entries.empty()) append_block(entries);
}

void BackupFileWriter::append_block(const std::string& entries) {
  checksum_ = chain(checksum_, entries);
  BlockHeader header;
  header.bytes = entries.size();
  header.checksum = checksum_;
  file_.append({reinterpret_cast<const char*>(&header), sizeof header});
  file_.append(entries);
}

void BackupFileWriter::finish() {
  append_block({});
  file_.sync();
  fs::rename(partial_path_, require_unused(path_));
  File(fs::absolute(path_).parent_path(), O_RDONLY).sync();
}

BackupFileReader::BackupFileReader(const fs::path& path)
    : path_(path), file_(path, O_RDONLY), size_(fs::file_size(path)) {
  rewind();
  while (const std::optional<std::string> entries = next()) summary_.add(*entries);
  rewind();
}

void BackupFileReader::rewind() {
  offset_ = 0;
  checksum_ = 0;
  if (size_ < kMagic.size() || take(kMagic.size()) != kMagic)
    refuse("is not a backup of positions");
  const std::string version = take(kVersion.size());
  if (version != kVersion && version != kFirstVersion)
    refuse("has a format that this version cannot read");
}

std::optional<std::string> BackupFileReader::next() {
  BlockHeader header;
  std::memcpy(&header, take(sizeof header).data(), sizeof header);
  if (header.bytes.value() > kMaxBlockBytes) refuse("is damaged");
  std::string entries = take(header.bytes.value());
  checksum_ = chain(checksum_, entries);
  if (checksum_ != header.checksum.value() || !unpack_entries(entries)) refuse("is damaged");
  if (!entries.empty()) return entries;
  if (offset_ != size_) refuse("has data after its end");
  return std::nullopt;
}

std::string BackupFileReader::take(std::size_t bytes) {
  if (bytes > size_ - offset_) refuse("is cut short");
  offset_ += bytes;
  return file_.read(offset_ - bytes, bytes);
}

void BackupFileReader::refuse(std::string_view reason) const {
  throw std::runtime_error(fmt::format("{} {}", path_.string(), reason));
}

}  // namespace convoy::store
