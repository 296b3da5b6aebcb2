#pragma once

#include <CLI/CLI.hpp>

#include "tools/load/report.h"

namespace convoy::load {

// The options that `convoy load` and `convoy report` share.
struct ReportArguments {
  double from = 0;
  std::optional<double> to;
  std::vector<std::string> faults;
  std::string habit;
  std::size_t examples = ReportOptions().examples;
  bool json = false;

  void add_to(CLI::App& app) {
    const CLI::Range seconds(0.0, 1e7);
    app.add_option("--from", from, "Average streams from this second on")->check(seconds);
    app.add_option("--to", to, "Average streams up to this second")->check(seconds);
    app.add_option(
           "--fault", faults,
           "T:KIND:NODE says that the node or zone failed at T, in seconds of the run or as "
           "Unix time. Only this excuses a break")
        ->allow_extra_args(false);
    app.add_option("--habit", habit, "Also hold the streams to this habit's bound")
        ->check(CLI::IsMember({"brief", "study"}));
    app.add_option("--examples", examples, "How many violations of each promise --json lists")
        ->check(CLI::NonNegativeNumber)
        ->capture_default_str();
    app.add_flag("--json", json, "Print one JSON object");
  }

  // Throws std::invalid_argument.
  ReportOptions resolve(const Measurement& run) const {
    if (to && *to <= from) throw std::invalid_argument("--to must come after --from");
    ReportOptions options{.from = from_seconds(from), .habit = habit, .examples = examples};
    if (to) options.to = from_seconds(*to);
    for (const std::string& fault : faults) {
      std::ranges::move(parse_faults(fault, run), std::back_inserter(options.faults));
    }
    return options;
  }
};

}  // namespace convoy::load
