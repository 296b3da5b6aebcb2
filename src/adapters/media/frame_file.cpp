#include "adapters/media/frame_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <isa-l/crc.h>

#include "base/core/little_endian.h"

namespace convoy::media {
namespace {

using little_endian::put;
using little_endian::take;

constexpr std::size_t kPeakBlocks = kPeakSeconds * kFramesPerSecond / kBlockFrames;

// Covers the frame's number too, so a sound record that a damaged index points at is refused.
std::uint32_t checksum(std::uint32_t salt, Frame frame, std::string_view payload) {
  std::string prefix;
  put(prefix, salt);
  put(prefix, frame);
  const auto extend = [](std::uint32_t crc, std::string_view bytes) {
    return crc32_gzip_refl(crc, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
  };
  return extend(extend(0, prefix), payload);
}

}  // namespace

std::string make_payload(std::string_view sound, std::string_view picture) {
  std::string payload;
  put(payload, static_cast<std::uint16_t>(sound.size()));
  return payload.append(sound).append(picture);
}

FrameFileWriter::FrameFileWriter(const std::filesystem::path& folder, std::uint32_t salt)
    : rendition_{.prefix = fmt::format("{:08x}.", salt), .salt = salt},
      frames_(folder / rendition_.frames_file(), O_WRONLY | O_CREAT | O_EXCL),
      index_(folder / rendition_.index_file(), O_WRONLY | O_CREAT | O_EXCL) {}

void FrameFileWriter::append(std::string_view payload) {
  put(block_, static_cast<std::uint32_t>(payload.size()));
  put(block_, checksum(rendition_.salt, count_, payload));
  block_.append(payload);
  rendition_.largest_frame_bytes =
      std::max(rendition_.largest_frame_bytes, static_cast<std::uint32_t>(payload.size()));
  if (++count_ % kBlockFrames == 0) write_block();
}

void FrameFileWriter::write_block() {
  if (block_.size() > kMaxBlockBytes) {
    throw std::runtime_error(fmt::format("the second before frame {} is too large", count_));
  }
  frames_.append(block_);
  offsets_.push_back(offsets_.back() + block_.size());
  block_.clear();
}

StoredRendition FrameFileWriter::finish() {
  if (!block_.empty()) write_block();
  std::string index;
  for (const std::uint64_t offset : offsets_) put(index, offset);
  index_.append(index);

  const std::size_t span = std::min(kPeakBlocks, offsets_.size() - 1);
  std::uint64_t peak_bytes = 0;
  for (std::size_t block = 0; block + span < offsets_.size(); ++block) {
    peak_bytes = std::max(peak_bytes, offsets_[block + span] - offsets_[block]);
  }
  rendition_.bytes = offsets_.back();
  rendition_.peak_bits_per_second = peak_bytes * 8 / std::max<std::size_t>(span, 1);
  return rendition_;
}

std::size_t record_bytes(std::string_view bytes) {
  return bytes.size() < kRecordHeaderBytes ? 0 : kRecordHeaderBytes + take<std::uint32_t>(bytes);
}

std::optional<std::string_view> take_record(std::string_view& bytes, std::uint32_t salt,
                                            Frame frame) {
  if (bytes.size() < kRecordHeaderBytes) return std::nullopt;
  std::string_view rest = bytes;
  const auto size = take<std::uint32_t>(rest);
  const auto expected = take<std::uint32_t>(rest);
  const std::string_view payload = rest.substr(0, size);
  if (payload.size() != size || checksum(salt, frame, payload) != expected) return std::nullopt;
  bytes = rest.substr(size);
  return payload;
}

std::vector<Slice> read_block(const ReadRange& read, const Recording& recording,
                              Rendition rendition, Frame first) {
  const StoredRendition& stored = recording.renditions.at(rendition);
  const Frame block = first / kBlockFrames;
  const std::string entries = read(stored.index_file(), block * 8ULL, 16);
  std::string_view rest = entries;
  const auto begin = take<std::uint64_t>(rest);
  const auto end = take<std::uint64_t>(rest);
  if (end <= begin || end - begin > kMaxBlockBytes) {
    throw std::runtime_error(fmt::format("the index is damaged at frame {}", first));
  }

  const Slice records(read(stored.frames_file(), begin, end - begin));
  rest = records;
  std::vector<Slice> payloads;
  payloads.reserve(kBlockFrames);
  const Frame block_end = std::min((block + 1) * kBlockFrames, recording.frames);
  for (Frame frame = block * kBlockFrames; frame < block_end; ++frame) {
    const auto payload = take_record(rest, stored.salt, frame);
    if (!payload) throw std::runtime_error(fmt::format("frame {} is damaged", frame));
    if (frame >= first) payloads.push_back(records.narrowed_to(*payload));
  }
  return payloads;
}

}  // namespace convoy::media
