#pragma once

#include "tools/sim/simulation.h"

namespace convoy::sim {

// The machines of which a cluster is to be built.
struct Machines {
  double edge_cores = 4;
  double edge_mbit_s = 25'000;
  std::uint32_t server_slots = 300;
};

// A cluster that carries a trace's peak with a fifth to spare, after it has lost one node of each
// role, or else one of several equal zones.
struct ClusterNeeds {
  std::size_t viewers = 0;  // At the peak, with those who have paused.
  std::size_t edges = 0;
  std::uint32_t edge_viewers = 0;  // What one of them can hold.
  std::size_t stream_servers = 0;
  std::size_t shards = 0;
  double last_hop_mbit_s = 0;        // At the peak, from all edges.
  double stream_servers_mbit_s = 0;  // Likewise.
  double origin_mbit_s = 0;          // What the edges' memory leaves of that.
  double full_server_mbit_s = 0;
  double server_link_mbit_s = 0;  // The link on which a server admits that much.
  double library_gb = 0;          // The renditions that the trace plays.
  double positions_gb = 0;        // The most that the trace adds to each replica.
};

// For the streams that `report` counted.
ClusterNeeds needs_of(const Trace& trace, const Report& report, const Options& options,
                      const Machines& machines);

// Viewers on different edges share no stream, so this simulates again on the edges that are needed.
ClusterNeeds size_cluster(const Trace& trace, const Report& report, Options options,
                          const Machines& machines);

}  // namespace convoy::sim
