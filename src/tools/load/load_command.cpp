#include <fmt/format.h>

#include <fstream>
#include <iostream>
#include <regex>

#include "app/cli/command.h"
#include "app/cli/config_option.h"
#include "tools/load/lectures.h"
#include "tools/load/load_run.h"
#include "tools/load/report_options.h"

namespace convoy::load {
namespace {

struct Arguments {
  std::string trace;
  std::optional<double> until;
  double buffer = to_seconds(kDefaultTimeshift);
  std::string part = "1/1";
  std::optional<double> start;
  std::string record;
  std::string save;
  LoadOptions options{.stop_on_signal = true};
  ReportArguments report;
};

Share parse_part(const std::string& text) {
  std::smatch match;
  if (std::regex_match(text, match, std::regex("([1-9][0-9]{0,3})/([1-9][0-9]{0,3})"))) {
    const Share part{static_cast<std::uint32_t>(std::stoi(match[1]) - 1),
                     static_cast<std::uint32_t>(std::stoi(match[2]))};
    if (part.index < part.count) return part;
  }
  throw std::invalid_argument("--part takes I/N with I from 1 to N, as in 2/8");
}

LoadOptions load_options(const Arguments& arguments) {
  LoadOptions options = arguments.options;
  options.timeshift = from_seconds(arguments.buffer);
  options.at_least = from_seconds(arguments.until.value_or(arguments.report.to.value_or(0)));
  options.part = parse_part(arguments.part);
  options.record = arguments.record;
  if (arguments.start) {
    options.start = std::chrono::system_clock::time_point(from_seconds(*arguments.start));
  }
  if (options.part.count > 1 && (!options.start || arguments.save.empty())) {
    throw std::invalid_argument("--part needs --start, the same for all parts, and --save");
  }
  options.on_progress = [](const Progress& progress) {
    if (progress.time % 5s == 0s) std::cerr << format_progress(progress) + '\n';
  };
  return options;
}

int run(const Arguments& arguments, const Config& config) {
  const LoadOptions options = load_options(arguments);
  // Mistakes must show now, and not after an hour's run.
  const Duration from = arguments.report.resolve({}).from;
  Trace trace =
      read_trace_file(arguments.trace, arguments.until ? options.at_least : Duration::max());
  find_lectures(trace, config);
  if (from > std::max(trace.end(), options.at_least)) {
    throw std::invalid_argument("--from is after the trace's end");
  }
  if (!arguments.save.empty() && !std::ofstream(arguments.save, std::ios::app)) {
    throw std::runtime_error("cannot write " + arguments.save);
  }
  const Measurement measurement = run_load(config, trace, options);
  const int code = print_report(make_report(measurement, arguments.report.resolve(measurement)),
                                arguments.report.json, std::cout);
  if (!arguments.save.empty()) {
    std::ofstream file(arguments.save);
    write_measurement(measurement, file);
    if (!file.flush()) throw std::runtime_error("cannot write " + arguments.save);
  }
  return code;
}

Command::Action define(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  app.add_option("--trace", arguments->trace, "The trace to replay, or - for standard input")
      ->required();
  auto config = add_config_option(app);
  app.add_option("--until", arguments->until, "End the run at this second")
      ->check(CLI::Range(0.0, 1e7));
  app.add_option("--buffer", arguments->buffer, "Seconds of video that each player keeps")
      ->check(CLI::Range(0.0, 86'400.0))
      ->capture_default_str();
  arguments->report.add_to(app);
  app.add_option("--part", arguments->part, "I/N replays the Ith of N shares of the students");
  app.add_option("--zone", arguments->options.zone, "The zone that lists this machine's network");
  app.add_option("--start", arguments->start, "The Unix time at which the trace starts")
      ->check(CLI::Range(1e9, 9e9));
  app.add_option("--save", arguments->save, "Write the measurements here, for `convoy report`");
  app.add_option("--record", arguments->record, "Write every viewer's events here, as CSV");
  app.add_option("--threads", arguments->options.threads, "Default: one per 1,500 viewers")
      ->check(CLI::Range(1, 256));
  app.add_option("--student-prefix", arguments->options.student_prefix,
                 "Put before each student's name, to keep real students' positions safe")
      ->capture_default_str();
  app.add_flag("--fresh-store", arguments->options.fresh_store,
               "These students have no saved positions yet, so check that they start at 0");
  return [arguments, config] { return run(*arguments, config()); };
}

const Command command("load", "Replays a trace against a running cluster and checks every promise",
                      define);

}  // namespace
}  // namespace convoy::load
