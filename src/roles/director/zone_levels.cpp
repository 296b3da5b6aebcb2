#include "roles/director/zone_levels.h"

#include "base/core/promises.h"
#include "protocol/routing/reserve.h"

namespace convoy {
namespace {

// A node that has just failed still counts, so that no level rises before its victims have come.
bool counts(Time now, const Roster::Entry& node) {
  return node.room > 0 && now - node.last_heard < promise::kRecovery;
}

Holding holding_of(Time now, const Roster::Entry& node) {
  if (!counts(now, node)) return {};
  return {node.booked * node.common_room,
          node.info.draining || node.passed_over ? 0 : node.common_room};
}

}  // namespace

double most_admitted(std::span<Roster::Entry* const> nodes, std::optional<std::uint64_t> machine) {
  double usual_room = 0;  // Stands in for that of a node which no director has heard.
  double known = 0;
  for (const Roster::Entry* node : nodes) {
    if (node->room > 0) usual_room += (node->common_room - usual_room) / ++known;
  }
  struct Zone {
    double room = 0;
    double lost = 0;  // With the zone.
  };
  std::map<std::string_view, Zone> zones;
  double built = 0;
  for (const Roster::Entry* node : nodes) {
    const double recalled = node->recorded_room > 0 ? node->recorded_room : usual_room;
    const double room = node->room > 0 ? node->common_room : recalled;
    built += room;
    if (node->info.zone.empty()) continue;
    Zone& zone = zones[node->info.zone];
    zone.room += room;
    if (node->use.machine != machine) zone.lost += room;
  }
  double reserve = 0;
  for (const auto& [name, zone] : zones)
    reserve = std::max(reserve, reserve_for(zone.lost, built, zone.room));
  return built - reserve;
}

bool review_zone_levels(Time now, std::map<NodeName, Roster::Entry>& entries, NodeRole role) {
  std::vector<Roster::Entry*> nodes;
  std::vector<Holding> pool;
  Holding all;
  bool failing = false;
  for (auto& [name, entry] : entries) {
    if (entry.info.role != role) continue;
    nodes.push_back(&entry);
    const Holding& holding = pool.emplace_back(holding_of(now, entry));
    all.used += holding.used;
    all.room += holding.room;
    failing = failing || (holding.room > 0 && !is_heard(now, entry));
  }
  const double admitted = most_admitted(nodes);
  if (all.room - admitted < 1) {
    for (Roster::Entry* node : nodes) node->zone_level = 1;
    return false;
  }
  // Its victims would count twice, and the others keep room for them as it is.
  if (failing) return true;
  // Only the total matters, so even the fullest node has a part in half of what is free. The other
  // half goes to the emptiest.
  const double part = (admitted - all.used) / all.room / 2;
  for (Holding& holding : pool) holding.used += part * holding.room;
  const double even = level_at(pool, admitted);
  for (Roster::Entry* node : nodes) node->zone_level = std::clamp(node->booked + part, even, 1.0);
  return true;
}

}  // namespace convoy
