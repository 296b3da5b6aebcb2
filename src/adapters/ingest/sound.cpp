#include "adapters/ingest/sound.h"

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <utility>

#include "adapters/ingest/timeline.h"
#include "base/core/file.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

// The encoder delays the sound by this much. Cutting as much off its start keeps packet N on
// exactly the 40 ms of picture N.
constexpr int kOpusDelaySamples = 312;
// Where the channels' difference is this much louder than their sum, one was wired backwards.
constexpr double kOpposedDecibels = 6;
// A channel this far below the other holds only hum, hiss or crosstalk. So does a second that is
// this far below the voice.
constexpr double kDeadDecibels = 18;
// A shorter time on one side is meant so. In a short recording, a quarter of its length.
constexpr double kDeadSeconds = 10;
// Of the time that encode_sound() takes.
constexpr double kListeningShare = 0.25;

// Gaps and a late start become silence, so the sound never slides against the picture.
constexpr const char* kInStep = "aresample=48000:async=1:min_hard_comp=0.04:first_pts=0";

enum Signal : std::uint8_t { kLeft, kRight, kSum, kDifference };
using Second = std::array<Loudness, 4>;

Arguments input(const fs::path& decoded) {
  Arguments arguments{"-copyts"};
  append(arguments, input_arguments(decoded));
  return arguments;
}

std::vector<Second> listen(const fs::path& decoded, double length, const Progress& progress) {
  Arguments arguments = input(decoded);
  // An open input may sit at a constant level, which nobody hears.
  const std::string filters = fmt::format(
      "{},{},aresample=16000,highpass=f=60,pan=4c|c0=c0|c1=c1|c2=0.5*c0+0.5*c1|c3=0.5*c0-0.5*c1,"
      "asetnsamples=16000,astats=metadata=1:reset=1:measure_overall=none:"
      "measure_perchannel=RMS_level+Peak_level,ametadata=print:file=-",
      restored_level(), kInStep);
  append(arguments, {"-af", filters, "-f", "null", "-"});
  std::vector<Second> seconds;
  ffmpeg(arguments, [&](std::string_view line) {
    if (line.starts_with("frame:")) {
      seconds.emplace_back();
      progress(std::min(static_cast<double>(seconds.size()) / length, 1.0));
    }
    const auto channel = number_after(line, "lavfi.astats.");
    if (!channel || seconds.empty()) return;
    Loudness& level = seconds.back().at(static_cast<std::size_t>(*channel) - 1);
    level.mean = std::max(level.mean, number_after(line, "RMS_level=").value_or(level.mean));
    level.peak = std::max(level.peak, number_after(line, "Peak_level=").value_or(level.peak));
  });
  return seconds;
}

Loudness overall(const std::vector<Second>& seconds, Signal signal) {
  Loudness loudness;
  double power = 0;
  for (const Second& second : seconds) {
    power += std::pow(10, second[signal].mean / 10) / static_cast<double>(seconds.size());
    loudness.peak = std::max(loudness.peak, second[signal].peak);
  }
  loudness.mean = std::max(loudness.mean, 10 * std::log10(power));
  return loudness;
}

double louder_side(const Second& second) {
  return std::max(second[kLeft].mean, second[kRight].mean);
}

// Where the voice is on one channel alone, with the pauses round it.
Spans one_sided(const std::vector<Second>& seconds) {
  if (seconds.empty()) return {};
  std::vector<double> levels(seconds.size());
  std::ranges::transform(seconds, levels.begin(), louder_side);
  std::ranges::sort(levels);
  const double pause = levels[levels.size() * 9 / 10] - kDeadDecibels;
  const double shortest = std::min(kDeadSeconds, static_cast<double>(seconds.size()) / 4);
  Spans spans;
  Span run;
  bool lopsided = false;
  const auto end_run = [&] {
    if (std::exchange(lopsided, false) && run.length() >= shortest) spans.push_back(run);
    run = {run.end + 1, run.end + 1};
  };
  for (const Second& second : seconds) {
    const bool apart = std::abs(second[kLeft].mean - second[kRight].mean) > kDeadDecibels;
    const bool quiet = louder_side(second) <= std::max(pause, Loudness::kNothing + kDeadDecibels);
    if (!apart && !quiet) {
      end_run();
      continue;
    }
    lopsided |= !quiet;
    ++run.end;
  }
  end_run();
  return spans;
}

// A filter that brings sound above full scale down, as a whole. A bang, in one second or a tenth
// of them, is left to the limiter, or it would make the voice faint.
std::string within_full_scale(const std::vector<Second>& seconds, Warnings& warnings) {
  std::vector<double> peaks{0};
  for (const Second& second : seconds) {
    peaks.push_back(std::max({second[kLeft].peak, second[kRight].peak, 0.0}));
  }
  std::ranges::sort(peaks);
  if (peaks.back() > kHeadroomDecibels - 1) {
    warnings.push_back(fmt::format("its sound goes {} dB above full scale, and is clipped there",
                                   kHeadroomDecibels));
  }
  return fmt::format("volume={:.2f}dB", -peaks[seconds.size() * 9 / 10]);
}

// Filters that end in a comma.
std::string repairs(const std::vector<Second>& seconds, Warnings& warnings) {
  const Loudness sum = overall(seconds, kSum);
  const Loudness difference = overall(seconds, kDifference);
  if (sum.faint() && difference.faint()) {
    warnings.push_back(fmt::format("its sound is {} throughout",
                                   sum.silent() && difference.silent() ? "silent" : "very quiet"));
  }
  std::string filters =
      difference.mean > sum.mean + kOpposedDecibels ? "pan=stereo|c0=c0|c1=-1*c1," : "";
  const Spans dead = one_sided(seconds);
  if (dead.empty()) return filters;
  if (total_length(dead) < static_cast<double>(seconds.size())) {
    warnings.push_back(fmt::format("its sound is on one channel alone {}, and is put on both there",
                                   describe_spans(dead)));
  }
  return filters + fmt::format("stereotools=mode=lr>l+r:level_out=2:enable='{}',", during(dead));
}

}  // namespace

void retime_sound(const fs::path& decoded, const Passages& passages) {
  if (passages.empty()) return;
  const fs::path script = decoded.parent_path() / "retiming.filters";
  const fs::path retimed = decoded.parent_path() / "retimed.mka";
  write_file(script, fmt::format("{},{}", kInStep, sound_retiming(passages)));
  Arguments arguments = input(decoded);
  append(arguments, {"-filter_complex_script", output_name(script), "-sample_fmt", "s32"});
  append(arguments, {"-c:a", "flac", "-compression_level", "0", "-f", "matroska"});
  arguments.push_back(output_name(retimed));
  ffmpeg(arguments);
  fs::rename(retimed, decoded);
}

void encode_sound(const fs::path& decoded, Frame frames, const fs::path& output,
                  const Progress& progress, Warnings& warnings) {
  const std::vector<Second> seconds =
      listen(decoded, static_cast<double>(frames) / kFramesPerSecond,
             part_of(progress, 0, kListeningShare));
  const std::string filters = fmt::format(
      "{},{},{},{}apad,alimiter=level=0:latency=1,asetpts=N/SR/TB,"
      "atrim=start_sample={}:end_sample={},asetpts=N/SR/TB",
      restored_level(), kInStep, within_full_scale(seconds, warnings), repairs(seconds, warnings),
      kOpusDelaySamples, frames * kSamplesPerFrame);
  // They may be longer than an argument can be.
  const fs::path script = output.parent_path() / "sound.filters";
  write_file(script, filters);
  Arguments arguments = input(decoded);
  append(arguments, {"-filter_script:a", output_name(script)});
  append(arguments, {"-c:a", "libopus", "-b:a", "64k", "-frame_duration", "40"});
  append(arguments, {"-f", "mp4", output_name(output)});
  ffmpeg(arguments, frames, part_of(progress, kListeningShare, 1));
}

}  // namespace convoy::media
