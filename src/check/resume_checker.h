#pragma once

#include "check/witness.h"

namespace convoy::check {

// Promise 4 for one student's saves: they are made, they are acknowledged, and "continue" finds
// them again. RecoveryChecker has the part about failures.
class ResumeChecker {
 public:
  explicit ResumeChecker(Witness& witness) : witness_(witness) {}

  void on_play(Duration time, bool continues);
  // The cluster says where a "continue" starts.
  void on_continued(Duration time, Frame frame, Frame lecture_frames);
  // A frame was shown, which stands for `played` of video.
  void on_played(Duration time, Duration played);
  // After a pause, seek or stop.
  void owe_save(Duration time, Frame position);

  // False for a save that is being sent again.
  bool on_save_sent(Duration time, std::uint64_t sequence, Frame position);
  void on_saved(Duration time, std::uint64_t sequence, Frame position);
  void on_superseded(Duration time, std::uint64_t sequence);
  void finish(Duration time);

  std::optional<Frame> acknowledged(LectureId lecture) const;
  // Another device owns the position, so this viewing gets no acknowledgements.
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

  std::vector<Save>::iterator find_save(std::uint64_t sequence);
  void check_deadlines(Duration time);

  Witness& witness_;
  // Oldest first. For each lecture, the last acknowledged save and all that were sent after it.
  std::vector<Save> saves_;
  std::optional<std::vector<Frame>> may_continue_from_;
  std::optional<Duration> save_owed_since_;
  Duration played_unsaved_{};
  std::uint32_t viewing_ = 0;
  bool superseded_ = false;
};

}  // namespace convoy::check
