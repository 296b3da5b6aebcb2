#include "tools/player/viewing.h"

#include <utility>

namespace convoy::player {
namespace {

// How often a screen that plays from memory alone is looked at.
constexpr Duration kUnfedCheck = 250ms;
constexpr std::string_view kUnreachable = "unreachable";

}  // namespace

Viewing::Viewing(Context& context, Time now, LectureId lecture, std::optional<Frame> frame,
                 Frame near)
    : context_(context),
      lecture_(lecture),
      near_(near),
      feed_(context, *this, now, lecture),
      buffer_(context.settings),
      saver_(context, lecture) {
  saver_.press(now);
  const Device& device = context.device;
  if (frame && device.stored && device.lecture == lecture) saver_.continue_from(*device.stored);
  log_.on_action(now);
  ask_jump(now, {frame});
}

bool Viewing::finished(Time now) const {
  return !watching() && (!saver_.unsettled() || now >= last_save_by_);
}

std::optional<Frame> Viewing::unsaved_position() const {
  return saver_.unsettled() >= feed_.lecture_frames() ? 0 : saver_.unsettled();
}

void Viewing::pause(Time now) {
  if (paused()) return;
  restate_refused_jump(now);
  context_.events.on_pause(now);
  connect_at_ = Time::min();
  mode_ = Mode::kPaused;
  saver_.release(now);
  move(now, position(), speed(), true);
}

void Viewing::resume(Time now) {
  if (!paused()) return;
  context_.events.on_resume(now);
  mode_ = Mode::kPlaying;
  saver_.press(now);
  move(now, position(), speed(), false);
}

void Viewing::seek(Time now, std::int64_t target) {
  const Frame last = feed_.lecture_frames() > 0 ? feed_.lecture_frames() : ~Frame{0};
  const Frame first = std::min(context_.host.first_frame(lecture_), last);
  const auto frame = static_cast<Frame>(std::clamp<std::int64_t>(target, first, last));
  early_skip_.reset();
  context_.events.on_seek(now, frame);
  connect_at_ = Time::min();
  move(now, frame, speed(), !paused());
}

void Viewing::skip(Time now, std::int64_t frames) {
  if (const std::optional<Frame> from = position()) return seek(now, *from + frames);
  early_skip_ = early_skip_.value_or(0) + frames;
}

void Viewing::set_speed(Time now, SpeedPercent speed) {
  if (speed == this->speed()) return;
  restate_refused_jump(now);
  context_.events.on_speed(now, speed);
  move(now, position(), speed, !paused());
}

void Viewing::stop(Time now) {
  restate_refused_jump(now);
  context_.events.on_stop(now);
  close(now, position());
}

void Viewing::move(Time now, std::optional<Frame> target, SpeedPercent speed, bool was_playing) {
  supply_.end_redial(/*rejected=*/false);  // The viewer has chosen where to be.
  end_meanwhile(now, speed);
  const bool optional = was_playing && (!jump_ || jump_->optional());
  // With nothing to fall back on, this request is the victim's only way to go on.
  const Need need = supply_.victim() ? Need::kOwed : Need::kNeeded;
  const Jump jump{target, speed, optional ? Need::kOptional : need};
  screen_.hold();
  paused() ? log_.on_rest(now) : log_.on_action(now);
  if (!admitted() || !target) return ask_jump(now, jump);
  if (!paused() && *target >= feed_.lecture_frames()) {
    context_.events.on_ended(now);
    return close(now, target);
  }
  begin_jump(now, jump);
}

std::optional<Frame> Viewing::frame_to_book(const Jump& jump) const {
  const Frame target = *jump.target;
  const auto end = buffer_.end_from(target, frames_in(kLeastVideoWithNoStream, jump.speed));
  if (paused() || buffer_.capacity() == 0 || !end || *end >= feed_.lecture_frames()) {
    return std::nullopt;
  }
  if (is_faster(jump.speed)) return end;
  if (supply_.victim()) return std::nullopt;  // A victim is owed a stream.
  if (!feed_.flowing() || (jump_ && feed_.asked_present_edge())) return end;
  const bool same_video = buffer_.holds(target) && jump.speed == speed_;
  bool has_enough = jump.speed <= speed_;  // A stream of their own makes way for the next.
  if (supply_.patient()) {
    has_enough = same_video && jump.optional() && target <= screen_.position();
  } else if (feed_.reception().shared()) {
    has_enough =
        same_video && after_action(buffer_state(target, speed_)).kind == FeedOrder::Kind::kKeep;
  }
  return has_enough ? std::nullopt : end;
}

void Viewing::begin_jump(Time now, const Jump& jump) {
  const std::optional<Frame> book_from = frame_to_book(jump);
  book_from ? ask_jump(now, jump, book_from) : use_buffer(now, jump);
}

void Viewing::use_buffer(Time now, Jump jump) {
  const Frame target = *jump.target;
  const SpeedPercent speed = jump.speed;
  const bool had_stream = feed_.flowing();
  // The patience was reckoned from where the screen was before.
  if (supply_.patient()) halt(now);
  if (buffer_.recall(target, frames_in(kLeastVideoWithNoStream, speed))) {
    halt(now);
    screen_.forget_arrival();
  }
  BufferState state = buffer_state(target, speed);
  if (speed != speed_ || (jump_ && feed_.asked_present_edge())) state.fed = false;
  const Duration needed = state.fed ? timing::kLeastVideoInAnOutage : kLeastVideoWithNoStream;
  const bool too_little = (!state.fed || supply_.victim()) && state.end < state.lecture_frames &&
                          state.end < target + frames_in(needed, speed);
  const FeedOrder order = after_action(state);
  // A frame that is only expected may never come, and silence takes longer to notice than a start
  // may last.
  if (!paused() &&
      (order.kind == FeedOrder::Kind::kRestart || too_little || !buffer_.holds(target))) {
    return ask_jump(now, jump);
  }
  if (jump_) feed_.withdraw(now);
  if (!state.fed || order.kind != FeedOrder::Kind::kKeep) halt(now);
  absorb(now, target, speed);
  // However full the buffer is, only a request keeps the slot that the stream has left.
  if (had_stream && !feed_.flowing() && !paused() && state.end < state.lecture_frames) {
    extend(now, patience(state));
  }
}

// The old speed needs no leave, so it goes on while the answer about a faster one is late.
void Viewing::play_meanwhile(Time now) {
  jump_->due = kNever;
  const Jump wish = *jump_;
  const Frame target = *wish.target;
  const bool only_speed = wish.optional() && target == screen_.position();
  const std::optional<Frame> book_from = frame_to_book(wish);
  if (!only_speed && !book_from) return;
  context_.events.on_speed_deferred(now, only_speed ? speed_ : granted_speed_);
  if (only_speed) {
    context_.events.on_absorbed(now);
    if (!gated()) run_screen(now);
  } else {
    // The resume or the seek is made at the old speed, which leaves only a change of speed. The
    // booking stands, as its answer may be on its way.
    if (supply_.lost()) context_.events.on_feed_halted(now);
    feed_.abandon_frames(now);
    supply_.reset();
    if (buffer_.recall(target, *book_from - target)) screen_.forget_arrival();
    absorb(now, target, granted_speed_);
    jump_ = {target, wish.speed, Need::kOptional};
  }
  jump_->enter(Stage::kPlayingMeanwhile);
}

void Viewing::end_meanwhile(Time now, SpeedPercent speed) {
  if (!jump_ || holds_screen()) return;
  jump_->enter(Stage::kBooking);
  jump_->target = screen_.position();
  screen_.hold();
  context_.events.on_speed(now, speed);
}

void Viewing::absorb(Time now, Frame target, SpeedPercent speed) {
  jump_.reset();
  run_ = Run::kStarting;
  speed_ = speed;
  granted_speed_ = std::min(granted_speed_, speed);
  screen_.move_to(target);
  if (paused()) return save(now, target);
  context_.events.on_absorbed(now);
  run_screen(now);
}

void Viewing::on_booked(Time now, Frame from) {
  supply_.begin_patience();
  if (jump_->stage == Stage::kPlayingMeanwhile) {
    // The screen has used up video that the booking's patience was reckoned from.
    end_meanwhile(now, jump_->speed);
    return use_buffer(now, *jump_);
  }
  const Frame target = *jump_->target;
  if (buffer_.recall(target, from - target)) screen_.forget_arrival();
  // Frames that came meanwhile may have pushed some of that video out.
  if (!buffer_.holds(target) || from > buffer_.end()) return use_buffer(now, *jump_);
  buffer_.continue_from(from);
  jump_backoff_.reset();
  absorb(now, target, jump_->speed);
}

void Viewing::ask_jump(Time now, const Jump& jump, std::optional<Frame> book_from) {
  jump_ = jump;
  jump_->enter(Stage::kAsking);
  wire::Play play = identity();
  play.frame = jump.target;
  play.speed = jump.speed;
  play.waited = log_.waited(now);
  play.after_failure = jump.need == Need::kOwed && !is_faster(jump.speed);
  if (book_from) {
    jump_->enter(Stage::kBooking, now + timing::kShowBy);
    play.frame = book_from;
    play.patience = patience({.end = *book_from, .screen = *jump.target, .speed = jump.speed});
    play.book = true;
  }
  feed_.ask(now, play, play.frame.value_or(near_), /*urgent=*/true);
}

void Viewing::retry_jump(Time now, const Jump& jump) {
  if (jump.optional()) return ask_jump(now, jump);
  if (!admitted()) {
    context_.events.on_play(now, lecture_, jump.target, jump.speed);
  } else {
    context_.events.on_resume(now);
    restate_refused_jump(now);
  }
  jump.books() ? begin_jump(now, jump) : ask_jump(now, jump);
}

void Viewing::restate_refused_jump(Time now) {
  if (!admitted() || !jump_ || !jump_->refused() || jump_->optional()) return;
  if (jump_->speed != speed_) context_.events.on_speed(now, jump_->speed);
  if (jump_->target && jump_->target != screen_.position())
    context_.events.on_seek(now, *jump_->target);
}

void Viewing::halt(Time now) {
  if (supply_.lost()) context_.events.on_feed_halted(now);
  feed_.halt(now);
  supply_.reset();
}

void Viewing::run_screen(Time now) {
  run_ = Run::kStarting;
  screen_.run(now, speed_);
}

void Viewing::save(Time now, Frame position) {
  // Someone who leaves before the first frame must not disturb the saved position.
  if (has_shown()) saver_.want(now, position);
}

void Viewing::close(Time now, std::optional<Frame> position) {
  halt(now);
  jump_.reset();
  screen_.hold();
  log_.on_rest(now);
  buffer_.clear();
  run_ = Run::kStarting;
  mode_ = Mode::kStopped;
  last_save_by_ = now + timing::kLastSave;
  connect_at_ = Time::min();
  saver_.release(now);
  context_.device.lecture = lecture_;
  context_.device.stored = saver_.acknowledged();
  if (position) save(now, *position);
}

wire::Play Viewing::identity() const {
  return {.lecture = lecture_,
          .speed = speed_,
          .reason = admitted() ? wire::PlayReason::kSeek : wire::PlayReason::kStart,
          .viewing = id_,
          .device = admitted() ? 0 : context_.device.id,
          .acknowledged = saver_.acknowledged()};
}

bool Viewing::would_stall() const {
  return !paused() && buffer_.end() <= screen_.position() + frames_in(promise::kRecovery, speed_);
}

BufferState Viewing::buffer_state(Frame screen, SpeedPercent speed) const {
  return {.capacity = buffer_.capacity(),
          .oldest = buffer_.oldest(),
          .end = buffer_.end(),
          .screen = screen,
          .lecture_frames = feed_.lecture_frames(),
          .speed = speed,
          .paused = paused(),
          .fed = feed_.flowing() || supply_.lost() || supply_.patient(),
          .shared = feed_.reception().shared(),
          .wait_for_company = feed_.reception().wait_for_company()};
}

std::optional<Frame> Viewing::stall_ahead() const {
  const Frame screen = screen_.position();
  const Frame missing = std::max(buffer_.end(), held_until_);
  const bool about_to_stall = supply_.interrupted() && !paused() && screen <= missing &&
                              missing - screen <= frames_in(timing::kStandingReach, speed_);
  return about_to_stall ? std::optional(missing) : std::nullopt;
}

void Viewing::on_admitted(Time now, const wire::Play& play, const wire::Admitted& admitted) {
  reports_seen_ = admitted.seen;
  saver_.on_stamp(now, admitted.clock);
  if (id_ == 0) {
    id_ = context_.device.id = admitted.viewing;
    // A lecture that is new to the student, or finished, begins at its first frame.
    if (!play.frame && admitted.frame > context_.host.first_frame(lecture_))
      saver_.replace(admitted.frame);
    if (!play.frame && admitted.frame > 0) saver_.continue_from(admitted.frame);
    if (const auto stored = saver_.acknowledged()) context_.events.on_continued(now, *stored);
  }
  if (!play.feed) {
    // Losing this link loses no frames, so nothing else would slow the next attempt.
    if (connect_at_ <= now) back_off(now, {});
    return;
  }
  const bool recovery = play.reason == wire::PlayReason::kRecover;
  // As after any action that the buffer absorbs, the lost stream is no longer awaited.
  if (supply_.lost() && play.book) context_.events.on_feed_halted(now);
  context_.events.on_feed_started(now, play.frame, play.speed, admitted.frames, recovery);
  supply_.regain();
  backoff_.on_admitted();
  ask_at_ = Time::min();
  admitted_at_ = now;
  granted_speed_ = play.speed;
  frames_at_ = kNever;
  if (play.book) return on_booked(now, admitted.frame);
  buffer_.continue_from(admitted.frame);
  if (!jump_) return;
  jump_.reset();
  jump_backoff_.reset();
  supply_.reset();
  run_ = Run::kStarting;
  speed_ = play.speed;
  screen_.move_to(admitted.frame);
  if (early_skip_) return skip(now, *early_skip_);
  if (paused() || admitted.frame >= admitted.frames) {
    return move(now, admitted.frame, speed_, false);
  }
  run_screen(now);
}

void Viewing::on_refused(Time now, const Requester::Refusal& refusal) {
  auto [reason, retry, cause] = refusal;
  const std::string_view name = reason ? wire::name_of(*reason, cause) : kUnreachable;
  const bool is_final =
      reason == wire::RefusalReason::kNotFound || reason == wire::RefusalReason::kForbidden;
  if (awaits_answer() && jump_->books()) {
    // The booking took the place of any request that had no answer yet.
    if (!feed_.flowing()) supply_.end_patience();
    const bool full =
        reason == wire::RefusalReason::kNoSlot || reason == wire::RefusalReason::kEdgeFull;
    if (is_final || (!full && !is_faster(jump_->speed))) {
      end_meanwhile(now, jump_->speed);
      return use_buffer(now, *jump_);
    }
  }
  if (is_final) {
    if (!watching()) return saver_.abandon();
    context_.events.on_refused(now, name, retry);
    context_.events.on_stop(now);
    return close(now, screen_.position());
  }
  // A victim may use room that was refused to a request from before the failure showed.
  if (jump_ && jump_->need == Need::kNeeded && supply_.victim()) {
    jump_->need = Need::kOwed;
    retry = timing::kRequestGap;
  } else if (!jump_ && supply_.patient() && ask_at_ == Time::min() && feed_.lacks_sound_edge(now)) {
    retry = timing::kRequestGap;
  }
  if (!awaits_answer()) {
    supply_.end_patience();
    back_off(now, retry, refusal.is_outage());
    if (supply_.lost() && reason && !feed_.may_revive(now)) save_alone(now);
    return;
  }
  // A faster speed is dropped from a resume too, as the viewer's place is booked at the old one.
  if (admitted() && !paused() && !jump_->optional() && is_faster(jump_->speed)) {
    jump_->speed = granted_speed_;
    context_.events.on_speed(now, granted_speed_);
    retry = timing::kRequestGap;
  }
  const Time retry_at =
      jump_backoff_.after_failure(now, retry, context_.random, refusal.is_outage());
  // A viewer who has paused since is waiting for nothing, and the resume will ask again.
  if (paused()) return;
  // The old video is no better off with no edge in reach, so such a seek stands and goes on
  // waiting.
  const bool stands = !reason && !jump_->books();
  if (!stands || !jump_->optional()) context_.events.on_refused(now, name, retry);
  if (!stands && jump_->optional()) {
    jump_.reset();
    if (!gated() && !screen_.running()) run_screen(now);
  } else {
    jump_->enter(jump_->books() ? Stage::kBookingRefused : Stage::kRefused, retry_at);
  }
}

bool Viewing::stalled_unsaved() const {
  return has_shown() && screen_.running() && screen_.position() >= buffer_.end() &&
         !goes_on_unsaved() && saver_.secured() < screen_.position();
}

void Viewing::on_frames(Time now, const wire::Frames& frames) {
  if (now - admitted_at_ >= timing::kProvenService) backoff_.reset();
  // Whatever the edge has said meanwhile, a node may have failed and come back.
  const bool after_silence =
      std::exchange(frames_at_, now) < now - timing::kEdgeBeat - timing::kSilence;
  const bool held = supply_.interrupted() && frames.first + frames.payloads.size() <= held_until_;
  const bool after_failure = supply_.interrupted() && !held;
  if (after_silence && !supply_.interrupted()) {
    saver_.on_stall(/*silence=*/true);
    supply_.note_silence(feed_.edge());  // So that the edge can clear itself.
  }
  supply_.on_frames(held);
  if ((after_failure || after_silence) && stalled_unsaved()) {
    if (go_back_if_unsaved(now)) return;
    run_ = Run::kGated;
    screen_.hold();
    // The place that an interruption has named lies beyond the held frames, and must stand.
    if (saver_.unsettled() <= screen_.position() || !held) save(now, screen_.position());
  }
  // A player with no time-shift keeps no video, and so no cushion.
  const Duration cushion = buffer_.capacity() > 0 ? context_.path.cushion() : 0s;
  const auto lead = screen_.note_arrival(now, frames.first, frames.period, cushion);
  feed_.note_shortfall(now, lead ? cushion - *lead - context_.path.delay() : 0s);
  // A booking's answer comes too late to ask for a frame that has been pushed out meanwhile.
  const bool booking = jump_ && jump_->books() && jump_->due != kNever;
  const Frame needed = booking ? std::min(screen_.position(), *jump_->target) : screen_.position();
  for (const std::string_view payload : frames.payloads) {
    if (!buffer_.append(payload, needed)) return halt(now);
  }
}

bool Viewing::on_revived(Time now) {
  if (supply_.lost()) {
    supply_.regain();
    if (!jump_) feed_.withdraw(now);
    // The edge may have been frozen, so a stalled screen still waits for an acknowledgement.
    frames_at_ = Time::min();
    return true;
  }
  const bool started_again = feed_.reception().owed_first_frame() && awaits_answer() &&
                             jump_->target == buffer_.end() && jump_->speed == speed_;
  if (!started_again || paused() || screen_.position() != buffer_.end()) return false;
  feed_.withdraw(now);
  jump_.reset();
  context_.events.on_feed_started(now, buffer_.end(), speed_, feed_.lecture_frames(), false);
  run_screen(now);
  return true;
}

void Viewing::on_redialled(Time now, bool rejected) {
  if (!supply_.redialling()) return;
  supply_.end_redial(rejected);
  if (rejected && !jump_) go_back_if_unsaved(now);
  try_gate(now);
}

void Viewing::on_lost(Time now, const Feed::Loss& loss) {
  const auto& [cause, edge, sign, let_go, retry] = loss;
  context_.events.on_feed_lost(now, cause);
  held_until_ = 0;
  if (feed_.reception().owed_first_frame()) {
    context_.events.on_feed_halted(now);
    return start_again(now, backoff_.after_failure(now, retry, context_.random));
  }
  // A viewer who was waiting for a stream to pass has no companions, and can simply ask again while
  // they have time to wait.
  const bool can_wait =
      paused() ||
      screen_.position() + frames_in(kLeastVideoWithNoStream + timing::kStandingReach, speed_) <
          buffer_.end();
  if (!supply_.interrupted()) saver_.on_stall(/*silence=*/true);
  if (let_go && !supply_.interrupted()) supply_.explain(edge, now);
  if (supply_.patient() && can_wait) {
    supply_.reset();
    context_.events.on_feed_halted(now);
    if (screen_.running()) save(now, screen_.position());
  } else {
    supply_.lose(edge, sign);
  }
  back_off(now, retry);
}

// A full cluster may name minutes. No later failure shortens that, and saves do not wait for it.
void Viewing::back_off(Time now, Duration at_least, bool outage) {
  const Time retry_at = backoff_.after_failure(now, at_least, context_.random, outage);
  ask_at_ = std::max(ask_at_, retry_at);
  connect_at_ = std::min(retry_at, now + promise::kSaveInterval);
}

void Viewing::on_notice(Time now, const wire::EdgeMessage& message) {
  if (const auto* saved = std::get_if<wire::Saved>(&message)) {
    saver_.on_saved(now, *saved);
  } else if (const auto* unsaved = std::get_if<wire::Unsaved>(&message)) {
    saver_.on_unsaved(now, *unsaved);
    if (supply_.hear_of_silent(unsaved->silent, gated() || stall_ahead(), now))
      feed_.redial(now, supply_.silent());
    // A recovery that is still to be admitted would wait as long again for the same answer.
    const bool waits = gated() || (supply_.lost() && !jump_ && stalled_unsaved());
    if (waits) go_back_if_unsaved(now);
  } else if (const auto* ticket = std::get_if<wire::Ticket>(&message)) {
    saver_.on_ticket(now, *ticket);
  } else if (std::holds_alternative<wire::AskAgain>(message)) {
    ask_at_ = std::min(ask_at_, now);
    on_place_taken(now);
  } else if (const auto* rewound = std::get_if<wire::Rewound>(&message)) {
    on_rewound(now, rewound->frame);
  } else {
    context_.events.on_feed_lost(now, "interrupted");
    const Frame missing = std::get<wire::Interrupted>(message).frame;
    // A first frame that the edge holds still comes on time.
    if (feed_.reception().owed_first_frame() && missing <= feed_.reception().next()) {
      feed_.halt(now);
      return start_again(now, backoff_.after_failure(now, {}, context_.random));
    }
    // It has nothing to save, and its companions must not wait for it.
    if (saver_.rests_at(screen_.position())) return leave_stream(now);
    if (!supply_.interrupted()) saver_.on_stall(/*silence=*/false);
    supply_.interrupt();
    interrupted_at_ = held_until_ = missing;
    save(now, standing_place());
    saver_.fall_out_of_step();
  }
}

// A recovery is too slow for an action that has had no frame yet, and has no place to save.
void Viewing::start_again(Time now, Time when) {
  if (paused() || jump_) return;
  screen_.hold();
  jump_ = {screen_.position(), speed_, Need::kOwed, Stage::kRefused, when};
  if (when <= now) return ask_jump(now, *jump_);
  context_.events.on_refused(now, kUnreachable, when - now);
}

std::optional<Frame> Viewing::way_back() const {
  const bool stays = mode_ != Mode::kPlaying || saver_.superseded() || supply_.explained();
  return stays ? std::nullopt : saver_.acknowledged();
}

void Viewing::on_rewound(Time now, Frame frame) {
  if (mode_ != Mode::kPlaying) return leave_stream(now);
  const std::optional<Frame> back = way_back();
  if (!back) {
    // The edge takes any recovery for a victim's. The next one brings no save, and goes on.
    feed_.abandon_frames(now);
    return supply_.go_back();
  }
  // The edge may not know of an acknowledgement that came from another.
  frame <= *back ? rewind(now, frame) : go_back_alone(now, *back);
}

bool Viewing::go_back_if_unsaved(Time now) {
  const std::optional<Frame> back = way_back();
  if (!saver_.cannot_save() || !back || *back >= screen_.position()) return false;
  go_back_alone(now, *back);
  return true;
}

void Viewing::leave_stream(Time now) {
  jump_ ? feed_.abandon_frames(now) : halt(now);
  supply_.reset();
}

void Viewing::go_back_alone(Time now, Frame frame) {
  // A seek that is on its way must still get its answer.
  jump_ ? feed_.abandon_frames(now) : halt(now);
  supply_.go_back();
  rewind(now, frame);
}

void Viewing::rewind(Time now, Frame frame) {
  context_.events.on_rewound(now, frame);
  held_until_ = 0;
  // A refused resume will be tried again from where the screen is.
  if (jump_ && jump_->refused() && jump_->target == screen_.position()) {
    jump_->target = std::min(screen_.position(), frame);
  }
  screen_.move_to(std::min(screen_.position(), frame));
  save(now, screen_.position());
  buffer_.continue_from(frame);
}

void Viewing::advance(Time now) {
  if (!feed_.flowing()) screen_.relax();
  const Time due = screen_.next_due();
  const Frame first = screen_.position();
  if (!screen_.advance(now, buffer_, context_.events)) return;
  supply_.on_shown(now);
  log_.on_shown(due, screen_.last_shown(), first, screen_.position());
  saver_.on_shown(first, screen_.position());
  if (screen_.position() >= feed_.lecture_frames()) {
    context_.events.on_ended(screen_.last_shown());
    close(now, screen_.position());
  } else if (run_ == Run::kStarting) {
    run_ = Run::kUnderWay;
    // An interruption may be over, though held frames are still coming.
    save(now, supply_.lost() ? standing_place() : screen_.position());
  }
}

void Viewing::try_gate(Time now) {
  if (gated() && (goes_on_unsaved() || saver_.secured() >= screen_.position())) {
    run_ = Run::kUnderWay;
    if (!holds_screen()) screen_.run(now, speed_);
  }
}

Time Viewing::settle(Time now) {
  try_gate(now);
  advance(now);
  feed_.advance(now);
  // With no quorum, the edge goes by the latest save in choosing who goes back together.
  const bool outdated =
      !supply_.lost() && saver_.unsettled() &&
      *saver_.unsettled() + frames_in(timing::kStandingReach, speed_) < stall_ahead();
  if (screen_.running() && has_shown() && (outdated || saver_.periodic_due() <= now))
    save(now, standing_place());
  if (jump_ && jump_->stage == Stage::kBooking && jump_->due <= now) {
    is_faster(jump_->speed) ? play_meanwhile(now) : use_buffer(now, *jump_);
  }
  if (jump_) {
    if (!paused() && jump_->refused() && jump_->due <= now) retry_jump(now, *jump_);
  } else if (watching()) {
    keep_fed(now);
  }
  if (saver_.send_due() <= now) send_save(now);
  if (reclaim_due(now) <= now) feed_.reclaim_place(now, screen_.position());
  if (feed_.deadline() <= now) feed_.advance(now);
  const bool asks_again = jump_ ? !paused() : supply_.lost() || ask_at_ > now;
  if (!asks_again && !feed_.asking()) feed_.stop_asking_again();
  return deadline(now);
}

void Viewing::keep_fed(Time now) {
  if (supply_.lost()) {
    if (!feed_.asking() && ask_at_ <= now) recover(now);
    return;
  }
  const BufferState state = buffer_state(screen_.position(), speed_);
  FeedOrder order = after_progress(state);
  // A player with no time-shift is left without a stream by a seek that was overtaken.
  if (state.capacity == 0 && !state.fed && !paused() && state.end < state.lecture_frames) {
    order = {FeedOrder::Kind::kExtend, kLeastPatience};
  }
  // A request that is waiting brings no frames, and keeps a slot.
  if (order.kind == FeedOrder::Kind::kHalt && !supply_.patient()) halt(now);
  if (order.kind == FeedOrder::Kind::kExtend) extend(now, order.patience);
}

void Viewing::extend(Time now, Duration patience) {
  // The resume will ask for a speed that was chosen in the pause.
  if (ask_at_ > now || (paused() && is_faster(speed_))) return;
  const bool urgent = patience == kLeastPatience;
  // Even a full edge takes a save, which would otherwise wait while one after another refuses.
  if (!urgent && !feed_.connected() && saver_.unsettled() && connect_at_ <= now) return;
  halt(now);
  wire::Play play = identity();
  play.frame = buffer_.end();
  play.patience = patience;
  play.waited = log_.waited(now);
  // A crowded edge would otherwise leave it to the present one, which has just failed it.
  play.after_failure = ask_at_ != Time::min();
  supply_.begin_patience();
  feed_.ask(now, play, buffer_.end(), urgent);
}

void Viewing::recover(Time now) {
  wire::Play play = identity();
  play.reason = wire::PlayReason::kRecover;
  play.frame = buffer_.end();
  play.stream = feed_.reception().stream();
  play.waited = log_.waited(now);
  save(now, standing_place());
  saver_.fall_out_of_step();
  play.silent = supply_.silent();
  // The answer says whether a silent edge has failed.
  const bool saves = play.silent.empty() ? !goes_on_unsaved() : !saver_.superseded();
  // A place that is acknowledged already must not wait for a store that may have no quorum.
  if (saves && saver_.unsettled() && saver_.unsettled() != saver_.acknowledged().value_or(0)) {
    play.save = saver_.take(now);
  }
  feed_.ask(now, play, buffer_.end(), /*urgent=*/false);
}

void Viewing::send_save(Time now) {
  if (feed_.connected()) {
    wire::Save save = saver_.take(now);
    save.interrupted = std::exchange(interrupted_at_, std::nullopt);
    // The next page reads the last save.
    save.awaited = gated() || !watching();
    if (reports_seen_) save.seen = log_.take();
    return feed_.send(now, save);
  }
  if (needs_link_for_saving() && connect_at_ <= now) connect_for_saving(now);
}

// A refused recovery's save was not made, and an edge with no room still takes saves.
void Viewing::save_alone(Time now) {
  if (now < save_alone_at_ || !saver_.unsettled() || saver_.unsettled() == saver_.acknowledged())
    return;
  save_alone_at_ = now + promise::kSaveInterval;
  saver_.on_link_changed(now);
  if (!feed_.connected()) connect_for_saving(now);
}

void Viewing::connect_for_saving(Time now) {
  wire::Play play = identity();
  play.feed = false;
  play.frame = screen_.position();
  feed_.ask(now, play, screen_.position(), /*urgent=*/true);
}

// A recovery would carry the save, unless it is far off. A jump may go on being refused.
bool Viewing::needs_link_for_saving() const {
  return !feed_.connected() && !feed_.asking() &&
         (jump_ || !supply_.lost() || connect_at_ < ask_at_);
}

// Only if it is about to make no request that the cluster owes it.
Time Viewing::reclaim_due(Time now) const {
  const bool waits = paused() || (jump_ && jump_->need == Need::kNeeded && jump_->refused());
  return waits && !supply_.lost() ? feed_.reclaim_due(now, !paused()) : kNever;
}

Time Viewing::deadline(Time now) const {
  Time next = std::min(feed_.deadline(), reclaim_due(now));
  const auto consider = [&next](bool applies, Time when) {
    if (applies) next = std::min(next, when);
  };
  consider(feed_.connected(), saver_.send_due());
  consider(needs_link_for_saving(), std::max(saver_.send_due(), connect_at_));
  if (!watching()) return std::min(next, last_save_by_);
  if (jump_) {
    consider(!paused(), jump_->due);
  } else {
    consider(ask_at_ > now || (supply_.lost() && !feed_.asking()), ask_at_);
  }
  if (!screen_.running()) return next;
  consider(has_shown(), saver_.periodic_due());
  consider(run_ == Run::kStarting && buffer_.holds(screen_.position()), screen_.next_due());
  consider(!feed_.flowing(), now + kUnfedCheck);
  return next;
}

}  // namespace convoy::player
