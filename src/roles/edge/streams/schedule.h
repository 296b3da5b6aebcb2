#pragma once

#include "base/core/time.h"

namespace convoy {

// When each frame of a stream is due, on the edge's clock.
struct Schedule {
  Time anchor;
  double anchor_position = 0;  // In frames.
  double nominal_rate = 0;     // Frames a second.
  double drift = 0;

  double rate() const { return nominal_rate * (1 + drift); }
  double position(Time now) const { return anchor_position + rate() * to_seconds(now - anchor); }
  Time due(double frame) const { return anchor + from_seconds((frame - anchor_position) / rate()); }
};

}  // namespace convoy
