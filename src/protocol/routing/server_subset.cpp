#include "protocol/routing/server_subset.h"

#include "protocol/routing/hashing.h"

namespace convoy {
namespace {

// Whether the edge that scores `score` is among the server's favourites.
bool is_favourite(std::uint64_t score, std::uint64_t server,
                  const std::vector<std::uint64_t>& rivals) {
  std::size_t better = 0;
  for (const auto rival : rivals) {
    if (mix(rival, server) < score && ++better == kEdgesPerServer) return false;
  }
  return true;
}

}  // namespace

std::vector<StreamServerEntry> server_subset(const ClusterMap& map, const NodeName& edge) {
  const std::uint64_t own_hash = hash_name(edge);
  std::vector<std::uint64_t> rivals;
  std::map<std::uint64_t, const NodeInfo*> servers_by_score;
  for (const auto& [name, node] : map.nodes) {
    if (node.role == NodeRole::kEdge && !node.draining) rivals.push_back(hash_name(name));
    if (node.role == NodeRole::kStream) servers_by_score[mix(own_hash, hash_name(name))] = &node;
  }

  const auto self = map.nodes.find(edge);
  std::vector<StreamServerEntry> subset;
  std::size_t usable = 0;
  for (const auto& [score, server] : servers_by_score) {
    if (usable >= kServersPerEdge && !is_favourite(score, hash_name(server->name), rivals))
      continue;
    subset.push_back({server->name, server->address, server->draining,
                      self != map.nodes.end() && self->second.zone != server->zone});
    if (!server->draining) ++usable;
  }
  std::ranges::sort(subset, {}, &StreamServerEntry::name);
  return subset;
}

}  // namespace convoy
