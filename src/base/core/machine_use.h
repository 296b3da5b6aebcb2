#pragma once

#include <cstdint>

namespace convoy {

// What one process has taken of the cores that it may use, between two readings.
struct MachineUse {
  std::uint64_t machine = 0;  // The same for all nodes on the same cores. 0 if unknown.
  double cores = 0;
  double ran = 0;  // In cores.
  // Likewise. Only edges read these two.
  double idle = 0;
  double greeting = 0;  // The part of `ran` that went to handshakes.
};

// The scheduler gives a thread this much of a core that one other wants too.
inline constexpr double kFairShare = 0.5;

}  // namespace convoy
