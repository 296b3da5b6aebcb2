#include "roles/room/link_lag.h"

#include <utility>

#include "base/core/promises.h"

namespace convoy {
namespace {

// Paths of their own lose far less.
constexpr double kLossAtBottleneck = 0.06;

}  // namespace

// The last byte of a message may wait for a delayed acknowledgement, or for the peer's own link to
// carry the rest.
void LinkLag::look(Time now, const PathState& path, Duration tolerance) {
  const PathState last = std::exchange(last_, path);
  if (handed_over(path) > handed_over(last)) marks_.push_back({handed_over(last), now});
  // A full window at the other end is a slow reader, and says nothing about the way there.
  const bool held = path.held_by_peer > last.held_by_peer;
  if (held) {
    marks_.clear();
    rises_ = 0;
  }
  if (held || path.undelivered_bytes == 0 || path.acknowledged_bytes > last.acknowledged_bytes)
    heard_ = now;

  const auto arrived = [&] {
    return !marks_.empty() && path.acknowledged_bytes > marks_.front().offset;
  };
  // What arrived during a stall of this process may have done so at its start.
  const Time arrival = std::min(now, std::exchange(looked_, now) + tolerance * 2 / 3);
  if (arrived()) {
    // The newest tells how long the way is now. Older ones may have waited out an outage.
    Time sent;
    for (; arrived(); marks_.pop_front()) sent = marks_.front().sent;
    note_transit(now, std::max<Duration>(arrival - sent, 0s), tolerance);
    note_progress(now);
  }
  if (path.acknowledged_bytes > last.acknowledged_bytes && overdue(now) > promise::kCoveredDelay)
    crawls_until_ = now + kEvidenceLasts;
  const bool slow = !marks_.empty() && now - marks_.front().sent > level_ + tolerance;
  if (held || slow || delayed(now) || path.packets_resent != last.packets_resent) disturbed_ = now;
}

void LinkLag::note_progress(Time now) {
  if (last_.packets_resent == at_loss_.packets_resent) return;
  const PathState before = std::exchange(at_loss_, last_);
  const bool much =
      static_cast<double>(last_.packets_resent - before.packets_resent) >
      kLossAtBottleneck * static_cast<double>(last_.packets_sent - before.packets_sent);
  losses_ = much ? losses_ + 1 : 0;
  last_loss_ = now;
}

void LinkLag::note_transit(Time now, Duration transit, Duration tolerance) {
  transit_ = transit;
  // A backlog that grows more slowly than this takes little of a window's margin.
  if (!usual_ || now - levelled_ >= promise::kRateWindow) {
    rises_ = 0;
    usual_ = level_ = transit;
    levelled_ = now;
  } else if (transit > level_ + tolerance) {
    ++rises_;
    level_ = transit;
    levelled_ = now;
  } else if (transit <= *usual_ + tolerance) {
    rises_ = 0;
    usual_ = level_ = std::min(*usual_, transit);
  }
}

}  // namespace convoy
