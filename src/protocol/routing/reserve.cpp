#include "protocol/routing/reserve.h"

#include <algorithm>
#include <cmath>

namespace convoy {
namespace {

// A lone node cannot cover itself, and screens whose buffers run out still need some room.
constexpr double kLeastReserveOfLargest = 0.1;
constexpr int kHalvings = 24;

}  // namespace

double level_at(std::span<const Holding> pool, double total) {
  double low = 0;
  double high = 1;
  for (int step = 0; step < kHalvings; ++step) {
    const double level = (low + high) / 2;
    double filled = 0;
    for (const Holding& node : pool) filled += std::max(node.used, level * node.room);
    (filled < total ? low : high) = level;
  }
  return high;
}

double reserve_for(double lost, double room, double largest) {
  return std::min(lost, room - largest);
}

double newcomer_level(std::span<const Holding> pool, double reserve_nodes) {
  double room = 0;
  double largest = 0;
  for (const Holding& node : pool) {
    room += node.room;
    largest = std::max(largest, node.room);
  }
  const double reserve = std::max(reserve_for(reserve_nodes * largest, room, largest),
                                  kLeastReserveOfLargest * largest);
  return level_at(pool, room - reserve);
}

std::vector<double> newcomer_levels(std::span<const Holding> pool, double reserve_nodes,
                                    double step) {
  const double level = newcomer_level(pool, reserve_nodes);
  const auto part_of = [&](const Holding& node) {
    return std::fmod(std::max(level * node.room - node.used, 0.0), step);
  };
  double parts = 0;
  for (const Holding& node : pool) parts += part_of(node);
  std::vector<double> levels;
  for (const Holding& node : pool) {
    const double part = part_of(node);
    const bool gets_a_step = part > 0 && parts >= step;
    parts -= gets_a_step ? step : 0;
    // The half keeps rounding from taking the step away again.
    levels.push_back(gets_a_step ? level + (step - part + 0.5) / node.room : level);
  }
  return levels;
}

void ZoneReserve::follow(const ZoneLevel& word) {
  level_ = word.share;
  for (; !victims_.empty() && victims_.front().first < word.as_of; victims_.pop_front())
    victims_share_ -= victims_.front().second;
  if (victims_.empty()) victims_share_ = 0;  // Rounding errors end here.
}

void ZoneReserve::add_victim(Time now, double share) {
  if (share <= 0 || newcomer_level() >= 1) return;
  victims_.emplace_back(now, share);
  victims_share_ += share;
}

}  // namespace convoy
