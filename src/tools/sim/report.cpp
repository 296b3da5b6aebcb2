#include "tools/sim/report.h"

#include <fmt/format.h>

#include "merging/planner/budget.h"

namespace convoy::sim {
namespace {

using Json = nlohmann::ordered_json;

struct Line {
  const char* key;
  const char* label;
  bool percent;
  double value;
};

double ratio(double part, double whole) { return whole > 0 ? part / whole : 0; }

std::vector<Line> lines_of(const Figures& figures, Duration span) {
  const Totals& t = figures.totals;
  const double seconds = to_seconds(span);
  const double playing = t[kPlayingSeconds];
  return {
      {"streams_per_playing_viewer", "Streams per playing viewer", true,
       ratio(t[kStreamSeconds], playing)},
      {"floor_per_playing_viewer", "  the floor for any planner", true,
       ratio(figures.floor_stream_seconds, playing)},
      {"origin_streams_per_playing_viewer", "Origin streams per playing viewer", true,
       ratio(t[kStreamSeconds] - t[kMemorySeconds], playing)},
      {"last_hop_per_playing_viewer", "Last hop per playing viewer", true,
       ratio(t[kLastHopSeconds], playing)},
      {"unwatched_share_of_last_hop", "  never watched", true,
       ratio(t[kUnwatchedSeconds], t[kLastHopSeconds])},
      {"steered_share_of_last_hop", "  steered", true,
       ratio(t[kSteeredSeconds], t[kLastHopSeconds])},
      {"off_nominal_share_of_playing", "Screen time off nominal speed", true,
       ratio(t[kOffNominalSeconds], playing)},
      {"playing_viewers", "Playing viewers", false, playing / seconds},
      {"streams", "Streams", false, t[kStreamSeconds] / seconds},
      {"splits_per_second", "Streams opened a second", false, t[kSplits] / seconds},
      {"handovers_per_second", "Viewers handed over a second", false, t[kHandovers] / seconds},
      {"rate_changes_per_stream_minute", "Rate changes per stream-minute", false,
       ratio(t[kRateChanges], t[kStreamSeconds] / 60)},
      {"writes_per_viewer_second", "Writes per receiving viewer-second", false,
       ratio(t[kWrites], t[kLastHopSeconds])},
  };
}

void add_lines(Json& json, const Figures& figures, Duration span) {
  for (const Line& line : lines_of(figures, span)) json[line.key] = line.value;
}

double share_at_home(const Totals& totals) {
  return ratio(totals[kHomeSeconds], totals[kHomeSeconds] + totals[kAwaySeconds]);
}

std::string cell(const Line& line) {
  return line.percent ? fmt::format("{:.2f}%", 100 * line.value)
                      : fmt::format("{:.1f} ", line.value);
}

}  // namespace

Json to_json(const Report& report, const Options& options) {
  const Budget budget(options.planner, kNormalSpeed);
  Json json{{"simulated", true},
            {"policy", options.planner.policy},
            {"steering_percent", budget.fastest({}) * 100},
            {"slowing_percent", budget.slowest({}) * 100},
            {"buffer", to_seconds(options.buffer)},
            {"edges", options.edges},
            {"edge_memory_gb", options.edge_memory_gb},
            {"from", to_seconds(report.from)},
            {"to", to_seconds(report.to)}};
  add_lines(json, report.cluster, report.to - report.from);
  json["peak_streams"] = report.peak_streams;
  const Totals& whole = report.whole_run;
  const auto count = [&whole](Quantity quantity) { return std::llround(whole[quantity]); };
  json["refused"] = count(kRefusals);
  json["overflowed"] = count(kOverflows);
  json["viewer_hours"] = whole[kPlayingSeconds] / 3600;
  json["handovers"] = {{"offered", count(kHandovers)}, {"completed", count(kHandovers)}};
  json["connections_opened"] = count(kConnections);
  if (options.edges > 1) {
    json["fullest_edge"] = {{"viewers", report.fullest_edge_viewers},
                            {"over_mean", report.fullest_edge_over_mean}};
  }
  const Totals& span = report.cluster.totals;
  if (options.zones.count > 0) {
    json["between_zones"] = {
        {"streams", span[kCrossingSeconds] / to_seconds(report.to - report.from)},
        {"bytes", std::llround(span[kCrossingBytes])}};
  }
  if (!options.zones.students.empty()) json["in_own_zone"]["frames"] = share_at_home(span);

  Json top{{"lecture", report.top_lecture}, {"edges", report.top_edges}};
  add_lines(top, report.top, report.to - report.from);
  top["minutes"] = Json::array();
  for (const Minute& minute : report.top_minutes) {
    top["minutes"].push_back(
        {{"playing_viewers", minute.playing_viewers}, {"streams", minute.streams}});
  }
  json["top_lecture"] = std::move(top);
  return json;
}

std::string to_table(const Report& report, const Options& options) {
  const Budget budget(options.planner, kNormalSpeed);
  std::string table = fmt::format(
      "Simulated, {:g} s to {:g} s: policy {}, steering +{:.2g}% and -{:.2g}%, buffer {:g} s, "
      "edges {}\n\n",
      to_seconds(report.from), to_seconds(report.to), options.planner.policy,
      budget.fastest({}) * 100, budget.slowest({}) * 100, to_seconds(options.buffer),
      options.edges);
  const auto add_row = [&](std::string_view label, const auto& cluster, const auto& top) {
    table += fmt::format("{:<36}{:>12}{:>16}\n", label, cluster, top);
  };
  add_row("", "cluster", fmt::format("lecture {}", report.top_lecture));
  const std::vector<Line> cluster = lines_of(report.cluster, report.to - report.from);
  const std::vector<Line> top = lines_of(report.top, report.to - report.from);
  for (std::size_t i = 0; i < cluster.size(); ++i) {
    add_row(cluster[i].label, cell(cluster[i]), cell(top[i]));
  }
  const auto add_total = [&](std::string_view label, double value, int decimals) {
    add_row(label, fmt::format("{:.{}f} ", value, decimals), "");
  };
  const Totals& span = report.cluster.totals;
  if (options.zones.count > 0) {
    add_total("Streams between zones", span[kCrossingSeconds] / to_seconds(report.to - report.from),
              1);
    add_total("  their megabytes", span[kCrossingBytes] / 1e6, 1);
  }
  if (!options.zones.students.empty())
    add_row("Listed students in their own zone", fmt::format("{:.2f}%", 100 * share_at_home(span)),
            "");
  add_total("Peak streams in the whole run", static_cast<double>(report.peak_streams), 0);
  if (options.edges > 1) {
    const Totals& whole = report.whole_run;
    const double hours = whole[kPlayingSeconds] / 3600;
    add_total("  handovers a viewer-hour", ratio(whole[kHandovers], hours), 3);
    add_total("  connections a viewer-hour", ratio(whole[kConnections], hours), 2);
    add_total("  requests that overflowed", whole[kOverflows], 0);
    add_total("  refusals", whole[kRefusals], 0);
    add_total("  the fullest edge over the mean", report.fullest_edge_over_mean, 2);
  }
  return table +
         "\nStreams go from stream servers to edges. Origin streams leave out those that an edge "
         "feeds\nfrom its memory. The last hop is from the edges to viewers.\n";
}

Json to_json(const ClusterNeeds& needs) {
  return {{"viewers", needs.viewers},
          {"edges", needs.edges},
          {"stream_servers", needs.stream_servers},
          {"shards", needs.shards},
          {"last_hop_mbit_s", needs.last_hop_mbit_s},
          {"stream_servers_mbit_s", needs.stream_servers_mbit_s},
          {"origin_mbit_s", needs.origin_mbit_s},
          {"full_server_mbit_s", needs.full_server_mbit_s},
          {"server_link_mbit_s", needs.server_link_mbit_s},
          {"library_gb", needs.library_gb},
          {"positions_gb", needs.positions_gb}};
}

std::string to_table(const ClusterNeeds& needs, const Machines& machines) {
  const std::string with_memory =
      needs.origin_mbit_s < needs.stream_servers_mbit_s
          ? fmt::format("{:24}The edges' memory leaves {:.1f} Gbit/s of that\n", "",
                        needs.origin_mbit_s / 1000)
          : "";
  return fmt::format(
      "\nA cluster for the peak of {} viewers, with its reserve and a fifth to spare:\n\n"
      "Edges           {:>6}, each with {:g} cores and {:g} Mbit/s. They send {:.1f} Gbit/s in "
      "all\n"
      "Stream servers  {:>6}, each with {} slots and {:.0f} Mbit/s. They send {:.1f} Gbit/s in "
      "all\n"
      "{}Store shards    {:>6}, each of five replicas. The trace adds up to {:.0f} MB to a "
      "replica\n"
      "Library         {:>6.0f} GB, for the video that the trace plays\n",
      needs.viewers, needs.edges, machines.edge_cores, machines.edge_mbit_s,
      needs.last_hop_mbit_s / 1000, needs.stream_servers, machines.server_slots,
      needs.server_link_mbit_s, needs.stream_servers_mbit_s / 1000, with_memory, needs.shards,
      std::ceil(needs.positions_gb * 1000), std::ceil(needs.library_gb));
}

}  // namespace convoy::sim
