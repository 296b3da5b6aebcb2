#include "adapters/machine/machine_meter.h"

#include <sched.h>

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <ctime>
#include <fstream>
#include <string>
#include <utility>

#include "base/core/cores.h"

namespace convoy::machine {
namespace {

// Linux counts idle time in hundredths of a second.
constexpr Duration kShortestReading = 250ms;

}  // namespace

MachineMeter::MachineMeter(Time now, std::string_view host, Greeting greeting)
    : greeting_(std::move(greeting)), last_(count(now)) {
  std::string boot;
  if (!(std::ifstream("/proc/sys/kernel/random/boot_id") >> boot)) return;
  boost::hash_combine(machine_, boot);
  boost::hash_combine(machine_, host);
}

MachineMeter::Counts MachineMeter::count(Time now) const {
  const double ran = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  if (!greeting_) return {now, ran};
  return {now, ran, times_of_usable_cores(), greeting_()};
}

MachineUse MachineMeter::read(Time now) {
  if (now - last_.time < kShortestReading) return use_;
  const Counts before = std::exchange(last_, count(now));
  cpu_set_t usable;
  if (machine_ == 0 || !before.cores || !last_.cores ||
      sched_getaffinity(0, sizeof usable, &usable) != 0)
    return use_ = {};
  std::size_t machine = machine_;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &usable)) boost::hash_combine(machine, core);
  }
  const double seconds = to_seconds(now - before.time);
  const double stolen = (last_.cores->stolen - before.cores->stolen) / seconds;
  return use_ = {.machine = machine,
                 .cores = std::max(CPU_COUNT(&usable) - std::max(stolen, 0.0), 0.0),
                 .ran = (last_.ran - before.ran) / seconds,
                 .idle = std::max(last_.cores->unused() - before.cores->unused(), 0.0) / seconds,
                 .greeting = to_seconds(last_.greeting - before.greeting) / seconds,
                 .quota = binding_quota()};
}

}  // namespace convoy::machine
