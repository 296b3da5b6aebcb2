#pragma once

#include <algorithm>
#include <array>

#include "protocol/routing/cluster_map.h"

// The three zones of a simulated cluster that has any.

namespace convoy::testing {

// From 1, the largest first. 0 stands for none.
using Zone = std::size_t;

inline constexpr std::array<Zone, 3> kZones{1, 2, 3};
inline constexpr Zone kLargestZone = 1;

// In percent: of the students, the edges and the stream servers.
constexpr int share_of(Zone zone) { return std::array{45, 30, 25}.at(zone - 1); }

// 10, 25 or 40 ms.
constexpr Duration round_trip_between(Zone one, Zone other) {
  return 10ms + static_cast<int>(one + other - 3) * 15ms;
}

inline ZoneName zone_name(Zone zone) { return zone == 0 ? "" : "zone-" + std::to_string(zone); }

// Deals a role's nodes out by the shares. Three get a zone each, and five stand as 2, 2 and 1.
constexpr Zone zone_of_node(int index) {
  std::array<int, 1 + kZones.size()> dealt{};
  Zone zone = 0;
  for (int node = 0; node <= index; ++node) {
    zone = std::ranges::min(kZones, {},
                            [&](Zone each) { return (dealt[each] + 0.5) / share_of(each); });
    ++dealt[zone];
  }
  return zone;
}

}  // namespace convoy::testing
