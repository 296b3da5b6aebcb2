#include "roles/edge/viewers/path_reports.h"

#include <utility>

#include "roles/edge/viewers/intent.h"

namespace convoy {
namespace {

constexpr std::size_t kMostHolds = 2 * promise::most_frames_in_window(kSpeeds.back());
constexpr Duration kDelayedAcknowledgement = 40ms;
// Each change makes the planner look at the stream again.
constexpr Duration kShortcutStep = 2 * promise::kQuickestPathDoubt;
// A player reports every 3 s, and its report takes a while to come.
constexpr Duration kReportSpans = 4s;
constexpr Duration kMostToGain = 3s;
// Of a fast stream, whatever its batches.
constexpr double kUsualGain = 0.04;

}  // namespace

void PathReports::begin_run(const wire::Play& play) {
  reports_ = play.reports;
  request_ = play.request;
  measured_ = Time::min();
  led_in_to_ = play.lead_in ? std::nullopt : play.frame;
  // Their holds came before the play. A recovery's follow it, numbered from its own first frame.
  if (play.switching || is_handover(intent_of(play))) return;
  brake_.clear();
  lost_window_ends_ = lagging_until_ = Time::min();
}

void PathReports::note_loss(Time at) {
  if (std::exchange(delayed_at_, at) > at - wire::kRoughSpell)
    rough_until_ = at + wire::kRoughSpell;
}

void PathReports::on_report(Time now, const wire::Late& late, const OwnDelays& own) {
  const auto own_before = [&own](Time sent) {
    return own.worst_between(sent - kReportSpans, sent);
  };
  unsettled_until_ = now + promise::kRateWindow;
  if (!late.losses_ago.empty()) delayed_at_ = Time::min();
  for (const Duration ago : late.losses_ago) {
    if (own_before(now - ago) == 0s) note_loss(now - ago);
  }
  if (late.worst >= own_before(now) + wire::kDelayOfALoss) note_loss(now);
  if (late.worst > promise::kCoveredDelay) held_up_until_ = now + promise::kRateWindow;
  brake_.forget_until(now);
  for (std::size_t i = 0; i < late.hold.size() && brake_.size() < kMostHolds; ++i) {
    brake_.hold(late.hold[i], now + std::min(late.hold_for[i], promise::kRateWindow));
  }
}

void PathReports::brake_late_frames(Time now, const wire::Late& late, Frame next,
                                    SpeedPercent speed, const Schedule& schedule) {
  if (late.request != request_) return;
  const Frame window = promise::most_frames_in_window(speed);
  for (std::size_t i = 0; i < late.frames.size(); ++i) {
    if (late.frames[i] >= next || next - late.frames[i] > window) continue;
    const Frame frame = late.frames[i] + window;
    const Time until = std::min(wire::time_of_stamp(late.stamps[i]), now) + promise::kRateWindow +
                       promise::kQuickestPathDoubt;
    // A brake that gave way would leave that window too full all the same, and the next too empty.
    // So would one for the rest of that burst.
    if (until - schedule.due(frame) > promise::kLongestBurst) lost_window_ends_ = until;
    if (until >= lost_window_ends_ && until < lost_window_ends_ + promise::kLongestBurst) continue;
    brake_.hold(frame, until);
  }
}

bool PathReports::wants_round_trip(Time now) const {
  return !reports_ || now < unsettled_until_ || now >= measured_ + promise::kRateWindow / 2;
}

// A queue that has stood for long looks like distance, so any part of a round trip may vanish.
void PathReports::note_round_trip(Time now, const PathState& path) {
  measured_ = now;
  const Duration trip = std::max(path.least_round_trip, path.round_trip - kDelayedAcknowledgement);
  const Duration shortcut = (trip + kShortcutStep / 2) / kShortcutStep * kShortcutStep;
  if (shortcut < shortcut_ && now < shortcut_until_) return;
  shortcut_ = shortcut;
  shortcut_until_ = now + promise::kRateWindow;
}

void PathReports::on_hurry(Time now, const wire::Hurry& hurry) {
  hurried_until_ = now + from_seconds(to_seconds(std::min(hurry.gain, kMostToGain)) / kUsualGain);
}

}  // namespace convoy
