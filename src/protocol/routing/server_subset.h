#pragma once

#include <vector>

#include "protocol/routing/cluster_map.h"
#include "protocol/routing/edge_directory.h"

namespace convoy {

inline constexpr std::size_t kEdgesPerServer = 6;
inline constexpr std::size_t kServersPerEdge = 24;

// The stream servers that one edge uses. Every server is used by at least kEdgesPerServer edges and
// every edge uses at least kServersPerEdge servers, as far as the cluster has that many. Both sides
// choose by rendezvous hashing, so a node that comes or goes changes few subsets. All that holds
// twice over: within each one's zone, and outside it.
std::vector<StreamServerEntry> server_subset(const ClusterMap& map, const NodeInfo& edge);

}  // namespace convoy
