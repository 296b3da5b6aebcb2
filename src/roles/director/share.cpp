#include "roles/director/share.h"

#include <algorithm>
#include <limits>
#include <map>

namespace convoy::share {
namespace {

// An edge this light is no risk, and cutting its lectures would only cost streams. So no share is
// less than this many viewers, or this part of the room if that is less.
constexpr double kLeastViewers = 250;
constexpr double kLeastOfRoom = 0.4;
// The heavy mark stays this far above the mean even in a full cluster.
constexpr double kLeastSlack = 1.05;

}  // namespace

double harmless(const Holding& edge) {
  return std::min(2 * kLeastViewers, kLeastOfRoom * edge.room);
}

std::vector<double> of(std::span<const Holding> edges, bool short_of_slots) {
  Holding all;
  for (const Holding& edge : edges) all.used += edge.used;
  // Rooms that are far from full are guesses, and matching them would move viewers for nothing.
  double smallest = std::numeric_limits<double>::infinity();
  for (const Holding& edge : edges) smallest = std::min(smallest, edge.room);
  // An edge trusts its own measurement only from half of its room. As the mean passes that of the
  // smallest, more room counts: three times the mean by the time that it would be full.
  const double mean = all.used / static_cast<double>(edges.size());
  const double ample = smallest + 4 * std::max(mean - smallest / 2, 0.0);
  for (const Holding& edge : edges) all.room += std::min(edge.room, ample);
  std::vector<double> shares;
  shares.reserve(edges.size());
  for (const Holding& edge : edges) {
    const double part = all.used * std::min(edge.room, ample) / all.room;
    // In a cluster that is filling up, an edge is heavy half way from its part to being full.
    const double most = std::max((part + edge.room) / 2, part * kLeastSlack) / kHeavy;
    const double least = std::min(kLeastViewers, kLeastOfRoom * edge.room);
    const double share = std::min(std::max(part, least), most);
    shares.push_back(short_of_slots ? std::max(share, edge.room / kHeavy) : share);
  }
  return shares;
}

std::vector<double> within_zones(std::span<const Holding> edges, std::span<const ZoneName> zones,
                                 bool short_of_slots) {
  std::vector<double> shares = of(edges, short_of_slots);
  std::map<std::string_view, std::vector<std::size_t>> by_zone;
  for (std::size_t edge = 0; edge < edges.size(); ++edge) by_zone[zones[edge]].push_back(edge);
  for (const auto& [zone, members] : by_zone) {
    std::vector<Holding> holdings;
    for (const std::size_t edge : members) holdings.push_back(edges[edge]);
    const std::vector<double> local = of(holdings, short_of_slots);
    for (std::size_t index = 0; index < members.size(); ++index)
      shares[members[index]] = std::max(shares[members[index]], local[index]);
  }
  return shares;
}

}  // namespace convoy::share
