#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace convoy {

enum class Demand : std::uint8_t {
  kNew,   // Leaves the reserve free.
  kOwed,  // The cluster has admitted this viewer before, so it may use all the room there is.
};

// One node's part in a pool of edges or of stream servers. A node that has just failed or is
// draining has no room, and its load still needs a place.
struct Holding {
  double used = 0;
  double room = 0;
};

// The share of its room up to which each node of the pool may take new demand, so that the pool
// keeps a reserve that covers `reserve_nodes` times its largest node. It falls as nodes pass it
// with owed demand, so an empty node takes no newcomer until the reserve is whole again.
double newcomer_level(std::span<const Holding> pool, double reserve_nodes);

// The same for each node, where demand comes in whole steps. With one level, each node would stop
// up to a step short of it. So the first few get those parts, put together.
std::vector<double> newcomer_levels(std::span<const Holding> pool, double reserve_nodes,
                                    double step);

}  // namespace convoy
