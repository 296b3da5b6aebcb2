#include "adapters/ingest/transcode.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <fstream>

#include "adapters/ingest/fitting.h"
#include "adapters/ingest/sound.h"
#include "adapters/ingest/takes.h"
#include "base/core/file.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

// Decoders drop a little at either end, and round the times of the rest.
constexpr double kNoticedLossSeconds = 0.3;
constexpr double kNoticedLateSeconds = 0.5;
// Takes overlap a little, and a recorder's two clocks drift apart.
constexpr double kNoticedExcessShare = 0.02;

// Its outputs are [seen], every decoded picture, [captioned], those with closed captions, and
// [rung0], [rung1]...
std::string picture_graph(const Source& source, const std::vector<Rung>& ladder, Size canvas,
                          const Fitting& fitting) {
  const Track& track = *source.picture;
  const Spans blanks =
      missing_from({{0, track.edits_end}}, shown_spans(track.passages, {{0, kAnyGapSeconds}}), 0);
  const std::string black_in_blanks =
      blanks.empty() ? ""
                     : fmt::format("drawbox=c=black:t=fill:enable='{}',", during_frames(blanks));
  // FFmpeg would fill the time before a late picture with that picture, out of step with the sound.
  const std::string black_until_it_begins =
      source.first_key_seconds < kNoticedLateSeconds
          ? ""
          : fmt::format("[late];color=black:s={}x{}:r={}[black];[black][late]overlay", canvas.width,
                        canvas.height, kFramesPerSecond);
  std::string graph = fmt::format(
      "[0:{0}]split[all][count];[count]crop=2:2:0:0:exact=1,split[seen][marked];"
      "[marked]{10}{3}sidedata=select:A53_CC,scale=16:16,format=yuv420p[captioned];"
      "[all]{2}{3}fps={1}:eof_action=pass,tpad=stop=-1:stop_mode=clone,trim=end_pts={6},"
      "{4}{5},trim=end_pts={6},{7}{8},split={9}",
      track.stream, kFramesPerSecond, track.interlaced ? "yadif," : "",
      picture_retiming(track.passages), fitting.filters, black_until_it_begins, source.frames,
      black_in_blanks, kPrintTimes, ladder.size(), picture_cutting(track.passages));
  for (std::size_t rung = 0; rung < ladder.size(); ++rung) graph += fmt::format("[copy{}]", rung);
  for (std::size_t rung = 0; rung < ladder.size(); ++rung) {
    graph += fmt::format(";[copy{0}]scale={1}:{2}:flags=bicubic,setsar=1[rung{0}]", rung,
                         ladder[rung].size.width, ladder[rung].size.height);
  }
  return graph;
}

Arguments picture_outputs(const Source& source, const std::vector<Rung>& ladder, Frame key_interval,
                          const Transcoded& files, const fs::path& folder, Warnings& warnings) {
  const Size canvas =
      std::ranges::max(ladder, {}, [](const Rung& rung) { return rung.size.width; }).size;
  const Fitting fitting = fit_pictures(source, canvas, warnings);
  // They may be longer than an argument can be.
  const fs::path script = folder / "picture.filters";
  write_file(script, picture_graph(source, ladder, canvas, fitting));
  Arguments arguments{"-filter_complex_script", output_name(script)};
  append(arguments, {"-filter_complex_threads", std::to_string(source.threads)});
  for (std::size_t rung = 0; rung < ladder.size(); ++rung) {
    // Constant quality under a ceiling, so slides take little.
    const std::string x264 = fmt::format(
        "keyint={0}:min-keyint={0}:scenecut=0:bframes=0:repeat-headers=1:crf=24:"
        "vbv-maxrate={1}:vbv-bufsize={1}:colorprim=bt709:transfer=bt709:colormatrix={2}",
        key_interval, ladder[rung].ceiling_kbit_s, fitting.matrix);
    append(arguments, {"-map", fmt::format("[rung{}]", rung), "-fps_mode", "cfr", "-r",
                       std::to_string(kFramesPerSecond)});
    append(arguments,
           {"-c:v", "libx264", "-preset", "veryfast", "-x264-params", x264, "-a53cc", "0"});
    append(arguments, {"-threads", std::to_string(source.threads)});
    append(arguments, {"-f", "h264", output_name(files.pictures[rung])});
  }
  return arguments;
}

Timeline timeline_in(const fs::path& listing) {
  Timeline timeline;
  std::ifstream lines(listing);
  for (std::string line; std::getline(lines, line);) timeline.read_line(line);
  return timeline;
}

// The sound is kept in step with its clock, also where that is wrong.
void warn_of_crowded_sound(const Timeline& decoded, Warnings& warnings) {
  const double room = total_length(decoded.spans(0));
  const double excess = decoded.content(0) - room;
  if (excess < std::max(kNoticedLateSeconds, kNoticedExcessShare * room)) return;
  warnings.push_back(
      fmt::format("it has more sound than its clock has time for, so {:.0f} s are dropped; check "
                  "it by listening",
                  excess));
}

// Of the pictures that share a time, one is shown. A few are a recorder's burst if the next soon
// follows. Otherwise they may be a second take, which a copying program had no other times for.
void report_hidden_pictures(const Timeline& decoded, const Passages& passages, Warnings& warnings) {
  constexpr std::size_t kLongestBurst = 8;
  Spans places;
  std::size_t hidden = 0;
  for (const Pile& pile : decoded.piles(0)) {
    if (pile.hidden <= kLongestBurst && pile.next - pile.time < kNoticedLossSeconds) continue;
    if (pile.hidden > 1 && 3 * pile.hidden >= decoded.packets(0)) {
      throw several_takes("its own clock");
    }
    const double shown = shown_at(passages, pile.time);
    places.push_back({shown, shown});
    hidden += pile.hidden;
  }
  if (hidden == 0) return;
  warnings.push_back(
      fmt::format("its pictures share a time {}, which hides {} of them; they may be another take",
                  describe_spans(places), hidden));
}

// Of the time that transcode() takes, as measured: encoding sound takes about as long as pictures
// of this many pixels do.
double first_pass_share(const Source& source, const std::vector<Rung>& ladder) {
  constexpr double kSoundPixels = 200'000;
  constexpr double kDecodingSoundPixels = 30'000;
  double pixels = kDecodingSoundPixels;
  for (const Rung& rung : ladder) pixels += rung.size.width * rung.size.height;
  return source.sound ? pixels / (pixels + kSoundPixels) : 1;
}

// A picture lasts until the next, so it is lost only where packets began and none was decoded.
Spans held_like(Spans decoded, const Spans& packets) {
  for (Span& span : decoded) {
    const auto same = std::ranges::upper_bound(packets, span.begin, {}, &Span::end);
    if (same != packets.end() && same->begin <= span.end) {
      span.end = std::max(span.end, std::min(same->end, span.end + Timeline::kBeginningSeconds));
    }
  }
  return joined(std::move(decoded));
}

// False if nothing is missing.
bool report_loss(std::string_view kind, const Passages& passages, const Spans& wanted,
                 const Spans& decoded, Warnings& warnings, double held_until = 0) {
  Spans lost = missing_from(wanted, decoded, kNoticedLossSeconds);
  if (decoded.empty() || total_length(lost) > total_length(wanted) / 2) {
    throw std::runtime_error(fmt::format("FFmpeg cannot decode most of its {}", kind));
  }
  if (lost.empty()) return false;
  // A lost picture is missed until the next that was decoded.
  for (Span& span : lost) {
    const auto next = std::ranges::upper_bound(decoded, span.begin, {}, &Span::begin);
    span.end =
        std::max(span.end, next == decoded.end() ? held_until : std::min(held_until, next->begin));
  }
  lost = shown_spans(passages, joined(std::move(lost)));
  if (lost.empty()) return false;
  warnings.push_back(fmt::format("its {} cannot be decoded {}", kind, describe_spans(lost)));
  return true;
}

}  // namespace

Transcoded transcode(const Source& source, const std::vector<Rung>& ladder, Frame key_interval,
                     const fs::path& folder, const Progress& progress, Warnings& warnings) {
  Transcoded files;
  for (std::size_t rung = 0; rung < ladder.size(); ++rung) {
    files.pictures.push_back(folder / fmt::format("picture{}.h264", rung));
  }
  const fs::path decoded_sound = folder / "sound.mka";
  const fs::path picture_times = folder / "picture.times";
  const fs::path sound_times = folder / "sound.times";

  Arguments arguments{"-max_error_rate", "1", "-autorotate", "0"};
  // Starting the filters afresh at a new size would drop the picture that they hold, which in a
  // screen capture may stand for minutes. The deinterlacer cannot go on without it.
  if (source.picture && !source.picture->interlaced) append(arguments, {"-reinit_filter:v", "0"});
  append(arguments, source.input());
  if (source.picture) {
    append(arguments, picture_outputs(source, ladder, key_interval, files, folder, warnings));
    append(arguments, {"-map", "[seen]", "-fps_mode", "passthrough", "-enc_time_base", "1/1000"});
    append(arguments, {"-c:v", "wrapped_avframe", "-f", "framecrc", output_name(picture_times)});
    append(arguments,
           {"-map", "[captioned]", "-fps_mode", "passthrough", "-enc_time_base", "1/1000"});
    append(arguments, {"-c:v", "libx264", "-preset", "ultrafast", "-threads", "1"});
    append(arguments, {"-f", "matroska", output_name(folder / kClosedCaptionsFile)});
  }
  if (source.sound) {
    // Every packet keeps its time. FFmpeg starts its filters afresh when the sound changes format,
    // so those that count samples must wait for a second pass.
    append(arguments, decoded_sound_options(*source.sound));
    append(arguments, {"-f", "matroska", output_name(decoded_sound)});
    append(arguments, sound_options(*source.sound));
    append(arguments, {"-ac", "1", "-c:a", "pcm_u8", "-f", "framecrc", output_name(sound_times)});
  }
  const double share = first_pass_share(source, ladder);
  const ProgramResult result = ffmpeg(arguments, source.frames, part_of(progress, 0, share));

  bool damaged = source.damaged;
  bool explained = false;
  if (source.picture) {
    const int stream = source.picture->stream;
    damaged |= boost::contains(result.messages, fmt::format("frame in stream {}\n", stream)) ||
               boost::contains(result.messages, fmt::format("decoding stream #0:{}:", stream));
    const Timeline decoded = timeline_in(picture_times);
    report_hidden_pictures(decoded, source.picture->passages, warnings);
    explained |= report_loss("picture", source.picture->passages, source.picture_beginnings,
                             held_like(decoded.spans(0), source.picture_beginnings), warnings,
                             source.pictures_read.empty() ? 0 : source.pictures_read.back().end);
  }
  if (source.sound) {
    const Timeline decoded = timeline_in(sound_times);
    explained |=
        report_loss("sound", source.sound->passages, source.sound_read, decoded.spans(0), warnings);
    warn_of_crowded_sound(decoded, warnings);
    files.sound = folder / "sound.mp4";
    retime_sound(decoded_sound, source.sound->passages);
    encode_sound(decoded_sound, source.frames, files.sound, part_of(progress, share, 1), warnings);
    fs::remove(decoded_sound);
  }
  if (damaged && !explained) {
    warnings.push_back(fmt::format(
        "it is damaged or breaks off, and all that could be read is kept: {}; check it by watching",
        clock_text(static_cast<double>(source.frames) / kFramesPerSecond)));
  }
  return files;
}

void make_poster(const fs::path& picture, Frame frame, const fs::path& poster) {
  const std::string filters = fmt::format(
      "trim=start_frame={},scale=480:480:force_original_aspect_ratio=decrease:"
      "out_color_matrix=bt601:flags=bicubic+accurate_rnd+full_chroma_int",
      frame);
  Arguments arguments = input_arguments(picture);
  append(arguments, {"-vf", filters, "-frames:v", "1", "-q:v", "4"});
  append(arguments, {"-f", "mjpeg", output_name(poster)});
  ffmpeg(arguments);
}

}  // namespace convoy::media
