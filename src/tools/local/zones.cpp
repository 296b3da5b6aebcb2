#include "tools/local/zones.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <stdexcept>

namespace convoy::local {

void ZonePlan::check() const {
  const int pairs = count * (count - 1) / 2;
  if (round_trips_ms.size() > 1 && std::ssize(round_trips_ms) != pairs) {
    throw std::invalid_argument(fmt::format(
        "--round-trip takes one figure, or one for each of the {} pairs of zones", pairs));
  }
  if (student_shares.empty()) return;
  if (std::ssize(student_shares) != count ||
      !std::ranges::is_sorted(student_shares, std::greater()) ||
      std::reduce(student_shares.begin(), student_shares.end()) > 100) {
    throw std::invalid_argument(
        "--students takes a share for each zone, the largest first and 100 at most in all, as in "
        "45,30,25");
  }
}

emulator::ZoneNetwork::RoundTrips ZonePlan::round_trips() const {
  emulator::ZoneNetwork::RoundTrips all;
  std::size_t pair = 0;
  for (int low = 1; low <= count; ++low) {
    for (int high = low + 1; high <= count && !round_trips_ms.empty(); ++high) {
      all[{low, high}] = round_trips_ms[pair++ % round_trips_ms.size()] * 1ms;
    }
    if (central_round_trip_ms) all[{low, with_central()}] = *central_round_trip_ms * 1ms;
  }
  return all;
}

std::vector<int> ZonePlan::zones_of_parts() const {
  const std::vector<int> shares = student_shares.empty() ? std::vector(count, 1) : student_shares;
  int unit = 0;
  for (const int share : shares) unit = std::gcd(unit, share);
  std::vector<int> zones;
  for (int zone = count; zone >= 1; --zone)
    zones.insert(zones.end(), shares[zone - 1] / unit, zone);
  return zones;
}

}  // namespace convoy::local
