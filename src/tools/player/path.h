#pragma once

#include "base/core/time.h"

namespace convoy::player {

// What the link to the viewer has shown of its delays. It outlives streams and edges.
class Path {
 public:
  // Until frames have come, all that is known is that a lost packet will cost a round trip.
  explicit Path(Duration round_trip) : worst_(round_trip), usual_(round_trip / 2) {}

  // Of the latest message.
  Duration delay() const { return delay_; }
  // The most that a second's messages are late by, on average.
  Duration usual_delay() const { return usual_; }
  // The video to hold against the next delay.
  Duration cushion() const;
  // For how long an edge may be silent before another is asked too, if a message is due in `gap`.
  Duration silence_limit(Duration gap) const;

  void begin_run() { least_of_run_ = Duration::max(); }
  void note_delay(Time now, Duration delay);

 private:
  Duration worst_;
  Duration usual_;
  Duration delay_{};
  // A run's first frames queue behind its lead-in, which says nothing about the link.
  Duration least_of_run_ = Duration::max();
  Time second_began_;
  Duration most_in_second_{};
};

}  // namespace convoy::player
