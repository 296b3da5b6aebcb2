#pragma once

#include <cstdint>

namespace convoy {

// The processor time that a control group allows all its processes together.
struct Quota {
  std::uint64_t group = 0;  // The same for all that share it. 0 if there is no quota.
  double cores = 0;
};

// What one process has taken of the cores that it may use, between two readings.
struct MachineUse {
  std::uint64_t machine = 0;  // The same for all nodes on the same cores. 0 if unknown.
  double cores = 0;           // Less what the host of a virtual machine took.
  double ran = 0;             // In cores.
  // Likewise. Only edges read these two.
  double idle = 0;
  double greeting = 0;  // The part of `ran` that went to handshakes.
  Quota quota;
};

// The scheduler gives a thread this much of a core that one other wants too.
inline constexpr double kFairShare = 0.5;

}  // namespace convoy
