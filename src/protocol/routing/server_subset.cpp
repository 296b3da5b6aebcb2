#include "protocol/routing/server_subset.h"

#include "protocol/routing/hashing.h"

namespace convoy {
namespace {

struct Rival {
  std::uint64_t hash = 0;
  std::string_view zone;
};

// Whether the edge that scores `score` is among the server's favourites of its kind: those in the
// server's zone, or those outside it.
bool is_favourite(std::uint64_t score, const NodeInfo& server, bool outside,
                  const std::vector<Rival>& rivals) {
  const std::uint64_t hash = hash_name(server.name);
  std::size_t better = 0;
  for (const Rival& rival : rivals) {
    if (mix(rival.hash, hash) < score && (rival.zone != server.zone) == outside &&
        ++better == kEdgesPerServer) {
      return false;
    }
  }
  return true;
}

}  // namespace

std::vector<StreamServerEntry> server_subset(const ClusterMap& map, const NodeInfo& edge) {
  const std::uint64_t own_hash = hash_name(edge.name);
  std::vector<Rival> rivals;
  std::map<std::uint64_t, const NodeInfo*> servers_by_score;
  for (const auto& [name, node] : map.nodes) {
    if (node.role == NodeRole::kEdge && !node.draining)
      rivals.push_back({hash_name(name), node.zone});
    if (node.role == NodeRole::kStream) servers_by_score[mix(own_hash, hash_name(name))] = &node;
  }

  std::vector<StreamServerEntry> subset;
  std::size_t usable_inside = 0;
  std::size_t usable_outside = 0;
  for (const auto& [score, server] : servers_by_score) {
    const bool outside = server->zone != edge.zone;
    std::size_t& usable = outside ? usable_outside : usable_inside;
    if (usable >= kServersPerEdge && !is_favourite(score, *server, outside, rivals)) continue;
    subset.push_back({server->name, server->address, server->draining, outside, server->resting});
    if (!server->draining) ++usable;
  }
  std::ranges::sort(subset, {}, &StreamServerEntry::name);
  return subset;
}

}  // namespace convoy
