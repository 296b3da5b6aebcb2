#pragma once

#include <deque>

#include "base/core/time.h"

namespace convoy {

// How late this edge has come to its own work. A player cannot tell that from its path's delay.
class OwnDelays {
 public:
  // Work that was due at `due` has begun.
  void note(Time now, Time due);
  // The longest that ended in this span, or up to a second outside it.
  Duration worst_between(Time from, Time to) const;

 private:
  struct Second {
    Time first;
    Time last;
    Duration worst{};
  };

  std::deque<Second> seconds_;  // As far back as players remember losses.
};

}  // namespace convoy
