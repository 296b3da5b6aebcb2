#include "protocol/routing/short_route.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <span>

#include "protocol/routing/cluster_map.h"

namespace convoy {
namespace {

using Bands = std::vector<wire::Route::Band>;

bool fits(const wire::Route& route) {
  // Each band takes more than this, so a route of many need not be written out.
  constexpr std::size_t kLeastBandBytes = 20;
  return route.bands.size() <= kMaxRouteBytes / kLeastBandBytes &&
         wire::encode(wire::EdgeMessage(route)).size() <= kMaxRouteBytes;
}

std::span<const Address> first_edges(const wire::Route::Band& band, std::size_t most) {
  return std::span(band.edges).first(std::min(most, band.edges.size()));
}

// Each band's place in the order of its distance from the nearest of `homes`.
std::vector<std::size_t> ranks(const wire::Route& route, const std::vector<std::size_t>& homes) {
  const Bands& bands = route.bands;
  const auto end = [&](std::size_t band) { return bands[(band + 1) % bands.size()].start; };
  std::vector<Frame> gaps(bands.size(), route.frames);
  for (std::size_t band = 0; band < bands.size(); ++band) {
    for (const std::size_t home : homes) {
      const Frame gap = std::min(distance_ahead(end(home), bands[band].start, route.frames),
                                 distance_ahead(end(band), bands[home].start, route.frames));
      gaps[band] = std::min(gaps[band], band == home ? 0 : gap + 1);
    }
  }
  std::vector<std::size_t> order(bands.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::size_t band) { return gaps[band]; });
  std::vector<std::size_t> ranks(bands.size());
  for (std::size_t rank = 0; rank < order.size(); ++rank) ranks[order[rank]] = rank;
  return ranks;
}

// A player who runs out of a band's edges goes on to the first band's. So that one leads out of the
// sender's zone, as do those that name the sender alone.
void add_shelter(wire::Route& route) {
  if (route.sender.empty()) return;
  for (wire::Route::Band& band : route.bands) {
    if (band.edges.size() > 1 || band.edges.front() == route.shelter) continue;
    if (&band == route.bands.data() || band.edges.front() == route.sender)
      band.edges.push_back(route.shelter);
  }
}

// The bands near the `homes` name as many edges as `elsewhere` does.
wire::Route shorten(const wire::Route& whole, const std::vector<std::size_t>& homes,
                    std::span<const Address> elsewhere) {
  const std::vector<std::size_t> rank = ranks(whole, homes);
  const std::vector<Address> choices = whole.named_edges(kMostChoices);
  const auto with_nearest = [&](std::size_t count) {
    wire::Route route{.speed = whole.speed,
                      .frames = whole.frames,
                      .sender = whole.sender,
                      .shelter = whole.shelter};
    for (std::size_t index = 0; index < rank.size(); ++index) {
      const wire::Route::Band& band = whole.bands[index];
      if (rank[index] < std::min(count, homes.size())) {
        route.bands.push_back(band);
        continue;
      }
      const auto edges = rank[index] < count ? first_edges(band, elsewhere.size()) : elsewhere;
      if (route.bands.empty() || !std::ranges::equal(route.bands.back().edges, edges)) {
        route.bands.push_back({band.start, {edges.begin(), edges.end()}});
      }
    }
    add_shelter(route);
    add_fallbacks(route, choices);
    return route;
  };
  const auto more = std::views::iota(std::size_t{1}, rank.size() + 1);
  const auto too_many = std::ranges::partition_point(
      more, [&](std::size_t count) { return fits(with_nearest(count)); });
  return with_nearest(too_many - more.begin());
}

}  // namespace

void add_fallbacks(wire::Route& route, const std::vector<Address>& candidates) {
  std::vector<Address> named = route.named_edges(candidates.size());
  std::size_t bytes = 0;
  for (const Address& edge : candidates) {
    if (std::ranges::count(named, edge) != 0) continue;
    bytes += edge.size();
    if (named.size() == candidates.size() || bytes > kMaxRouteBytes / 4) return;
    named.push_back(edge);
    route.fallbacks.push_back(edge);
  }
}

wire::Route shorten_for_edge(wire::Route whole, const Address& edge) {
  if (fits(whole)) return whole;
  // An edge that owns no band has the viewers whom a full or dead owner could not take.
  std::vector<std::size_t> homes;
  for (std::size_t choice = 0; homes.empty() && choice < whole.bands.front().edges.size();
       ++choice) {
    for (std::size_t index = 0; index < whole.bands.size(); ++index) {
      const std::vector<Address>& edges = whole.bands[index].edges;
      if (choice < edges.size() && edges[choice] == edge) homes.push_back(index);
    }
  }
  return homes.empty() ? shorten_around(std::move(whole), 0)
                       : shorten(whole, homes, std::span(&edge, 1));
}

wire::Route shorten_around(wire::Route whole, Frame frame) {
  if (fits(whole)) return whole;
  const auto after = std::ranges::upper_bound(whole.bands, frame, {}, &wire::Route::Band::start);
  const std::size_t home =
      (after - whole.bands.begin() + whole.bands.size() - 1) % whole.bands.size();
  // With no edge of their own to fall back on, a viewer needs a second zone wherever they start.
  return shorten(whole, {home}, first_edges(whole.bands[home], whole.shelter.empty() ? 1 : 2));
}

}  // namespace convoy
