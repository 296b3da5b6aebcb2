#include "tools/local/bench.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <cmath>
#include <iostream>
#include <numeric>
#include <thread>

#include "adapters/net/event_loop.h"
#include "app/node/planner_settings.h"
#include "tools/load/audience.h"
#include "tools/load/lectures.h"
#include "tools/local/audience.h"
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
  config.multicast = options.settings.multicast;
  config.edge.capacity = sizing.edge_capacity;
  config.edge.threads = config.edge.threads.value_or(sizing.edge_threads);
  cluster.use_tls(options.tls);
  cluster.grow_to(sizing.shape);
  const std::vector<std::string> servers = nodes_with_role(config, "stream");
  for (std::size_t i = 0; i < servers.size(); ++i) {
    config.nodes.at(servers[i]).capacity = sizing.slots[i];
  }
}

check::Fault inject(LocalCluster& cluster, const PlannedFault& plan, Time start) {
  const auto [name, when] =
      cluster.inject_busiest(plan.role, plan.kind == "kill" ? SIGKILL : SIGSTOP);
  spdlog::info("{} {} at {:.2f} s", plan.kind, name, to_seconds(when - start));
  return {
      .kind = plan.kind,
      .role = plan.role,
      .node = name,
      .address = cluster.probe().address_of(name),
      .at = when - start,
      .open_ended = true,
      .shard = check::shard_of(cluster.probe().address_of(name), cluster.config().store.shards)};
}

// Returns when the replay is over, with the faults as they happened.
std::vector<check::Fault> supervise(LocalCluster& cluster, Audience& audience,
                                    std::vector<PlannedFault> plans, MachineUse& machine) {
  std::ranges::stable_sort(plans, {}, &PlannedFault::at);
  std::vector<check::Fault> faults;
  Duration next_line = kProgressPeriod;
  while (!audience.finished()) {
    if (interrupted) throw std::runtime_error("interrupted");
    cluster.check_running();
    if (const load::Progress progress = audience.progress(); progress.time >= next_line) {
      spdlog::info("{}", load::format_progress(progress));
      next_line += kProgressPeriod;
    }
    if (const Time now = net::EventLoop::now(); now >= audience.start()) {
      if (const auto times = machine::times_of_usable_cores()) machine.add(now, *times);
    }
    const bool pending = faults.size() < plans.size() && audience.start() != kNever;
    const Time due = pending ? audience.start() + plans[faults.size()].at : kNever;
    std::this_thread::sleep_until(std::min(due, net::EventLoop::now() + kWatchPeriod));
    if (net::EventLoop::now() >= due) {
      faults.push_back(inject(cluster, plans[faults.size()], audience.start()));
    }
  }
  cluster.check_running();
  return faults;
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
  const Sizing sizing = size_cluster(options.demand, usable_cores());

  catch_interruptions();
  ScratchFolder folder;
  LocalCluster cluster(folder.path());
  lay_out(cluster, options, sizing);
  spdlog::info("starting {} edges and {} stream servers for up to {} viewers, in {}",
               sizing.shape.edges, sizing.shape.stream_servers, options.demand.viewers,
               folder.path().string());
  cluster.start_all();

  Audience audience(cluster.config(), trace, options.demand.viewers, options.load, folder.path());
  MachineUse machine;
  options.report.faults = supervise(cluster, audience, options.demand.faults, machine);
  std::map<std::string, RoleUsage> usage = cluster.usage_by_role();
  usage["load"] = audience.usage();
  load::Report report = load::make_report(audience.measurement(), options.report);
  report["cluster"] = describe(sizing, usage, machine.summary());
  const int code = load::print_report(report, options.json, std::cout);
  if (!options.json) print_usage(usage, machine.summary());
  if (code != 0 || options.keep_logs) {
    folder.keep_logs();
    spdlog::info("the nodes' logs are in {}", (folder.path() / "logs").string());
  }
  return code;
}

}  // namespace convoy::local
