#include "adapters/ingest/canvas.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace convoy::media {
namespace {

// Time to read a slide. In a short recording, a tenth of its length.
constexpr double kMomentSeconds = 10;

struct Shown {
  Size size;
  double seconds = 0;
};

// In the order of their first appearance. A size changes at a key frame.
std::vector<Shown> sizes_in(const Source& source, double end) {
  Arguments arguments{"-skip_frame", "nokey", "-max_error_rate", "1"};
  append(arguments, source.input());
  // The box round all that is not black, in a picture made white, is the picture's size.
  append(arguments,
         {"-map", fmt::format("0:{}", source.picture->stream), "-vf",
          "scale='round(iw*if(between(sar,0.1,10),sar,1))':ih:flags=neighbor,format=gray,"
          "lut=y=255,bbox,metadata=print:file=-"});
  append(arguments, {"-autoscale", "0", "-f", "null", "-"});
  std::vector<Shown> sizes;
  std::size_t current = 0;
  double now = 0;
  int width = 0;
  const auto advance = [&](double to) {
    if (!sizes.empty()) sizes[current].seconds += std::max(to - now, 0.0);
    now = to;
  };
  ffmpeg(arguments, [&](std::string_view line) {
    if (const auto time = number_after(line, "pts_time:")) advance(*time);
    if (const auto pixels = number_after(line, "bbox.w=")) width = static_cast<int>(*pixels);
    if (const auto pixels = number_after(line, "bbox.h=")) {
      const Size size{width, static_cast<int>(*pixels)};
      current = std::ranges::find(sizes, size, &Shown::size) - sizes.begin();
      if (current == sizes.size()) sizes.push_back({size});
    }
  });
  advance(end);
  return sizes;
}

}  // namespace

Size choose_canvas(const Source& source) {
  const double seconds = static_cast<double>(source.frames) / kFramesPerSecond;
  std::vector<Shown> sizes = sizes_in(source, seconds);
  if (sizes.size() < 2) return source.picture->shown;
  const double moment = std::min(
      {kMomentSeconds, seconds / 10, std::ranges::max(sizes, {}, &Shown::seconds).seconds});
  std::erase_if(sizes, [&](const Shown& shown) { return shown.seconds < moment; });
  // The same pixels on their side: the longer, in whole seconds, or else the first.
  return std::ranges::max(sizes, {},
                          [](const Shown& shown) {
                            return std::pair(shown.size.width * shown.size.height,
                                             std::lround(shown.seconds));
                          })
      .size;
}

}  // namespace convoy::media
