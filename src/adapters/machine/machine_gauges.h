#pragma once

#include <fstream>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/core/gauges.h"
#include "base/core/types.h"

namespace convoy::machine {

// Reads from Linux what this process's threads and its network interface have done.
class MachineGauges final : public Gauges {
 public:
  // What the process has counted so far.
  struct Own {
    double bytes_sent = 0;  // The loopback interface's count would include other processes'.
    // Spent on newcomers' connections. It gives way to other work, so it takes no room.
    double greeting_seconds = 0;
  };

  // `host` is where the node listens, which tells its interface. A rate of 0 means the interface's.
  MachineGauges(Time now, const std::string& host, double link_mbit_s, std::function<Own()> own);
  Usage read(Time now) override;

 private:
  // In seconds: how long it ran, and how long it could have while another had the core.
  struct Times {
    double ran = 0;
    double waited = 0;
  };
  struct Thread {
    std::string name;
    Time found;
    std::ifstream counts;  // Kept open, as opening costs several times what reading does.
    Times times;
  };

  static std::optional<Times> read_times(Thread& thread);
  // What changes seldom, or costs much to read.
  void survey(Time now);
  double bytes_sent(const Own& own) const;

  std::function<Own()> own_;
  std::string interface_;  // Empty for loopback.
  double link_mbit_s_;
  std::map<std::string, Thread> threads_;
  // At the last reading.
  Time read_at_;
  double bytes_sent_ = 0;
  double greeting_seconds_ = 0;
  // At the last survey.
  Time surveyed_at_;
  double idle_seconds_ = 0;
  double open_cores_ = 0;   // What this process used, and what stood idle where it may run.
  double ran_seconds_ = 0;  // Since then.
  double quota_ = 0;
};

}  // namespace convoy::machine
