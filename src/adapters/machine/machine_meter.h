#pragma once

#include <optional>
#include <string_view>

#include "base/core/machine_use.h"
#include "base/core/time.h"

namespace convoy::machine {

// Tells the director which nodes share this one's cores, and what each takes of them.
class MachineMeter {
 public:
  // `host` is where other nodes reach this one. Copies of one running virtual machine differ in
  // nothing else.
  MachineMeter(Time now, std::string_view host, bool reads_idle);
  // Since the last reading. It names no machine if Linux cannot be asked.
  MachineUse read(Time now);

 private:
  struct Counts {
    Time time;
    double ran = 0;
    std::optional<double> idle;
  };

  Counts count(Time now) const;

  std::size_t machine_ = 0;
  bool reads_idle_;
  Counts last_;
  MachineUse use_;
};

}  // namespace convoy::machine
