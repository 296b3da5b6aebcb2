#pragma once

#include <cstdint>
#include <vector>

#include "base/core/time.h"

namespace convoy::load {

// One alarm for each of many players. Every message puts its player's off and few ever ring, so
// putting one off is a single store.
class Alarms {
 public:
  explicit Alarms(std::size_t count);

  // Replaces its earlier time.
  void set(std::uint32_t alarm, Time when);
  // None rings before this.
  Time earliest() const { return levels_.back().front(); }
  // Appends those that are due, in the order of their numbers, and clears them.
  void take_due(Time now, std::vector<std::uint32_t>& due);

 private:
  void take_below(std::size_t level, std::uint32_t node, Time now, std::vector<std::uint32_t>& due);

  // A tree. The first level has the alarms, and a node is never later than any below it.
  std::vector<std::vector<Time>> levels_;
};

}  // namespace convoy::load
