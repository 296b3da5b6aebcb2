#pragma once

#include "tools/check/witness.h"

namespace convoy::check {

// Promise 4 for one student's saves: they are made, they are acknowledged, and "continue" finds
// them again. RecoveryChecker has the part about failures.
class ResumeChecker {
 public:
  explicit ResumeChecker(Witness& witness) : witness_(witness) {}

  void on_play(Duration time, bool continues);
  // The first frame of a viewing has come, or the viewer has chosen another (no `frame`).
  void on_viewing_began(Duration time, std::optional<Frame> frame, Frame lecture_frames);
  // A frame was shown, which stands for `length` of play.
  void on_played(Duration time, Frame frame, Duration length);
  // After a pause, seek or stop. With no `position`, any place on the screen from now on will do.
  void owe_save(Duration time, std::optional<Frame> position);
  // A resume takes the first place back.
  void on_press() { superseded_ = erased_ = false; }
  void on_screen_moving();
  void on_rewound(Frame frame);
  // Saves of this position may go on after the next play.
  void on_stop(Duration time, Frame position);

  // `stall` is the socket's next frame in an outage. The viewer may save the first missing frame as
  // their place, which is that one or, while the edge holds frames, a later one.
  void on_save_sent(Duration time, LectureId lecture, std::uint64_t sequence, Frame position,
                    std::optional<Frame> stall);
  void on_saved(Duration time, std::uint64_t sequence, Frame position);
  // It follows on_saved if the place is kept. Otherwise the student was erased.
  void on_superseded(Duration time, std::uint64_t sequence);
  void finish(Duration time);

  std::optional<Frame> acknowledged(LectureId lecture) const;
  // The present viewing's acknowledged position, which begins as the place that it continued from.
  std::optional<Frame> of_viewing() const { return of_viewing_; }
  void on_continued(Frame frame) { of_viewing_ = frame; }
  // Another device's place is first, so a recovery does not wait for this viewing's.
  bool superseded() const { return superseded_; }

 private:
  struct Save {
    Duration sent;
    std::uint64_t sequence;
    LectureId lecture;
    Frame position;
    std::uint32_t viewing;
    bool acknowledged = false;
    bool awaited = true;
  };
  struct Owed {
    Duration since;
    std::optional<Frame> position;
  };

  bool is_on_screen(Frame position, std::optional<Frame> stall) const;
  std::vector<Save>::iterator find_save(std::uint64_t sequence);
  void check_deadlines(Duration time);
  void end_wait(Duration time, bool routine = false);

  Witness& witness_;
  // In the store's order. For each lecture, the last acknowledged save and all that follow it.
  std::vector<Save> saves_;
  std::vector<Save> last_places_;  // Where recent viewings stopped, until that is acknowledged.
  std::optional<std::vector<Frame>> may_continue_from_;
  std::optional<Owed> owed_;
  std::optional<Duration> waits_since_;  // For the acknowledgement of any save.
  std::optional<Frame> screen_;
  std::optional<Frame> of_viewing_;
  Duration frame_length_{};
  Duration played_unsaved_{};
  std::uint64_t last_sequence_ = 0;
  std::uint32_t viewing_ = 0;
  bool superseded_ = false;
  bool erased_ = false;  // No save is owed.
};

}  // namespace convoy::check
