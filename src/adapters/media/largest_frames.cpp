#include "adapters/media/largest_frames.h"

#include "adapters/media/frame_file.h"
#include "adapters/media/in_parallel.h"

namespace convoy::media {
namespace {

std::uint32_t measure(const Storage& storage, const Lecture& lecture, Rendition rendition) {
  const Recording& recording = lecture.recording;
  const std::string index_file = recording.renditions.at(rendition).index_file();
  const std::string index = storage.read(lecture.id, index_file, 0, index_bytes(recording.frames));
  const auto read = [&](const std::string& file, std::uint64_t offset, std::size_t size) {
    return file == index_file ? index.substr(offset, size)
                              : storage.read(lecture.id, file, offset, size);
  };
  std::vector<std::size_t> largest((recording.frames + kBlockFrames - 1) / kBlockFrames);
  in_parallel(largest.size(), [&](std::size_t block) {
    for (const Slice& payload : read_block(read, recording, rendition, block * kBlockFrames)) {
      largest[block] = std::max(largest[block], payload.size());
    }
  });
  return std::ranges::max(largest);
}

}  // namespace

bool record_largest_frames(const Storage& storage, const Lecture& lecture) {
  Recording measured = lecture.recording;
  if (std::ranges::none_of(measured.renditions, &StoredRendition::unmeasured)) return false;
  for (std::size_t at = 0; at < measured.renditions.size(); ++at) {
    measured.renditions[at].largest_frame_bytes = measure(storage, lecture, at);
  }
  storage.change(lecture.id, Storage::Draft(storage), [&](Lecture& latest) {
    if (!latest.recording.same_as(measured)) throw std::runtime_error("it was replaced meanwhile");
    for (std::size_t at = 0; at < measured.renditions.size(); ++at) {
      latest.recording.renditions.at(at).largest_frame_bytes =
          measured.renditions[at].largest_frame_bytes;
    }
  });
  return true;
}

}  // namespace convoy::media
