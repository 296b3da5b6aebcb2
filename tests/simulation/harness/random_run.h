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

struct SeedRange {
  std::uint32_t first = 0;
  std::uint32_t count = 0;
};

// From CONVOY_FIRST_SEED and CONVOY_SEEDS. A kind of run that costs more takes fewer, and at least
// one.
SeedRange seeds_to_run(std::uint32_t one_in = 1);

// The seed decides the cluster's size and settings, the viewers and each fault.
RunResult run_seed(std::uint32_t seed, Weather weather, std::uint64_t memory_bytes = 0);
// Those that the seed is run in.
std::vector<Weather> weathers_of(std::uint32_t seed);

}  // namespace convoy::testing
