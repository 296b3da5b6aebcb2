#pragma once

#include <span>

#include "tools/check/fault.h"
#include "tools/check/findings.h"

namespace convoy::check {

// What followed the failures of one moment, until the next.
struct Aftermath {
  std::uint64_t victims = 0;
  std::uint64_t victims_on_sound_edges = 0;  // They lost only their stream server.
  Duration slowest_recovery{};
  Duration longest_freeze{};
  // From the failure to the end of the last break in saving that began while it lasted,
  Duration saved_again{};
  // and to the end of the last slow save, whatever its cause.
  Duration last_slow_save{};
};

// Promises 1 to 4, once the failures are known. fraction.h judges promise 5.
struct Verdict {
  PromiseCounts violations;
  std::uint64_t screen_rate_violations = 0;  // The rate's others are the socket's.
  PromiseCounts excused;  // By the failure of a node that was serving the viewer.
  std::vector<Violation> examples;
  // The largest distance from nominal, as a fraction, in windows that span no failure or recovery.
  double worst_socket_rate = 0;
  double worst_screen_rate = 0;
  std::uint64_t victims = 0;
  Histogram recovery;  // From the failure to the next frame, for the victims who still wanted one.
  std::uint64_t unexplained_outages = 0;     // Judged as if nothing had failed.
  std::map<Duration, Aftermath> aftermaths;  // By the time of the failures.
};

Verdict judge(const Findings& findings, std::span<const Fault> faults);

// One line, for reports and for failing tests.
std::string describe(const Violation& violation);

}  // namespace convoy::check
