#pragma once

#include "adapters/net/tls.h"
#include "base/config/config.h"

namespace convoy::node {

// For a port of this node, with a certificate from the cluster's own authority that renews itself.
net::Tls make_node_tls(const Config& config, const NodeConfig& addresses);

// For an edge's viewer port: the configured certificate, or behind a proxy the node's own, or null.
net::Tls make_viewer_tls(const Config& config, const NodeConfig& addresses);

}  // namespace convoy::node
