#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <stop_token>

#include "base/config/config.h"
#include "base/core/cores.h"
#include "tools/load/measurement.h"
#include "tools/trace/trace.h"

namespace convoy::load {

// How a run stands, at its last whole second.
struct Progress {
  Duration time{};
  Duration end{};
  std::uint64_t viewers = 0;  // Paused ones too.
  double playing = 0;
  std::optional<double> streams;  // Absent in a part that does not count them.
  std::uint64_t refused = 0;
  // So far. A failure may still turn out to excuse some of them.
  std::uint64_t possible_violations = 0;
  Duration lag{};
};

// One line: viewers against streams.
std::string format_progress(const Progress& progress);

struct LoadOptions {
  Duration timeshift = kDefaultTimeshift;
  // The run lasts until the trace's last row, or until this if it is later.
  Duration at_least{};
  Share part;
  std::string zone;                 // The one that lists this machine's network, if any.
  unsigned cores = usable_cores();  // This part's share of its machine.
  unsigned threads = 0;             // 0 chooses from the trace's size and `cores`.
  // When the trace's time is 0. Parts must be given the same. Default: as soon as ready.
  std::optional<std::chrono::system_clock::time_point> start;
  // Put before each student's name in their token, to keep real students' positions safe.
  std::string student_prefix = "load:";
  // The store holds no position of these students, so a first "continue" must start at 0.
  bool fresh_store = false;
  std::filesystem::path record;  // If not empty, gets every viewer's events.
  std::stop_token stop;          // Ends the run early. It is measured up to then.
  bool stop_on_signal = false;   // So do SIGINT and SIGTERM.
  // Both are called on the caller's thread and must return soon. on_start comes once, beforehand,
  // with the moment at which the trace's time will be 0: a Fault's `at` counts from it.
  std::function<void(Time start)> on_start;
  std::function<void(const Progress&)> on_progress;  // Every second.
};

// Replays the trace against the running cluster and returns when it is over. Edges are found
// through cluster.edges, and streams are counted at the admin addresses of the stream servers in
// `nodes`. Throws std::runtime_error if it cannot start. report.h turns the result into a report.
Measurement run_load(const Config& config, const Trace& trace, const LoadOptions& options);

}  // namespace convoy::load
