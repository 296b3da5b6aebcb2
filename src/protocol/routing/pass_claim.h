#pragma once

#include <cstdint>
#include <tuple>

#include "base/core/time.h"

namespace convoy {

// An edge's word to all the others that it feeds a viewer by this pass.
struct PassClaim {
  std::uint64_t pass = 0;  // A hash.
  std::uint64_t request = 0;
  Duration admitted{};    // On the cluster's clock.
  std::uint32_t lot = 0;  // Decides a tie.

  // As on one edge, only a later request takes a pass over.
  bool beats(const PassClaim& other) const {
    return std::tuple(request, -admitted, lot) >
           std::tuple(other.request, -other.admitted, other.lot);
  }
};

}  // namespace convoy
