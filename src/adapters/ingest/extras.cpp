#include "adapters/ingest/extras.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <random>

#include "adapters/ingest/ffmpeg.h"
#include "adapters/ingest/stored_frames.h"
#include "adapters/media/thumbnails.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

bool lacks_sound_alone(const Recording& recording) {
  return recording.sound && !recording.renditions.back().picture_codec.empty();
}

bool lacks_thumbnails(const Recording& recording) {
  return !recording.standard().picture_codec.empty() && recording.thumbnails_file.empty();
}

Rendition smallest_picture(const Recording& recording) {
  const auto smallest = std::ranges::min_element(recording.renditions, {}, [](const auto& one) {
    return std::pair(one.picture_codec.empty(), one.bytes);
  });
  return static_cast<Rendition>(smallest - recording.renditions.begin());
}

std::string to_thumbnails(const std::string& key_frames, const Recording& recording,
                          const fs::path& folder) {
  const fs::path input = folder / "thumbnails.h264";
  const fs::path output = folder / "thumbnails.mjpeg";
  write_file(input, key_frames);
  ffmpeg({"-threads", "1", "-f", "h264", "-i", output_name(input), "-vf",
          "scale=240:240:force_original_aspect_ratio=decrease:out_color_matrix=bt601", "-fps_mode",
          "passthrough", "-q:v", "7", "-threads", "1", "-f", "mjpeg", output_name(output)});
  const std::string pictures = read_file(output);
  std::string_view rest = pictures;
  std::string file;
  for (Frame frame = 0; frame < recording.frames; frame += thumbnail_interval(recording)) {
    if (rest.empty()) throw std::runtime_error("FFmpeg made too few thumbnails");
    // One picture's last marker, and the next one's first.
    const std::size_t size = std::min(rest.find("\xFF\xD9\xFF\xD8"), rest.size() - 2) + 2;
    append_thumbnail(file, frame, rest.substr(0, size));
    rest.remove_prefix(size);
  }
  if (!rest.empty()) throw std::runtime_error("FFmpeg made too many thumbnails");
  return file;
}

void make_extras(Recording& recording, const ReadRange& read, const fs::path& folder) {
  std::optional<FrameFileWriter> sound_alone;
  if (lacks_sound_alone(recording)) sound_alone.emplace(folder, std::random_device()());
  std::string key_frames;
  read_frames(read, recording, smallest_picture(recording),
              [&](Frame frame, std::string_view sound, std::string_view picture) {
                if (sound_alone) sound_alone->append(make_payload(sound, {}));
                if (frame % thumbnail_interval(recording) == 0) key_frames += picture;
              });
  if (sound_alone) recording.renditions.push_back(sound_alone->finish());
  if (!lacks_thumbnails(recording)) return;
  recording.thumbnails_file = fmt::format("{:08x}.thumbnails", std::random_device()());
  write_file(folder / recording.thumbnails_file, to_thumbnails(key_frames, recording, folder));
}

}  // namespace

void add_extras(Recording& recording, const fs::path& folder) {
  const auto read = [&](const std::string& file, std::uint64_t offset, std::size_t size) {
    return File(folder / file, O_RDONLY).read(offset, size);
  };
  make_extras(recording, read, folder);
}

bool add_extras(const Storage& storage, const Lecture& lecture) {
  Recording made = lecture.recording;
  if (!lacks_sound_alone(made) && !lacks_thumbnails(made)) return false;
  const Storage::Draft draft(storage);
  make_extras(made, reader_of(storage, lecture.id), draft.path());
  storage.change(lecture.id, draft, [&](Lecture& latest) {
    Recording& recording = latest.recording;
    if (!recording.same_as(made)) throw std::runtime_error("it was replaced meanwhile");
    if (lacks_sound_alone(recording)) recording.renditions.push_back(made.renditions.back());
    if (lacks_thumbnails(recording)) recording.thumbnails_file = made.thumbnails_file;
  });
  return true;
}

}  // namespace convoy::media
