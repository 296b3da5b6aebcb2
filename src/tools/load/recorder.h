#pragma once

#include <iosfwd>

#include "base/core/viewer_events.h"

namespace convoy::load {

inline constexpr const char* kRecordHeader = "micros,student,event,a,b,c,d\n";

// Writes one viewer's events as CSV (docs/measuring.md), and passes them on.
class Recorder final : public ViewerEvents {
 public:
  Recorder(const StudentId& student, Time start, std::ostream& output, ViewerEvents& next);

  void on_play(Time now, LectureId lecture, std::optional<Frame> frame,
               SpeedPercent speed) override;
  void on_seek(Time now, Frame target) override;
  void on_pause(Time now) override;
  void on_resume(Time now) override;
  void on_speed(Time now, SpeedPercent speed) override;
  void on_speed_deferred(Time now, SpeedPercent speed) override;
  void on_stop(Time now) override;
  void on_absorbed(Time now) override;
  void on_refused(Time now, std::string_view reason, Duration retry) override;
  void on_dialled(Time now) override { next_.on_dialled(now); }
  void on_asked(Time now, std::string_view edge) override { next_.on_asked(now, edge); }
  void on_answered(Time now, std::string_view edge, Time opened, Duration round_trip) override {
    next_.on_answered(now, edge, opened, round_trip);
  }
  void on_called(Time now) override;
  void on_handover_offered(Time now) override { next_.on_handover_offered(now); }
  void on_handover_completed(Time now) override { next_.on_handover_completed(now); }
  void on_feed_halted(Time now) override;
  void on_feed_started(Time now, std::optional<Frame> asked, SpeedPercent speed,
                       Frame lecture_frames, bool recovery) override;
  void on_served_by(Time now, std::string_view edge, std::string_view stream_server) override;
  void on_feed_lost(Time now, std::string_view cause) override;
  void on_rewound(Time now, Frame frame) override;
  void on_continued(Time now, Frame frame) override { next_.on_continued(now, frame); }
  void on_batch(Time now) override { next_.on_batch(now); }
  void on_received(Time now, StreamId stream, Frame frame, std::string_view payload) override;
  void on_shown(Time now, Frame frame, std::string_view payload) override;
  void on_ended(Time now) override;
  void on_save_sent(Time now, LectureId lecture, std::uint64_t sequence, Frame position) override;
  void on_saved(Time now, std::uint64_t sequence, Frame position) override;
  void on_unsaved(Time now, std::uint64_t sequence, bool superseded) override;

 private:
  template <typename... Values>
  void write(Time now, std::string_view event, const Values&... values);

  std::string student_;
  Time start_;
  std::ostream& output_;
  ViewerEvents& next_;
};

}  // namespace convoy::load
