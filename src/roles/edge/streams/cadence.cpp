#include "roles/edge/streams/cadence.h"

#include <algorithm>

namespace convoy {
namespace {

using promise::kRateWindow;

// Keeps rounding from cutting short a message that the budget allows exactly.
constexpr Duration kRoundingRoom = 1ms;
// Every message waits for the edge's next turn. A stream at full speed could never make up for
// that if it were noted, so it comes out of the lateness that players leave unreported.
constexpr Duration kUsualLateness = promise::kLateFrame / 2;

}  // namespace

Cadence::Cadence(SpeedPercent speed)
    : window_(promise::most_frames_in_window(speed)),
      slowest_rate_(nominal_frames_per_second(speed) * (1 - promise::kRateTolerance)) {}

Cadence::Span Cadence::whole_message(const Schedule& schedule, Frame frame, int batch) const {
  // Heavy video goes in short messages. If they are all alike, each key frame begins one, and so
  // leaves when the link expects it.
  if (batch - 1 <= schedule.nominal_rate * to_seconds(kShortLead) &&
      window_ - window_ % batch >= schedule.rate() * to_seconds(margins_.spacing)) {
    return {frame - frame % batch, frame - frame % batch + batch};
  }
  const Frame messages = (window_ + batch - 1) / batch;
  const Frame offset = frame % window_;
  const Frame index = ((offset + 1) * messages - 1) / window_;
  return {frame - offset + index * window_ / messages,
          frame - offset + (index + 1) * window_ / messages};
}

Cadence::Message Cadence::next(const Schedule& schedule, Frame first, int batch) const {
  const Span whole = whole_message(schedule, first, batch);
  const Time due = schedule.due(first);
  const Time latest = due + margins_.longest_wait;
  const Time freed = brake_.until(first);
  // What the brake has split off follows as soon as it may. So it gains on the rest in each window.
  const bool split_off = freed > last_sent_ && margins_.longest_wait > 0s;
  const Time wanted = split_off ? std::clamp(schedule.anchor, schedule.due(whole.first), due) : due;
  // Past waits are repeated even if no new one is allowed.
  const Duration repeated = due < waited_until_ ? waited_ : 0s;
  const Time earliest = std::clamp(freed, wanted, std::max(latest, due + repeated));
  if (brake_.first_held(earliest) >= whole.end) return {earliest, whole.end};
  const Time limit = std::max({std::min(deadline(first), latest), earliest, due});
  const Frame end = std::clamp(brake_.first_held(limit), first + 1, whole.end);
  return {std::clamp(brake_.until(end - 1), earliest, limit), end};
}

Time Cadence::deadline(Frame first) const {
  if (known_deadline_ && known_deadline_->first == first)
    return known_deadline_->second - margins_.delay;
  Time deadline = kNever;
  for (const auto& [at, end] : sent_) {
    const double frames = static_cast<double>(first) - (end - 1);
    const Duration allowed = std::max(kRateWindow, from_seconds(frames / slowest_rate_));
    deadline = std::min(deadline, at + allowed);
  }
  known_deadline_ = {first, deadline};
  return deadline - margins_.delay;
}

Time Cadence::note_sent(Time now, const Schedule& schedule, Frame first, Message planned) {
  const Time noted = std::max(
      planned.at, std::min(now - kUsualLateness, schedule.due(first) + margins_.longest_wait));
  if (const Duration waited = noted - schedule.due(first); waited > 0s) {
    waited_ = std::max(noted < waited_until_ ? waited_ : 0s, waited);
    waited_until_ = noted + margins_.spacing;
  }
  brake_.forget_until(now);
  brake_.hold(first + window_, noted + margins_.spacing - kRoundingRoom);
  if (sent_.size() == sent_.capacity()) {
    std::erase_if(sent_, [&](const Message& sent) { return sent.at < last_sent_ - kRateWindow; });
    sent_.reserve(sent_.size() * 3 / 2);
  }
  sent_.push_back({noted, planned.end});
  last_sent_ = noted;
  return noted;
}

void Cadence::absorb(const Cadence& other) {
  brake_.add(other.brake_);
  known_deadline_.reset();
  waited_ = std::max(waited_, other.waited_);
  waited_until_ = std::max(waited_until_, other.waited_until_);
  last_sent_ = std::min(last_sent_, other.last_sent_);
  std::erase_if(sent_, [&](const Message& sent) { return sent.at < last_sent_ - kRateWindow; });
  sent_.insert(sent_.end(), other.sent_.begin(), other.sent_.end());
}

}  // namespace convoy
