#pragma once

#include <string>
#include <vector>

#include "simulation/harness/nemesis.h"

namespace convoy::testing {

struct RunResult {
  std::vector<std::string> problems;  // Empty if the run was good.
  std::vector<std::string> story;  // The cluster and its faults, for reading beside the problems.
  std::uint64_t fingerprint = 0;
  std::uint64_t frames_shown = 0;
  std::uint64_t victims = 0;
};

// The seed decides the cluster's size and settings, the viewers and each fault.
RunResult run_seed(std::uint32_t seed, Weather weather);
// Those that the seed is run in.
std::vector<Weather> weathers_of(std::uint32_t seed);

}  // namespace convoy::testing
