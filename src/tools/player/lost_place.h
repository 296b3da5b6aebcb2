#pragma once

#include "base/core/random.h"
#include "tools/player/timing.h"

namespace convoy::player {

// A viewer's place in a full cluster ends with their connection. One who asks for no frames takes
// it up again while their pass is good, but after the recoveries of those who play.
class LostPlace {
 public:
  bool claimed() const { return claimed_; }
  // The first claim of one who `wants_to_play` waits for nobody.
  Time claim_due(Time now, bool wants_to_play) const {
    if (now >= lapses_at_) return kNever;
    return wants_to_play && !claimed_ ? now : claim_at_;
  }

  void on_lost(Time now, Random& random) {
    lapses_at_ = now + timing::kPassLifetime;
    claimed_ = false;
    put_off(now, random);
  }
  void on_claimed(Time now, Random& random) {
    claimed_ = true;
    put_off(now, random);
  }
  void on_regained() { *this = {}; }

 private:
  void put_off(Time now, Random& random) {
    claim_at_ = now + promise::kRecovery + random_between(random, 0s, timing::kBeat);
  }

  Time claim_at_ = kNever;
  Time lapses_at_ = Time::min();
  bool claimed_ = false;
};

}  // namespace convoy::player
