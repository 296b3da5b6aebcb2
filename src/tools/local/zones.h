#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tools/emulator/zone_network.h"

namespace convoy::local {

inline std::string zone_name(int zone) { return "zone-" + std::to_string(zone); }

struct ZonePlan {
  int count = 0;  // Of those with edges. 0 names none.
  // Of the pairs 1 and 2, 1 and 3... 2 and 3..., or one for all of them.
  std::vector<int> round_trips_ms;
  // If given, all stream servers stand in one more zone, this far from each of the others.
  std::optional<int> central_round_trip_ms;
  std::vector<int> student_shares;  // Empty for equal ones, on no listed network.
  bool unlisted = false;

  // Throws std::invalid_argument.
  void check() const;
  int with_central() const { return count + (central_round_trip_ms ? 1 : 0); }
  bool lists_networks() const { return !student_shares.empty() && !unlisted; }
  emulator::ZoneNetwork::RoundTrips round_trips() const;
  // The zone of each of the fewest equal parts that make up the shares. The first part reads the
  // nodes' counters, so it is in the last zone, which no fault is likely to cut off.
  std::vector<int> zones_of_parts() const;
};

}  // namespace convoy::local
