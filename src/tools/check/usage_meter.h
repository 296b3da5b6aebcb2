#pragma once

#include "tools/check/witness.h"

namespace convoy::check {

// Adds one viewer's playing time and streams to Usage, for promise 5 and the report.
class UsageMeter {
 public:
  explicit UsageMeter(Witness& witness) : witness_(witness) {}

  void on_feed_started(Duration time, SpeedPercent speed, bool recovery);
  void on_served_by(std::string_view edge) {
    in_own_zone_ = witness_.rules.own_edges.contains(edge);
  }
  void on_batch(Duration time);
  void on_received(Duration time, StreamId stream, std::size_t bytes);
  void on_screen_started(SpeedPercent speed);
  void on_shown(Duration time);
  // Files the stream that the viewer was on.
  void flush();

 private:
  Usage::Group* tracked_group(SpeedPercent speed);

  Witness& witness_;
  StreamId stream_ = 0;
  bool in_own_zone_ = false;
  Sighting sighting_;
  Duration frame_time_{};
  Duration sent_ahead_{};  // The next frame of this message.
  Usage::Group* screen_group_ = nullptr;
  std::optional<Duration> last_shown_;
};

}  // namespace convoy::check
