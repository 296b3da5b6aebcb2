#include "tools/local/machine_use.h"

#include <algorithm>

#include "base/core/promises.h"

namespace convoy::local {

MachineUse::Summary MachineUse::summary() const {
  if (readings_.size() < 2) return {};
  const auto busy_cores = [](const Reading& from, const Reading& to) {
    return (to.cores.busy - from.cores.busy) / to_seconds(to.time - from.time);
  };
  Summary summary{.busy_cores = busy_cores(readings_.front(), readings_.back())};
  const Duration stretch =
      std::min(promise::kRateWindow, readings_.back().time - readings_.front().time);
  for (const Reading& from : readings_) {
    const auto to = std::ranges::lower_bound(readings_, from.time + stretch, {}, &Reading::time);
    if (to == readings_.end()) break;
    summary.peak_busy_cores = std::max(summary.peak_busy_cores, busy_cores(from, *to));
    summary.peak_stolen_share =
        std::max(summary.peak_stolen_share,
                 (to->cores.stolen - from.cores.stolen) / (to->cores.all() - from.cores.all()));
  }
  return summary;
}

}  // namespace convoy::local
