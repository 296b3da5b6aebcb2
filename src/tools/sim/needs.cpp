#include "tools/sim/needs.h"

#include <cmath>
#include <set>

#include "roles/room/margins.h"
#include "tools/load/audience.h"

namespace convoy::sim {
namespace {

constexpr double kFilled = 0.8;
// A key without its student, and a record of four places, as docs/positions.md gives them.
constexpr std::size_t kLargestPositionBytes = 186;

double mbit_s(const Work& work) { return work.bytes * 8 / 1e6; }

// For a load that would fill so many nodes to the brim.
std::size_t nodes_for(double full_nodes, std::size_t zones) {
  const double working = full_nodes / kFilled;
  if (zones < 2) return static_cast<std::size_t>(std::ceil(working)) + 1;
  return static_cast<std::size_t>(std::ceil(working / static_cast<double>(zones - 1))) * zones;
}

void add_disks(ClusterNeeds& needs, const Trace& trace, const Options& options) {
  std::set<LectureId> lectures;
  std::set<std::pair<std::uint32_t, LectureId>> positions;
  for (const TraceRow& row : trace.rows) {
    if (row.action != Action::kPlay) continue;
    if (lectures.insert(row.lecture).second) {
      needs.library_gb += video_bytes_per_second(options.lecture(row.lecture), kNormalSpeed) *
                          trace.frames_of(row.lecture) / kFramesPerSecond / 1e9;
    }
    if (positions.emplace(row.student, row.lecture).second) {
      const std::size_t bytes = kLargestPositionBytes + trace.students[row.student].size();
      needs.positions_gb += static_cast<double>(bytes) / static_cast<double>(needs.shards) / 1e9;
    }
  }
}

}  // namespace

ClusterNeeds needs_of(const Trace& trace, const Report& report, const Options& options,
                      const Machines& machines) {
  const Load& peak = report.peak;
  const std::size_t viewers = load::forecast_audience(trace, report.to).peak_viewers;
  const double full_edges =
      std::max(peak.booked.processor / (kUsableProcessor * machines.edge_cores),
               mbit_s(peak.booked) / (kUsableLink * machines.edge_mbit_s));
  const double full_servers = peak.slots / machines.server_slots;
  ClusterNeeds needs{
      .viewers = viewers,
      .edges = nodes_for(full_edges, options.zones.count),
      .edge_viewers = static_cast<std::uint32_t>(std::ceil(viewers / std::max(full_edges, 1.0))),
      .stream_servers = nodes_for(full_servers, options.zones.count),
      .shards = load::shards_for(viewers),
      .last_hop_mbit_s = mbit_s(peak.edges),
      .stream_servers_mbit_s = mbit_s(peak.stream_servers),
      .origin_mbit_s = mbit_s(peak.origin),
      .full_server_mbit_s = full_servers > 0 ? mbit_s(peak.stream_servers) / full_servers : 0};
  needs.server_link_mbit_s = std::ceil(needs.full_server_mbit_s / kUsableLink);
  add_disks(needs, trace, options);
  return needs;
}

ClusterNeeds size_cluster(const Trace& trace, const Report& report, Options options,
                          const Machines& machines) {
  const ClusterNeeds first = needs_of(trace, report, options, machines);
  if (first.viewers == 0) return first;
  options.edges = static_cast<std::uint32_t>(first.edges);
  options.edge_capacity = options.edge_capacity.value_or(first.edge_viewers);
  return needs_of(trace, simulate(trace, options), options, machines);
}

}  // namespace convoy::sim
