#include "adapters/ingest/ffmpeg.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/regex.hpp>
#include <charconv>

#include "base/core/file.h"

namespace convoy::media {

namespace fs = std::filesystem;

Progress part_of(const Progress& whole, double from, double to) {
  return [=](double done) {
    if (whole) whole(from + done * (to - from));
  };
}

void append(Arguments& arguments, const Arguments& more) {
  arguments.insert(arguments.end(), more.begin(), more.end());
}

bool is_mp4_in_fragments(const fs::path& file) {
  constexpr std::uintmax_t kHeadBytes = 64 << 10;
  const std::string head = File(file, O_RDONLY).read(0, std::min(kHeadBytes, fs::file_size(file)));
  return head.find("ftyp") == 4 && head.find("mvex") != std::string::npos;
}

Arguments input_arguments(const fs::path& file, const char* formats) {
  Arguments arguments{"-protocol_whitelist", "file", "-format_whitelist", formats};
  // By default it looks for some seconds, and misses a microphone that was switched on later.
  append(arguments,
         {"-probesize", fmt::format("{}M", kProbeMegabytes), "-analyzeduration", "100G"});
  // FFmpeg would read every fragment's header first, and refuse the file if the last is torn.
  if (is_mp4_in_fragments(file)) append(arguments, {"-fflags", "+ignidx"});
  append(arguments, {"-i", output_name(file)});
  return arguments;
}

std::string output_name(const fs::path& file) { return "file:" + fs::absolute(file).string(); }

ProgramResult ffprobe(const fs::path& file, Arguments arguments, const OnLine& on_line) {
  append(arguments, input_arguments(file));
  arguments.insert(arguments.begin(), {"-v", "level+warning"});
  ProgramResult result = run_program("ffprobe", arguments, on_line);
  if (!result.succeeded) {
    throw std::runtime_error(
        fmt::format("it is not a whole video or sound file (FFmpeg: {})", complaint(result)));
  }
  return result;
}

ProgramResult ffmpeg(Arguments arguments, const OnLine& on_line) {
  arguments.insert(arguments.begin(), {"-v", "level+warning", "-nostats", "-hide_banner", "-y"});
  ProgramResult result = run_program("ffmpeg", arguments, on_line);
  // FFmpeg 5.1 exits with 0 if only an output's last write fails.
  static const boost::regex unwritten(
      R"(^\[error\] (?:Error writing trailer|Error closing file|av_interleaved_write_frame))"
      R"([^\n]*: ([^:\n]*)$)");
  if (boost::smatch found; boost::regex_search(result.messages, found, unwritten)) {
    throw std::runtime_error(fmt::format("FFmpeg cannot write its output: {}", found[1].str()));
  }
  if (!result.succeeded) {
    throw std::runtime_error(
        fmt::format("it could not be converted (FFmpeg: {})", complaint(result)));
  }
  return result;
}

ProgramResult ffmpeg(Arguments arguments, Frame frames, const Progress& progress) {
  arguments.insert(arguments.begin(), {"-progress", "pipe:1"});
  // FFmpeg's own report gives the time of the output that is furthest, and waits until every output
  // has begun, which that for closed captions may never do. It serves only for sound alone.
  bool pictures = false;
  return ffmpeg(std::move(arguments), [&](std::string_view line) {
    std::optional<double> made = number_after(line, " pts:");
    pictures |= made || line.starts_with("frame=");
    if (!pictures && line.starts_with("out_time_us=")) {
      made = number_after(line, "=").value_or(0) / 1e6 * kFramesPerSecond;
    }
    if (progress && made) progress(std::clamp(*made / frames, 0.0, 1.0));
  });
}

std::string complaint(const ProgramResult& result) {
  for (const std::string_view level : {"[error] ", "[fatal] "}) {
    const std::size_t start = result.messages.find(level);
    if (start == std::string::npos) continue;
    std::string text = result.messages.substr(start + level.size());
    text.resize(std::min(text.size(), text.find('\n')));
    if (text.starts_with("Format not on whitelist")) return "not a format for recordings";
    if (text.starts_with("file:")) text.erase(0, text.rfind(": ") + 2);
    std::ranges::replace_if(text, boost::is_cntrl(), ' ');
    return text;
  }
  return result.succeeded ? "" : "it stopped without a reason";
}

std::optional<double> number_after(std::string_view text, std::string_view label) {
  const std::size_t start = text.find(label);
  if (start == std::string_view::npos) return std::nullopt;
  text.remove_prefix(start + label.size());
  double value = 0;
  if (std::from_chars(text.begin(), text.end(), value).ec != std::errc()) return std::nullopt;
  return value;
}

}  // namespace convoy::media
