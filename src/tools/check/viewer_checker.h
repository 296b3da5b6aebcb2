#pragma once

#include "base/core/viewer_events.h"
#include "tools/check/order_checker.h"
#include "tools/check/rate_checker.h"
#include "tools/check/recovery_checker.h"
#include "tools/check/resume_checker.h"
#include "tools/check/start_checker.h"
#include "tools/check/usage_meter.h"

namespace convoy::check {

// Follows one student's events, works out where their runs break, and hands each promise's checker
// its share. docs/promises.md gives the rules. Call finish, then pass the findings to judge().
class ViewerChecker final : public ViewerEvents {
 public:
  // Findings count time from `start`. Many checkers may share `findings`, on one thread.
  ViewerChecker(StudentId student, Time start, const Rules& rules, Findings& findings)
      : start_(start), witness_(std::move(student), rules, findings) {
    ++findings.students;
  }
  ViewerChecker(const ViewerChecker&) = delete;
  ViewerChecker& operator=(const ViewerChecker&) = delete;

  void prefetch() const override;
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
  void on_dialled(Time now) override;
  void on_asked(Time now, std::string_view edge) override { starts_.on_asked(now - start_, edge); }
  void on_answered(Time now, std::string_view edge, Time opened, Duration round_trip) override {
    starts_.on_answered(now - start_, edge, opened - start_, round_trip);
  }
  void on_handover_offered(Time now) override;
  void on_handover_completed(Time /*now*/) override { ++witness_.findings.handovers_completed; }
  void on_feed_halted(Time now) override;
  void on_feed_started(Time now, std::optional<Frame> asked, SpeedPercent speed,
                       Frame lecture_frames, bool recovery) override;
  void on_served_by(Time now, std::string_view edge, std::string_view stream_server) override;
  void on_feed_lost(Time now, std::string_view cause) override;
  void on_rewound(Time now, Frame frame) override;
  void on_continued(Time /*now*/, Frame frame) override { resume_.on_continued(frame); }
  void on_batch(Time now) override;
  void on_received(Time now, StreamId stream, Frame frame, std::string_view payload) override;
  void on_shown(Time now, Frame frame, std::string_view payload) override;
  void on_ended(Time now) override;
  void on_save_sent(Time now, LectureId lecture, std::uint64_t sequence, Frame position) override;
  void on_saved(Time now, std::uint64_t sequence, Frame position) override;
  void on_unsaved(Time now, std::uint64_t sequence, bool superseded) override;

  // The player reports a skip as a seek. This gives the distance that the next one must have.
  void expect_skip(std::optional<std::int64_t> frames) { skip_ = frames; }
  // Ends the open runs, so that a silence or an unanswered action counts.
  void finish(Time now);
  std::optional<Frame> acknowledged(LectureId lecture) const {
    return resume_.acknowledged(lecture);
  }

 private:
  // The screen as it was before the actions that are still waiting for an answer.
  struct Settled {
    std::optional<Frame> position;
    SpeedPercent speed;
  };

  bool stalled(Duration time) const;
  void note_freeze(Duration time);
  void break_screen(Duration time);
  void start_screen(Duration time);
  void end_feed(Duration time);
  void end_viewing(Duration time);
  void note_outage(Duration time, std::string_view cause);
  void check_silence(Duration time);
  void resume_feed(Duration time, Frame frame);
  void begin_recovered_run(Duration time);
  std::optional<Frame> place_to_save() const;

  Time start_;
  Witness witness_;
  OrderChecker socket_order_{witness_, Place::kSocket};
  OrderChecker screen_order_{witness_, Place::kScreen};
  RateChecker socket_rate_{witness_, Place::kSocket};
  RateChecker screen_rate_{witness_, Place::kScreen};
  UsageMeter meter_{witness_};
  StartChecker starts_{witness_};
  ResumeChecker resume_{witness_};
  RecoveryChecker recovery_{witness_};

  bool lost_in_wait_ = false;       // Told that frames which had not begun yet will not come.
  std::optional<Duration> fed_at_;  // The last sign of a feed that is owed. Absent if none is.
  // What a doubted edge had sent comes all at once, until then. The new run begins after it.
  std::optional<Duration> backlog_until_;
  std::optional<Settled> settled_;
  std::optional<Frame> rewound_to_;
  std::optional<std::int64_t> skip_;
  Duration frame_time_{};
  Frame lecture_frames_ = 0;
  SpeedPercent speed_ = kNormalSpeed;
  bool paused_ = true;
  bool showing_ = false;       // A run is open on the screen.
  bool has_received_ = false;  // In this viewing.
  bool has_shown_ = false;
  bool seek_unsaved_ = false;
};

}  // namespace convoy::check
