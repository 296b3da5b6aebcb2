#include <fmt/format.h>

#include <iostream>

#include "app/cli/command.h"
#include "tools/load/report_options.h"

namespace convoy::load {
namespace {

Command::Action define(CLI::App& app) {
  auto files = std::make_shared<std::vector<std::string>>();
  auto arguments = std::make_shared<ReportArguments>();
  app.add_option("files", *files, "From `convoy load --save`, one for each part")
      ->required()
      ->check(CLI::ExistingFile);
  arguments->add_to(app);
  auto partial = std::make_shared<bool>();
  app.add_flag("--partial", *partial, "Judge these parts alone, though the run has others");
  return [files, arguments, partial] {
    const Measurement run = merge_measurements(*files);
    if (run.parts.size() != run.part_count && !*partial) {
      throw std::runtime_error(
          fmt::format("only {} of the run's {} parts are given, so it has no result",
                      run.parts.size(), run.part_count));
    }
    const ReportOptions options = arguments->resolve(run);
    if (options.from >= run.end) throw std::invalid_argument("--from is after the run's end");
    return print_report(make_report(run, options), arguments->json, std::cout);
  };
}

const Command command("report", "Merges and judges what `convoy load` saved", define);

}  // namespace
}  // namespace convoy::load
