#include "tools/player/saver.h"

#include <utility>

namespace convoy::player {

using promise::kSaveInterval;

Time Saver::periodic_due() const { return superseded_ ? kNever : wanted_at_ + kSaveInterval; }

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

void Saver::press() {
  superseded_ = false;
  claiming_ = true;
  replaces_ = heard_of_;
  pressed_after_ = context_.device.last_sequence;
  repeats_ = false;
}

void Saver::want(Time now, Frame position) {
  if (superseded_) return;
  wanted_ = position;
  wanted_at_ = now;
  send_at_ = now;
  awaited_sequence_ = 0;
  repeats_ = false;
}

void Saver::fall_out_of_step() {
  // The recovery itself gets the first two seconds.
  wanted_at_ -= random_between(context_.random, 0s, promise::kRecovery);
}

wire::Save Saver::take(Time now) {
  limit_.count(now);
  send_at_ = now + promise::kRecovery;
  const Frame position = wanted_.value_or(0);
  if (!std::exchange(repeats_, false)) {
    awaited_sequence_ = ++context_.device.last_sequence;
    on_their_way_.emplace_back(awaited_sequence_, position);
    context_.events.on_save_sent(now, awaited_sequence_, position);
  }
  return {.sequence = awaited_sequence_,
          .position = position,
          .epoch = epoch_,
          .claim = claiming_,
          .replaces = claiming_ ? 0 : replaces_};
}

void Saver::on_link_changed(Time now) { send_at_ = std::min(send_at_, now); }

void Saver::on_stored(std::uint64_t version) {
  if (version == 0) return;
  heard_of_ = version;
  if (claiming_) replaces_ = version;
}

void Saver::on_saved(Time now, const wire::Saved& saved) {
  context_.events.on_saved(now, saved.sequence, saved.position);
  lacks_quorum_ = false;
  if (saved.sequence < acknowledged_sequence_) return;
  acknowledged_sequence_ = saved.sequence;
  acknowledged_ = saved.position;
  std::erase_if(on_their_way_, [&](const auto& sent) { return sent.first <= saved.sequence; });
  epoch_ = std::max(epoch_, saved.epoch);
  if (saved.sequence > pressed_after_) {
    claiming_ = false;
    heard_of_ = replaces_ = 0;
  }
  if (saved.sequence == awaited_sequence_) wanted_.reset();
}

void Saver::on_unsaved(Time now, const wire::Unsaved& unsaved) {
  const bool superseded = unsaved.reason == wire::UnsavedReason::kSuperseded;
  // The student has pressed play since, so the answer is out of date.
  if (superseded && unsaved.sequence <= pressed_after_) {
    if (unsaved.sequence == awaited_sequence_) send_at_ = now;
    return;
  }
  context_.events.on_unsaved(now, unsaved.sequence, superseded);
  lacks_quorum_ = !superseded;
  if (superseded) {
    superseded_ = true;
    claiming_ = false;
    on_stored(unsaved.version);
    wanted_.reset();
  } else if (unsaved.sequence == awaited_sequence_) {
    send_at_ = backoff_.after_failure(now, timing::kQuorumRetry, context_.random);
  }
}

// A device that has stopped playing leaves the ticket unused, and saves again without claiming.
void Saver::on_ticket(Time now, const wire::Ticket& ticket) {
  on_stored(ticket.version);
  if (claiming_) epoch_ = std::max(epoch_, ticket.epoch);
  if (ticket.sequence != awaited_sequence_) return;
  send_at_ = now;
  repeats_ = ticket.sequence > pressed_after_;
}

}  // namespace convoy::player
