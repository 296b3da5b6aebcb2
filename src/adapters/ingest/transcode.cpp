#include "adapters/ingest/transcode.h"

#include <fmt/format.h>

#include "adapters/ingest/pieces.h"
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

Timeline timeline_in(const fs::path& listing) {
  Timeline timeline;
  read_lines(listing, [&](std::string_view line) { timeline.read_line(line); });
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

// A container may stretch a packet of sound over the pause that follows it.
Spans with_pauses(const Spans& decoded, const Spans& long_packets) {
  constexpr double kRoundingSeconds = 0.005;
  Spans all = decoded;
  for (const Span& packet : long_packets) {
    const Span beginning{packet.begin, packet.begin + 2 * kRoundingSeconds};
    if (missing_from({beginning}, decoded, kRoundingSeconds).empty()) all.push_back(packet);
  }
  return joined(std::move(all));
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

// Returns whether it has warned of a loss.
bool check_pictures(const Source& source, const fs::path& times, Warnings& warnings) {
  const Timeline decoded = timeline_in(times);
  report_hidden_pictures(decoded, source.picture->passages, warnings);
  return report_loss("picture", source.picture->passages, source.picture_beginnings,
                     held_like(decoded.spans(0), source.picture_beginnings), warnings,
                     source.pictures_read.empty() ? 0 : source.pictures_read.back().end);
}

// The sound is never cut, so it has no seams.
class SoundPasses {
 public:
  SoundPasses(const Source& source, const fs::path& folder)
      : source_(source),
        decoded_(folder / "sound.mka"),
        times_(folder / "sound.times"),
        encoded_(source.sound ? folder / "sound.mp4" : fs::path()) {}

  // The first pass. Every packet keeps its time. FFmpeg starts its filters afresh when the sound
  // changes format, so those that count samples must wait for a second pass.
  void decode(const Progress& progress) const {
    if (!source_.sound) return;
    Arguments arguments{"-max_error_rate", "1"};
    append(arguments, source_.input());
    append(arguments, decoded_sound_options(*source_.sound));
    append(arguments, {"-f", "matroska", output_name(decoded_)});
    append(arguments, sound_options(*source_.sound));
    append(arguments, {"-ac", "1", "-c:a", "pcm_u8", "-f", "framecrc", output_name(times_)});
    if (source_.picture && source_.clock_may_jump) {
      append(arguments, {"-map", fmt::format("0:{}", source_.picture->stream)});
      append(arguments, {"-c", "copy", "-copyinkf", "-f", "null", "-"});
    }
    ffmpeg(arguments, source_.frames, progress);
  }

  void encode(const Progress& progress) {
    if (!source_.sound) return;
    const Passages& passages = source_.sound->passages;
    const Timeline decoded = timeline_in(times_);
    lost_some_ = report_loss("sound", passages, source_.sound_read,
                             with_pauses(decoded.spans(0), source_.long_sound_packets), warnings_);
    warn_of_crowded_sound(decoded, warnings_);
    retime_sound(decoded_, passages);
    encode_sound(decoded_, source_.frames, encoded_, progress, warnings_);
    fs::remove(decoded_);
  }

  const fs::path& encoded() const { return encoded_; }
  bool lost_some() const { return lost_some_; }
  const Warnings& warnings() const { return warnings_; }

 private:
  const Source& source_;
  fs::path decoded_;
  fs::path times_;
  fs::path encoded_;
  bool lost_some_ = false;
  Warnings warnings_;
};

// Pieces take a little more work, for nothing on one core and with nowhere to keep them.
bool gains_by_pieces(const Source& source, Frame key_interval) {
  return (source.crew.cores > 1 || source.crew.store != nullptr) &&
         cut_into_pieces(source, key_interval).size() > 1;
}

}  // namespace

Transcoded transcode(const Source& source, const std::vector<Rung>& ladder, Frame key_interval,
                     const fs::path& folder, const Progress& progress, Warnings& warnings) {
  SoundPasses sound(source, folder);
  const PictureFiles files(folder, ladder.size());
  const double share = first_pass_share(source, ladder);
  bool damaged = source.damaged;
  bool explained = false;
  if (!source.picture) {
    sound.decode(part_of(progress, 0, share));
    sound.encode(part_of(progress, share, 1));
  } else {
    const PicturePass pass(source, ladder, key_interval);
    const fs::path captioned = folder / kClosedCaptionsFolder;
    fs::create_directory(captioned);
    const bool cut = gains_by_pieces(source, key_interval);
    const auto all_the_sound = [&] {
      sound.decode({});
      sound.encode(part_of({}, 0, 1));
    };
    if (!cut || !make_in_pieces(pass, folder, captioned, all_the_sound, progress)) {
      const Arguments arguments = pass.arguments(pass.whole(), folder, source.threads);
      damaged |=
          pass.met_damage(ffmpeg(arguments, source.frames, part_of(progress, 0, cut ? 1 : share)));
      fs::remove_all(captioned);
      fs::create_directory(captioned);
      fs::rename(files.captioned, captioned / "whole.mkv");
    }
    explained = check_pictures(source, files.times, warnings);
    if (!cut) {
      sound.decode({});
      sound.encode(part_of(progress, share, 1));
    }
  }
  const bool flawed_picture = damaged || explained;
  warnings.insert(warnings.end(), sound.warnings().begin(), sound.warnings().end());
  if (damaged && !explained && !sound.lost_some()) {
    warnings.push_back(fmt::format(
        "it is damaged or breaks off, and all that could be read is kept: {}; check it by watching",
        clock_text(static_cast<double>(source.frames) / kFramesPerSecond)));
  }
  return {files.pictures, sound.encoded(), flawed_picture};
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
