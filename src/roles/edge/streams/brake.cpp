#include "roles/edge/streams/brake.h"

#include <utility>

namespace convoy {

void Brake::hold(Frame frame, Time until) {
  if (holds_.empty() || (frame > holds_.back().frame && until > holds_.back().until)) {
    return holds_.push_back({frame, until});
  }
  if (until <= this->until(frame)) return;
  const auto first = std::ranges::lower_bound(holds_, frame, {}, &Hold::frame);
  const auto end = std::ranges::upper_bound(first, holds_.end(), until, {}, &Hold::until);
  if (first == end) {
    holds_.insert(first, {frame, until});
    return;
  }
  // A victim's report replaces each of their holds in turn, which thus moves no other.
  *first = {frame, until};
  if (std::next(first) != end) holds_.erase(std::next(first), end);
}

void Brake::add(const Brake& other) {
  for (const Hold& each : other.holds_) hold(each.frame, each.until);
}

void Brake::step_back(Frame by) {
  for (const Hold& each : std::exchange(holds_, {}))
    hold(each.frame - std::min(each.frame, by), each.until);
}

void Brake::forget_until(Time now) {
  while (!holds_.empty() && holds_.front().until <= now) holds_.pop_front();
}

Time Brake::until(Frame frame) const {
  // Asked for every message, and the answer is nearly always at the front.
  if (holds_.empty() || frame < holds_[0].frame) return Time::min();
  if (holds_.size() == 1 || frame < holds_[1].frame) return holds_[0].until;
  const auto later = std::ranges::upper_bound(holds_, frame, {}, &Hold::frame);
  return std::prev(later)->until;
}

Time Brake::lags_until(const Schedule& schedule, Duration most) const {
  const auto last = std::find_if(holds_.rbegin(), holds_.rend(), [&](const Hold& hold) {
    return hold.until - schedule.due(hold.frame) > most;
  });
  return last == holds_.rend() ? Time::min() : last->until;
}

Frame Brake::first_held(Time time) const {
  // Likewise.
  const auto held =
      std::ranges::find_if(holds_, [&](const Hold& hold) { return hold.until > time; });
  return held == holds_.end() ? kNoFrame : held->frame;
}

}  // namespace convoy
