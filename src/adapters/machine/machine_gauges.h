#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "adapters/machine/link.h"
#include "base/core/gauges.h"

namespace convoy::machine {

// For how long the cores that this thread may use have been idle. Absent if Linux cannot be asked.
std::optional<double> idle_seconds_of_usable_cores();

// Reads from Linux what this process and its network interface have done. Make it and read it on
// the thread that decides.
class MachineGauges final : public Gauges {
 public:
  // What the process has counted so far.
  struct Own {
    double bytes_sent = 0;        // The loopback interface's count would include other processes'.
    double greeting_seconds = 0;  // And other work that gives way to viewers.
    double yielding_bytes = 0;    // Those of the bytes sent that do. They are left out.
    std::vector<Duration> threads;  // The processor time of each that serves sockets apart.
    double wanted_seconds = 0;      // For which the thread that decides has had work that was due.
  };

  using Idle = std::function<std::optional<double>()>;

  // `threads` share the node's lasting work.
  MachineGauges(Time now, Link link, std::size_t threads, std::function<Own()> own,
                Idle idle = idle_seconds_of_usable_cores);
  Usage read(Time now) override;

 private:
  // In seconds, but for the bytes.
  struct Counts {
    Time time;
    double ran = 0;
    std::vector<Duration> threads;  // With the one that decides.
    double greeting = 0;
    double wanted = 0;
    // Absent if Linux could not be asked.
    std::optional<double> idle;
    std::optional<double> bytes;
  };

  Counts count(Time now) const;

  std::function<Own()> own_;
  Idle idle_;
  Link link_;
  std::size_t threads_;
  Counts last_;
  // The share of each of the latest readings in which the thread that decides was kept from its
  // work.
  std::deque<double> denied_;
  // Each holds until two counts in a row have succeeded.
  double idle_cores_ = 0;
  double bytes_per_second_ = 0;
};

}  // namespace convoy::machine
