#include <algorithm>

#include "base/core/invariant.h"
#include "protocol/wire/viewer_messages.h"

namespace convoy::wire {

Address Route::Owners::at(Frame frame) const {
  std::size_t begun = 0;
  for (std::uint64_t start = 0; begun < steps.size() && (start += steps[begun]) <= frame;) ++begun;
  std::string_view rest = names;
  for (std::size_t stretch = begun > 0 ? begun : steps.size(); stretch > 1; --stretch)
    rest.remove_prefix(rest.find(' ') + 1);
  return prefix + std::string(rest.substr(0, rest.find(' '))) + suffix;
}

std::vector<Address> Route::edges_for(Frame frame, Duration age) const {
  invariant(!bands.empty(), "a route has a band");
  if (frames == 0) return bands.back().edges;
  const auto moved = static_cast<std::int64_t>(to_seconds(age) * nominal_frames_per_second(speed));
  const std::int64_t length = frames;
  const auto phase = static_cast<Frame>(((frame - moved) % length + length) % length);
  const auto after = std::ranges::upper_bound(bands, phase, {}, &Band::start);
  const Band& band = after == bands.begin() ? bands.back() : *std::prev(after);
  if (!owners) return band.edges;
  Address owner = owners->at(phase);
  return owner == band.edges.front() ? band.edges : std::vector{std::move(owner)};
}

std::vector<Address> Route::named_edges(std::size_t most) const {
  std::vector<Address> named;
  const auto add = [&](const Address& edge) {
    if (named.size() < most && std::ranges::count(named, edge) == 0) named.push_back(edge);
  };
  for (const Band& band : bands) std::ranges::for_each(band.edges, add);
  std::ranges::for_each(fallbacks, add);
  return named;
}

}  // namespace convoy::wire
