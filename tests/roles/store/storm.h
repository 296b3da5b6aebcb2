#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace convoy::testing {

struct StormResult {
  std::vector<std::string> violations;
  std::size_t answered = 0;
  std::size_t disks_lost = 0;
  std::size_t disks_damaged = 0;
  std::uint64_t layout_number = 0;
  std::uint64_t fingerprint = 0;
};

// Runs clients and operators against a simulated store under random faults, then heals everything
// and requires that the commands finish and every key can be read. The faults stay within what the
// store promises to survive: one lost or damaged disk in a shard, until that replica serves again.
StormResult run_storm(std::uint32_t seed);

}  // namespace convoy::testing
