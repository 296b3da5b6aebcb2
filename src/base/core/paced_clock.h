#pragma once

#include "base/core/time.h"

namespace convoy {

// The time by which things may be deleted (journal/paced-clock.md). It is never ahead of the wall
// clock, and advances no faster than time that has really passed. So whatever that wall clock
// dated is `period` old by this one only when it really is, however the wall clock has jumped.
//
// A jump forward is believed once it has stood for `period`, when all that was dated before it is
// old enough anyway. The time for which a process was down looks like a jump, and is treated as
// one. A jump back is believed at once.
class PacedClock {
 public:
  // To be kept across restarts. An outdated copy only delays deletions, unless the wall clock has
  // gone back since: so keep it anew whenever `proven` falls. Times are since 1970.
  struct Memory {
    Duration proven{};   // The last reading.
    Duration claimed{};  // What that would be if the jump that is on trial were believed.
    Duration stood{};    // For how long that jump has stood.
    bool operator==(const Memory&) const = default;
  };

  // With an empty memory nothing is old enough until `period` has passed. To begin by believing the
  // wall clock, give it as `proven`.
  PacedClock(Duration period, Memory memory) : period_(period), memory_(memory) {}

  // `now` is monotonic, and `wall` and the result are since 1970. Time counts from the first call.
  Duration read(Time now, Duration wall);
  const Memory& memory() const { return memory_; }

 private:
  Duration period_;
  Memory memory_;
  Time last_read_ = kNever;
};

}  // namespace convoy
