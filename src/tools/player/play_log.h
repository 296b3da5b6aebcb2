#pragma once

#include <vector>

#include "protocol/wire/viewer_messages.h"

namespace convoy::player {

// What a viewing has played: how much in all, and which frames the store does not know of yet.
class PlayLog {
 public:
  // The frames from `first` to before `end`.
  void on_shown(Frame first, Frame end) {
    total_ += end - first;
    if (runs_.size() > sent_ && runs_.back().end == first) {
      runs_.back().end = end;
    } else {
      add_run(first, end);
    }
  }
  // Fills `played` and `runs`. Of more runs than a save holds, the shortest are given up.
  void report(wire::Save& save);
  // The latest report is stored.
  void on_stored();

 private:
  struct Run {
    Frame first = 0;
    Frame end = 0;
  };

  void add_run(Frame first, Frame end);
  void join();

  Frame total_ = 0;
  std::vector<Run> runs_;
  std::size_t sent_ = 0;  // So many of the first were in the latest report.
};

}  // namespace convoy::player
