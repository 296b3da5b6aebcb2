#pragma once

#include "protocol/wire/viewer_messages.h"

namespace convoy::player {

// What one viewing's screen has shown and waited for, until a save reports it.
class ScreenLog {
 public:
  // An action is owed a frame. A freeze, or a start that is late, goes on through it.
  void on_action(Time now);
  // No frame is owed any more.
  void on_rest(Time now);
  // The frames from `first` to before `end`, the first at `from` and the last at `until`.
  void on_shown(Time from, Time until, Frame first, Frame end) {
    if (first != end_ || starting_ || from - owed_since_ > kFreeze) on_break(from, first);
    owed_since_ = until;
    end_ = end;
  }

  // For a frame that is still owed. 0 unless that is long.
  Duration waited(Time now) const;
  // Nothing while there is only a little steady play to report.
  std::optional<wire::Seen> take();

 private:
  static constexpr Duration kFreeze = 150ms;

  bool overdue(Time now) const;
  void end_wait(Time now);
  void end_run();
  void on_break(Time now, Frame first);

  Time owed_since_ = kNever;
  Frame first_ = 0;  // The present run, as far as it is not in `seen_`.
  Frame end_ = 0;
  bool starting_ = false;
  wire::Seen seen_;
};

}  // namespace convoy::player
