#pragma once

#include <memory>
#include <string_view>

#include "check/witness.h"

namespace convoy::check {

// Promise 4 after a failure: it records when frames stopped unasked, when they flowed again, and
// whether the viewer's place was acknowledged first. judge() decides whether a node had failed.
class RecoveryChecker {
 public:
  explicit RecoveryChecker(Witness& witness) : witness_(witness) {}

  // `screen` is the viewer's position, if they have one yet, and `buffered` the video ahead of it.
  void on_lost(Duration time, Duration last_frame, std::string_view cause,
               std::optional<Frame> screen, Duration buffered);
  // The viewer chose another place, so the old one no longer matters.
  void on_moved();
  void on_no_quorum();
  void on_rewound(Duration time, Frame frame, std::optional<Frame> acknowledged);
  void on_frame(Duration time, Frame frame, std::optional<Frame> acknowledged);
  // No frames are wanted any more.
  void abandon(Duration time);
  bool waiting() const { return pending_ != nullptr; }

 private:
  struct Pending {
    Outage outage;
    std::optional<Frame> screen;
    bool has_video = false;
  };

  Witness& witness_;
  std::unique_ptr<Pending> pending_;
};

}  // namespace convoy::check
