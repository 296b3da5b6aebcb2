#include "app/node/edge_threads.h"

#include <algorithm>
#include <thread>

#include "app/node/membership.h"
#include "base/core/cores.h"

namespace convoy::node {
namespace {

// They take about half of a core (docs/viewer-cost.md).
constexpr std::size_t kSlotsForAThread = 4000;
// So do these, with video of 5 Mbit/s.
constexpr std::size_t kViewersForAThread = 1000;

std::size_t share_of_cores(const Config& config, const NodeConfig& own, Cores cores) {
  std::size_t nodes = 1;
  for (const auto& [name, node] : config.nodes) {
    if ((node.role != "edge" && node.role != own.role) || node.listen.empty()) continue;
    const Address address = with_defaults(node).advertise;
    if (address != own.advertise && host_of(address) == host_of(own.advertise)) ++nodes;
  }
  return std::max<std::size_t>(1, std::min(cores.allowed, cores.on_machine / nodes));
}

}  // namespace

Cores find_cores() { return {std::thread::hardware_concurrency(), usable_cores()}; }

net::LoopOptions with_edge_threads(net::LoopOptions options, const Config& config,
                                   const NodeConfig& edge, Cores cores) {
  const std::size_t share = share_of_cores(config, edge, cores);
  const std::size_t capacity = configured_capacity(config, edge);
  const std::size_t useful = capacity == 0 ? share : (capacity - 1) / kViewersForAThread + 1;
  const std::size_t threads = config.edge.threads.value_or(std::min(share, useful));
  options.socket_threads = threads > 1 ? threads : 0;
  options.handshake_threads = std::min(options.handshake_threads, share);
  return options;
}

net::LoopOptions with_stream_threads(net::LoopOptions options, const Config& config,
                                     const NodeConfig& server, Cores cores) {
  const std::size_t share = share_of_cores(config, server, cores);
  const std::size_t useful = server.capacity.value_or(config.stream.slots) / kSlotsForAThread + 1;
  options.socket_threads = share > 1 ? std::min(share, useful) : 0;
  return options;
}

}  // namespace convoy::node
