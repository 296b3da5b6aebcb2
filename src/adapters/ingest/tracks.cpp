#include "adapters/ingest/tracks.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <cstdlib>
#include <nlohmann/json.hpp>

#include "adapters/ingest/ffmpeg.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

// A track this much quieter than another holds an open input's hiss, and no voice.
constexpr double kDrownedDecibels = 30;

// FFmpeg guesses a layout for up to eight channels. More are a recorder's inputs, taken in pairs.
std::string mix_for(const json& stream) {
  constexpr int kMostGuessed = 8;
  const int channels = stream.value("channels", 0);
  if (channels <= kMostGuessed || stream.value("channel_layout", "unknown") != "unknown") return "";
  std::string mix = "pan=stereo";
  for (const int side : {0, 1}) {
    mix += fmt::format("|c{0}<c{0}", side);
    for (int input = side + 2; input < channels; input += 2) mix += fmt::format("+c{}", input);
  }
  return mix;
}

Track read_track(const json& stream) {
  const std::string field_order = stream.value("field_order", "unknown");
  const Look look = look_of(stream);
  return {
      .stream = stream.at("index"),
      .id = static_cast<std::uint32_t>(std::strtoul(stream.value("id", "0").c_str(), nullptr, 16)),
      .is_default = stream.at("disposition").at("default") == 1,
      .codec = stream.value("codec_name", ""),
      .language = stream.value("tags", json::object()).value("language", "und"),
      .seconds = number_after(stream.value("duration", ""), ""),
      .mix = mix_for(stream),
      .shown = shown_size(stream, look.orientation),
      .interlaced = field_order != "progressive" && field_order != "unknown",
      .look = look};
}

const Track& numbered(const std::vector<Track>& tracks, int number, std::string_view kind) {
  if (number > std::ssize(tracks)) {
    throw std::runtime_error(fmt::format("it has no {} track {}", kind, number));
  }
  return tracks[number - 1];
}

const Track& usual(const std::vector<Track>& tracks) {
  const auto marked = std::ranges::find_if(tracks, &Track::is_default);
  return marked == tracks.end() ? tracks.front() : *marked;
}

void warn_of_others(const std::vector<Track>& tracks, const Track& chosen, std::string_view kind,
                    Warnings& warnings) {
  for (const Track& track : tracks) {
    if (track.stream == chosen.stream) continue;
    warnings.push_back(fmt::format(
        "{0} track {1} is left out, and track {2} is used; --{0}-track {1} would use it", kind,
        track.number, chosen.number));
  }
}

// One for each stretch of the track in one format, mixed to stereo.
std::vector<Loudness> loudness_of_stretches(const fs::path& file, const Track& track) {
  Arguments arguments{"-v", "level+info", "-max_error_rate", "1"};
  append(arguments, input_arguments(file));
  append(arguments,
         {"-map", fmt::format("0:{}", track.stream), "-af",
          (track.mix.empty() ? "aformat=channel_layouts=stereo" : track.mix) + ",volumedetect",
          "-f", "null", "-"});
  const std::string messages = ffmpeg(arguments).messages;
  std::vector<Loudness> stretches;
  for (std::size_t at = 0; (at = messages.find("mean_volume: ", at)) != std::string::npos; ++at) {
    const std::string_view report = std::string_view(messages).substr(at);
    stretches.push_back({number_after(report, "mean_volume: ").value_or(0),
                         number_after(report, "max_volume: ").value_or(0)});
  }
  return stretches;
}

Loudness loudness_of(const fs::path& file, const Track& track) {
  Loudness loudest;
  // A phone may add a spatial track that FFmpeg has no decoder for.
  if (track.codec.empty()) return loudest;
  for (const Loudness& stretch : loudness_of_stretches(file, track)) {
    loudest = {std::max(loudest.mean, stretch.mean), std::max(loudest.peak, stretch.peak)};
  }
  return loudest;
}

}  // namespace

Headers read_headers(const fs::path& file) {
  std::string text;
  const ProgramResult result =
      ffprobe(file,
              {"-of", "json", "-show_entries",
               "format=format_name,start_time,duration:stream=index,id,codec_type,codec_name,codec_"
               "tag_string,duration,width,"
               "height,sample_aspect_ratio,channels,channel_layout,color_space,color_transfer,"
               "color_primaries,field_order:"
               "stream_tags=language:stream_side_data=displaymatrix:"
               "stream_disposition=attached_pic,default:chapter=start_time:chapter_tags"},
              [&](std::string_view line) { text += line; });
  const json fields = json::parse(text);
  const json& format = fields.at("format");
  Headers headers{.format = format.at("format_name")};
  headers.clock_may_jump =
      headers.format == "mpegts" || headers.format == "mpeg" || headers.format == "ogg";
  headers.start_seconds = number_after(format.value("start_time", ""), "").value_or(0);
  const auto seconds = number_after(format.value("duration", ""), "");
  // An AVI file that was never closed has a made-up length, and DV's is counted from its size.
  if (seconds > 0 && !headers.clock_may_jump && headers.format != "avi" && headers.format != "dv" &&
      !is_mp4_in_fragments(file) && !boost::contains(result.messages, "Estimating dur")) {
    // Some containers count their length from 0, not from their first packet.
    headers.seconds = *seconds - std::max(headers.start_seconds, 0.0);
  }
  for (const json& stream : fields.at("streams")) {
    const auto add = [&](std::vector<Track>& tracks) {
      tracks.push_back(read_track(stream));
      tracks.back().number = static_cast<int>(tracks.size());
    };
    const std::string type = stream.value("codec_type", "");
    if (type == "video" && stream.at("disposition").at("attached_pic") == 0) add(headers.pictures);
    // A broadcast may announce a track that it never sends.
    if (type == "audio" && stream.value("channels", 0) == 0) headers.unheard_track = true;
    if (type == "audio" && stream.value("channels", 0) > 0) add(headers.sounds);
    if (type == "subtitle") add(headers.subtitles);
    // FFmpeg takes an MP4 file's tracks of TTML and WebVTT for data.
    const std::string tag = stream.value("codec_tag_string", "");
    if (type == "data" && (tag == "stpp" || tag == "dfxp" || tag == "wvtt" || tag == "c708")) {
      add(headers.subtitles);
      headers.subtitles.back().codec = tag;
    }
  }
  // In MP3 they count from the first sample.
  const double origin = headers.format == "mp3" ? headers.start_seconds : 0;
  for (const json& chapter : fields.value("chapters", json::array())) {
    headers.chapters.push_back(
        {origin + number_after(chapter.value("start_time", ""), "").value_or(0),
         chapter.value("tags", json::object()).value("title", "")});
  }
  return headers;
}

std::optional<Track> choose_picture(const Headers& headers, int asked, Warnings& warnings) {
  if (asked != 0) return numbered(headers.pictures, asked, "picture");
  if (headers.pictures.empty()) return std::nullopt;
  const Track& chosen = usual(headers.pictures);
  warn_of_others(headers.pictures, chosen, "picture", warnings);
  return chosen;
}

std::optional<Track> choose_sound(const fs::path& file, const Headers& headers, int asked,
                                  Warnings& warnings) {
  if (asked != 0) return numbered(headers.sounds, asked, "sound");
  if (headers.sounds.empty()) return std::nullopt;
  if (headers.sounds.size() == 1) return headers.sounds.front();
  std::vector<Loudness> levels;
  levels.reserve(headers.sounds.size());
  for (const Track& track : headers.sounds) levels.push_back(loudness_of(file, track));
  const double loudest = std::ranges::max(levels, {}, &Loudness::mean).mean;
  std::vector<Track> heard;
  std::vector<Track> clear;
  for (const Track& track : headers.sounds) {
    const Loudness& level = levels[track.number - 1];
    if (!level.silent()) heard.push_back(track);
    if (level.mean >= loudest - kDrownedDecibels) clear.push_back(track);
  }
  const Track& chosen = usual(clear);
  warn_of_others(heard, chosen, "sound", warnings);
  return chosen;
}

int changes_of_format(const fs::path& file, const Track& sound) {
  return static_cast<int>(loudness_of_stretches(file, sound).size()) - 1;
}

Arguments sound_options(const Track& sound) {
  Arguments arguments{"-map", fmt::format("0:{}", sound.stream)};
  if (!sound.mix.empty()) append(arguments, {"-af", sound.mix});
  return arguments;
}

Arguments decoded_sound_options(const Track& sound) {
  const std::string lower = fmt::format("volume=-{}dB:precision=float", kHeadroomDecibels);
  Arguments arguments{"-map", fmt::format("0:{}", sound.stream), "-af",
                      sound.mix.empty() ? lower : sound.mix + "," + lower};
  append(arguments, {"-ar", "48000", "-ac", "2"});
  // A recorder's fourth input of six passes for the bass channel, which a mix would leave out.
  append(arguments, {"-lfe_mix_level", "0.7", "-sample_fmt", "s32"});
  append(arguments, {"-c:a", "flac", "-compression_level", "0", "-frame_size", "480"});
  return arguments;
}

std::string restored_level() {
  return fmt::format("volume={}dB:precision=float", kHeadroomDecibels);
}

}  // namespace convoy::media
