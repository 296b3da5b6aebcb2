#pragma once

#include <optional>

#include "tools/load/load_run.h"
#include "tools/load/report.h"
#include "tools/local/sizing.h"

namespace convoy::local {

struct BenchOptions {
  std::string trace_file;
  Duration until = Duration::max();
  Demand demand;              // Its viewers come from the trace.
  Config settings;            // Its [library] and [edge] sections.
  double edge_memory_gb = 0;  // The edges share it equally.
  bool tls = false;
  load::LoadOptions load;
  load::ReportOptions report;
  bool json = false;
  bool keep_logs = false;
};

// Starts a cluster that fits the trace, loads it, prints the report and stops it. Returns 0 if no
// promise was broken, and otherwise 1. Throws std::exception if the run gives no result.
int run_bench(BenchOptions options);

}  // namespace convoy::local
