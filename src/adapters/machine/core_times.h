#pragma once

#include <optional>

namespace convoy::machine {

// Seconds since the machine started, summed over the cores that this thread may use.
struct CoreTimes {
  double busy = 0;
  double low_priority = 0;  // A part of `busy`.
  double idle = 0;
  double stolen = 0;  // By the host of a virtual machine.

  double unused() const { return idle + low_priority; }  // Such work gives way.
  double all() const { return busy + idle + stolen; }
};

// Absent if Linux cannot be asked.
std::optional<CoreTimes> times_of_usable_cores();

}  // namespace convoy::machine
