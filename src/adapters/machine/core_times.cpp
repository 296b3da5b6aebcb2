#include "adapters/machine/core_times.h"

#include <sched.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <sstream>

namespace convoy::machine {

std::optional<CoreTimes> times_of_usable_cores() {
  cpu_set_t usable;
  sched_getaffinity(0, sizeof usable, &usable);
  std::ifstream table("/proc/stat");
  if (!table) return std::nullopt;
  const auto ticks_per_second = static_cast<double>(sysconf(_SC_CLK_TCK));
  CoreTimes sum;
  for (std::string line; std::getline(table, line) && line.starts_with("cpu");) {
    if (line.starts_with("cpu ")) continue;
    std::istringstream columns(line.substr(3));
    std::size_t core = 0;
    columns >> core;
    if (!CPU_ISSET(core, &usable)) continue;
    std::array<double, 8> times{};
    for (double& time : times) {
      columns >> time;
      time /= ticks_per_second;
    }
    const auto [user, nice, system, idle, disk, interrupts, soft_interrupts, stolen] = times;
    sum.busy += user + nice + system + interrupts + soft_interrupts;
    sum.low_priority += nice;
    sum.idle += idle + disk;
    sum.stolen += stolen;
  }
  return sum;
}

}  // namespace convoy::machine
