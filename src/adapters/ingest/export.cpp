#include "adapters/ingest/export.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unicode/locid.h>

#include <boost/crc.hpp>
#include <random>

#include "adapters/ingest/chapters.h"
#include "adapters/ingest/sound.h"
#include "adapters/ingest/stored_frames.h"
#include "adapters/ingest/subtitle_script.h"
#include "adapters/ingest/trimmed_captions.h"
#include "base/core/little_endian.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;
using little_endian::put;

// In frames.
constexpr double kSoundSlack = 5;

// Opus in Ogg (RFC 3533 and 7845), a packet to a page: the simplest form in which FFmpeg reads it.
class OpusFile {
 public:
  explicit OpusFile(const fs::path& path) : file_(path, O_WRONLY | O_CREAT) {
    std::string head = "OpusHead\1\2";  // The version, and the channels.
    put(head, std::uint16_t{0});        // No samples to skip.
    put(head, std::uint32_t{kSampleRate});
    write_page(head.append(3, '\0'));
    write_page(std::string("OpusTags").append(8, '\0'));
  }

  void append(std::string_view packet) {
    samples_ += kSamplesPerFrame;
    write_page(packet);
  }

 private:
  void write_page(std::string_view packet) {
    constexpr std::size_t kSegment = 255;
    std::string page{'O', 'g', 'g', 'S', 0, static_cast<char>(pages_ == 0 ? 2 : 0)};
    put(page, samples_);
    put(page, std::uint32_t{1});  // The stream's number.
    put(page, pages_++);
    std::string rest(1, static_cast<char>(packet.size() / kSegment + 1));
    rest.append(packet.size() / kSegment, '\xFF')
        .push_back(static_cast<char>(packet.size() % kSegment));
    rest += packet;
    const std::string unchecked = page + std::string(4, '\0') + rest;
    boost::crc_optimal<32, 0x04C11DB7> crc;
    crc.process_bytes(unchecked.data(), unchecked.size());
    put(page, static_cast<std::uint32_t>(crc.checksum()));
    file_.append(page + rest);
  }

  File file_;
  std::uint64_t samples_ = 0;
  std::uint32_t pages_ = 0;
};

void unpack(const Storage& storage, const Lecture& lecture, const fs::path& picture_file,
            const fs::path& sound_file) {
  const Recording& recording = lecture.recording;
  const auto largest = std::ranges::max_element(recording.renditions, {}, &StoredRendition::width);
  const auto rendition = static_cast<Rendition>(largest - recording.renditions.begin());
  File pictures(picture_file, O_WRONLY | O_CREAT);
  OpusFile sounds(sound_file);
  read_frames(reader_of(storage, lecture.id), recording, rendition,
              [&](Frame, std::string_view sound, std::string_view picture) {
                if (recording.sound) sounds.append(sound);
                pictures.append(picture);
              });
}

// One that outlasts the recording would make the file as long as itself.
Cues cues_of(const Storage& storage, const Lecture& lecture, const CaptionTrack& track) {
  const std::int64_t end_ms = std::int64_t{lecture.recording.frames} * 1000 / kFramesPerSecond;
  Cues cues = parse_captions(storage.read(lecture.id, whole_file(track)));
  for (Cue& cue : cues) {
    if (cue.begin_ms < end_ms) cue.end_ms = std::min(cue.end_ms, end_ms);
  }
  return cues;
}

void write_mp4(const Storage& storage, const Lecture& lecture, const fs::path& output) {
  const fs::path folder = output.parent_path();
  unpack(storage, lecture, folder / "picture.h264", folder / "sound.opus");
  Arguments arguments;
  Arguments outputs{"-metadata", "title=" + lecture.title};
  int inputs = 0;
  const auto add = [&](const char* format, const fs::path& file) {
    append(arguments, {"-f", format, "-i", output_name(file)});
    append(outputs, {"-map", std::to_string(inputs++)});
  };
  if (!lecture.recording.standard().picture_codec.empty()) {
    append(arguments, {"-framerate", std::to_string(kFramesPerSecond)});
    add("h264", folder / "picture.h264");
  }
  if (lecture.recording.sound) add("ogg", folder / "sound.opus");
  for (int number = 0; const CaptionTrack& track : lecture.captions) {
    write_file(folder / track.file, to_subtitle_script(cues_of(storage, lecture, track)));
    add("ass", folder / track.file);
    // MP4 knows only languages of three letters, so the track's name keeps the whole tag.
    const std::string of_track = fmt::format("-metadata:s:s:{}", number++);
    const std::string language = icu::Locale(track.language.c_str()).getISO3Language();
    append(outputs, {of_track, "language=" + (language.empty() ? track.language : language),
                     of_track, "handler_name=" + track.language});
  }
  write_file(folder / "chapters.txt", to_chapter_file(lecture));
  append(arguments, {"-f", "ffmetadata", "-i", output_name(folder / "chapters.txt")});
  append(arguments, outputs);
  // Many players and editors do not take Opus in MP4.
  append(arguments, {"-c:v", "copy", "-c:a", "aac", "-b:a", "128k", "-c:s", "mov_text"});
  // In FFmpeg's microseconds, MP4 could hold no gap of over 35 minutes between captions.
  append(arguments, {"-time_base:s", "1:1000"});
  append(arguments, {"-movflags", "+faststart", "-f", "mp4", output_name(output)});
  ffmpeg(arguments);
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

void export_mp4(const Storage& storage, LectureId id, const fs::path& file) {
  require_new(file);
  const Lecture lecture = storage.describe(id);
  const fs::path folder = fmt::format("{}.{:08x}.part", file.string(), std::random_device()());
  fs::create_directory(folder);
  try {
    const fs::path whole = folder / "whole.mp4";
    write_mp4(storage, lecture, whole);
    File(whole, O_RDONLY).sync();
    check_exported(lecture, whole);  // The operator may remove the lecture next.
    require_new(file);
    fs::rename(whole, file);
    File(fs::absolute(file).parent_path(), O_RDONLY).sync();
  } catch (const std::exception& error) {
    fs::remove_all(folder);
    throw std::runtime_error(fmt::format("cannot export lecture {}: {}", id, error.what()));
  }
  fs::remove_all(folder);
}

}  // namespace convoy::media
