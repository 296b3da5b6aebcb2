#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "adapters/machine/core_times.h"
#include "base/core/machine_use.h"
#include "base/core/time.h"

namespace convoy::machine {

// Tells the director which nodes share this one's cores, and what each takes of them.
class MachineMeter {
 public:
  using Greeting = std::function<Duration()>;  // The time that handshakes have taken so far.

  // Only edges have `greeting`. `host` is where other nodes reach this one. Copies of one running
  // virtual machine differ in nothing else.
  MachineMeter(Time now, std::string_view host, Greeting greeting);
  // Since the last reading. It names no machine if Linux cannot be asked.
  MachineUse read(Time now);

 private:
  struct Counts {
    Time time;
    double ran = 0;
    std::optional<CoreTimes> cores = CoreTimes();
    Duration greeting{};
  };

  Counts count(Time now) const;

  std::size_t machine_ = 0;
  Greeting greeting_;
  Counts last_;
  MachineUse use_;
};

}  // namespace convoy::machine
