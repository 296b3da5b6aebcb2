#include "adapters/ingest/export.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <random>

#include "adapters/ingest/sound.h"
#include "adapters/ingest/stored_frames.h"
#include "adapters/ingest/trimmed_captions.h"
#include "adapters/ingest/unpacked.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

// In frames.
constexpr double kSoundSlack = 5;

void write_mp4(const Storage& storage, Lecture whole, const fs::path& output) {
  whole.trim = {};
  for (CaptionTrack& track : whole.captions) track = {track.language, whole_file(track)};
  const Unpacked unpacked{whole, output.parent_path()};
  unpacked.write_rendition(reader_of(storage, whole.id), largest_picture(whole.recording));
  // Whatever an earlier release has stored must come out.
  unpacked.write_texts(storage, std::numeric_limits<std::size_t>::max());
  unpacked.mux_mp4({"-metadata", "title=" + whole.title, "-b:a", "128k"}, output);
}

void require_new(const fs::path& file) {
  if (fs::exists(file)) throw std::runtime_error(fmt::format("{:?} exists already", file.string()));
}

}  // namespace

void check_exported(const Lecture& lecture, const fs::path& file) {
  const Recording& recording = lecture.recording;
  Frame pictures = 0;
  double samples = 0;  // MP4 counts its sound in these. Seconds would be rounded.
  ffprobe(file, {"-of", "compact=p=0", "-show_entries", "packet=codec_type,duration"},
          [&](std::string_view line) {
            if (line.starts_with("codec_type=video")) ++pictures;
            if (line.starts_with("codec_type=audio")) {
              samples += number_after(line, "duration=").value_or(0);
            }
          });
  if ((!recording.standard().picture_codec.empty() && pictures != recording.frames) ||
      (recording.sound && samples / kSamplesPerFrame < recording.frames - kSoundSlack)) {
    throw std::runtime_error("the file that FFmpeg wrote is not whole");
  }
}

void write_new_file(const fs::path& file, const std::function<void(const fs::path&)>& write) {
  require_new(file);
  const fs::path folder = fmt::format("{}.{:08x}.part", file.string(), std::random_device()());
  fs::create_directory(folder);
  try {
    const fs::path whole = folder / "whole.mp4";
    write(whole);
    File(whole, O_RDONLY).sync();  // The operator may remove the lecture next.
    require_new(file);
    fs::rename(whole, file);
    File(fs::absolute(file).parent_path(), O_RDONLY).sync();
  } catch (const std::exception&) {
    fs::remove_all(folder);
    throw;
  }
  fs::remove_all(folder);
}

void export_mp4(const Storage& storage, LectureId id, const fs::path& file) {
  const Lecture lecture = storage.describe(id);
  try {
    write_new_file(file, [&](const fs::path& whole) {
      write_mp4(storage, lecture, whole);
      check_exported(lecture, whole);
    });
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format("cannot export lecture {}: {}", id, error.what()));
  }
}

}  // namespace convoy::media
