#include "adapters/ingest/unpacked.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unicode/locid.h>

#include <boost/crc.hpp>

#include "adapters/ingest/chapters.h"
#include "adapters/ingest/sound.h"
#include "adapters/ingest/stored_frames.h"
#include "adapters/ingest/subtitle_script.h"
#include "adapters/media/description.h"
#include "base/core/little_endian.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;
using little_endian::put;

constexpr const char* kSound = "sound.opus";
constexpr const char* kChapters = "chapters.txt";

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

std::string chapter_file_of(const Lecture& lecture) {
  const Trim kept = lecture.bounds();
  Lecture from_zero{.recording = {.frames = kept.end - kept.first}};
  for (const nlohmann::json shown = describe(lecture); const auto& chapter : shown.at("chapters")) {
    from_zero.chapters.push_back(
        {chapter.at("frame").get<Frame>() - kept.first, chapter.at("title")});
  }
  return to_chapter_file(from_zero);
}

}  // namespace

Rendition largest_picture(const Recording& recording) {
  const auto largest = std::ranges::max_element(recording.renditions, {}, &StoredRendition::width);
  return static_cast<Rendition>(largest - recording.renditions.begin());
}

Cues kept_cues(const Storage& storage, const Lecture& lecture, const CaptionTrack& track) {
  constexpr std::int64_t kFrameMs = 1000 / kFramesPerSecond;
  const std::int64_t begin_ms = lecture.bounds().first * kFrameMs;
  const std::int64_t end_ms = lecture.bounds().end * kFrameMs;
  Cues cues = from_webvtt(storage.read(lecture.id, track.file));
  // One that outlasts the recording would make the file as long as itself.
  std::erase_if(cues, [&](const Cue& cue) { return cue.begin_ms >= end_ms; });
  for (Cue& cue : cues) {
    cue.end_ms = std::min(cue.end_ms, end_ms);
    cue.begin_ms -= begin_ms;
    cue.end_ms -= begin_ms;
  }
  return cues;
}

Arguments Unpacked::picture_input(Rendition rendition) const {
  return {"-framerate", std::to_string(kFramesPerSecond),    "-f", "h264",
          "-i",         output_name(picture_file(rendition))};
}

fs::path Unpacked::picture_file(Rendition rendition) const {
  return folder / fmt::format("picture{}.h264", rendition);
}

void Unpacked::write_rendition(const ReadRange& read, Rendition rendition) const {
  const Recording& recording = lecture.recording;
  const Trim kept = lecture.bounds();
  File pictures(picture_file(rendition), O_WRONLY | O_CREAT);
  std::optional<OpusFile> sounds;
  if (recording.sound && rendition == largest_picture(recording)) sounds.emplace(folder / kSound);
  read_frames(read, recording, rendition,
              [&](Frame frame, std::string_view sound, std::string_view picture) {
                if (frame < kept.first || frame >= kept.end) return;
                if (sounds) sounds->append(sound);
                pictures.append(picture);
              });
}

void Unpacked::write_texts(const Storage& storage, std::size_t room) const {
  for (const CaptionTrack& track : lecture.captions) {
    const Cues cues = kept_cues(storage, lecture, track);
    std::string script;
    try {
      script = to_subtitle_script(cues, room);
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(
          fmt::format("captions in language {}: {}", track.language, error.what()));
    }
    write_file(folder / track.file, script);
    room -= repeated_bytes(cues);
  }
  write_file(folder / kChapters, chapter_file_of(lecture));
}

void Unpacked::mux_mp4(Arguments options, const fs::path& output) const {
  Arguments arguments;
  int inputs = 0;
  const auto add = [&](const Arguments& input) {
    append(arguments, input);
    append(options, {"-map", std::to_string(inputs++)});
  };
  const Recording& recording = lecture.recording;
  if (!recording.standard().picture_codec.empty()) add(picture_input(largest_picture(recording)));
  if (recording.sound) add({"-f", "ogg", "-i", output_name(folder / kSound)});
  for (int number = 0; const CaptionTrack& track : lecture.captions) {
    add({"-f", "ass", "-i", output_name(folder / track.file)});
    // MP4 knows only languages of three letters, so the track's name keeps the whole tag.
    const std::string of_track = fmt::format("-metadata:s:s:{}", number++);
    const std::string language = icu::Locale(track.language.c_str()).getISO3Language();
    append(options, {of_track, "language=" + (language.empty() ? track.language : language),
                     of_track, "handler_name=" + track.language});
  }
  append(arguments, {"-f", "ffmetadata", "-i", output_name(folder / kChapters)});
  append(arguments, options);
  // Many players and editors do not take Opus in MP4.
  append(arguments, {"-c:v", "copy", "-c:a", "aac", "-c:s", "mov_text"});
  // In FFmpeg's microseconds, MP4 could hold no gap of over 35 minutes between captions.
  append(arguments, {"-time_base:s", "1:1000"});
  append(arguments, {"-movflags", "+faststart", "-f", "mp4", output_name(output)});
  ffmpeg(arguments);
}

}  // namespace convoy::media
