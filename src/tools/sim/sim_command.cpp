#include <spdlog/spdlog.h>

#include <iostream>

#include "app/cli/command.h"
#include "tools/load/lectures.h"
#include "tools/sim/report.h"
#include "tools/trace/workload.h"

namespace convoy {
namespace {

constexpr double kLongestRun = 7 * 24 * 3600;

struct Arguments {
  std::string trace;
  WorkloadOptions workload;
  sim::Options options;
  Config config;  // For its library.
  sim::Machines machines;
  bool size = false;
  bool json = false;
};

auto progress_logger() {
  using Clock = std::chrono::steady_clock;
  return [last = Clock::now()](Duration done, Duration whole) mutable {
    if (Clock::now() - last < 5s) return;
    last = Clock::now();
    spdlog::info("simulated {:.0f} s of {:.0f} s", to_seconds(done), to_seconds(whole));
  };
}

int run(Arguments& arguments) {
  sim::Options& options = arguments.options;
  validate(options.planner);
  options.on_progress = progress_logger();
  const Duration until = arguments.workload.until = options.to.value_or(Duration::max());
  Trace trace = arguments.workload.name.empty() ? read_trace_file(arguments.trace, until)
                                                : make_workload(arguments.workload);
  options.ingested = load::find_lectures(trace, arguments.config);
  const sim::Report report = sim::simulate(trace, options);
  auto json = to_json(report, options);
  std::string table = to_table(report, options);
  if (arguments.size) {
    const sim::ClusterNeeds needs = size_cluster(trace, report, options, arguments.machines);
    json["size"] = to_json(needs);
    table += to_table(needs, arguments.machines);
  }
  std::cout << (arguments.json ? json.dump() + '\n' : table);
  return 0;
}

// An option that is given in `unit` seconds.
template <typename Target>
CLI::Option* add_time(CLI::App& app, const char* name, Target& target, const char* help,
                      double most, double unit = 1) {
  const auto set = [&target, name, most, unit](double value) {
    if (!(value >= 0 && value <= most)) {
      throw CLI::ValidationError(name, fmt::format("must be between 0 and {}", most));
    }
    target = from_seconds(value * unit);
  };
  return app.add_option_function<double>(name, set, help);
}

void add_input(CLI::App& app, Arguments& arguments) {
  CLI::App* input = app.add_option_group("Input")->require_option(1);
  input->add_option("--trace", arguments.trace, "The trace file, or - for standard input");
  CLI::Option* workload =
      input->add_option("--workload", arguments.workload.name, "Make the trace in memory instead")
          ->check(CLI::IsMember(workload_names()));
  app.add_option("--library", arguments.config.library.folder, "The folder of ingested lectures")
      ->check(CLI::ExistingDirectory);
  app.add_option("--frame-bytes", arguments.options.synthetic_frame_bytes, "7500 is 1.5 Mbit/s")
      ->check(CLI::Range(8, 65'536))
      ->capture_default_str();
  app.add_option("--scale", arguments.workload.scale, "As for convoy workload")->needs(workload);
  app.add_option("--seed", arguments.workload.seed, "As for convoy workload")->needs(workload);
}

void add_planner(CLI::App& app, PlannerSettings& planner) {
  app.add_option("--policy", planner.policy, "How streams are steered")
      ->check(CLI::IsMember(policy_names()))
      ->capture_default_str();
  app.add_option_function<double>(
         "--steering", [&planner](double percent) { planner.steering_limit = percent / 100; },
         "Caps the drift from nominal, in percent")
      ->default_str(fmt::format("{:g}", planner.steering_limit * 100));
  add_time(app, "--lead", planner.max_lead, "How far ahead an edge may send, in ms", 440, 1e-3)
      ->default_str(fmt::format("{:g}", to_seconds(planner.max_lead) * 1000));
  add_time(app, "--delay", planner.delay, "The delay that the budget covers, in ms", 400, 1e-3)
      ->default_str(fmt::format("{:g}", to_seconds(planner.delay) * 1000));
  app.add_option("--period", planner.tuning.period, "Seconds between plans, for snapshot and s2");
  app.add_option("--horizon", planner.tuning.horizon,
                 "The longest chase that a published policy plans, in seconds");
}

void add_zones(CLI::App& app, sim::Options& options) {
  CLI::Option* zones =
      app.add_option("--zones", options.zones.count, "Deal the edges over this many zones")
          ->check(CLI::Range(1, 100));
  app.add_option("--students", options.zones.students,
                 "The percentage on each zone's listed networks, as in 45,30,25")
      ->delimiter(',')
      ->needs(zones);
  app.add_flag("--central-streams", options.zones.central_streams,
               "All stream servers stand in the first zone")
      ->needs(zones);
  add_time(app, "--lose-zone", options.lose_edge, "The busiest edge's zone fails at this second",
           kLongestRun)
      ->each([&options](const std::string& /*time*/) { options.with_its_zone = true; })
      ->excludes("--lose-edge", "--central-streams");
}

void add_sizing(CLI::App& app, Arguments& arguments) {
  CLI::Option* size =
      app.add_flag("--size", arguments.size,
                   "Say what cluster the trace needs. Synthetic video then defaults to 1.5 Mbit/s")
          ->each([&app, &arguments](const std::string& /*flag*/) {
            if (app.count("--frame-bytes") == 0) arguments.options.synthetic_frame_bytes = 7500;
          });
  const auto add = [&](const char* name, auto& value, const char* help) {
    app.add_option(name, value, help)
        ->check(CLI::Range(1.0, 1e7))
        ->capture_default_str()
        ->needs(size);
  };
  add("--edge-cores", arguments.machines.edge_cores, "Of each edge's machine");
  add("--edge-mbit-s", arguments.machines.edge_mbit_s, "The rate of each edge's link");
  add("--server-slots", arguments.machines.server_slots, "Of each stream server");
}

Command::Action define(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  sim::Options& options = arguments->options;
  add_input(app, *arguments);
  add_time(app, "--from", options.from, "Average streams from this second", kLongestRun);
  add_time(app, "--to", options.to, "End at this second, not at the last row", kLongestRun);
  add_time(app, "--buffer", options.buffer, "Seconds of time-shift in each player", kLongestRun)
      ->default_str(fmt::format("{:g}", to_seconds(options.buffer)));
  add_planner(app, options.planner);
  app.add_option("--edges", options.edges, "Spread the viewers over this many edges")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
  app.add_option("--edge-capacity", options.edge_capacity,
                 "Viewers an edge. By default the cluster is at most half full")
      ->check(CLI::PositiveNumber);
  app.add_option("--edge-rooms", options.edge_rooms,
                 "The rooms that the edges measure, in turn, as in 9000,17000")
      ->delimiter(',')
      ->check(CLI::PositiveNumber);
  app.add_option("--edge-memory", options.edge_memory_gb,
                 "Gigabytes of memory for frames, which the edges share equally")
      ->check(CLI::Range(0.0, 1e5));
  add_time(app, "--lose-edge", options.lose_edge, "The busiest edge fails at this second",
           kLongestRun);
  add_zones(app, options);
  add_sizing(app, *arguments);
  app.add_flag("--json", arguments->json, "Print one JSON object");
  return [arguments] { return run(*arguments); };
}

const Command kCommand("sim", "Replay a trace in virtual time and count the streams", define);

}  // namespace
}  // namespace convoy
