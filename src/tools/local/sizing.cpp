#include "tools/local/sizing.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <regex>

#include "tools/load/audience.h"

namespace convoy::local {
namespace {

// For one thread, and viewers whose buffers are still empty need the most writes.
constexpr std::size_t kViewersPerEdge = 1500;
constexpr std::size_t kViewersPerServer = 1000;
constexpr std::size_t kLeastSlots = 300;
constexpr std::size_t kLeastCapacity = 200;
// Unmerged at double speed, with an old and a new stream overlapping at some seeks.
constexpr std::size_t kSlotsPerViewer = 3;

constexpr std::size_t divide_up(std::size_t amount, std::size_t parts) {
  return (amount + parts - 1) / parts;
}

// Where cores are short, more edges would only share them. Fewer wake less often and merge more.
// A thread carries 5,000 viewers of tiny frames as it does 3,000 of real video. With standbys and a
// lost edge's victims, more would pass 14,000 connections, where Linux gets slow to find ports.
// Edges that are so full need one more, as admission keeps room for the loss of one.
std::size_t crowded_edges(const Demand& demand) {
  constexpr std::size_t kOfRealVideo = 3000;
  constexpr std::size_t kOfTinyFrames = 5000;
  const std::size_t each = kOfTinyFrames - (kOfTinyFrames - kOfRealVideo) *
                                               std::min(demand.frame_bytes, kRealFrameBytes) /
                                               kRealFrameBytes;
  return std::min(divide_up(demand.viewers, kOfRealVideo), divide_up(demand.viewers, each) + 1);
}

std::size_t count_faults(const Demand& demand, std::string_view role) {
  return std::ranges::count(demand.faults, role, &PlannedFault::role);
}

// 1 for a role that no zone's loss is planned for.
std::size_t zones_of(const Demand& demand, std::string_view role) {
  const bool spread = role == "edge" || (role == "stream" && !demand.zones.central_round_trip_ms);
  return spread ? std::max(demand.zones.count, 1) : 1;
}

// How many equal zones' worth of a role may be counted on: all but one, or fewer if the largest
// zone could otherwise not hold its own students.
double dependable_zones(const Demand& demand, std::string_view role) {
  const auto but_one = static_cast<double>(std::max<std::size_t>(zones_of(demand, role) - 1, 1));
  if (!demand.zones.lists_networks()) return but_one;
  const std::vector<int>& shares = demand.zones.student_shares;
  return std::min(but_one, std::reduce(shares.begin(), shares.end(), 0.0) / shares.front());
}

std::size_t with_spares(const Demand& demand, std::string_view role, std::size_t needed) {
  const double each = std::ceil(static_cast<double>(needed + count_faults(demand, role)) /
                                dependable_zones(demand, role));
  return static_cast<std::size_t>(each) * zones_of(demand, role);
}

// The nodes of a role that outlive the faults. All of them dying is the user's own choice.
std::size_t survivors(const Demand& demand, std::string_view role, std::size_t nodes) {
  const std::size_t faults = count_faults(demand, role);
  if (faults > nodes) {
    throw std::invalid_argument(fmt::format("{} faults for {} {} nodes", faults, nodes, role));
  }
  const std::size_t in_smallest_zone = nodes / zones_of(demand, role);
  const auto left = static_cast<std::size_t>(static_cast<double>(in_smallest_zone) *
                                             dependable_zones(demand, role));
  return std::max(left, faults + 1) - faults;
}

std::vector<std::uint32_t> share_slots(const Demand& demand, std::size_t servers) {
  const std::size_t enough =
      divide_up(demand.viewers * kSlotsPerViewer, survivors(demand, "stream", servers));
  const std::size_t total = demand.total_slots.value_or(std::max(enough, kLeastSlots) * servers);
  if (total < servers) throw std::invalid_argument("there are fewer slots than stream servers");
  std::vector<std::uint32_t> slots(servers, total / servers);
  for (std::size_t i = 0; i < total % servers; ++i) ++slots[i];
  return slots;
}

void check_zones(const Demand& demand, const ClusterShape& shape) {
  if (count_faults(demand, "zone") > 0 && shape.zones < 2) {
    throw std::invalid_argument("a zone's fault needs --zones, with at least 2");
  }
  if (shape.edges < zones_of(demand, "edge") || shape.stream_servers < zones_of(demand, "stream")) {
    throw std::invalid_argument("there are fewer edges or stream servers than zones");
  }
}

}  // namespace

PlannedFault parse_fault(const std::string& text) {
  static const std::regex shape(R"((\d{1,7}(?:\.\d{0,9})?):((\w{1,9}):(\w{1,9})))");
  static const std::regex known(
      "(kill|freeze):(stream|edge|store|director|etcd|zone)|stutter:(stream|edge|store|director|"
      "etcd)|"
      "(cut|isolate|return):zone|restart:all");
  std::smatch parts;
  if (!std::regex_match(text, parts, shape) || !std::regex_match(parts.str(2), known)) {
    throw std::invalid_argument(
        "a fault is SECONDS:KIND:ROLE, where KIND is kill or freeze and ROLE is stream, edge, "
        "store, director, etcd or zone. KIND may be stutter for any but a zone. There are also "
        "cut:zone, isolate:zone, return:zone and restart:all");
  }
  return {from_seconds(std::stod(parts[1])), parts[3], parts[4]};
}

Sizing size_cluster(const Demand& demand, std::size_t cores) {
  demand.zones.check();
  ClusterShape shape{.zones = demand.zones.count,
                     .central_streams = demand.zones.central_round_trip_ms.has_value()};
  const std::size_t edges =
      std::max({shape.edges, crowded_edges(demand),
                std::min(divide_up(demand.viewers, kViewersPerEdge), cores / 2)});
  shape.edges = demand.edges.value_or(with_spares(demand, "edge", edges));
  const std::size_t servers = std::max(
      shape.stream_servers, std::min(divide_up(demand.viewers, kViewersPerServer), cores / 2));
  shape.stream_servers = demand.stream_servers.value_or(std::min<std::size_t>(
      with_spares(demand, "stream", servers), demand.total_slots.value_or(UINT32_MAX)));
  shape.shards = load::shards_for(demand.viewers);
  survivors(demand, "store", shape.shards * shape.replicas);
  check_zones(demand, shape);
  // Odd, so that etcd has a majority without any one of three or more zones.
  const std::size_t in_each_zone = shape.zones | 1;
  shape.directors = in_each_zone + count_faults(demand, "director");
  shape.etcd_members = in_each_zone + 2 * count_faults(demand, "etcd");

  // The director fills an edge to four fifths before it uses the next. So a given number of edges
  // gets no more room than it needs, or some of them would stay empty.
  std::size_t share = divide_up(demand.viewers, survivors(demand, "edge", shape.edges));
  if (!demand.edges) share = std::max(share, kViewersPerEdge);
  const auto capacity = static_cast<std::uint32_t>(std::max(share * 4 / 3, kLeastCapacity));
  const auto threads = static_cast<std::uint32_t>(std::max<std::size_t>(
      1, std::min(divide_up(share, kViewersPerEdge), cores / 2 / shape.edges)));
  return {shape, capacity, threads, share_slots(demand, shape.stream_servers)};
}

}  // namespace convoy::local
