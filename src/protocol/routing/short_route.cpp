#include "protocol/routing/short_route.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <span>
#include <utility>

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

// The length of what all the addresses begin with, and of what they end with after that.
std::pair<std::size_t, std::size_t> common_ends(const Bands& bands, const Address& edge) {
  std::size_t prefix = edge.size();
  std::size_t suffix = edge.size();
  std::size_t shortest = edge.size();
  for (const wire::Route::Band& band : bands) {
    const Address& owner = band.edges.front();
    const auto front = std::ranges::mismatch(edge, owner).in1;
    const auto back = std::mismatch(edge.rbegin(), edge.rend(), owner.rbegin(), owner.rend()).first;
    prefix = std::min<std::size_t>(prefix, front - edge.begin());
    suffix = std::min<std::size_t>(suffix, back - edge.rbegin());
    shortest = std::min(shortest, owner.size());
  }
  return {prefix, std::min(suffix, shortest - prefix)};
}

// Makes routes that keep the `homes` whole, and name so many bands in all, the nearest first.
class Shortener {
 public:
  Shortener(const wire::Route& whole, const std::vector<std::size_t>& homes,
            std::span<const Address> elsewhere)
      : whole_(whole),
        homes_(homes.size()),
        elsewhere_(elsewhere),
        rank_(ranks(whole, homes)),
        choices_(whole.named_edges(kMostChoices)) {}

  wire::Route in_bands() const { return with_bands(most(&Shortener::with_bands)); }
  // Not every player reads a list of owners, so it is used only where it names far more.
  wire::Route in_the_better_form() const {
    const std::size_t bands = most(&Shortener::with_bands);
    const bool lists = 2 * bands <= rank_.size() && fits(with_list(2 * bands));
    return lists ? with_list(most(&Shortener::with_list)) : with_bands(bands);
  }

 private:
  std::size_t most(wire::Route (Shortener::*with)(std::size_t) const) const {
    const auto more = std::views::iota(std::size_t{1}, rank_.size() + 1);
    const auto fit = [&](std::size_t count) { return fits((this->*with)(count)); };
    return std::ranges::partition_point(more, fit) - more.begin();
  }
  wire::Route with_bands(std::size_t count) const;
  wire::Route with_list(std::size_t count) const;

  const wire::Route& whole_;
  std::size_t homes_;
  std::span<const Address>
      elsewhere_;  // For all the other bands. The near ones name as many edges.
  std::vector<std::size_t> rank_;
  std::vector<Address> choices_;
};

wire::Route Shortener::with_bands(std::size_t count) const {
  wire::Route route{.speed = whole_.speed,
                    .frames = whole_.frames,
                    .sender = whole_.sender,
                    .shelter = whole_.shelter};
  for (std::size_t index = 0; index < rank_.size(); ++index) {
    const wire::Route::Band& band = whole_.bands[index];
    if (rank_[index] < std::min(count, homes_)) {
      route.bands.push_back(band);
      continue;
    }
    const auto edges = rank_[index] < count ? first_edges(band, elsewhere_.size()) : elsewhere_;
    if (route.bands.empty() || !std::ranges::equal(route.bands.back().edges, edges)) {
      route.bands.push_back({band.start, {edges.begin(), edges.end()}});
    }
  }
  add_shelter(route);
  add_fallbacks(route, choices_);
  return route;
}

wire::Route Shortener::with_list(std::size_t count) const {
  wire::Route route = with_bands(homes_);
  const Address& own = elsewhere_.front();
  const auto [prefix, suffix] = common_ends(whole_.bands, own);
  route.owners = wire::Route::Owners{own.substr(0, prefix), own.substr(own.size() - suffix)};
  const Address* last = nullptr;
  Frame start = 0;
  for (std::size_t index = 0; index < rank_.size(); ++index) {
    const wire::Route::Band& band = whole_.bands[index];
    const Address& owner = rank_[index] < std::max(count, homes_) ? band.edges.front() : own;
    if (last != nullptr && *last == owner) continue;
    last = &owner;
    route.owners->names.append(owner, prefix, owner.size() - prefix - suffix) += ' ';
    route.owners->steps.push_back(band.start - std::exchange(start, band.start));
  }
  return route;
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
                       : Shortener(whole, homes, std::span(&edge, 1)).in_the_better_form();
}

wire::Route shorten_around(wire::Route whole, Frame frame) {
  if (fits(whole)) return whole;
  const auto after = std::ranges::upper_bound(whole.bands, frame, {}, &wire::Route::Band::start);
  const std::size_t home =
      (after - whole.bands.begin() + whole.bands.size() - 1) % whole.bands.size();
  // With no edge of their own to fall back on, a viewer needs a second zone wherever they start.
  return Shortener(whole, {home}, first_edges(whole.bands[home], whole.shelter.empty() ? 1 : 2))
      .in_bands();
}

}  // namespace convoy
