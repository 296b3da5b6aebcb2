#pragma once

#include <span>
#include <vector>

#include "protocol/routing/cluster_map.h"
#include "protocol/routing/reserve.h"

// An edge's share is its part of the cluster's viewers, in proportion to its room. Every rule of
// placement is stated in shares.

namespace convoy::share {

// Above this many shares, an edge is given no more of a rush, and gives bands away.
inline constexpr double kHeavy = 1.2;
// Above this, it hands over viewers who belong elsewhere.
inline constexpr double kCrowded = 1.28;
// With this many, it takes no seek from another edge's viewer. That needs no news from the map.
inline constexpr double kMost = 1.32;

// `capacity` is 0 if it is unknown.
constexpr Holding holding(double viewers, std::uint32_t capacity) {
  return {viewers, static_cast<double>(capacity > 0 ? capacity : kUsualEdgeViewers)};
}

// An edge with no more viewers than this is never crowded, whatever its share. While a cluster
// fills, the shares soon catch up with it.
double harmless(const Holding& edge);

// In the order of `edges`, each of which has room. Spreading a lecture costs streams, so while the
// stream servers are `short_of_slots`, an edge's share is all that it has room for.
std::vector<double> of(std::span<const Holding> edges, bool short_of_slots);
// The same, or an edge's share of its zone's viewers if that is more. `zones` has each edge's. So a
// zone that has more students than others, or has taken in a lost one's, is not crowded as a whole.
std::vector<double> within_zones(std::span<const Holding> edges, std::span<const ZoneName> zones,
                                 bool short_of_slots);

}  // namespace convoy::share
