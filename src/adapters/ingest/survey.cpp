#include "adapters/ingest/survey.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <boost/regex.hpp>
#include <cmath>
#include <utility>

#include "adapters/ingest/canvas.h"
#include "adapters/ingest/edit_list.h"
#include "adapters/ingest/framing.h"
#include "adapters/ingest/matroska.h"
#include "adapters/ingest/takes.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

// Containers round their lengths, and count encoders' padding.
constexpr double kLengthSlackSeconds = 1;
constexpr double kPaddingSeconds = 0.2;
// With neither picture nor sound, a shorter gap is a lost signal, and is kept so that captions
// stay in step. A longer one is a clock that jumped.
constexpr double kLongestDropoutSeconds = 60;
constexpr double kNoticedGapSeconds = 3;
// The tracks of a take end a little apart.
constexpr double kBelowSeam = 0.8;
// Tags and indexes at the end of a file take less.
constexpr double kNoticedTailShare = 0.05;
constexpr double kNoticedTailBytes = 8192;
constexpr double kMaxSeconds = double{kMaxLectureFrames} / kFramesPerSecond;

double end_of(const Spans& spans) { return spans.empty() ? 0 : spans.back().end; }

Spans anything_in(const Source& source) {
  Spans both = source.picture_spans;
  both.insert(both.end(), source.sound_spans.begin(), source.sound_spans.end());
  return joined(std::move(both));
}

Spans gaps_in(const Spans& spans, double shortest) {
  if (spans.empty()) return {};
  return missing_from({{spans.front().begin, spans.back().end}}, spans, shortest);
}

struct Scan {
  ProgramResult result;
  double overlap = 0;          // The most sound that has one time, in seconds.
  Spans zeros;                 // In the sound's packets.
  std::vector<KeyFrame> keys;  // Of the picture. None if its clock ever stands still or goes back.
};

// Asks FFmpeg itself, so that the times are those that it will use when it converts.
Scan scan_packets(Source& source) {
  Arguments arguments = source.input();
  int output = 0;
  for (const auto& track : {source.picture, source.sound}) {
    if (!track) continue;
    append(arguments, {"-map", fmt::format("0:{}", track->stream)});
    // After a cut the clock goes back, behind packets that are only decoded, and a copy would raise
    // its times to theirs. So packets are numbered in place of that clock, from far below 0.
    if (!track->passages.empty()) {
      append(arguments, {fmt::format("-bsf:{}", output), "setts=pts=PTS:dts=N-1e9"});
    }
    ++output;
  }
  append(arguments, {"-c", "copy", "-copyinkf", "-f", "framecrc", "-"});
  Timeline timeline;
  ProgramResult result = ffmpeg(arguments, [&](auto line) { timeline.read_line(line); });
  Scan scan{std::move(result)};
  if (source.picture) {
    const Passages& passages = source.picture->passages;
    source.picture_spans = source.pictures_read = timeline.spans(0);
    source.picture_packets = timeline.packets(0);
    source.picture_beginnings = timeline.beginnings(0);
    // A passage shows a picture throughout, also one that began before it.
    if (!passages.empty() && !source.pictures_read.empty()) {
      source.picture_spans = shown_spans(passages, {{0, kAnyGapSeconds}});
    }
    source.first_key_seconds = shown_at(passages, timeline.first_key(0));
    if (timeline.piles(0).empty()) scan.keys = timeline.keys(0);
  }
  if (source.sound) {
    const int stream = source.picture ? 1 : 0;
    source.sound_read = timeline.spans(stream);
    source.long_sound_packets = timeline.long_packets(stream);
    source.sound_spans = shown_spans(source.sound->passages, source.sound_read);
    scan.zeros = shown_spans(source.sound->passages, timeline.zeros(stream));
    for (const Pile& pile : timeline.piles(stream)) {
      scan.overlap = std::max(scan.overlap, pile.seconds);
    }
  }
  return scan;
}

// As the file has them, before FFmpeg mends their times.
struct RawPackets {
  double end_byte = 0;
  std::vector<double> restarts;  // How far a track's clock goes back, each time that it does.
  std::vector<PacketPlace> places;
};

RawPackets read_raw_packets(const fs::path& file) {
  RawPackets raw;
  std::map<double, double> clocks;
  ffprobe(
      file,
      {"-of", "compact=p=0", "-show_entries", "packet=codec_type,stream_index,dts_time,pos,size"},
      [&](std::string_view line) {
        const double stream = number_after(line, "stream_index=").value_or(0);
        if (const auto position = number_after(line, "pos=")) {
          raw.end_byte =
              std::max(raw.end_byte, *position + number_after(line, "size=").value_or(0));
          const bool picture = line.starts_with("codec_type=video");
          if (picture || line.starts_with("codec_type=audio")) {
            raw.places.push_back(
                {static_cast<std::uint64_t>(*position), static_cast<int>(stream), picture});
          }
        }
        const auto time = number_after(line, "dts_time=");
        if (!time) return;
        double& clock = clocks.try_emplace(stream, *time).first->second;
        if (const double back = std::exchange(clock, *time) - *time; back > kLengthSlackSeconds) {
          raw.restarts.push_back(back);
        }
      });
  return raw;
}

// The gap that FFmpeg must leave alone: it would close one track's dropout by moving both.
double longest_dropout(const Source& source, const Spans& jumps, double at_least) {
  double longest = at_least;
  for (const Spans* spans : {&source.picture_spans, &source.sound_spans}) {
    for (const Span& gap : gaps_in(*spans, at_least)) {
      const double own = total_length(missing_from({gap}, jumps, 0));
      if (own > at_least) longest = std::max(longest, own + 1);
    }
  }
  return longest;
}

// When the clock starts again, FFmpeg moves all later packets ahead by as much. If the last packet
// of the old take comes after the first of the new, it moves them twice, which leaves a gap.
bool is_seam(const Span& gap, const RawPackets& raw) {
  return std::ranges::any_of(raw.restarts, [&](double back) {
    return std::abs(gap.length() - back) < std::min(back / 2, kNoticedGapSeconds);
  });
}

void close_clock_jumps(Source& source, const RawPackets& raw, Warnings& warnings) {
  const Spans gaps = gaps_in(anything_in(source), 0);
  double longest_kept = kLongestDropoutSeconds;
  for (const Span& gap : gaps) {
    if (is_seam(gap, raw)) longest_kept = std::min(longest_kept, kBelowSeam * gap.length());
  }
  const Spans jumps = gaps_in(anything_in(source), longest_kept);
  if (jumps.empty()) return;
  source.longest_gap_seconds = longest_dropout(source, jumps, longest_kept);
  scan_packets(source);
  std::optional<double> first;
  double seams = 0;
  double cut = 0;
  for (const Span& jump : jumps) {
    if (jump.length() < source.longest_gap_seconds) continue;
    if (is_seam(jump, raw)) {
      seams += jump.length();
      continue;
    }
    first = first.value_or(jump.begin - seams);
    cut += jump.length();
  }
  if (!first) return;
  warnings.push_back(fmt::format("its clock jumps ahead at {}; {} with nothing in it is cut out",
                                 clock_text(*first), clock_text(cut)));
}

// A file of sound alone often has no clock, and FFmpeg makes one up from the first sample rate. A
// copy in one format has the time of its samples. Nothing if the format never changes.
std::optional<Source> survey_evened_sound(const Source& source, const Headers& headers,
                                          const fs::path& scratch, Warnings& warnings) {
  if (source.picture || !source.subtitles.empty() || !source.sound->passages.empty())
    return std::nullopt;
  // A clock that shows gaps is a real one, except in Ogg, where it counts each take's samples.
  if (headers.format != "ogg" && !gaps_in(source.sound_spans, kNoticedGapSeconds).empty()) {
    return std::nullopt;
  }
  const int changes = changes_of_format(source.file, *source.sound);
  if (changes <= 0) return std::nullopt;
  const fs::path even = scratch / "even.flac";
  Arguments arguments{"-v", "repeat+level+warning", "-max_error_rate", "1"};
  append(arguments, source.input());
  append(arguments, decoded_sound_options(*source.sound));
  append(arguments, {"-f", "flac", output_name(even)});
  const std::string messages = ffmpeg(arguments).messages;
  std::vector<std::string> errors;
  boost::find_all(errors, messages, "Error while decoding");
  Source evened = survey(even, {}, scratch, warnings);
  evened.chapters = source.chapters;
  if (evened.sound) evened.sound->mix = restored_level();
  // The tags between two takes are no sound.
  evened.damaged = source.damaged || std::ssize(errors) > changes;
  return evened;
}

void check_size(const fs::path& file, const Headers& headers, const Framing& framing) {
  const std::uint64_t size = fs::file_size(file);
  if (framing.stated_bytes > size + 1) {
    throw std::runtime_error(fmt::format("it is cut short: it should have {} bytes, and has {}",
                                         framing.stated_bytes, size));
  }
  // Only a file that was closed states its length.
  if (framing.torn && headers.seconds) {
    throw std::runtime_error("it is cut short: it ends within a packet");
  }
}

// Chapters and subtitles may end later than the recording, so a track's own length counts first.
void check_length(const Source& source, const Headers& headers, bool damaged, Warnings& warnings) {
  if (!headers.seconds) return;
  double declared = 0;
  for (const auto& track : {source.picture, source.sound}) {
    if (!track) continue;
    declared = std::max(declared, std::min(track->seconds.value_or(kMaxSeconds), *headers.seconds));
  }
  const double found = end_of(anything_in(source));
  const bool counts_samples = headers.format == "flac" || headers.format == "mp3";
  if (found >= declared - (counts_samples ? kPaddingSeconds : kLengthSlackSeconds)) return;
  const std::string lengths =
      fmt::format("it should last {:.1f} s, and ends at {:.1f} s", declared, found);
  const bool other_tracks =
      headers.pictures.size() > 1 || headers.sounds.size() > 1 || !headers.subtitles.empty();
  if (damaged || !other_tracks) throw std::runtime_error("it is cut short: " + lengths);
  warnings.push_back(lengths + "; a track that is not used may be the longer one");
}

bool is_bare_sound(const Headers& headers) {
  constexpr std::array kFormats{"wav", "w64", "caf", "aiff"};
  return std::ranges::count(kFormats, headers.format) != 0;
}

// What the container's reader says. Decoders also complain of much that does no harm.
bool reports_damage(const std::string& messages, const Headers& headers, const RawPackets& raw) {
  // These are samples alone, whose loss the framing tells. FFmpeg takes a short last packet for
  // one.
  if (is_bare_sound(headers)) return false;
  // The reader of MP4 also calls flaws in its tables errors.
  const char* sign = headers.format.starts_with("mov,") ? "partial file" : "[error]";
  std::vector<std::string> lines;
  boost::split(lines, messages, boost::is_any_of("\n"));
  // In MPEG-TS each take numbers its packets afresh, which looks like a loss.
  const auto seams = headers.format == "mpegts" ? std::ssize(raw.restarts) : 0;
  return seams < std::ranges::count_if(
                     lines,
                     [&](const std::string& line) {
                       if (line.starts_with("[error] file:")) return true;
                       return line.starts_with("[" + headers.format + " @") &&
                              (boost::contains(line, sign) ||
                               boost::contains(line, "Packet corrupt") ||
                               boost::contains(line, "reached eof"));
                     });
}

// FFmpeg stops without a word where a header says that the recording ends.
void warn_of_unread_bytes(const Source& source, const RawPackets& raw, const Framing& framing,
                          Warnings& warnings) {
  const auto size = static_cast<double>(fs::file_size(source.file));
  const double end = std::max(raw.end_byte, static_cast<double>(framing.end));
  const double tags = std::max(kNoticedTailBytes, framing.end == 0 ? kNoticedTailShare * size : 0);
  if (end == 0 || size - end < tags) return;
  warnings.push_back(fmt::format(
      "the last {:.0f}% of the file is not read, and may be more of the recording than its {}",
      std::max(100 * (size - end) / size, 1.0), clock_text(end_of(anything_in(source)))));
}

// In other containers a hole also hits the packets' heads, which tells it from silence.
void warn_of_zeroed_sound(const Source& source, const Headers& headers, Spans zeros,
                          Warnings& warnings) {
  if (!is_bare_sound(headers) && !headers.format.starts_with("mov,")) return;
  if (!source.sound || !boost::contains(source.sound->codec, "pcm_")) return;
  std::erase_if(zeros, [&](const Span& span) {
    return span.begin <= source.sound_spans.front().begin ||
           span.begin >= end_of(source.sound_spans) - kLengthSlackSeconds;
  });
  if (zeros.empty()) return;
  warnings.push_back(
      fmt::format("its sound is all zeros {}: either it was muted there, or this copy has a hole",
                  describe_spans(zeros)));
}

void warn_of_late_tracks(const Source& source, const Headers& headers, const Scan& scan,
                         Warnings& warnings) {
  static const boost::regex late("New (audio|video) stream");
  if ((headers.unheard_track && !source.sound) || boost::regex_search(scan.result.messages, late)) {
    warnings.push_back(
        fmt::format("a track with nothing in the file's first {} MB is left out", kProbeMegabytes));
  }
}

// Whether FFmpeg can begin in its middle, and gives each picture the time that it otherwise would.
bool can_be_entered(const Source& source, const Headers& headers) {
  const bool indexed = headers.format == "matroska,webm" ||
                       (headers.format.starts_with("mov,") && !is_mp4_in_fragments(source.file));
  return indexed && source.picture && source.picture->passages.empty() && !source.damaged;
}

void warn_of_gaps(const Source& source, Warnings& warnings) {
  if (!source.sound) return;
  const Spans everything = anything_in(source);
  const Spans blank = missing_from({{0, end_of(everything)}}, everything, kNoticedGapSeconds);
  if (!blank.empty()) warnings.push_back("nothing was recorded " + describe_spans(blank));
  const Spans mute = missing_from(everything, source.sound_spans, kNoticedGapSeconds);
  if (!mute.empty()) warnings.push_back("it has no sound " + describe_spans(mute));
}

}  // namespace

Arguments Source::input_from(double seconds, std::size_t decoders) const {
  Arguments arguments{"-dts_delta_threshold", fmt::format("{}", longest_gap_seconds)};
  append(arguments, {"-threads", std::to_string(decoders)});
  if (const double seek = seek_for(seconds); seek > 0) {
    append(arguments,
           {"-copyts", "-start_at_zero", "-noaccurate_seek", "-ss", fmt::format("{:.6f}", seek)});
  }
  append(arguments, input_arguments(file));
  return arguments;
}

// In Matroska it goes by the key frames of the first picture track, whichever is wanted. In MP4 it
// goes by the times of decoding, and a key frame that ends a still slide may be decoded at its
// beginning.
double Source::seek_for(double seconds) const {
  constexpr double kRoundingSeconds = 0.002;
  // FFmpeg seeks this much earlier in Matroska, if pictures are stored out of order.
  constexpr double kReorderingSeconds = 3.0 / 23;
  const auto next = std::ranges::upper_bound(entries, seconds, {}, &KeyFrame::shown_at);
  if (next == entries.begin()) return 0;
  const double seek =
      std::min(seconds, std::prev(next)->shown_at + kReorderingSeconds + kRoundingSeconds);
  return next == entries.end() ? seek : std::clamp(next->decoded_at - kRoundingSeconds, 0.0, seek);
}

std::size_t Source::processes() const {
  // As measured, with every rendition.
  constexpr std::uint64_t kProcessBytes = 100 << 20;
  constexpr std::uint64_t kBytesPerPixel = 130;
  const std::uint64_t each =
      kProcessBytes + kBytesPerPixel * picture->shown.width * picture->shown.height;
  return std::clamp<std::size_t>(crew.memory_bytes / each, 1, crew.cores);
}

Spans Source::parts() const {
  constexpr double kMostParts = 16;
  constexpr double kShortestSeconds = 60;
  const double length = std::max(kShortestSeconds, frames / kMostParts / kFramesPerSecond);
  Spans parts{{0, kAnyGapSeconds}};
  for (const auto& [entry, decoded_at] : entries) {
    if (entry < parts.back().begin + length) continue;
    parts.back().end = entry;
    parts.push_back({entry, kAnyGapSeconds});
  }
  return parts;
}

Source survey(const fs::path& file, TrackChoice choice, const fs::path& scratch, Warnings& warnings,
              const Crew& crew) {
  Headers headers = read_headers(file);
  // Their tables come last, and for still slides may be as large as the rest.
  const bool has_tables = headers.format.starts_with("mov,") || headers.format == "avi";
  const RawPackets raw = has_tables ? RawPackets() : read_raw_packets(file);
  const Framing framing =
      read_framing(file, headers.format, raw.places.empty() ? 0 : raw.places.front().byte);
  if (framing.open_ended) headers.seconds.reset();
  if (headers.seconds > kMaxSeconds) throw std::runtime_error("it lasts more than 24 hours");
  if (const auto takes = join_takes(file, headers, raw.places, scratch)) {
    Source whole = survey(takes->file, choice, scratch, warnings, crew);
    if (!headers.subtitles.empty() || !headers.chapters.empty()) {
      warnings.emplace_back("its takes are joined without their subtitle tracks and chapters");
    }
    whole.damaged |= takes->damaged || framing.zeros;
    return whole;
  }
  if (headers.format == "matroska,webm" && holds_second_matroska(file)) {
    throw several_takes("its own header");
  }
  check_size(file, headers, framing);
  Source source{.file = file,
                .picture = choose_picture(headers, choice.picture, warnings),
                .sound = choose_sound(file, headers, choice.sound, warnings),
                .subtitles = headers.subtitles,
                .chapters = headers.chapters,
                .start_seconds = headers.start_seconds,
                .clock_may_jump = headers.clock_may_jump,
                .longest_gap_seconds = kAnyGapSeconds,
                .crew = crew};
  if (source.picture && source.picture->shown.width == 0) {
    warnings.emplace_back("its picture track holds no picture that can be read");
    source.picture.reset();
  }
  if (!source.picture && !source.sound)
    throw std::runtime_error("it has neither picture nor sound");

  if (headers.format.starts_with("mov,")) follow_edit_lists(source, scratch, warnings);
  const Scan scan = scan_packets(source);
  if (scan.overlap > kNoticedGapSeconds ||
      boost::contains(scan.result.messages, "duplicated MOOV")) {
    throw several_takes("its own clock");
  }
  source.damaged =
      reports_damage(scan.result.messages, headers, raw) || framing.torn || framing.zeros;
  check_length(source, headers, source.damaged, warnings);
  if (auto evened = survey_evened_sound(source, headers, scratch, warnings)) return *evened;
  if (headers.clock_may_jump) close_clock_jumps(source, raw, warnings);
  if (source.picture && source.picture_spans.empty()) {
    warnings.emplace_back("its picture track is empty");
    source.picture.reset();
  }
  if (source.sound && source.sound_spans.empty()) {
    warnings.emplace_back("its sound track is empty");
    source.sound.reset();
  }

  const double seconds = end_of(anything_in(source));
  if (seconds > kMaxSeconds) throw std::runtime_error("it lasts more than 24 hours");
  source.frames = static_cast<Frame>(std::lround(seconds * kFramesPerSecond));
  if (source.frames == 0) throw std::runtime_error("it is empty");
  warn_of_gaps(source, warnings);
  warn_of_zeroed_sound(source, headers, scan.zeros, warnings);
  warn_of_late_tracks(source, headers, scan, warnings);
  warn_of_unread_bytes(source, raw, framing, warnings);
  if (can_be_entered(source, headers)) source.entries = scan.keys;
  if (source.picture) survey_pictures(source, warnings);
  return source;
}

}  // namespace convoy::media
