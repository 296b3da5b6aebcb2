#include "adapters/ingest/hls.h"

#include <fmt/format.h>

#include <sstream>

namespace convoy::media {
namespace {

const std::string kSound = "sound";

std::string picture_name(Rendition rendition) { return fmt::format("picture{}", rendition); }
std::string captions_name(const CaptionTrack& track) { return "captions-" + track.language; }

std::string variant(const Lecture& lecture, Rendition rendition) {
  const Recording& recording = lecture.recording;
  const StoredRendition& stored = recording.renditions.at(rendition);
  const bool has_picture = !stored.picture_codec.empty();
  std::vector<std::string> codecs;
  if (has_picture) codecs.push_back(stored.picture_codec);
  if (recording.sound) codecs.emplace_back("mp4a.40.2");
  std::string text =
      fmt::format(R"(#EXT-X-STREAM-INF:BANDWIDTH={},CODECS="{}")",
                  stored.peak_bits_per_second + (recording.sound ? kAacBitsPerSecond : 0),
                  fmt::join(codecs, ","));
  if (has_picture) text += fmt::format(",RESOLUTION={}x{}", stored.width, stored.height);
  if (has_picture && recording.sound) text += R"(,AUDIO="sound")";
  if (!lecture.captions.empty()) text += R"(,SUBTITLES="captions")";
  return fmt::format("{},CLOSED-CAPTIONS=NONE\n{}.m3u8\n", text,
                     has_picture ? picture_name(rendition) : kSound);
}

std::string main_playlist(const Lecture& lecture) {
  std::string text = "#EXTM3U\n#EXT-X-INDEPENDENT-SEGMENTS\n";
  for (const CaptionTrack& track : lecture.captions) {
    text += fmt::format(R"(#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="captions",NAME="{0}",)"
                        "LANGUAGE=\"{0}\",AUTOSELECT=YES,URI=\"{1}.m3u8\"\n",
                        track.language, captions_name(track));
  }
  const std::vector<Rendition> pictures = pictures_of(lecture.recording);
  if (pictures.empty()) return text + variant(lecture, kStandardRendition);
  if (lecture.recording.sound) {
    text += R"(#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="sound",NAME="sound",DEFAULT=YES,)"
            "AUTOSELECT=YES,CHANNELS=\"2\",URI=\"sound.m3u8\"\n";
  }
  for (const Rendition rendition : pictures) text += variant(lecture, rendition);
  return text;
}

}  // namespace

std::vector<Rendition> pictures_of(const Recording& recording) {
  std::vector<Rendition> pictures;
  for (const StoredRendition& stored : recording.renditions) {
    if (!stored.picture_codec.empty()) pictures.push_back(static_cast<Rendition>(pictures.size()));
  }
  return pictures;
}

std::map<std::string, std::optional<Rendition>> hls_files(const Lecture& lecture) {
  std::map<std::string, std::optional<Rendition>> files{{kHlsCopy, std::nullopt}};
  const auto add = [&](const std::string& name, const char* kind, std::optional<Rendition> of) {
    files.insert({{name + ".m3u8", std::nullopt}, {name + kind, of}});
  };
  for (const Rendition each : pictures_of(lecture.recording)) add(picture_name(each), ".ts", each);
  if (lecture.recording.sound) add(kSound, ".ts", std::nullopt);
  for (const CaptionTrack& each : lecture.captions) add(captions_name(each), ".vtt", std::nullopt);
  return files;
}

void write_hls_texts(const Unpacked& unpacked, const Storage& storage) {
  const auto& [lecture, folder] = unpacked;
  write_file(folder / kHlsCopy, main_playlist(lecture));
  const Frame frames = lecture.bounds().end - lecture.bounds().first;
  for (const CaptionTrack& track : lecture.captions) {
    const std::string name = captions_name(track);
    std::string cues = to_webvtt(kept_cues(storage, lecture, track));
    write_file(folder / (name + ".vtt"),
               cues.insert(cues.find('\n'), "\nX-TIMESTAMP-MAP=MPEGTS:0,LOCAL:00:00:00.000"));
    write_file(folder / (name + ".m3u8"),
               fmt::format("#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:{}\n"
                           "#EXT-X-PLAYLIST-TYPE:VOD\n#EXTINF:{:.2f},\n{}.vtt\n#EXT-X-ENDLIST\n",
                           frames / kFramesPerSecond + 1, 1.0 * frames / kFramesPerSecond, name));
  }
}

void mux_hls(const Unpacked& unpacked, const std::filesystem::path& mp4) {
  Arguments arguments;
  Arguments outputs;
  int inputs = 0;
  const auto add = [&](const Arguments& input, char kind, const std::string& name) {
    append(arguments, input);
    append(outputs, {"-map", fmt::format("{}:{}", inputs++, kind), "-map_chapters", "-1"});
    // A bare H.264 stream has only its decoding times.
    append(outputs, {"-c", "copy", "-bsf", "setts=pts=DTS", "-f", "hls"});
    append(outputs, {"-hls_time", std::to_string(kSegmentSeconds), "-hls_playlist_type", "vod"});
    // With no delay their clock is the captions'.
    append(outputs, {"-muxdelay", "0", "-hls_flags", "single_file"});
    const std::string path = output_name(unpacked.folder / name);
    append(outputs, {"-hls_segment_filename", path + ".ts", path + ".m3u8"});
  };
  const Recording& recording = unpacked.lecture.recording;
  for (const Rendition each : pictures_of(recording))
    add(unpacked.picture_input(each), 'v', picture_name(each));
  if (recording.sound) add(input_arguments(mp4), 'a', kSound);
  append(arguments, outputs);
  ffmpeg(arguments);
}

void check_hls(const Unpacked& unpacked) {
  constexpr std::string_view kRange = "#EXT-X-BYTERANGE:";
  for (const auto& [name, rendition] : hls_files(unpacked.lecture)) {
    if (!name.ends_with(".ts")) continue;
    const std::string playlist = read_file((unpacked.folder / name).replace_extension("m3u8"));
    std::uint64_t listed = 0;
    std::istringstream lines(playlist);
    for (std::string line; std::getline(lines, line);) {
      if (line.starts_with(kRange)) listed += std::strtoull(&line[kRange.size()], nullptr, 10);
    }
    if (!playlist.ends_with("#EXT-X-ENDLIST\n") || listed != file_size(unpacked.folder / name))
      throw std::runtime_error("FFmpeg wrote only a part of " + name + ". The disk may be full");
  }
}

}  // namespace convoy::media
