#pragma once

#include "base/core/time.h"

namespace convoy {

// What a node used between two readings.
struct Usage {
  double ran = 0;        // The share of the time for which its busiest thread ran,
  double processor = 0;  // and the share that this is of all the time that it could have had.
  double greeting = 0;   // Of `processor`, what it spent on newcomers, and would give up.
  int threads = 1;       // That share the sending.
  double bytes_per_second = 0;
  double link_bytes_per_second = 0;  // 0 if neither the interface nor the config states it.
};

class Gauges {
 public:
  virtual ~Gauges() = default;
  virtual Usage read(Time now) = 0;
};

}  // namespace convoy
