#include "tools/check/viewer_checker.h"

#include <fmt/format.h>

namespace convoy::check {
namespace {

// A longer wait for a frame, after the last one was shown, is a freeze.
constexpr Duration kFreeze = 150ms;

}  // namespace

void ViewerChecker::prefetch() const {
  socket_rate_.prefetch();
  screen_rate_.prefetch();
}

void ViewerChecker::on_play(Time now, LectureId lecture, std::optional<Frame> frame,
                            SpeedPercent speed) {
  const Duration time = now - start_;
  end_viewing(time);
  witness_.lecture = lecture;
  speed_ = speed;
  paused_ = false;
  has_received_ = has_shown_ = false;
  lecture_frames_ = 0;
  screen_order_.expect(frame);
  resume_.on_play(time, !frame);
  starts_.owe_frame(time, "play");
}

void ViewerChecker::on_seek(Time now, Frame target) {
  const Duration time = now - start_;
  break_screen(time);
  const std::optional<Frame> from = screen_order_.next();
  if (skip_ && from && lecture_frames_ > 0) {
    const Frame first = std::min(witness_.first_frame(), lecture_frames_);
    target = static_cast<Frame>(std::clamp<std::int64_t>(*from + *skip_, first, lecture_frames_));
  }
  screen_order_.expect(target);
  recovery_.waive_place();
  resume_.on_viewing_began(time, std::nullopt, lecture_frames_);
  seek_unsaved_ = !paused_;
  if (paused_ && has_shown_) resume_.owe_save(time, place_to_save());
  if (!paused_) starts_.owe_frame(time, "seek");
}

void ViewerChecker::on_pause(Time now) {
  const Duration time = now - start_;
  break_screen(time);
  paused_ = true;
  settled_.reset();
  seek_unsaved_ = false;
  if (has_shown_) resume_.owe_save(time, place_to_save());
  if (recovery_.awaits_screen()) recovery_.abandon(time);
}

void ViewerChecker::on_resume(Time now) {
  break_screen(now - start_);
  paused_ = false;
  resume_.on_press();
  starts_.owe_frame(now - start_, "resume");
}

void ViewerChecker::on_speed(Time now, SpeedPercent speed) {
  break_screen(now - start_);
  speed_ = speed;
  if (!paused_) starts_.owe_frame(now - start_, "change of speed");
}

void ViewerChecker::on_speed_deferred(Time /*now*/, SpeedPercent speed) {
  speed_ = speed;
  starts_.on_deferred();
}

void ViewerChecker::on_stop(Time now) {
  if (const auto place = place_to_save()) resume_.on_stop(now - start_, *place);
  end_viewing(now - start_);
  witness_.served_by(now - start_, {}, {});
}

void ViewerChecker::on_absorbed(Time /*now*/) {
  starts_.on_absorbed();
  if (!paused_) settled_ = Settled{screen_order_.next(), speed_};
}

void ViewerChecker::on_refused(Time now, std::string_view reason, Duration retry) {
  const Duration time = now - start_;
  starts_.on_refused(time, reason, retry);
  if (!settled_ || showing_) return;
  // What was playing must go on.
  screen_order_.expect(settled_->position);
  speed_ = settled_->speed;
  seek_unsaved_ = false;
  start_screen(time);
}

void ViewerChecker::on_dialled(Time /*now*/) {
  ++witness_.findings.connections;
  starts_.on_dialled();
}

void ViewerChecker::on_handover_offered(Time now) {
  ++witness_.findings.handovers_offered;
  witness_.note(now - start_, "handover");
}

void ViewerChecker::on_feed_halted(Time now) {
  end_feed(now - start_);
  witness_.left_stream_server(now - start_);
}

void ViewerChecker::on_feed_started(Time now, std::optional<Frame> asked, SpeedPercent speed,
                                    Frame lecture_frames, bool recovery) {
  const Duration time = now - start_;
  lecture_frames_ = lecture_frames;
  meter_.on_feed_started(time, speed, recovery);
  // A recovery breaks the run only if a node really failed, which is not known yet.
  if (recovery && fed_at_ && asked == socket_order_.next()) {
    return note_outage(time, "recovery");
  }
  if (recovery && fed_at_ && asked == rewound_to_) return;
  // A "continue" may name a frame that the screen does not know of yet.
  const bool for_screen = !screen_order_.next() || asked == screen_order_.next();
  if (starts_.waiting() && for_screen) settled_ = Settled{asked, speed};
  recovery_.waive_place();
  socket_order_.expect(asked);
  socket_rate_.start_run(time, speed);
  fed_at_ = time;
  if (asked && *asked >= lecture_frames) end_feed(time);
}

void ViewerChecker::on_served_by(Time now, std::string_view edge, std::string_view stream_server) {
  recovery_.on_new_source();
  meter_.on_served_by(edge);
  witness_.served_by(now - start_, edge, stream_server);
}

void ViewerChecker::on_feed_lost(Time now, std::string_view cause) {
  witness_.note(now - start_, cause);
  lost_in_wait_ = fed_at_ && !socket_rate_.flowing();
  note_outage(now - start_, cause);
}

void ViewerChecker::on_rewound(Time now, Frame frame) {
  if (paused_) witness_.violation(Promise::kOrder, now - start_, "sent back while not playing");
  recovery_.on_rewound(now - start_, frame, resume_.of_viewing());
  resume_.on_rewound(frame);
  // The socket goes back too, unless the player still has those frames.
  rewound_to_ = frame;
  if (settled_) settled_->position = std::min(frame, settled_->position.value_or(frame));
  if (starts_.unabsorbed()) return;
  screen_order_.expect(std::min(frame, screen_order_.next().value_or(frame)));
}

void ViewerChecker::on_batch(Time now) { meter_.on_batch(now - start_); }

void ViewerChecker::on_received(Time now, StreamId stream, Frame frame, std::string_view payload) {
  const Duration time = now - start_;
  ++witness_.findings.frames_received;
  lost_in_wait_ = false;
  if (recovery_.left_to_buffer() && !stalled(time)) recovery_.stop_watching_screen();
  check_silence(time);
  if (recovery_.awaits_socket()) {
    if (!recovery_.awaits_source()) resume_feed(time, frame);
  } else if (backlog_until_ && time >= *backlog_until_) {
    begin_recovered_run(time);
  }
  if (std::exchange(rewound_to_, std::nullopt) == frame) socket_order_.expect(frame);
  if (!std::exchange(has_received_, true)) {
    resume_.on_viewing_began(time, frame, lecture_frames_);
    if (!screen_order_.next()) screen_order_.expect(frame);
  }
  socket_order_.on_frame(time, frame, payload);
  socket_rate_.on_frame(time);
  meter_.on_received(time, stream, payload.size());
  if (fed_at_) fed_at_ = time;
  if (frame + 1 == lecture_frames_) end_feed(time);
}

void ViewerChecker::resume_feed(Duration time, Frame frame) {
  if (resume_.superseded()) recovery_.waive_place();
  const bool unnoticed = recovery_.only_interrupted() && !screen_rate_.silent_for(time, kFreeze);
  const bool out_of_video = showing_ && screen_order_.next() == frame && !unnoticed;
  const bool revived = recovery_.only_doubted();
  recovery_.on_received(time, out_of_video, resume_.of_viewing());
  if (!revived) return begin_recovered_run(time);
  backlog_until_ = time + kLastHop;
}

void ViewerChecker::begin_recovered_run(Duration time) {
  backlog_until_.reset();
  socket_rate_.on_recovery(time);
  if (!recovery_.awaits_screen()) screen_rate_.on_recovery(time);
}

void ViewerChecker::on_shown(Time now, Frame frame, std::string_view payload) {
  const Duration time = now - start_;
  ++witness_.findings.frames_shown;
  if (paused_) {
    witness_.violation(Promise::kOrder, time, fmt::format("frame {} shown while paused", frame));
  }
  screen_order_.on_frame(time, frame, payload);
  has_shown_ = true;
  note_freeze(time);
  if (recovery_.left_to_buffer()) recovery_.watch_screen(time, stalled(time));
  if (!showing_) {
    starts_.on_first_frame(time);
    start_screen(time);
    resume_.on_screen_moving();
    if (std::exchange(seek_unsaved_, false)) resume_.owe_save(time, std::nullopt);
  }
  if (recovery_.awaits_screen()) {
    if (resume_.superseded()) recovery_.waive_place();
    recovery_.on_shown(time, frame, resume_.of_viewing());
    if (!backlog_until_) screen_rate_.on_recovery(time);
  }
  settled_ = Settled{frame + 1, speed_};
  screen_rate_.on_frame(time);
  meter_.on_shown(time);
  resume_.on_played(time, frame, frame_time_);
}

void ViewerChecker::on_ended(Time now) {
  const Duration time = now - start_;
  const std::optional<Frame> next = screen_order_.next();
  if (next && *next < lecture_frames_) {
    witness_.violation(Promise::kOrder, time,
                       fmt::format("the lecture ended at frame {} of {}", *next, lecture_frames_));
  }
  on_stop(now);
}

void ViewerChecker::on_save_sent(Time now, LectureId lecture, std::uint64_t sequence,
                                 Frame position) {
  resume_.on_save_sent(
      now - start_, lecture, sequence, position,
      recovery_.awaits_socket() || lost_in_wait_ ? socket_order_.next() : std::nullopt);
}

void ViewerChecker::on_saved(Time now, std::uint64_t sequence, Frame position) {
  resume_.on_saved(now - start_, sequence, position);
}

void ViewerChecker::on_unsaved(Time now, std::uint64_t sequence, bool superseded) {
  if (superseded) return resume_.on_superseded(now - start_, sequence);
  recovery_.on_no_quorum(resume_.of_viewing());
}

void ViewerChecker::finish(Time now) {
  end_viewing(now - start_);
  resume_.finish(now - start_);
}

bool ViewerChecker::stalled(Duration time) const {
  return showing_ && screen_rate_.silent_for(time, kFreeze);
}

void ViewerChecker::note_freeze(Duration time) {
  const Duration length = screen_rate_.silence(time);
  if (showing_ && length > kFreeze) witness_.findings.freezes.raise(time - length, length.count());
}

void ViewerChecker::break_screen(Duration time) {
  note_freeze(time);
  recovery_.watch_screen(time, stalled(time));
  starts_.withdraw(time);
  screen_rate_.end_run(time);
  if (std::exchange(showing_, false)) --witness_.findings.screens_playing;
}

void ViewerChecker::start_screen(Duration time) {
  showing_ = true;
  ++witness_.findings.screens_playing;
  frame_time_ = from_seconds(1 / nominal_frames_per_second(speed_));
  screen_rate_.start_run(time, speed_);
  screen_rate_.expect_frames(time);
  meter_.on_screen_started(speed_);
}

void ViewerChecker::end_feed(Duration time) {
  check_silence(time);
  recovery_.on_left_to_buffer(time);
  socket_rate_.end_run(time);
  fed_at_.reset();
  lost_in_wait_ = false;
  backlog_until_.reset();
}

void ViewerChecker::end_viewing(Duration time) {
  break_screen(time);
  end_feed(time);
  recovery_.stop_watching_screen();
  meter_.flush();
  paused_ = true;
  settled_.reset();
  seek_unsaved_ = false;
}

void ViewerChecker::check_silence(Duration time) {
  if (fed_at_ && time - *fed_at_ > kSilence && socket_rate_.flowing()) note_outage(time, "silence");
}

void ViewerChecker::note_outage(Duration time, std::string_view cause) {
  // A player that is waiting patiently for a stream to pass loses nothing.
  if (!fed_at_ || (!socket_rate_.flowing() && !starts_.waiting())) return;
  recovery_.on_lost(time, *fed_at_, cause, starts_.waiting() ? std::nullopt : place_to_save());
}

std::optional<Frame> ViewerChecker::place_to_save() const {
  // A viewing that has shown nothing must not take the position from the one before.
  const std::optional<Frame> position = screen_order_.next();
  if (!has_shown_ || !position) return std::nullopt;
  return std::min(*position, lecture_frames_);
}

}  // namespace convoy::check
