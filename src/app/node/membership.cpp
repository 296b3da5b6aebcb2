#include "app/node/membership.h"

#include <random>

#include "adapters/net/event_loop.h"
#include "app/node/memory_file.h"

namespace convoy::node {
namespace {

NodeInfo describe(const Config& config, const NodeName& name, NodeRole role,
                  const NodeConfig& node) {
  const bool proxied = role == NodeRole::kEdge && !config.proxy.url.empty();
  return {.name = name,
          .role = role,
          .address = proxied ? proxy_address(config, node.zone) + "/edges/" + name
                             : with_defaults(node).advertise,
          .admin_address = admin_address(node),
          .capacity = configured_capacity(config, node),
          .zone = node.zone};
}

ClusterMap configured_map(const Config& config) {
  ClusterMap map;
  for (const auto& [name, node] : config.nodes) {
    // Its own command line may give the address.
    if (node.listen.empty() || is_wildcard(with_defaults(node).advertise)) continue;
    for (const NodeRole role : {NodeRole::kEdge, NodeRole::kStream}) {
      if (node.role == role_name(role)) map.nodes[name] = describe(config, name, role, node);
    }
  }
  return map;
}

}  // namespace

std::uint32_t configured_capacity(const Config& config, const NodeConfig& node) {
  if (node.role == "edge") return node.capacity.value_or(config.edge.capacity.value_or(0));
  if (node.role == "stream") return node.capacity.value_or(config.stream.slots);
  return 0;
}

MemberConfig membership_of(const Config& config, const NodeName& name, NodeRole role,
                           const NodeConfig& node) {
  if (config.cluster.directors.empty()) {
    throw std::runtime_error("the config needs cluster.directors");
  }
  const auto since_1970 =
      std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch());
  MemberConfig member{.self = describe(config, name, role, node),
                      .directors = config.cluster.directors,
                      .clock_offset = since_1970 - net::EventLoop::now().time_since_epoch(),
                      .seed = std::random_device()(),
                      .reserve_nodes = config.cluster.reserve_nodes};
  if ((role == NodeRole::kEdge || role == NodeRole::kStream) && !node.data.empty()) {
    const auto file = std::make_shared<MemoryFile>(node.data);
    member.memory = file->read();
    member.remember = std::bind_front(&MemoryFile::write, file);
  }
  if (role == NodeRole::kEdge && member.memory.map.nodes.empty())
    member.memory.map = configured_map(config);
  return member;
}

}  // namespace convoy::node
