#include "app/cli/command.h"
#include "merging/planner/settings.h"
#include "tools/local/bench.h"

namespace convoy::local {
namespace {

void add_seconds(CLI::App& app, const char* flag, Duration& value, const char* help) {
  app.add_option_function<double>(
         flag,
         [flag, &value](double seconds) {
           if (!(seconds >= 0 && seconds <= 1e7)) {
             throw CLI::ValidationError(flag, "takes seconds, from 0 to 10000000");
           }
           value = from_seconds(seconds);
         },
         help)
      ->type_name("SECONDS");
}

void add_cluster_options(CLI::App& app, BenchOptions& options) {
  app.add_option("--policy", options.settings.edge.policy, "The merging policy")
      ->check(CLI::IsMember(policy_names()));
  app.add_option("--slots", options.demand.total_slots, "The cluster's total. Default: enough")
      ->check(CLI::Range(1, 1'000'000));
  app.add_option("--edges", options.demand.edges, "Spreads the viewers over this many edges")
      ->check(CLI::Range(1, 1000));
  app.add_option("--edge-threads", options.settings.edge.threads,
                 "Default: the edges share half of the cores")
      ->check(CLI::Range(1, 256));
  app.add_option("--edge-memory", options.edge_memory_gb,
                 "Gigabytes of memory for frames, which the edges share equally")
      ->check(CLI::Range(0.0, 4000.0));
  app.add_option("--stream-servers", options.demand.stream_servers, "Default: to fit the trace")
      ->check(CLI::Range(1, 2000));
  app.add_flag("--tls", options.tls, "Serves viewers over TLS");
  app.add_flag_callback(
      "--multicast",
      [&options] { options.settings.multicast = {.networks = {"127.0.0.0/8"}, .hops = 0}; },
      "Sends shared streams by multicast, on the loopback interface alone");
  app.add_option("--steering", options.settings.edge.steering_percent,
                 "The steering limit, in percent of the nominal rate")
      ->check(CLI::Range(0.1, 5.0));
  app.add_option("--library", options.settings.library.folder, "The folder of ingested lectures")
      ->check(CLI::ExistingDirectory);
  app.add_option("--frame-bytes", options.settings.library.frame_bytes, "7500 is 1.5 Mbit/s")
      ->check(CLI::Range(8, 65'536))
      ->capture_default_str();
}

void add_zone_options(CLI::App& app, ZonePlan& zones) {
  CLI::Option* count =
      app.add_option("--zones", zones.count,
                     "Deals every role over this many, with room for the loss of one")
          ->check(CLI::Range(1, 8));
  app.add_option(
         "--round-trip", zones.round_trips_ms,
         "Between zones: one for all pairs, or for 1 and 2, 1 and 3, 2 and 3, as in 10,25,40")
      ->type_name("MS")
      ->delimiter(',')
      ->check(CLI::Range(0, 1000))
      ->needs(count);
  app.add_option("--central-streams", zones.central_round_trip_ms,
                 "Puts all stream servers in one more zone, at this round trip from the others")
      ->type_name("MS")
      ->check(CLI::Range(0, 1000))
      ->needs(count);
  CLI::Option* students =
      app.add_option("--students", zones.student_shares,
                     "Each zone's share, on a network that is listed for it, as in 45,30,25")
          ->delimiter(',')
          ->check(CLI::Range(1, 100))
          ->needs(count);
  app.add_flag("--unlisted", zones.unlisted, "Leaves those networks out of the config")
      ->needs(students);
}

Command::Action define(CLI::App& app) {
  auto options = std::make_shared<BenchOptions>();
  auto faults = std::make_shared<std::vector<std::string>>();
  app.add_option("--trace", options->trace_file, "A CSV file, or - for standard input")->required();
  add_seconds(app, "--from", options->report.from, "Streams are averaged from this time");
  add_seconds(app, "--to", options->report.to, "and up to this. Promises are checked throughout");
  add_seconds(app, "--until", options->until, "Ends the run at this time");
  add_seconds(app, "--buffer", options->load.timeshift, "The players' time-shift. 0 for none");
  app.add_option(
         "--fault", *faults,
         "Hits the busiest node of a role, as in 60:kill:edge. KIND is kill, freeze or stutter; "
         "ROLE is stream, edge, store, director, etcd or, but for a stutter, zone. Also cut:zone "
         "(from "
         "everybody), isolate:zone (from other zones' nodes), return:zone and restart:all")
      ->type_name("T:KIND:ROLE");
  add_cluster_options(app, *options);
  add_zone_options(app, options->demand.zones);
  app.add_option("--habit", options->report.habit, "Also holds streams to this habit's bound")
      ->check(CLI::IsMember({"brief", "study"}));
  app.add_option("--examples", options->report.examples,
                 "How many violations of each promise --json lists")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  app.add_option("--record", options->load.record, "Writes every viewer's events to this file");
  app.add_flag("--keep-logs", options->keep_logs, "Keeps the nodes' logs after a clean run too");
  app.add_flag("--json", options->json, "Prints the report as one JSON object");
  return [options, faults] {
    for (const std::string& fault : *faults) options->demand.faults.push_back(parse_fault(fault));
    return run_bench(*options);
  };
}

const Command command("bench", "Replays a trace on a local cluster of its own, and reports",
                      define);

}  // namespace
}  // namespace convoy::local
