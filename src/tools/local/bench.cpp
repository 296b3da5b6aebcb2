#include "tools/local/bench.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <cmath>
#include <iostream>
#include <numeric>
#include <thread>

#include "adapters/auth/key_folder.h"
#include "adapters/machine/link.h"
#include "adapters/net/event_loop.h"
#include "app/node/planner_settings.h"
#include "tools/emulator/test_network.h"
#include "tools/load/audience.h"
#include "tools/load/lectures.h"
#include "tools/local/audience.h"
#include "tools/local/faults.h"
#include "tools/local/interruption.h"
#include "tools/local/local_cluster.h"
#include "tools/local/machine_use.h"
#include "tools/local/scratch_folder.h"

namespace convoy::local {
namespace {

constexpr Duration kProgressPeriod = 10s;
constexpr Duration kWatchPeriod = 50ms;
constexpr double kMebibyte = 1 << 20;

void check_times(const BenchOptions& options, const Trace& trace) {
  if (trace.rows.empty()) throw std::invalid_argument("the trace has no rows to replay");
  const Duration end = std::max(trace.end(), options.load.at_least);
  if (end > options.until) throw std::invalid_argument("--to lies after --until");
  if (options.report.from > Duration{} && options.report.from >= std::min(options.report.to, end)) {
    throw std::invalid_argument("--from must lie before --to and before the trace's end");
  }
  for (const PlannedFault& fault : options.demand.faults) {
    if (fault.at < end) continue;
    throw std::invalid_argument(
        fmt::format("the run ends at {} s, before the fault at {} s; --until makes it longer",
                    to_seconds(end), to_seconds(fault.at)));
  }
}

void lay_out(LocalCluster& cluster, const BenchOptions& options, const Sizing& sizing) {
  Config& config = cluster.config();
  config.library.frame_bytes = options.settings.library.frame_bytes;
  if (!options.settings.library.folder.empty()) {
    config.library.folder = absolute(options.settings.library.folder);
  }
  config.edge = options.settings.edge;
  config.edge.memory_gib = options.edge_memory_gb * 1e9 / (1 << 30) / sizing.shape.edges;
  config.multicast = options.settings.multicast;
  config.edge.capacity = sizing.edge_capacity;
  config.edge.threads = config.edge.threads.value_or(sizing.edge_threads);
  cluster.use_tls(options.tls);
  cluster.grow_to(sizing.shape);
  const std::vector<std::string> servers = nodes_with_role(config, "stream");
  for (std::size_t i = 0; i < servers.size(); ++i) {
    config.nodes.at(servers[i]).capacity = sizing.slots[i];
  }
  const ZonePlan& zones = options.demand.zones;
  for (int zone = 1; zone <= zones.with_central(); ++zone)
    config.zones.try_emplace(zone_name(zone));
  for (const std::string& member : cluster.probe().names("etcd")) {
    if (const int zone = cluster.zone_of(member); zone > 0) {
      config.zones.at(zone_name(zone)).etcd.push_back(cluster.probe().address_of(member));
    }
  }
  for (int zone = 1; zones.lists_networks() && zone <= zones.count; ++zone) {
    config.zones[zone_name(zone)].networks = {emulator::network_of_students(zone)};
  }
}

// Plain zones need none, and so no privileges.
std::unique_ptr<emulator::ZoneNetwork> make_network(const BenchOptions& options) {
  const ZonePlan& zones = options.demand.zones;
  if (zones.round_trips().empty() && zones.student_shares.empty() &&
      std::ranges::none_of(options.demand.faults, cuts_links, &PlannedFault::kind)) {
    return nullptr;
  }
  if (emulator::emulates(emulator::Side::kViewers) ||
      !options.settings.multicast.networks.empty()) {
    throw std::invalid_argument(
        "zones with round trips, students or cuts have a network of their own, which goes with "
        "neither `convoy net` nor --multicast");
  }
  return std::make_unique<emulator::ZoneNetwork>(zones.with_central(), zones.round_trips());
}

void make_keys(const std::filesystem::path& folder, const ZonePlan& zones) {
  std::vector<std::string> hosts = auth::kLoopbackHosts;
  for (int zone = 1; zone <= zones.count; ++zone) hosts.push_back(emulator::host_for_viewers(zone));
  auth::KeyFolder{folder / "keys"}.create_missing(hosts);
}

// The first zone is the largest, and its director gets a head start in the election.
void start_nodes(LocalCluster& cluster) {
  std::vector<std::string> first;
  std::vector<std::string> rivals;
  for (const std::string& name : cluster.probe().names()) {
    (name.starts_with("director") && cluster.zone_of(name) > 1 ? rivals : first).push_back(name);
  }
  cluster.start_together(first);
  cluster.start_together(rivals);
}

// What the machine and the links between zones carried during a run.
struct Gauges {
  MachineUse machine;
  std::vector<std::string> devices;
  check::Series crossing_bytes;
  std::optional<double> crossed;

  void read(Time now, Time start) {
    if (const auto times = machine::times_of_usable_cores()) machine.add(now, *times);
    double bytes = 0;
    for (const std::string& device : devices) bytes += machine::bytes_sent_on(device).value_or(0);
    crossing_bytes.add(now - start, std::llround(bytes - crossed.value_or(bytes)));
    crossed = bytes;
  }
};

// Returns when the replay is over.
void supervise(LocalCluster& cluster, Audience& audience, Faults& faults, Gauges& gauges) {
  Duration next_line = kProgressPeriod;
  while (!audience.finished()) {
    if (interrupted) throw std::runtime_error("interrupted");
    cluster.check_running();
    const load::Progress progress = audience.progress();
    if (progress.time >= next_line) {
      spdlog::info("{}", load::format_progress(progress));
      next_line += kProgressPeriod;
    }
    Time due = audience.start();
    if (const Time now = net::EventLoop::now(); now >= audience.start()) {
      gauges.read(now, audience.start());
      due = faults.advance(audience.start());
    }
    std::this_thread::sleep_until(std::min(due, net::EventLoop::now() + kWatchPeriod));
  }
  cluster.check_running();
}

load::Report describe(const Sizing& sizing, const std::map<std::string, RoleUsage>& usage,
                      const MachineUse::Summary& machine) {
  const auto rounded = [](double value) { return std::round(value * 100) / 100; };
  load::Report cluster{
      {"cores", usable_cores()},
      {"busy_cores",
       {{"mean", rounded(machine.busy_cores)}, {"max", rounded(machine.peak_busy_cores)}}},
      {"most_stolen_percent", rounded(100 * machine.peak_stolen_share)},
      {"slots", std::reduce(sizing.slots.begin(), sizing.slots.end())},
      {"edge_capacity", sizing.edge_capacity}};
  for (const auto& [role, used] : usage) {
    cluster["roles"][role] = {{"processes", used.processes},
                              {"cpu_seconds", rounded(used.cpu_seconds)},
                              {"peak_memory_bytes", used.peak_memory_bytes}};
  }
  return cluster;
}

void print_usage(const std::map<std::string, RoleUsage>& usage,
                 const MachineUse::Summary& machine) {
  constexpr std::string_view kRow = "{:<10}{:>10}{:>13}{:>22}\n";
  std::cout << '\n'
            << fmt::format(kRow, "Role", "Processes", "CPU seconds", "Largest process, MiB");
  for (const auto& [role, used] : usage) {
    std::cout << fmt::format(kRow, role, used.processes, fmt::format("{:.1f}", used.cpu_seconds),
                             std::lround(used.peak_memory_bytes / kMebibyte));
  }
  std::cout << fmt::format(
      "Of {} cores, {:.1f} were busy, and {:.1f} in the busiest 10 s. The host took at most "
      "{:.1f}% of any 10 s.\n",
      usable_cores(), machine.busy_cores, machine.peak_busy_cores, 100 * machine.peak_stolen_share);
}

}  // namespace

int run_bench(BenchOptions options) {
  node::planner_settings(options.settings);
  Trace trace = read_trace_file(options.trace_file, options.until);
  load::find_lectures(trace, options.settings);
  for (const Duration given : {options.report.to, options.until}) {
    if (given != Duration::max()) options.load.at_least = std::max(options.load.at_least, given);
  }
  options.load.fresh_store = true;
  check_times(options, trace);
  options.demand.viewers = load::forecast_audience(trace, trace.end()).peak_viewers;
  if (trace.ingested.empty()) options.demand.frame_bytes = options.settings.library.frame_bytes;
  const Sizing sizing = size_cluster(options.demand, usable_cores());

  const ZonePlan& zones = options.demand.zones;
  const std::unique_ptr<emulator::ZoneNetwork> network = make_network(options);
  std::optional<Process> delays;
  if (network && network->has_delays()) {
    delays.emplace([&] {
      network->delay();
      return 0;
    });
  }

  catch_interruptions();
  ScratchFolder folder;
  make_keys(folder.path(), zones);
  LocalCluster cluster(folder.path());
  if (network) cluster.use_network(*network);
  lay_out(cluster, options, sizing);
  spdlog::info("starting {} edges and {} stream servers for up to {} viewers, in {}",
               sizing.shape.edges, sizing.shape.stream_servers, options.demand.viewers,
               folder.path().string());
  start_nodes(cluster);

  Audience audience(
      cluster.config(), trace, options.demand.viewers, options.load, folder.path(),
      network ? Seating{network.get(), zones.zones_of_parts(), zones.lists_networks()} : Seating{});
  Faults faults(cluster, network.get(), options.demand.faults,
                std::max(trace.end(), options.load.at_least));
  Gauges gauges;
  if (network) gauges.devices = network->devices();
  supervise(cluster, audience, faults, gauges);
  options.report.faults = faults.failures();
  std::map<std::string, RoleUsage> usage = cluster.usage_by_role();
  usage["load"] = audience.usage();
  if (delays) {
    usage["emulator"].add(delays->usage());
    delays->signal(SIGTERM);
    delays->wait();
  }
  load::Report report = load::make_report(audience.measurement(), options.report);
  report["cluster"] = describe(sizing, usage, gauges.machine.summary());
  report["cluster"]["restarts"] = {{"done", faults.restarted()},
                                   {"left", faults.still_to_restart()}};
  if (network) {
    report["between_zones"]["wire_bytes"] = std::llround(
        gauges.crossing_bytes.sum(options.report.from, from_seconds(report["to"].get<double>())));
  }
  if (faults.still_to_restart() > 0) {
    spdlog::warn("the run ended before {} of the nodes had restarted", faults.still_to_restart());
  }
  const int code = load::print_report(report, options.json, std::cout);
  if (!options.json) print_usage(usage, gauges.machine.summary());
  if (code != 0 || options.keep_logs) {
    folder.keep_logs();
    spdlog::info("the nodes' logs are in {}", (folder.path() / "logs").string());
  }
  return code;
}

}  // namespace convoy::local
