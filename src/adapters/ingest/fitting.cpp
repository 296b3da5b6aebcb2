#include "adapters/ingest/fitting.h"

#include <fmt/format.h>

#include <algorithm>

namespace convoy::media {
namespace {

constexpr int kTallestStandardDefinition = 576;
// Every picture goes through each chain, as FFmpeg joins chains that skip some only by holding
// the others' pictures in memory.
constexpr std::size_t kMostChains = 8;

bool is_hdr(const Colours& colours) {
  return colours.transfer == "arib-std-b67" || colours.transfer == "smpte2084";
}

bool is_wide(const Colours& colours) {
  return colours.primaries == "smpte431" || colours.primaries == "smpte432" ||
         colours.primaries == "bt2020";
}

// Players assume this of an unmarked picture. FFmpeg would take every size for BT.601.
std::string matrix_of(const Colours& colours, Size shown) {
  if (colours.matrix == "bt470bg") return "smpte170m";
  if (colours.matrix != "unknown") return colours.matrix;
  return shown.height > kTallestStandardDefinition ? "bt709" : "smpte170m";
}

struct Conversion {
  std::string scaling;  // Options of the scale filter.
  std::string filters;
};

Conversion conversion_of(const Colours& colours, Size shown, const std::string& result) {
  if (is_hdr(colours)) {
    // Both curves are defined for BT.2020, and some recorders name only the curve. The file's
    // first picture, by which FFmpeg would choose the depth, may have only 8 bits.
    return {
        colours.matrix == "gbr" ? ",format=gbrp10le" : ",format=yuv420p10le",
        fmt::format(",setparams=color_trc={}:color_primaries={}:colorspace={},"
                    "zscale=t=linear:npl=100,format=gbrpf32le,zscale=p=bt709,tonemap=mobius,"
                    "zscale=t=bt709:m=bt709:r=tv",
                    colours.transfer, colours.primaries == "unknown" ? "bt2020" : colours.primaries,
                    colours.matrix == "unknown" ? "bt2020nc" : colours.matrix)};
  }
  const std::string matrix = matrix_of(colours, shown);
  const bool named = matrix == "bt709" || (matrix == "smpte170m" && !is_wide(colours));
  Conversion conversion{fmt::format(":in_color_matrix={}:out_color_matrix={}:out_range=tv",
                                    named ? matrix : "auto", result)};
  if (is_wide(colours)) {
    conversion.filters =
        fmt::format(",format=yuv420p,zscale=pin={}:tin=709:min=709:rin=tv:p=709:t=709:m=709:r=tv",
                    colours.primaries);
  }
  return conversion;
}

// Only scale and pad follow a change of size, so the picture is turned after them.
std::string chain_for(const Look& look, Size shown, Size canvas, const std::string& matrix) {
  if (look.orientation.sideways) std::swap(canvas.width, canvas.height);
  const Conversion conversion = conversion_of(look.colours, shown, matrix);
  return fmt::format("{}{},setsar=1,format=yuv420p{}", between_bars(canvas, conversion.scaling),
                     conversion.filters, look.orientation.filters);
}

struct Chain {
  std::string filters;
  Spans shown;
};

}  // namespace

std::string between_bars(Size canvas, const std::string& scaling) {
  return fmt::format(
      "scale=w='max(2,2*round(min({0},{1}*dar+1)/2-0.01))':"
      "h='max(2,2*round(min({1},{0}/dar+1)/2-0.01))':eval=frame:flags=bicubic{2},"
      "pad={0}:{1}:-1:-1:eval=frame",
      canvas.width, canvas.height, scaling);
}

Fitting fit_pictures(const Source& source, Size canvas) {
  const Size shown = source.picture->shown;
  // Both usual matrices are kept, as converting one to the other takes longer than the encoding.
  const bool all_601 = std::ranges::all_of(source.looks, [&](const auto& each) {
    const Colours& colours = each.first.colours;
    return !is_hdr(colours) && !is_wide(colours) && matrix_of(colours, shown) == "smpte170m";
  });
  Fitting fitting{.matrix = all_601 ? "smpte170m" : "bt709"};
  std::vector<Chain> chains;
  for (const auto& [look, span] : source.looks) {
    const std::string filters = chain_for(look, shown, canvas, fitting.matrix);
    auto chain = std::ranges::find(chains, filters, &Chain::filters);
    if (chain == chains.end()) chain = chains.insert(chain, {filters});
    chain->shown.push_back(span);
  }
  std::ranges::stable_sort(chains, std::ranges::greater(),
                           [](const Chain& chain) { return total_length(chain.shown); });
  if (chains.size() > kMostChains) {
    throw std::runtime_error(
        fmt::format("its colours and its orientation change in more than {} ways; export it anew",
                    kMostChains));
  }
  if (chains.size() > 1) {
    fitting.filters = fmt::format("split={}", chains.size());
    for (std::size_t at = 0; at < chains.size(); ++at)
      fitting.filters += fmt::format("[look{}]", at);
    fitting.filters += ";[look0]";
  }
  fitting.filters += chains.front().filters;
  for (std::size_t at = 1; at < chains.size(); ++at) {
    fitting.filters +=
        fmt::format("[under{0}];[look{0}]{1}[over{0}];[under{0}][over{0}]overlay=enable='{2}'", at,
                    chains[at].filters, during_frames(chains[at].shown));
  }
  return fitting;
}

}  // namespace convoy::media
