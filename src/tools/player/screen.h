#pragma once

#include "base/core/viewer_events.h"
#include "tools/player/frame_buffer.h"

namespace convoy::player {

// Decides when each frame is shown. A frame is shown one period after the one before, or when the
// socket's schedule makes it due if that is later. The screen runs slow until it has the cushion
// that the link needs, and keeps what a stall or a fast stream has brought. Only a player with no
// time-shift runs fast to use that up, and one whose buffer is full keeps up with its stream.
class Screen {
 public:
  // The next frame to show.
  Frame position() const { return position_; }
  bool running() const { return running_; }
  Time last_shown() const { return last_shown_; }
  // When the next frame is due, if the buffer holds it.
  Time next_due() const;

  void run(Time now, SpeedPercent speed);
  void hold() { running_ = false; }
  void move_to(Frame position) { position_ = position; }

  // A message has brought frames from `first` on. Requires advance(now) before they were added.
  // Returns the time until the screen needs them, if it is moving.
  std::optional<Duration> note_arrival(Time now, Frame first, Duration period, Duration cushion);
  // With no stream there is no schedule to follow.
  void relax() { paced_period_ = following_period_ = nominal_period_; }
  // The buffer now holds other video, about which the latest message says nothing.
  void forget_arrival() { arrived_first_ = ~Frame{0}; }
  // Shows what was due by `now`, each frame at its own time. True if there was any.
  bool advance(Time now, const FrameBuffer& buffer, ViewerEvents& events);

 private:
  Duration period(const FrameBuffer& buffer) const;

  Frame position_ = 0;
  bool running_ = false;
  bool moving_ = false;  // It has shown a frame since it was last told to run.
  Duration nominal_period_{};
  Duration shortest_period_{};
  Duration paced_period_{};
  // With a full buffer. Leaving a fast stream would take a slot that nobody has booked.
  Duration following_period_{};
  // What stalls have taken from the windows that are open.
  Duration stalled_{};
  Time stalled_until_;
  Time earliest_;
  Time last_shown_;
  // The latest message.
  Frame arrived_first_ = 0;
  Time arrived_;
  Duration socket_period_{};
};

}  // namespace convoy::player
