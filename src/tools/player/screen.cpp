#include "tools/player/screen.h"

#include <algorithm>

#include "tools/player/timing.h"

namespace convoy::player {
namespace {

// More than a message's frames and the jitter can explain: such video is a real lead.
constexpr Frame kRealLeadFrames = 14;

// In thousandths of nominal, for a rate 4.8% slow.
constexpr int kLongestPeriod = 1050;

}  // namespace

Time Screen::next_due() const {
  if (position_ < arrived_first_) return earliest_;
  return std::max(earliest_, arrived_ + (position_ - arrived_first_) * socket_period_);
}

void Screen::run(Time now, SpeedPercent speed) {
  running_ = true;
  earliest_ = now;
  moving_ = false;
  stalled_ = {};
  shortest_period_ = promise::kRateWindow / promise::most_frames_in_window(speed) + 1us;
  nominal_period_ = from_seconds(1 / nominal_frames_per_second(speed));
  relax();
}

std::optional<Duration> Screen::note_arrival(Time now, Frame first, Duration period,
                                             Duration cushion) {
  const bool moving = running_ && moving_ && first >= position_;
  if (now >= stalled_until_) stalled_ = {};
  // Less is a timer's doing, or a slow stream's.
  if (moving && now > earliest_ + promise::kLateFrame) {
    stalled_ += now - earliest_;
    stalled_until_ = now + promise::kRateWindow;
  }
  earliest_ = std::max(earliest_, now);
  arrived_first_ = first;
  arrived_ = now;
  socket_period_ = period;
  if (!moving) return std::nullopt;
  const Duration lead = earliest_ - now + (first - position_) * paced_period_;
  const double stream_rate = to_seconds(nominal_period_) / to_seconds(std::max(period, 1us));
  const double wanted =
      stream_rate * (1 + to_seconds(lead - cushion) / to_seconds(timing::kStiffness));
  // With little lead the next delay would stall the screen, and needs most of the allowance.
  const Duration spare =
      std::min(timing::kScreenAllowance - stalled_, timing::kScreenAllowance / 4 + lead);
  const double slowest = std::min(1 - to_seconds(spare) / to_seconds(promise::kRateWindow),
                                  std::max(stream_rate, 1 - promise::kRateTolerance));
  paced_period_ =
      from_seconds(to_seconds(nominal_period_) / std::min(std::max(wanted, slowest), 1.0));
  following_period_ = std::clamp(period, shortest_period_, nominal_period_);
  return lead;
}

bool Screen::advance(Time now, const FrameBuffer& buffer, ViewerEvents& events) {
  const Frame before = position_;
  while (running_ && buffer.holds(position_) && next_due() <= now) {
    last_shown_ = next_due();
    events.on_shown(last_shown_, position_, buffer.at(position_));
    ++position_;
    moving_ = true;
    earliest_ = last_shown_ + period(buffer);
  }
  return position_ != before;
}

Duration Screen::period(const FrameBuffer& buffer) const {
  const Frame ahead = buffer.end() - position_;
  if (buffer.capacity() > 0)
    return ahead < watermarks(buffer.capacity()).full ? paced_period_ : following_period_;
  if (ahead >= kRealLeadFrames) return shortest_period_;
  return std::clamp(socket_period_, shortest_period_, nominal_period_ * kLongestPeriod / 1000);
}

}  // namespace convoy::player
