#pragma once

#include <memory>
#include <string_view>

#include "tools/check/witness.h"

namespace convoy::check {

// Promise 4 after a failure: it records when frames stopped unasked, when the viewer went on, and
// whether their place was acknowledged first. judge() decides whether a node had failed.
class RecoveryChecker {
 public:
  explicit RecoveryChecker(Witness& witness) : witness_(witness) {}

  // `screen` is the viewer's position, if they have one yet.
  void on_lost(Duration time, Duration last_frame, std::string_view cause,
               std::optional<Frame> screen);
  // A stream server or an edge has been named, and what follows may be new frames.
  void on_new_source();
  // The viewer's old place no longer matters, or cannot be acknowledged.
  void waive_place();
  void on_no_quorum(std::optional<Frame> acknowledged);
  void on_rewound(Duration time, Frame frame, std::optional<Frame> acknowledged);
  // Frames arrive again. A viewer who has run out of video goes on only when one is shown.
  void on_received(Duration time, bool out_of_video, std::optional<Frame> acknowledged);
  void on_shown(Duration time, Frame frame, std::optional<Frame> acknowledged);
  // No frames are wanted any more.
  void abandon(Duration time);
  // The player has stopped waiting for frames, and plays its buffer. If that runs out within the
  // time for a recovery, the failure excuses the stall, so the outage lasts until the stall ends.
  void on_left_to_buffer(Duration time);
  void watch_screen(Duration time, bool stalled);
  void stop_watching_screen();
  bool left_to_buffer() const { return left_to_buffer_ != nullptr; }

  bool awaits_socket() const { return pending_ && !pending_->awaits_screen; }
  // After `interrupted`, the edge sends what it holds. That is no recovery yet.
  bool awaits_source() const { return pending_ && pending_->awaits_source; }
  bool only_interrupted() const { return pending_ && pending_->only_interrupted; }
  bool only_doubted() const { return pending_ && pending_->only_doubted; }
  bool awaits_screen() const { return pending_ && pending_->awaits_screen; }

 private:
  struct Pending {
    Outage outage;
    std::optional<Frame> place;
    bool only_interrupted = true;  // The edge may have sent on with no gap.
    bool awaits_source = false;
    bool awaits_screen = false;
    bool only_doubted = false;  // The edge fell silent, and no other has been admitted.
  };

  void go_on(Duration time, std::optional<Frame> place, std::optional<Frame> acknowledged);

  void end(Outage& outage, Duration time) const;

  Witness& witness_;
  std::unique_ptr<Outage> left_to_buffer_;
  std::unique_ptr<Pending> pending_;
};

}  // namespace convoy::check
