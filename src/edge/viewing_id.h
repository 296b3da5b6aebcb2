#pragma once

#include <cstdint>
#include <set>

#include "core/time.h"

namespace convoy {

// A viewing's id is a tick of the cluster's clock, a bit for "not from the clock", and a tag that a
// player keeps from one viewing to the next. One player's ids rise whatever the clock does. Those
// of two players are in order only as far as the clock can tell.
class ViewingIds {
 public:
  // Two edges' readings of the cluster's clock differ by less.
  static constexpr Duration kClockSlack = 1s;

  explicit ViewingIds(std::uint32_t first_tag) : next_tag_(first_tag) {}

  // `previous` is the same player's last id, or 0.
  std::uint64_t next(Duration cluster_clock, std::uint64_t previous);

  // Call several times a second. A longer gap might hide a jump, and counts as one.
  void watch_clock(Time now, Duration cluster_clock);
  Time clock_steady_since() const { return steady_since_; }

  // False for an id that had to pass the clock to outrank the player's previous one.
  static bool tells_time(std::uint64_t id);
  static std::uint64_t lowest_at(Duration cluster_clock);
  // Also true for one pair of different players in 2,048.
  static bool same_player(std::uint64_t one, std::uint64_t other);

 private:
  std::uint32_t next_tag_;
  // The ids given out in the present tick, as two players may have one tag.
  std::uint64_t tick_ = 0;
  std::set<std::uint64_t> given_;
  Time watched_;
  Duration clock_offset_{};
  Time steady_since_ = kNever;
};

}  // namespace convoy
