#pragma once

#include "protocol/routing/allowance.h"
#include "protocol/routing/reserve.h"

namespace convoy {

namespace control {
class Standing;
}  // namespace control

// How far a node may fill up with newcomers: the director's word, and what stands in for it.
class NewcomerLimits {
 public:
  // As EdgeDirectory has them.
  double level() const { return level_; }
  ZoneLevel zone_level() const { return zone_level_; }
  Allowance allowance(Time now) const { return allowance_.at(now); }
  bool network_fails() const { return network_fails_; }

  void follow(Time now, const control::Standing& standing);
  // The share of its room that the node has told the director of.
  void note_reported(double share) { reported_share_ = share; }
  // With no director, each of so many edges keeps the same part of the reserve.
  void keep_even_reserve(std::size_t edges, double reserve_nodes);
  // After a stall or a cut, the load that its level allowed for has gone to other nodes, and has
  // taken their part of the reserve. This stands in for the director's next word, for as long as
  // that can take. Without one, nothing would ever say that this load has ended.
  void forfeit_zone_level(Time now);
  Time forfeit_ends() const { return forfeit_ends_; }
  void end_forfeit();

 private:
  double level_ = 1;
  ZoneLevel granted_level_;
  ZoneLevel zone_level_;  // That, less any forfeit.
  Time forfeit_ends_ = kNever;
  double reported_share_ = 0;
  Allowance allowance_;
  bool network_fails_ = false;
};

}  // namespace convoy
