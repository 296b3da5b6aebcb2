#pragma once

#include <boost/circular_buffer.hpp>

#include "base/core/prefetch.h"
#include "tools/check/witness.h"

namespace convoy::check {

// The longest that a frame takes from an edge to a viewer.
inline constexpr Duration kLastHop = 100ms;

// Promise 2 at one place, by both measures. Every frame starts a window. Its pace is measured up to
// the first frame at least 10 s later. No 10 s hold more frames than those that start at a frame,
// or fewer than those that start just after one. A row of bad windows that share a moment, and err
// on the same side, is filed as one.
class RateChecker {
 public:
  RateChecker(Witness& witness, Place place) : witness_(witness), place_(place) {}

  // Ends any earlier run. Silence counts from the first frame.
  void start_run(Duration time, SpeedPercent speed);
  // Silence counts from now.
  void expect_frames(Duration time) { last_ = time; }
  void end_run(Duration time);
  void on_frame(Duration time);
  void prefetch() const { fetch_ends_early(open_); }
  // Whether a silence would count.
  bool flowing() const { return last_.has_value(); }
  bool silent_for(Duration time, Duration length) const { return !last_ || time - *last_ > length; }
  Duration silence(Duration time) const { return time - last_.value_or(time); }
  // Frames flow again after an outage. If a failure caused it, a new run starts here. If none did,
  // the old one goes on. So windows across this moment can be excused, and later ones cannot.
  void on_recovery(Duration time);

 private:
  struct Episode {
    Duration first_start;
    Duration first_end;
    Duration last_start;
    double worst_pace = 0;
    double worst_count = 0;
    Duration silence{};
    bool overfull = false;
  };

  // Judges the windows that are over at `time`, when a frame arrives or the run ends.
  void close_windows(Duration time, bool at_frame);
  Duration oldest_open() const;
  // The errors are fractions of nominal.
  void judge_window(Duration start, Duration end, double pace_error, double count_error);
  double count_error(std::size_t frames) const;
  void check_silence(Duration time);
  void pass_recoveries(Duration start);
  Episode& episode_for(Duration start, Duration end, bool overfull);
  void file_episode();

  Witness& witness_;
  Place place_;
  double micros_per_frame_ = 0;  // 0 between runs.
  std::optional<Duration> last_;
  bool has_whole_window_ = false;
  // The low 32 bits of the times of the frames whose windows are still open.
  boost::circular_buffer<std::uint32_t> open_;
  std::vector<Duration> recoveries_;  // Those after the start of the oldest open window.
  Duration last_passed_recovery_{};
  std::optional<Episode> episode_;
};

}  // namespace convoy::check
