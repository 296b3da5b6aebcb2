#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "base/core/time.h"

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

// The share of its room to which each node can be filled before the pool holds `total`.
double level_at(std::span<const Holding> pool, double total);

// The part of `room` that is kept free for the loss of `lost`. Nothing is gained by keeping more
// than what lies outside the `largest` part that can fail, as only that could take its victims.
double reserve_for(double lost, double room, double largest);

// The share of its room up to which each node of the pool may take new demand, so that the pool
// keeps a reserve that covers `reserve_nodes` times its largest node. It falls as nodes pass it
// with owed demand, so an empty node takes no newcomer until the reserve is whole again.
double newcomer_level(std::span<const Holding> pool, double reserve_nodes);

// The same for each node, where demand comes in whole steps. With one level, each node would stop
// up to a step short of it. So the first few get those parts, put together.
std::vector<double> newcomer_levels(std::span<const Holding> pool, double reserve_nodes,
                                    double step);

// The director's word on the share of a node's room that newcomers may fill, so that the cluster
// would have room for a lost zone's load.
struct ZoneLevel {
  double share = 1;
  Time as_of{};  // It allows for the failures before then.
};

// One node's part of the reserve for a zone. Victims take that, and not the newcomers' room, until
// the director's word allows for their failure. The director may have failed with the zone.
class ZoneReserve {
 public:
  void follow(const ZoneLevel& word);
  void add_victim(Time now, double share);
  double newcomer_level() const { return level_ + victims_share_; }

 private:
  double level_ = 1;
  std::deque<std::pair<Time, double>> victims_;
  double victims_share_ = 0;
};

}  // namespace convoy
