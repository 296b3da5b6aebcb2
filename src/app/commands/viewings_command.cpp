#include <fmt/format.h>

#include "app/cli/command.h"
#include "app/cli/config_option.h"
#include "app/commands/admin_client.h"
#include "app/commands/student_viewings.h"
#include "app/commands/table.h"

namespace convoy {
namespace {

using Json = nlohmann::ordered_json;

std::string listed(const std::vector<std::string>& items) {
  return items.empty() ? "-" : fmt::to_string(fmt::join(items, ", "));
}

std::vector<std::string> row_of(const Json& viewing) {
  const auto seconds = [&](const char* name) {
    return fmt::format("{:.1f} s", viewing.at(name).get<double>() / 1000);
  };
  std::vector<std::string> shown;
  for (const auto& [quality, time] : viewing.at("shown_s").items())
    shown.push_back(fmt::format("{:.0f} s of {}", time.get<double>(), quality));
  std::vector<std::string> refusals;
  for (const auto& [reason, count] : viewing.at("refusals").items())
    refusals.push_back(fmt::format("{} {}", count.dump(), reason));
  return {viewing.at("began"),
          viewing.at("lecture").dump(),
          listed(viewing.at("edges")),
          listed(shown),
          viewing.at("starts").dump(),
          seconds("slowest_start_ms"),
          viewing.at("freezes").dump(),
          seconds("longest_wait_ms"),
          listed(refusals)};
}

Command::Action define(CLI::App& app) {
  struct Options {
    StudentId student;
    std::string issuer;
    bool as_json = false;
  };
  auto options = std::make_shared<Options>();
  app.add_option("student", options->student, "The `sub` of their tokens")->required();
  app.add_option("--issuer", options->issuer, "Their course platform, if it is an earlier one");
  app.add_flag("--json", options->as_json, "Print one JSON object");
  return [read_config = add_config_option(app), options] {
    const Config config = read_config();
    if (admin_addresses(config, "studio", config.cluster.studios).empty())
      throw std::runtime_error("the config names no studio, which would keep the summaries");
    const Json viewings = find_viewings(config, options->issuer, options->student);
    if (options->as_json) {
      fmt::print("{}\n", Json{{"viewings", viewings}}.dump());
    } else if (viewings.empty()) {
      fmt::print("No viewing is known from the last {} days\n", config.studio.summary_days);
    } else {
      std::vector<std::vector<std::string>> rows{{"BEGAN", "LECTURE", "EDGES", "SHOWN", "STARTS",
                                                  "SLOWEST", "FREEZES", "LONGEST WAIT",
                                                  "REFUSALS"}};
      std::ranges::transform(viewings, std::back_inserter(rows), row_of);
      print_table(rows);
    }
    return 0;
  };
}

const Command viewings("viewings", "Shows how a student's recent viewings went", define);

}  // namespace
}  // namespace convoy
