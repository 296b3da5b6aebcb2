#pragma once

#include "base/core/time.h"

namespace convoy {

// What a node used between two readings.
struct Usage {
  // The share that it ran of the time that it could have had. Greeting newcomers gives way to all
  // other work, and so is counted apart.
  double processor = 0;
  double greeting = 0;
  bool saturated = false;  // No time was left over.
  double cores = 1;        // Over which its work can spread.
  double bytes_per_second = 0;
  double link_bytes_per_second = 0;  // 0 if neither the interface nor the config states it.
};

class Gauges {
 public:
  virtual ~Gauges() = default;
  // Call it on the thread that makes the node's decisions.
  virtual Usage read(Time now) = 0;
};

}  // namespace convoy
