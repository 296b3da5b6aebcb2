#pragma once

#include "tools/player/feed.h"
#include "tools/player/jump.h"
#include "tools/player/saver.h"
#include "tools/player/screen.h"
#include "tools/player/screen_log.h"
#include "tools/player/supply.h"

namespace convoy::player {

// One lecture, from play until its last save is settled. It decides what the feed asks for, what
// the screen does and what is saved. Call advance before anything else, and settle afterwards.
class Viewing : private Feed::Listener {
 public:
  Viewing(Context& context, Time now, LectureId lecture, std::optional<Frame> frame, Frame near);

  LectureId lecture() const { return lecture_; }
  bool watching() const { return mode_ != Mode::kStopped; }
  bool finished(Time now) const;
  std::size_t buffered_frames() const { return buffer_.end() - buffer_.oldest(); }
  // Where "continue" should start while the store may not have the last save yet.
  std::optional<Frame> unsaved_position() const;
  // Once it has, this viewing's saves supersede those of earlier ones.
  bool has_shown() const { return screen_.last_shown() != Time{}; }
  Feed& feed() { return feed_; }
  void prefetch_parts() const { feed_.prefetch_parts(); }

  // These require watching().
  void pause(Time now);
  void resume(Time now);
  void seek(Time now, std::int64_t target);
  void skip(Time now, std::int64_t frames);
  void set_speed(Time now, SpeedPercent speed);
  void stop(Time now);

  // Brings the screen up to `now`.
  void advance(Time now);
  // Sends what is due, and returns when there is more to do.
  Time settle(Time now);

 private:
  using Need = Jump::Need;
  using Stage = Jump::Stage;
  // What the student has asked for.
  enum class Mode : std::uint8_t { kPlaying, kPaused, kStopped };
  enum class Run : std::uint8_t {
    kStarting,  // Its first frame is to be saved.
    kUnderWay,
    kGated,  // After a stall, the screen waits for its place to be acknowledged.
  };

  void on_admitted(Time now, const wire::Play& play, const wire::Admitted& admitted) override;
  void on_refused(Time now, const Requester::Refusal& refusal) override;
  void on_frames(Time now, const wire::Frames& frames) override;
  void on_lost(Time now, const Feed::Loss& loss) override;
  void on_overloaded(Time now, const Address& edge) override {
    supply_.explain(edge, now + timing::kQuietSpell);
  }
  void on_health(Time now, const Address& edge, const wire::Unsaved& answer) override {
    if (saver_.sent_since_silence(answer.sequence)) supply_.judge(edge, answer.edge, now);
  }
  bool on_revived(Time now) override;
  void on_closed(const Address& edge) override { supply_.on_closed(edge); }
  void on_redialled(Time now, bool rejected) override;
  void on_notice(Time now, const wire::EdgeMessage& message) override;
  void on_link_changed(Time now) override { saver_.on_link_changed(now); }
  void on_place_taken(Time now) override {
    context_.events.on_called(now);
    if (jump_ && jump_->refused()) jump_->due = now;
  }
  wire::Play identity() const override;
  bool would_stall() const override;

  bool admitted() const { return id_ != 0; }
  bool paused() const { return mode_ == Mode::kPaused; }
  bool gated() const { return run_ == Run::kGated; }
  bool awaits_answer() const { return jump_ && !jump_->refused(); }
  bool holds_screen() const { return jump_ && jump_->stage != Stage::kPlayingMeanwhile; }
  std::optional<Frame> position() const {
    return holds_screen() ? jump_->target : screen_.position();
  }
  SpeedPercent speed() const { return jump_ ? jump_->speed : speed_; }
  // Than the cluster has agreed to. Nothing is owed at such a speed, so it must say yes first.
  bool is_faster(SpeedPercent speed) const { return speed > granted_speed_; }
  // A victim's first missing frame, if the screen is about to reach it.
  std::optional<Frame> stall_ahead() const;
  Frame standing_place() const { return stall_ahead().value_or(screen_.position()); }
  // It has no position to keep, or could keep one only by going back although nothing has failed.
  bool goes_on_unsaved() const {
    return saver_.superseded() ||
           (saver_.lacks_quorum() && supply_.explained() && !supply_.redialling()) ||
           (saver_.cannot_save() && !saver_.acknowledged());
  }
  // Where a stalled screen goes if its place cannot be saved. Nothing else sends a viewer back.
  std::optional<Frame> way_back() const;
  bool stalled_unsaved() const;
  BufferState buffer_state(Frame screen, SpeedPercent speed) const;

  void move(Time now, std::optional<Frame> target, SpeedPercent speed, bool was_playing);
  // Where the buffer's video ends, if playing it would leave the viewer needing more of the stream
  // servers than they have been given.
  std::optional<Frame> frame_to_book(const Jump& jump) const;
  void begin_jump(Time now, const Jump& jump);
  void use_buffer(Time now, Jump jump);
  void play_meanwhile(Time now);
  // Holds the screen for `speed`, which begins where it has got to.
  void end_meanwhile(Time now, SpeedPercent speed);
  void absorb(Time now, Frame target, SpeedPercent speed);
  void on_booked(Time now, Frame from);
  void ask_jump(Time now, const Jump& jump, std::optional<Frame> book_from = std::nullopt);
  void retry_jump(Time now, const Jump& jump);
  // Whoever has heard of its refusal takes it for dropped, so it is reported again when it is used.
  void restate_refused_jump(Time now);
  void back_off(Time now, Duration at_least, bool outage = false);
  void keep_fed(Time now);
  void extend(Time now, Duration patience);
  void recover(Time now);
  void halt(Time now);
  void run_screen(Time now);
  void try_gate(Time now);
  void start_again(Time now, Time when);
  void on_rewound(Time now, Frame frame);
  void go_back_alone(Time now, Frame frame);
  bool go_back_if_unsaved(Time now);
  void leave_stream(Time now);
  void rewind(Time now, Frame frame);
  void save(Time now, Frame position);
  void send_save(Time now);
  void save_alone(Time now);
  void connect_for_saving(Time now);
  bool needs_link_for_saving() const;
  void close(Time now, std::optional<Frame> position);
  Time reclaim_due(Time now) const;
  Time deadline(Time now) const;

  Context& context_;
  LectureId lecture_;
  Frame near_;  // Where the saved position probably is.
  Feed feed_;
  FrameBuffer buffer_;
  Screen screen_;
  ScreenLog log_;
  Saver saver_;
  Backoff backoff_;
  // Apart, so that refusals before a start do not delay a recovery after it.
  Backoff jump_backoff_;
  std::uint64_t id_ = 0;
  SpeedPercent speed_ = kNormalSpeed;
  SpeedPercent granted_speed_ = kNormalSpeed;
  std::optional<Jump> jump_;
  std::optional<std::int64_t> early_skip_;  // Made before the saved position was known.
  std::optional<Frame> interrupted_at_;     // The edge waits for a save that names this.
  Frame held_until_ = 0;           // While interrupted, the frames before this one still come.
  Time ask_at_ = Time::min();      // No request of the player's own accord before this,
  Time connect_at_ = Time::min();  // except to save. A pause, seek or stop does that at once.
  Time save_alone_at_ = Time::min();
  Time admitted_at_;
  Time frames_at_ = kNever;  // The latest of this run.
  Time last_save_by_ = kNever;
  Mode mode_ = Mode::kPlaying;
  Run run_ = Run::kStarting;
  bool reports_seen_ = false;  // As the latest admission asked.
  Supply supply_;
};

}  // namespace convoy::player
