#pragma once

#include "base/core/network.h"
#include "merging/planner/budget.h"
#include "protocol/wire/viewer_messages.h"
#include "roles/edge/streams/brake.h"
#include "roles/edge/streams/schedule.h"
#include "roles/edge/viewers/own_delays.h"

namespace convoy {

// What a player has said about the way that frames take to it, and what follows for their sending.
// A false report can hold back nobody else's frames.
class PathReports {
 public:
  // The play is admitted. Its frames start a new run, unless it continues a stream.
  void begin_run(const wire::Play& play);
  // Takes what needs no stream, as holds come before the play that they are for. What the edge's
  // own delays explain is not held against the path: that would shorten messages, and so add to the
  // edge's work just when it is behind.
  void on_report(Time now, const wire::Late& late, const OwnDelays& own);
  // `next` is the viewer's next frame, on a stream of this speed and schedule.
  void brake_late_frames(Time now, const wire::Late& late, Frame next, SpeedPercent speed,
                         const Schedule& schedule);
  // With more lag than `most`, the next delay could make a burst that is past mending.
  void note_lag(const Schedule& schedule, Duration most) {
    lagging_until_ = std::max(lagging_until_, brake_.lags_until(schedule, most));
  }
  void on_hurry(Time now, const wire::Hurry& hurry);
  // A round trip cannot grow quickly without making frames late. So while a player that reports has
  // nothing to report, an old measurement will do.
  bool wants_round_trip(Time now) const;
  void note_round_trip(Time now, const PathState& path);

  bool reports() const { return reports_; }
  // A frame of the rate's last window came later than its margin allows.
  bool held_up(Time now) const { return now < held_up_until_; }
  bool needs_lead_in_to(Frame first) const { return led_in_to_ != first; }
  const Brake& brake() const { return brake_; }
  void on_rewound(Frame by) { brake_.step_back(by); }
  Needs needs(Time now) const {
    return {.unbraked = !reports_,
            .lagging = now < lagging_until_,
            .rough = now < rough_until_,
            .hurried = now < hurried_until_,
            .shortcut = shortcut_};
  }

 private:
  void note_loss(Time at);

  bool reports_ = false;
  wire::RequestId request_ = 0;
  Brake brake_;
  Time lost_window_ends_ = Time::min();  // The last that began with a burst past mending.
  Time lagging_until_ = Time::min();
  Time held_up_until_ = Time::min();
  Time delayed_at_ = Time::min();
  Time rough_until_ = Time::min();
  Time hurried_until_ = Time::min();
  Duration shortcut_{};
  Time shortcut_until_ = Time::min();
  Time measured_ = Time::min();
  Time unsettled_until_ = Time::min();
  std::optional<Frame> led_in_to_;
};

}  // namespace convoy
