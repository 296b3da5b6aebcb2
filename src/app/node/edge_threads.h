#pragma once

#include "adapters/net/event_loop.h"
#include "base/config/config.h"

namespace convoy::node {

struct Cores {
  std::size_t on_machine = 1;
  std::size_t allowed = 1;  // By this process's affinity and its container's quota.
};

Cores find_cores();

// Fits the loop's threads to the edge's share of the machine, and to its ceiling on viewers if it
// has one, unless `edge.threads` names those for sockets. Edges that the config lists under one
// host name divide its cores, since all of them shake hands at once when one fails. `edge` has its
// defaults filled in.
net::LoopOptions with_edge_threads(net::LoopOptions options, const Config& config,
                                   const NodeConfig& edge, Cores cores);
// The same for a stream server, which divides the machine with the edges and its own kind, and has
// no more threads than its slots can use.
net::LoopOptions with_stream_threads(net::LoopOptions options, const Config& config,
                                     const NodeConfig& server, Cores cores);

}  // namespace convoy::node
