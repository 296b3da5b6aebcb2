#include "adapters/ingest/picture_pass.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>

#include "adapters/ingest/fitting.h"
#include "adapters/media/lecture.h"
#include "base/core/file.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

constexpr double kNoticedLateSeconds = 0.5;
// x264 begins with the decoder's buffer 90% full, and when it is short of bits keeps it half full.
constexpr double kFreshBufferShare = 0.4;

// FFmpeg works for the output that is furthest behind, and meanwhile holds in memory all that the
// others are given. One that waits for a picture would so have every repeat of a still slide made
// at once. So only the rungs may ever be behind: the others get their first picture no later, and
// their clocks are this far ahead until they are written.
constexpr int kAheadSeconds = 1'000'000;

std::string set_ahead() {
  return fmt::format("settb=AVTB,setpts=PTS+{}", kAheadSeconds * 1'000'000LL);
}

Arguments side_output(const char* label, const std::string& time_base) {
  return {"-map",           label,     "-fps_mode",         "passthrough",
          "-enc_time_base", time_base, "-output_ts_offset", std::to_string(-kAheadSeconds),
          "-threads",       "1"};
}

// The deinterlacer cannot follow a change of format, so pictures are first brought to one.
std::string deinterlacing(const Track& track) {
  if (!track.interlaced) return "";
  if (!track.changes_format) return "yadif,";
  Size size{track.shown.width + track.shown.width % 2, track.shown.height + track.shown.height % 2};
  if (track.look.orientation.sideways) std::swap(size.width, size.height);
  return between_bars(size, ":interl=1,format=yuv422p10le") + ",setsar=1,yadif,";
}

double seconds_of(Frame frame) { return static_cast<double>(frame) / kFramesPerSecond; }

// From the canvas to [rung0], [rung1]... The lower ones are made of the standard one, which has
// fewer pixels to read.
std::string scaling(const std::vector<Rung>& ladder) {
  std::vector<std::string> of_canvas{"[standard]"};
  std::vector<std::string> of_standard{"[rung0]"};
  const auto scale = [&](std::size_t rung) {
    return fmt::format("scale={}:{}:flags=bicubic,setsar=1", ladder[rung].size.width,
                       ladder[rung].size.height);
  };
  std::string others;
  for (std::size_t rung = 1; rung < ladder.size(); ++rung) {
    const bool lower = ladder[rung].size.width <= ladder.front().size.width;
    (lower ? of_standard : of_canvas).push_back(fmt::format("[copy{}]", rung));
    others += fmt::format(";[copy{0}]{1}[rung{0}]", rung, scale(rung));
  }
  return fmt::format(",split={}{};[standard]{},split={}{}{}", of_canvas.size(),
                     fmt::join(of_canvas, ""), scale(0), of_standard.size(),
                     fmt::join(of_standard, ""), others);
}

}  // namespace

PictureFiles::PictureFiles(const fs::path& folder, std::size_t rungs)
    : times(folder / "picture.times"),
      captioned(folder / "closed-captions.mkv"),
      seams(folder / "picture.seams") {
  for (std::size_t rung = 0; rung < rungs; ++rung) {
    pictures.push_back(folder / fmt::format("picture{}.h264", rung));
  }
}

PicturePass::PicturePass(const Source& source, const std::vector<Rung>& ladder, Frame key_interval)
    : source_(source),
      ladder_(ladder),
      key_interval_(key_interval),
      canvas_(std::ranges::max(ladder, {}, [](const Rung& rung) { return rung.size.width; }).size) {
  Fitting fitting = fit_pictures(source, canvas_);
  fitting_ = std::move(fitting.filters);
  matrix_ = std::move(fitting.matrix);
}

// Its outputs are [seen], every decoded picture, [captioned], the first and those with closed
// captions, [rung0], [rung1]... and for a part of the recording [seams].
std::string PicturePass::graph(Piece piece) const {
  const Track& track = *source_.picture;
  std::string own_pictures;
  if (piece.first != 0) own_pictures += fmt::format("trim=start={},", seconds_of(piece.first));
  if (piece.end != source_.frames)
    own_pictures += fmt::format("trim=end={},", seconds_of(piece.end));
  std::string graph = fmt::format(
      "[0:{0}]split[all][count];[count]{1}crop=2:2:0:0:exact=1,split[timed][marked];"
      "[timed]{2}[seen];[marked]sidedata=delete:A53_CC:enable='not({3})',"
      "sidedata=select:A53_CC:enable=n,{4}scale=16:16,format=yuv420p,{2}[captioned];",
      track.stream, own_pictures, set_ahead(), during_passages(track.passages),
      picture_retiming(track.passages));
  // At the input's end FFmpeg makes all of the last picture's repeats at once. In `fifo` they wait
  // while they still share its pixels.
  graph += fmt::format("[all]{}{}fps={}:eof_action=pass,tpad=stop=-1:stop_mode=clone,fifo,",
                       deinterlacing(track), picture_retiming(track.passages), kFramesPerSecond);
  if (piece != whole()) {
    graph += fmt::format(
        "trim=start_pts={0}:end_pts={1}+1,split[inner][edges];"
        "[edges]select='eq(n,0)+eq(pts,{1})',"
        "scale={2}:{3}:flags=neighbor+bitexact+accurate_rnd,format=yuv420p,{4}[seams];[inner]",
        piece.first, piece.end, canvas_.width, canvas_.height, set_ahead());
  }
  graph += fmt::format("trim=end_pts={},{}", piece.end, fitting_);
  // FFmpeg would fill the time before a late picture with that picture, out of step with the sound.
  if (piece.first == 0 && source_.first_key_seconds >= kNoticedLateSeconds) {
    graph += fmt::format("[late];color=black:s={}x{}:r={}[black];[black][late]overlay",
                         canvas_.width, canvas_.height, kFramesPerSecond);
  }
  graph += fmt::format(",trim=end_pts={},", piece.end);
  const Spans blanks =
      missing_from({{0, track.edits_end}}, shown_spans(track.passages, {{0, kAnyGapSeconds}}), 0);
  if (!blanks.empty()) {
    graph += fmt::format("drawbox=c=black:t=fill:enable='{}',", during_frames(blanks));
  }
  if (piece.first != 0) graph += fmt::format("setpts=PTS-{},", piece.first);
  return graph + kPrintTimes + scaling(ladder_);
}

// Constant quality under a ceiling, so slides take little.
Arguments PicturePass::encoder(Piece piece, const Rung& rung) const {
  // Each piece begins with a fresh buffer, whatever the one before has left. A lower rate makes up
  // for that, so that the busiest seconds take no more with a seam in them.
  const double share = piece == whole() ? 1 : 1 - kFreshBufferShare / kPeakSeconds;
  const std::string x264 = fmt::format(
      "keyint={0}:min-keyint={0}:scenecut=0:bframes=0:repeat-headers=1:crf=24:vbv-maxrate={1}:"
      "vbv-bufsize={2}:colorprim=bt709:transfer=bt709:colormatrix={3}",
      key_interval_, static_cast<int>(share * rung.ceiling_kbit_s), rung.ceiling_kbit_s, matrix_);
  return {"-c:v", "libx264", "-preset", "veryfast", "-x264-params", x264, "-a53cc", "0"};
}

Arguments PicturePass::arguments(Piece piece, const fs::path& folder, std::size_t threads) const {
  const PictureFiles files(folder, rungs());
  Arguments arguments{"-max_error_rate", "1", "-autorotate", "0"};
  // Starting the filters afresh at a new size would drop the picture that they hold, which in a
  // screen capture may stand for minutes. The deinterlacer needs it for a change that is
  // unforeseen.
  if (!source_.picture->interlaced || source_.picture->changes_format)
    append(arguments, {"-reinit_filter:v", "0"});
  append(arguments, source_.input_from(seconds_of(piece.first) - kRunUpSeconds, threads));
  // They may be longer than an argument can be.
  const fs::path script = folder / "picture.filters";
  write_file(script, graph(piece));
  append(arguments, {"-filter_complex_script", output_name(script)});
  append(arguments, {"-filter_complex_threads", std::to_string(threads)});
  for (std::size_t rung = 0; rung < rungs(); ++rung) {
    append(arguments, {"-map", fmt::format("[rung{}]", rung), "-fps_mode", "cfr", "-r",
                       std::to_string(kFramesPerSecond)});
    append(arguments, encoder(piece, ladder_[rung]));
    append(arguments, {"-threads", std::to_string(threads)});
    append(arguments, {"-f", "h264", output_name(files.pictures[rung])});
  }
  append(arguments, side_output("[seen]", "1/1000"));
  append(arguments, {"-c:v", "wrapped_avframe", "-f", "framecrc", output_name(files.times)});
  append(arguments, side_output("[captioned]", "1/1000"));
  append(arguments, {"-c:v", "libx264", "-preset", "ultrafast"});
  append(arguments, {"-f", "matroska", output_name(files.captioned)});
  if (piece != whole()) {
    append(arguments, side_output("[seams]", fmt::format("1/{}", kFramesPerSecond)));
    append(arguments, {"-f", "framemd5", output_name(files.seams)});
  }
  // As an output, sound with a gap would be behind.
  if (source_.sound && source_.clock_may_jump)
    append(arguments, {"-filter_complex", fmt::format("[0:{}]anullsink", source_.sound->stream)});
  return arguments;
}

std::string PicturePass::recipe(Piece piece) const {
  std::string recipe = graph(piece);
  for (const Rung& rung : ladder_)
    recipe += fmt::format(" {}", fmt::join(encoder(piece, rung), " "));
  return recipe;
}

bool PicturePass::met_damage(const ProgramResult& result) const {
  const int stream = source_.picture->stream;
  return boost::contains(result.messages, fmt::format("frame in stream {}\n", stream)) ||
         boost::contains(result.messages, fmt::format("decoding stream #0:{}:", stream));
}

}  // namespace convoy::media
