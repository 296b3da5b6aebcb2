#pragma once

#include <vector>

#include "adapters/machine/core_times.h"
#include "base/core/time.h"

namespace convoy::local {

// How busy a machine was during a run, whoever kept it busy, and what its host took away.
class MachineUse {
 public:
  // The peaks are those of any window of the rate promise, or of the whole of a shorter run.
  struct Summary {
    double busy_cores = 0;
    double peak_busy_cores = 0;
    double peak_stolen_share = 0;
  };

  void add(Time now, const machine::CoreTimes& times) { readings_.push_back({now, times}); }
  Summary summary() const;

 private:
  struct Reading {
    Time time;
    machine::CoreTimes cores;
  };

  std::vector<Reading> readings_;
};

}  // namespace convoy::local
