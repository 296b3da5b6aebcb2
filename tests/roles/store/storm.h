#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace convoy::testing {

enum class Workload : std::uint8_t {
  kRecords,                 // Whole records, which must be linearizable.
  kPlaces,                  // Viewings that save as an edge does, and must keep their places.
  kPlacesWithEarlyAnswers,  // A planted bug.
  kCrowdedPlaces,           // More viewings than places, and disks that hang.
  kPlacesUnderClockSteps,   // With a retention period, and more viewings than places.
  kRecordsUnderRareFaults,  // Also logs that are cut, disks that hang, and orderly stops.
};

struct StormResult {
  std::vector<std::string> violations;
  std::size_t answered = 0;
  std::size_t kept = 0;  // Saves that were acknowledged behind the first place.
  std::size_t disks_lost = 0;
  std::size_t disks_damaged = 0;
  std::size_t second_disks = 0;  // Lost or damaged while another of the shard was.
  std::size_t growths = 0;
  std::uint64_t layout_number = 0;
  std::uint64_t fingerprint = 0;
};

// Runs clients and operators against a simulated store under random faults, then heals everything
// and requires that the commands finish and every key can be read. The faults stay within what the
// store promises to survive: until those replicas are whole again, one lost or damaged disk in a
// shard of three, and two in a shard of five, of which one may be an old copy.
StormResult run_storm(std::uint32_t seed, Workload workload = Workload::kRecords);

}  // namespace convoy::testing
