#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "record.h"

namespace probe {

std::vector<int> usable_cores();

// Never returns. A hypervisor stops each virtual core by itself, so each needs its own watcher.
[[noreturn]] void watch_core(int core);

// Records what the usable cores and all network interfaces have done since the last call.
class Meter {
 public:
  void read(Time now);

 private:
  // Ticks busy, idle and stolen, and then packets in both directions.
  using Counts = std::array<std::int64_t, 4>;
  Counts count() const;

  std::vector<int> cores_ = usable_cores();
  Counts last_ = count();
  Time last_read_ = Clock::now();
};

}  // namespace probe
