#include "app/node/edge_threads.h"

#include <algorithm>
#include <cmath>
#include <thread>

#include "base/core/cores.h"

namespace convoy::node {
namespace {

std::size_t share_of_cores(const Config& config, const NodeConfig& edge, Cores cores) {
  std::size_t edges = 1;
  for (const auto& [name, node] : config.nodes) {
    if (node.role != "edge" || node.listen.empty()) continue;
    const Address address = with_defaults(node).advertise;
    if (address != edge.advertise && host_of(address) == host_of(edge.advertise)) ++edges;
  }
  return std::max<std::size_t>(1, std::min(cores.allowed, cores.on_machine / edges));
}

}  // namespace

Cores find_cores() {
  const double allowed = std::min<double>(usable_cores(), std::ceil(quota_of_cores()));
  return {std::thread::hardware_concurrency(), static_cast<std::size_t>(allowed)};
}

net::LoopOptions with_edge_threads(net::LoopOptions options, const Config& config,
                                   const NodeConfig& edge, Cores cores) {
  const std::size_t share = share_of_cores(config, edge, cores);
  const std::size_t threads = config.edge.threads.value_or(share);
  options.socket_threads = threads > 1 ? threads : 0;
  options.handshake_threads = std::min(options.handshake_threads, share);
  return options;
}

}  // namespace convoy::node
