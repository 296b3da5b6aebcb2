#include "roles/director/strandings.h"

#include <utility>

#include "protocol/routing/control_link.h"

namespace convoy {
namespace {

// Of the other edges' capacity. It leaves them short of counting as full.
constexpr double kUsableShare = 0.9;

// One that has fallen silent may have lost the store with all the others, and cannot say so.
bool is_witness(Time now, const Roster::Entry& edge) {
  return now - edge.last_heard <= control::kBeatInterval * 3 / 2;
}

}  // namespace

std::set<NodeName> Strandings::decide(Time now, const std::map<NodeName, Roster::Entry>& nodes,
                                      const std::map<NodeName, LoadReport>& reports) {
  std::vector<std::pair<const Roster::Entry*, std::uint64_t>> edges;
  std::uint64_t reached_anywhere = 0;
  for (const auto& [name, report] : reports) {
    const auto node = nodes.find(name);
    if (node == nodes.end()) continue;
    const Roster::Entry& edge = node->second;
    if (edge.link == 0 || edge.drain_ordered || edge.leaving || edge.taken_out) continue;
    edges.emplace_back(&edge, report.load.shards_reached);
    if (is_witness(now, edge)) reached_anywhere |= report.load.shards_reached;
  }
  double room = 0;
  for (const auto& [edge, reached] : edges) {
    if (reached != reached_anywhere || edge->info.full || !is_witness(now, *edge)) continue;
    const double capacity = edge->capacity() > 0 ? edge->capacity() : kUsualEdgeViewers;
    room += std::max(kUsableShare * capacity - edge->used, 0.0);
  }
  std::set<NodeName> stranded;
  const std::map<NodeName, Time> before = std::exchange(behind_since_, {});
  for (const auto& [edge, reached] : edges) {
    if ((reached & reached_anywhere) == reached_anywhere) continue;
    const NodeName& name = edge->info.name;
    const Time since = behind_since_[name] = before.contains(name) ? before.at(name) : now;
    if (now - since < kLongestDisagreement || edge->used >= room) continue;
    room -= edge->used;
    stranded.insert(name);
  }
  return stranded;
}

}  // namespace convoy
