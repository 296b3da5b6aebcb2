#include "adapters/ingest/stored_frames.h"

#include "base/core/little_endian.h"

namespace convoy::media {
namespace {

// A request to a store for each second would take minutes.
class LargeReads {
 public:
  LargeReads(const ReadRange& read, std::string file, std::uint64_t bytes)
      : read_(read), file_(std::move(file)), bytes_(bytes) {}

  std::string read(std::uint64_t offset, std::size_t size) {
    constexpr std::uint64_t kAtOnce = 8 * kMaxBlockBytes;
    if (offset > bytes_) throw std::runtime_error("the index is damaged");
    if (offset < begin_ || offset + size > begin_ + held_.size()) {
      begin_ = offset;
      held_ = read_(file_, offset, std::min(kAtOnce, bytes_ - offset));
    }
    return held_.substr(offset - begin_, size);
  }

 private:
  const ReadRange& read_;
  const std::string file_;
  const std::uint64_t bytes_;
  std::uint64_t begin_ = 0;
  std::string held_;
};

}  // namespace

ReadRange reader_of(const Storage& storage, LectureId id) {
  return [&storage, id](const std::string& file, std::uint64_t offset, std::size_t size) {
    return storage.read(id, file, offset, size);
  };
}

void read_frames(const ReadRange& read, const Recording& recording, Rendition rendition,
                 const OnFrame& on_frame) {
  const StoredRendition& stored = recording.renditions.at(rendition);
  LargeReads frames(read, stored.frames_file(), stored.bytes);
  LargeReads index(read, stored.index_file(), index_bytes(recording.frames));
  const auto read_held = [&](const std::string& file, std::uint64_t offset, std::size_t size) {
    return (file == stored.frames_file() ? frames : index).read(offset, size);
  };
  for (Frame frame = 0; frame < recording.frames;) {
    for (std::string_view payload : read_block(read_held, recording, rendition, frame)) {
      const auto sound_bytes = little_endian::take<std::uint16_t>(payload);
      on_frame(frame++, payload.substr(0, sound_bytes), payload.substr(sound_bytes));
    }
  }
}

}  // namespace convoy::media
