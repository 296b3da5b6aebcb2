#include "roles/store/zone_spread.h"

#include <fmt/format.h>

#include "roles/store/store.pb.h"

namespace convoy::store {
namespace {

auto by_zone(const std::vector<Address>& nodes, const Caller::Replies& replies) {
  std::map<std::string, std::vector<Address>> zones;
  for (const Address& node : nodes) {
    if (replies.contains(node)) zones[replies.at(node).status().zone()].push_back(node);
  }
  zones.erase("");
  return zones;
}

}  // namespace

std::size_t count_zones(const Layout& layout, const Caller::Replies& replies) {
  return by_zone(layout.addresses(), replies).size();
}

std::string check_spread(const Layout& before, const Layout& next, const Caller::Replies& replies) {
  const auto is_new = [&](const Address& node) { return !before.seat_of(node); };
  std::vector<Shard> shards = next.shards;
  if (next.joining) shards.push_back(*next.joining);
  for (const Shard& shard : shards) {
    for (const auto& [zone, nodes] : by_zone(addresses_of(shard), replies)) {
      if (2 * nodes.size() < shard.size() || std::ranges::none_of(nodes, is_new)) continue;
      return fmt::format("a shard would have no quorum without zone {}, which has {}", zone,
                         fmt::join(nodes, ", "));
    }
  }
  return {};
}

}  // namespace convoy::store
