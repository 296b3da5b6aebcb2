#include "protocol/routing/member_memory.h"

#include "protocol/routing/control_link.h"

namespace convoy {

MemberMemory MemberMemory::of(const ClusterMap& map, bool drain_ordered,
                              std::uint64_t order_version) {
  MemberMemory memory{{.nodes = map.nodes}, drain_ordered, order_version};
  for (auto& [name, node] : memory.map.nodes) node.forget_passing_marks();
  return memory;
}

MemberMemory MemberMemory::decode(const std::string& bytes) {
  control::Memory message;
  if (!message.ParseFromString(bytes)) return {};
  MemberMemory memory = of(control::decode(message.map()).value_or(ClusterMap{}),
                           message.drain_ordered(), message.order_version());
  memory.editions = control::decode(message.editions());
  return memory;
}

std::string MemberMemory::encode() const {
  control::Memory message;
  *message.mutable_map() = control::encode(map);
  message.set_drain_ordered(drain_ordered);
  message.set_order_version(order_version);
  *message.mutable_editions() = control::encode(editions);
  return message.SerializeAsString();
}

}  // namespace convoy
