#pragma once

#include <cstdint>
#include <vector>

#include "protocol/routing/route_key.h"

namespace convoy::sim {

// From 1, as in the zone's name. 0 is none.
using ZoneNumber = std::uint8_t;

struct Zones {
  std::uint32_t count = 0;  // The edges are dealt over so many.
  // The percentage of the students whose networks are listed for each. The rest are not listed.
  std::vector<double> students;
  bool central_streams =
      false;  // All stream servers stand in the first. Otherwise each has its own.

  // Throws std::invalid_argument.
  void validate(std::uint32_t edges) const;
  ZoneNumber home_of(const StudentId& student) const;
};

ZoneName zone_name(ZoneNumber zone);

}  // namespace convoy::sim
