#pragma once

#include <cstdint>
#include <optional>

#include "base/core/types.h"

namespace convoy::player {

// What makes all of one device's viewings a single writer to the store, so that they are never
// each other's rivals.
struct Device {
  std::uint64_t id = 0;  // The first viewing's, as an edge gave it.
  std::uint64_t last_sequence = 0;
  // Its latest acknowledged position, which its next viewing of that lecture replaces.
  LectureId lecture = 0;
  std::optional<Frame> stored;
};

}  // namespace convoy::player
