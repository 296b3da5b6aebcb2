#pragma once

#include "base/config/config.h"
#include "protocol/routing/member.h"

namespace convoy::node {

// An edge's viewers or a stream server's slots. 0 for the other roles.
std::uint32_t configured_capacity(const Config& config, const NodeConfig& node);

// With what the node has kept in its data folder. An edge that has kept no map starts from the
// edges and stream servers of the config.
MemberConfig membership_of(const Config& config, const NodeName& name, NodeRole role,
                           const NodeConfig& node);

}  // namespace convoy::node
