#include "tools/local/sizing.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

namespace convoy::local {
namespace {

// For one thread, and viewers whose buffers are still empty need the most writes. Where cores are
// short, more edges would only share them.
constexpr std::size_t kViewersPerEdge = 1500;
constexpr std::size_t kViewersPerCrowdedEdge = 3000;
constexpr std::size_t kViewersPerServer = 1000;
constexpr std::size_t kViewersPerShard = 150'000;  // As docs/store.md advises.
constexpr std::size_t kLeastSlots = 300;
constexpr std::size_t kLeastCapacity = 200;
// Unmerged at double speed, with an old and a new stream overlapping at some seeks.
constexpr std::size_t kSlotsPerViewer = 3;

constexpr std::size_t divide_up(std::size_t amount, std::size_t parts) {
  return (amount + parts - 1) / parts;
}

std::size_t count_faults(const Demand& demand, std::string_view role) {
  return std::ranges::count(demand.faults, role, &PlannedFault::role);
}

// The nodes of a role that outlive the faults. All of them dying is the user's own choice.
std::size_t survivors(const Demand& demand, std::string_view role, std::size_t nodes) {
  const std::size_t faults = count_faults(demand, role);
  if (faults > nodes) {
    throw std::invalid_argument(fmt::format("{} faults for {} {} nodes", faults, nodes, role));
  }
  return std::max<std::size_t>(nodes - faults, 1);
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

}  // namespace

PlannedFault parse_fault(const std::string& text) {
  static const std::regex shape(
      R"((\d{1,7}(?:\.\d{0,9})?):(kill|freeze):(stream|edge|store|director|etcd))");
  std::smatch parts;
  if (!std::regex_match(text, parts, shape)) {
    throw std::invalid_argument(
        "a fault is SECONDS:KIND:ROLE, where KIND is kill or freeze and ROLE is stream, edge, "
        "store, director or etcd");
  }
  return {from_seconds(std::stod(parts[1])), parts[2], parts[3]};
}

Sizing size_cluster(const Demand& demand, std::size_t cores) {
  ClusterShape shape;
  const std::size_t edges =
      std::max({shape.edges, divide_up(demand.viewers, kViewersPerCrowdedEdge),
                std::min(divide_up(demand.viewers, kViewersPerEdge), cores / 2)});
  shape.edges = demand.edges.value_or(edges + count_faults(demand, "edge"));
  const std::size_t servers = std::max(
      shape.stream_servers, std::min(divide_up(demand.viewers, kViewersPerServer), cores / 2));
  shape.stream_servers = demand.stream_servers.value_or(std::min<std::size_t>(
      servers + count_faults(demand, "stream"), demand.total_slots.value_or(UINT32_MAX)));
  shape.shards = std::max<std::size_t>(1, divide_up(demand.viewers, kViewersPerShard));
  survivors(demand, "store", shape.shards * shape.replicas);
  shape.directors = 1 + count_faults(demand, "director");
  shape.etcd_members = 1 + 2 * count_faults(demand, "etcd");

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
