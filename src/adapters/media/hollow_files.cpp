#include "adapters/media/hollow_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <isa-l/crc.h>

#include <utility>

#include "base/core/little_endian.h"

namespace convoy::media {
namespace {

using little_endian::put;
using little_endian::take;

// In place of a run's offset: its bytes follow.
constexpr std::uint32_t kKept = UINT32_MAX;
constexpr std::size_t kPieceHeaderBytes = 16;
constexpr std::size_t kRunHeaderBytes = 8;
// Of the frames that one piece needs. Between tiny pictures lies much sound.
constexpr std::uint32_t kMostSourceBytes = 4 * kLargestPieceBytes;

std::uint32_t extend(std::uint32_t checksum, std::string_view bytes) {
  return crc32_gzip_refl(checksum, reinterpret_cast<const unsigned char*>(bytes.data()),
                         bytes.size());
}

}  // namespace

HollowWriter::HollowWriter(const std::filesystem::path& path)
    : output_(path, O_WRONLY | O_CREAT | O_EXCL) {}

void HollowWriter::begin(Rendition rendition, std::uint32_t piece_bytes) {
  file_ = {.piece_bytes = piece_bytes, .rendition = rendition};
  piece_ = {};
  put(index_, written_);
}

void HollowWriter::append(std::string_view bytes, std::optional<std::uint64_t> offset) {
  while (!bytes.empty()) {
    const std::string_view run = bytes.substr(0, file_.piece_bytes - piece_.bytes);
    const auto size = static_cast<std::uint32_t>(run.size());
    if (offset && piece_.source_bytes == 0) piece_.source = *offset;
    put(piece_.runs, size);
    if (offset && *offset + size - piece_.source <= kMostSourceBytes) {
      const auto within = static_cast<std::uint32_t>(*offset - piece_.source);
      put(piece_.runs, within);
      piece_.source_bytes = within + size;
    } else {
      put(piece_.runs, kKept);
      piece_.runs += run;
    }
    piece_.checksum = extend(piece_.checksum, run);
    file_.checksum = extend(file_.checksum, run);
    piece_.bytes += size;
    file_.bytes += size;
    if (offset) *offset += size;
    bytes.remove_prefix(size);
    if (piece_.bytes == file_.piece_bytes) write_piece();
  }
}

void HollowWriter::write_piece() {
  std::string header;
  put(header, piece_.checksum);
  put(header, piece_.source_bytes);
  put(header, piece_.source);
  write(header + piece_.runs);
  put(index_, written_);
  // It begins with the piece's number, so a sound piece that a damaged index points at is refused.
  piece_ = {.checksum = static_cast<std::uint32_t>(file_.bytes / file_.piece_bytes)};
}

HollowFile HollowWriter::finish() {
  if (piece_.bytes > 0) write_piece();
  file_.index = written_;
  write(std::exchange(index_, {}));
  return file_;
}

void HollowWriter::write(std::string_view bytes) {
  output_.append(bytes);
  written_ += bytes.size();
}

Slice read_piece(const ReadRange& read, const Lecture& lecture, const HollowFile& file,
                 std::uint64_t offset) {
  const auto require = [&](bool sound) {
    if (!sound) throw std::runtime_error(fmt::format("its copy is damaged at byte {}", offset));
  };
  require(offset < file.bytes && file.piece_bytes > 0 && file.piece_bytes <= kLargestPieceBytes);
  const std::uint64_t number = offset / file.piece_bytes;
  const std::string entries = read(lecture.copies.file, file.index + number * 8, 16);
  std::string_view rest = entries;
  const auto begin = take<std::uint64_t>(rest);
  const std::uint64_t stored_bytes = take<std::uint64_t>(rest) - begin;
  require(stored_bytes >= kPieceHeaderBytes && stored_bytes <= kMostSourceBytes);

  const std::string stored = read(lecture.copies.file, begin, stored_bytes);
  rest = stored;
  const auto checksum = take<std::uint32_t>(rest);
  const auto source_bytes = take<std::uint32_t>(rest);
  const auto source_begin = take<std::uint64_t>(rest);
  require(source_bytes <= kMostSourceBytes);
  const std::string frames = lecture.recording.renditions.at(file.rendition).frames_file();
  const std::string source = source_bytes == 0 ? "" : read(frames, source_begin, source_bytes);

  const std::size_t bytes =
      std::min<std::uint64_t>(file.piece_bytes, file.bytes - number * file.piece_bytes);
  std::string piece;
  piece.reserve(bytes);
  while (rest.size() >= kRunHeaderBytes) {
    const auto size = take<std::uint32_t>(rest);
    const auto within = take<std::uint32_t>(rest);
    require(piece.size() + size <= bytes);
    if (within == kKept) {
      require(size <= rest.size());
      piece += rest.substr(0, size);
      rest.remove_prefix(size);
    } else {
      require(within <= source.size());
      piece.append(source, within, size);
    }
  }
  require(piece.size() == bytes && extend(number, piece) == checksum);
  const Slice whole(std::move(piece));
  return whole.narrowed_to(whole.view().substr(offset % file.piece_bytes));
}

}  // namespace convoy::media
