#pragma once

#include <nlohmann/json.hpp>

#include "tools/check/fault.h"
#include "tools/load/measurement.h"

namespace convoy::load {

struct ReportOptions {
  // The span over which streams are averaged. Promises are judged throughout.
  Duration from{};
  Duration to = Duration::max();
  std::vector<check::Fault> faults;
  // "brief" or "study" holds promise 5 to that habit's bound, beside the general one.
  std::string habit;
  std::size_t examples = 20;  // Of each promise.
};

// Reads T:KIND:NODE, with T in seconds of the run or as Unix time. A name that the run does not
// know is taken for a stream server's, as the map does not list those. Throws
// std::invalid_argument.
check::Fault parse_fault(const std::string& text, const Measurement& run);
// The same, but a zone's name stands for each of its nodes.
std::vector<check::Fault> parse_faults(const std::string& text, const Measurement& run);

// docs/measuring.md gives the fields.
using Report = nlohmann::ordered_json;

Report make_report(const Measurement& measurement, const ReportOptions& options);

// Prints the report, as one JSON object or as a short table for people. Returns the exit code:
// 0 if no promise was broken, and otherwise 1.
int print_report(const Report& report, bool as_json, std::ostream& output);

}  // namespace convoy::load
