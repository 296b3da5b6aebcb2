#include "tools/player/saver.h"

#include <algorithm>

namespace convoy::player {

using promise::kSaveInterval;

Time Saver::periodic_due() const { return erased_ ? kNever : wanted_at_ + kSaveInterval; }

Time Saver::send_due() const {
  return wanted_ ? std::max(send_at_, limit_.next_allowed()) : kNever;
}

Frame Saver::secured() const {
  Frame least = acknowledged_.value_or(0);
  // With no quorum a viewer goes back to the acknowledged position, and must not wait there.
  if (lacks_quorum_) return least;
  for (const auto& [sequence, position] : on_their_way_) least = std::min(least, position);
  return least;
}

void Saver::press(Time now) {
  if (erased_) played_ = {};
  superseded_ = erased_ = resting_ = moved_in_pause_ = false;
  paused_at_.reset();
  pressed_at_ = now;
  pressed_after_ = context_.device.last_sequence;
}

void Saver::on_stamp(Time now, std::uint64_t stamp) {
  if (stamp == 0) return;
  stamp_ = stamp;
  stamped_at_ = now;
}

void Saver::on_stall(bool silence) {
  refused_in_stall_ = false;
  if (silence) stalled_after_ = context_.device.last_sequence;
}

void Saver::want(Time now, Frame position) {
  if (erased_ || rests_at(position)) return;
  // A sitting of which nothing is stored needs the age of its pause to go first.
  moved_in_pause_ |= !pressed_at_ && resting_ && position != (wanted_ ? wanted_ : acknowledged_);
  resting_ = paused_at_.has_value();
  wanted_ = position;
  wanted_at_ = now;
  send_at_ = now;
  awaited_sequence_ = 0;
}

void Saver::fall_out_of_step() {
  // The recovery itself gets the first two seconds.
  wanted_at_ -= random_between(context_.random, 0s, promise::kRecovery);
}

wire::Save Saver::take(Time now) {
  limit_.count(now);
  send_at_ = now + promise::kRecovery;
  const Frame position = wanted_.value_or(0);
  awaited_sequence_ = ++context_.device.last_sequence;
  on_their_way_.emplace_back(awaited_sequence_, position);
  context_.events.on_save_sent(now, lecture_, awaited_sequence_, position);
  wire::Save save{.sequence = awaited_sequence_,
                  .position = position,
                  .epoch = epoch_,
                  .claim = claims(),
                  .from = from_,
                  .stamp = stamp_};
  if (pressed_at_) save.pressed_ago = now - *pressed_at_;
  if (paused_at_ && !moved_in_pause_) save.paused_ago = now - *paused_at_;
  if (stamp_ != 0) save.stamp_ago = now - stamped_at_;
  save.rank = rank_;
  played_.report(save);
  return save;
}

void Saver::on_link_changed(Time now) { send_at_ = std::min(send_at_, now); }

void Saver::on_saved(Time now, const wire::Saved& saved) {
  context_.events.on_saved(now, saved.sequence, saved.position);
  lacks_quorum_ = false;
  if (saved.sequence < acknowledged_sequence_) return;
  acknowledged_sequence_ = saved.sequence;
  acknowledged_ = saved.position;
  from_.reset();
  std::erase_if(on_their_way_, [&](const auto& sent) { return sent.first <= saved.sequence; });
  epoch_ = std::max(epoch_, saved.epoch);
  rank_ = saved.rank;
  if (saved.sequence > pressed_after_) {
    superseded_ = false;
    pressed_at_.reset();
  }
  if (on_their_way_.empty()) played_.on_stored();
  if (saved.sequence == awaited_sequence_) wanted_.reset();
}

void Saver::on_unsaved(Time now, const wire::Unsaved& unsaved) {
  const bool superseded = unsaved.reason == wire::UnsavedReason::kSuperseded;
  // The student has pressed play since, so the answer is out of date.
  if (superseded && unsaved.sequence <= pressed_after_) {
    if (unsaved.sequence == awaited_sequence_) send_at_ = now;
    return;
  }
  const auto sent = std::ranges::find(on_their_way_, unsaved.sequence, &Sent::first);
  if (unsaved.kept && sent != on_their_way_.end()) {
    on_saved(now, {unsaved.sequence, sent->second, unsaved.epoch});
  }
  context_.events.on_unsaved(now, unsaved.sequence, superseded);
  lacks_quorum_ = !superseded;
  refused_in_stall_ |= lacks_quorum_ && sent_since_silence(unsaved.sequence);
  if (superseded) {
    superseded_ = true;
    erased_ = !unsaved.kept;
    if (erased_) wanted_.reset();
  } else if (unsaved.sequence == awaited_sequence_) {
    send_at_ = backoff_.after_failure(now, timing::kQuorumRetry, context_.random);
  }
}

void Saver::on_ticket(Time now, const wire::Ticket& ticket) {
  on_stamp(now, ticket.stamp);
  // Only a device that still plays may save after an erasure of which it did not know.
  if (claims()) epoch_ = std::max(epoch_, ticket.epoch);
  if (ticket.sequence == awaited_sequence_) send_at_ = now;
}

}  // namespace convoy::player
