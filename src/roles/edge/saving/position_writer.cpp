#include "roles/edge/saving/position_writer.h"

#include <utility>

#include "base/core/invariant.h"
#include "roles/edge/viewers/intent.h"

namespace convoy {
namespace {

bool holds_screen(const DatedSave& dated) { return dated.save.awaited && !dated.save.paused_ago; }

}  // namespace

PositionWriter::PositionWriter(Time now, PositionStore& store, PositionKey key,
                               std::uint64_t viewing, Answer answer)
    : store_(store), saves_(now, store, std::move(key), viewing), answer_(std::move(answer)) {
  invariant(viewing != 0, "a viewing has an id");
}

void PositionWriter::on_admitted(const wire::Play& play, std::optional<Frame> saved,
                                 const LectureInfo& lecture) {
  in_haste_ = intent_of(play) == Intent::kRecovery && play.save;
  saves_.set_lecture(lecture);
  if (origin_of(play) == Origin::kStart) saves_.begin_at(saved ? saved : play.frame);
}

void PositionWriter::save(Time now, const wire::Save& save, bool with_play) {
  if (!waiting_ || save.sequence >= waiting_->save.sequence)
    waiting_ = saves_.receive(now, save, with_play);
  if (!busy_) answer_by_ = now + promise::kLongestSave - promise::kCoveredDelay;
  // The student's next start, on any device, should find a new viewing's place.
  if (save.awaited || save.interrupted || in_haste_ || saves_.is_new()) hurry();
  if (!busy_ || (in_haste_ && written_as_ != PositionStore::Urgency::kVictim)) begin_next(now);
}

void PositionWriter::hurry() {
  if (busy_ && !hurried_) store_.hurry();
  answer_by_ = Time::min();
  hurried_ = hurried_ || busy_ || waiting_;
}

void PositionWriter::repeat_in_haste() {
  in_haste_ = true;
  if (!waiting_) waiting_ = in_hand_;
}

PositionStore::Urgency PositionWriter::urgency() const {
  using enum PositionStore::Urgency;
  if (in_haste_) return kVictim;
  if (!hurried_) return kRoutine;
  return in_hand_.early && !in_hand_.save.awaited && !in_hand_.save.interrupted ? kSoon : kPrompt;
}

void PositionWriter::begin_next(Time now) {
  busy_ = waiting_.has_value();
  if (!waiting_) return;
  in_hand_ = *std::exchange(waiting_, std::nullopt);
  if (now < haste_until_ && holds_screen(in_hand_)) in_haste_ = true;
  write(now);
}

void PositionWriter::write(Time now) {
  written_as_ = urgency();
  const auto finished = std::bind_front(&PositionWriter::finish, shared_from_this(), ++writes_);
  const auto submit = [this, finished, number = writes_](Time then) {
    if (number != writes_) return;
    store_.submit(then, {saves_.key(), saves_.update_for(then, in_hand_), urgency()}, finished);
  };
  with_clock(now, store_, saves_.key(), written_as_, submit, finished);
}

void PositionWriter::finish(std::uint64_t write_number, Time now,
                            const PositionStore::Result& result) {
  if (write_number != writes_) return;
  // A victim does not wait for that, and after a slow write a second could outlast the player's
  // patience with this edge. The next save brings it.
  const WallTime slow_from = in_hand_.came + (promise::kLongestSave - promise::kCoveredDelay) / 1us;
  const bool has_time = !in_haste_ && store_.clock(now, saves_.key()) < slow_from;
  if (has_time && saves_.renews_rank(now, result)) return write(now);
  static const PositionRecord nothing;
  const wire::EdgeMessage answer =
      result.quorum ? saves_.answer(now, in_hand_, result.record ? *result.record : nothing)
                    : wire::Unsaved{in_hand_.save.sequence};
  failure_ = result.failure;
  // A stalled screen has no time to sit out the outage twice. An edge that was itself cut off gives
  // tickets for up to a save's time, so the save may have to be repeated.
  const bool outage = !result.quorum && failure_ == PositionStore::Failure::kNoQuorum;
  if (outage && waiting_ && holds_screen(*waiting_)) haste_until_ = now + promise::kLongestSave;
  in_haste_ = false;
  // A ticket lapses when the first place moves.
  hurried_ = (hurried_ && waiting_) || std::holds_alternative<wire::Ticket>(answer);
  answer_(now, answer);
  begin_next(now);
}

}  // namespace convoy
