#include "roles/edge/saving/position_writer.h"

#include <utility>

#include "base/core/invariant.h"
#include "roles/edge/viewers/intent.h"

namespace convoy {
namespace {

// For one save. A takeover needs two, and each further one takes a write that crosses it.
constexpr int kMostWrites = 4;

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
  writes_ = 0;
  submit(now, saves_.routine_write(now, in_hand_, in_haste_));
}

void PositionWriter::submit(Time now, std::optional<PositionRecord> written) {
  written_as_ = urgency();
  PositionStore::Request request{.key = saves_.key(), .urgency = written_as_};
  if (written) {
    request.written = *std::move(written);
    ++writes_;
  }
  store_.submit(now, std::move(request),
                std::bind_front(&PositionWriter::on_result, shared_from_this(), ++operations_));
}

void PositionWriter::write(Time now, PositionRecord next, const PositionRecord& read) {
  submit(now, announcement(next, read).value_or(std::move(next)));
}

// The answer to a write is a quorum's read too, and shows any write that has crossed it.
void PositionWriter::on_result(std::uint64_t operation, Time now,
                               const PositionStore::Result& result) {
  if (operation != operations_) return;
  if (!result.quorum) return fail(now, result.failure);
  if (store_.clock(now, saves_.key()) == 0) return fail(now, PositionStore::Failure::kUnsent);
  static const PositionRecord nothing;
  const PositionRecord& record = result.record ? *result.record : nothing;
  std::optional<PositionRecord> next = saves_.decide(now, in_hand_, result);
  if (!next || !in_hand_.update) return finish(now, saves_.answer(now, in_hand_, record));
  if (writes_ == 0 || !holds(record, *in_hand_.update)) {
    if (writes_ == kMostWrites) return fail(now, PositionStore::Failure::kUnsent);
    return write(now, *std::move(next), record);
  }
  // A victim waits only for what changes the offers, and after a slow write a second could outlast
  // the player's patience with this edge. The next save brings the rest.
  const bool has_time =
      !in_haste_ && now < in_hand_.received + promise::kLongestSave - promise::kCoveredDelay;
  if (writes_ < kMostWrites &&
      (changes_offers(*next, record) || (has_time && improves(*next, record, *in_hand_.update))))
    return write(now, *std::move(next), record);
  finish(now, saves_.answer(now, in_hand_, record));
}

void PositionWriter::fail(Time now, PositionStore::Failure failure) {
  failure_ = failure;
  // A stalled screen has no time to sit out the outage twice. An edge that was itself cut off gives
  // tickets for up to a save's time, so the save may have to be repeated.
  if (failure == PositionStore::Failure::kNoQuorum && waiting_ && holds_screen(*waiting_))
    haste_until_ = now + promise::kLongestSave;
  finish(now, wire::Unsaved{in_hand_.save.sequence});
}

void PositionWriter::finish(Time now, const wire::EdgeMessage& answer) {
  in_haste_ = false;
  // A ticket lapses when the first place moves.
  hurried_ = (hurried_ && waiting_) || std::holds_alternative<wire::Ticket>(answer);
  answer_(now, answer);
  begin_next(now);
}

}  // namespace convoy
