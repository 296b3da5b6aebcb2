#include "tools/sim/zones.h"

#include <algorithm>
#include <numeric>
#include <stdexcept>

#include "protocol/routing/hashing.h"

namespace convoy::sim {

void Zones::validate(std::uint32_t edges) const {
  if (count > edges) throw std::invalid_argument("--zones needs as many --edges, or more");
  if (students.empty()) return;
  if (students.size() != count ||
      !std::ranges::all_of(students, [](double each) { return each >= 0; }) ||
      std::accumulate(students.begin(), students.end(), 0.0) > 100.001) {
    throw std::invalid_argument(
        "--students needs a percentage for each zone, and at most 100 in all");
  }
}

ZoneNumber Zones::home_of(const StudentId& student) const {
  double draw = static_cast<double>(hash_name(student) >> 11) * 0x1p-53 * 100;
  for (std::size_t zone = 0; zone < students.size(); ++zone) {
    draw -= students[zone];
    if (draw < 0) return static_cast<ZoneNumber>(zone + 1);
  }
  return 0;
}

ZoneName zone_name(ZoneNumber zone) { return zone == 0 ? "" : "zone-" + std::to_string(zone); }

}  // namespace convoy::sim
