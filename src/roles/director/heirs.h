#pragma once

#include <optional>
#include <span>

#include "protocol/routing/cluster_map.h"
#include "protocol/routing/reserve.h"

namespace convoy {

// A band of one owner. Edges are indices into Router::edges.
struct Legacy {
  std::size_t owner = 0;
  double viewers = 0;    // Those on the owner, who would run to the heir.
  double elsewhere = 0;  // Those on other edges.
  std::optional<std::size_t> heir;
};

// Gives each band an heir outside its owner's zone, so that after the loss of any one zone the
// other edges would hold about their shares. A standing heir is kept where that allows, as its
// band's viewers have standbys there. The edges must span zones, and have these `holdings`.
void name_heirs(std::span<const NodeInfo> edges, std::span<const Holding> holdings,
                std::span<Legacy> bands);

}  // namespace convoy
