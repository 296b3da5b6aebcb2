#include "adapters/ingest/ladder.h"

#include <fmt/format.h>

#include <atomic>
#include <cmath>

#include "adapters/media/in_parallel.h"

namespace convoy::media {
namespace {

// With the sound, no 10 s of the standard rendition pass a slot, and the next fits 1 Mbit/s.
constexpr int kStandardSide = 1280;
constexpr int kStandardKbitS = 1280;
constexpr int kMiddleSide = 854;
constexpr int kMiddleKbitS = 560;
constexpr int kLowestSide = 480;
constexpr int kLowestKbitS = 200;
constexpr int kSharpKbitS = 2560;
// What common H.264 decoders take (level 5.1).
constexpr int kSharpSide = 4096;
constexpr double kSharpPixels = 4096 * 2160;

// Shrinking moves a pixel of a thin stroke by this much of 255. A camera's pixels seldom move so.
constexpr int kLostDetailLevel = 64;
// About one short line of text.
constexpr double kLostDetailPixels = 100;
constexpr double kDetailSamples = 60;

Size scaled(Size size, double factor) {
  const auto even = [&](int side) {
    return std::max(16, 2 * static_cast<int>(std::lround(side * std::min(factor, 1.0) / 2)));
  };
  return {even(size.width), even(size.height)};
}

Size within(Size size, int longer_side) {
  return scaled(size, static_cast<double>(longer_side) / size.longer_side());
}

// Shrinks key frames from all over that part, enlarges them again, and counts what changed.
bool loses_detail_in(Span part, const Source& source, Size smaller, std::size_t threads) {
  const Size size = source.picture->shown;
  const std::string filters = fmt::format(
      "trim=end={6},select='isnan(prev_selected_t)+gte(abs(t-prev_selected_t),{0})',"
      "scale={1}:{2},format=gray,setsar=1,split[whole][copy];"
      "[copy]scale={3}:{4},scale={1}:{2},setsar=1[blurred];"
      "[whole][blurred]blend=difference,lut=y='gt(val,{5})*255',signalstats,"
      "metadata=print:key=lavfi.signalstats.YAVG:file=-",
      source.frames / kDetailSamples / kFramesPerSecond, size.width, size.height, smaller.width,
      smaller.height, kLostDetailLevel, part.end);
  Arguments arguments{"-skip_frame", "nokey", "-max_error_rate", "1"};
  append(arguments, source.input_from(part.begin, threads));
  append(arguments, {"-map", fmt::format("0:{}", source.picture->stream), "-vf", filters});
  append(arguments, {"-f", "null", "-"});
  double most = 0;
  ffmpeg(arguments, [&](std::string_view line) {
    most = std::max(most, number_after(line, "YAVG=").value_or(0));
  });
  return most / 255 * size.width * size.height >= kLostDetailPixels;
}

bool loses_detail(const Source& source, Size smaller) {
  const Spans parts = source.parts();
  const std::size_t threads = parts.size() == 1 ? source.threads : 1;
  std::atomic<bool> loses = false;
  const auto look = [&](std::size_t part) {
    if (!loses && loses_detail_in(parts[part], source, smaller, threads)) loses = true;
  };
  in_parallel(parts.size(), look, source.processes());
  return loses;
}

}  // namespace

std::vector<Rung> choose_ladder(const Source& source, Warnings& warnings) {
  const Size size = source.picture->shown;
  std::vector<Rung> ladder{{within(size, kStandardSide), kStandardKbitS},
                           {within(size, kMiddleSide), kMiddleKbitS},
                           {within(size, kLowestSide), kLowestKbitS}};
  if (size.longer_side() <= kStandardSide || !loses_detail(source, ladder.front().size)) {
    return ladder;
  }
  const double factor = std::min(static_cast<double>(kSharpSide) / size.longer_side(),
                                 std::sqrt(kSharpPixels / size.width / size.height));
  const Size sharp = scaled(size, factor);
  if (factor < 1) {
    warnings.push_back(fmt::format("it is shrunk from {}x{} to {}x{}, which may blur small text",
                                   size.width, size.height, sharp.width, sharp.height));
  }
  ladder.push_back({sharp, kSharpKbitS});
  return ladder;
}

}  // namespace convoy::media
