#include "protocol/routing/reserve.h"

#include <algorithm>

namespace convoy {
namespace {

// A lone node cannot cover itself, and screens whose buffers run out still need some room.
constexpr double kLeastReserveOfLargest = 0.1;
constexpr int kHalvings = 24;

}  // namespace

double newcomer_level(std::span<const Holding> pool, double reserve_nodes) {
  double room = 0;
  double largest = 0;
  for (const Holding& node : pool) {
    room += node.room;
    largest = std::max(largest, node.room);
  }
  // Nothing is gained by keeping more than the other nodes could ever offer to victims.
  const double reserve =
      std::max(std::min(reserve_nodes * largest, room - largest), kLeastReserveOfLargest * largest);
  double low = 0;
  double high = 1;
  for (int step = 0; step < kHalvings; ++step) {
    const double level = (low + high) / 2;
    double filled = 0;
    for (const Holding& node : pool) filled += std::max(node.used, level * node.room);
    (filled < room - reserve ? low : high) = level;
  }
  return high;
}

}  // namespace convoy
