#include "roles/room/link_watch.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/routing/hashing.h"

namespace convoy {
namespace {

constexpr std::size_t kSample = 64;
constexpr int kLooksToGetUsed = 200;
constexpr double kMost = 0.75;
// A policer drops packets and queues none. Paths of their own lose a few, and so does chance.
constexpr double kLossAtBottleneck = 0.06;
constexpr int kLostByChance = 4;
// A narrow link still delivers something to somebody. When nothing gets through, the way is cut or
// stalled, and what TCP needs to repair that says nothing about its width.
constexpr Duration kOutage = 150ms;
constexpr Duration kAfterOutage = 1500ms;

std::uint64_t handed_over(const PathState& path) {
  return path.acknowledged_bytes + path.undelivered_bytes;
}

}  // namespace

void LinkWatch::offer(Time now, LinkId link) {
  const std::uint64_t key = mix(link, 0);
  if (sample_.contains(key) || (sample_.size() == kSample && key > sample_.rbegin()->first)) return;
  if (const auto path = network_.path(link))
    sample_[key] = {link, *path, *path, now, path->round_trip};
  if (sample_.size() > kSample) sample_.erase(std::prev(sample_.end()));
}

void LinkWatch::drop(LinkId link) { sample_.erase(mix(link, 0)); }

void LinkWatch::look(Time now) {
  const double fading = std::exp(-to_seconds(now - std::exchange(last_look_, now)));
  sent_ *= fading;
  resent_ *= fading;
  double late = 0;
  double bytes = 0;
  double late_bytes = 0;
  for (auto next = sample_.begin(); next != sample_.end();) {
    Link& link = next->second;
    const std::optional<PathState> path = network_.path(link.id);
    const double delivered = path ? examine(now, link, *path) : 0;
    bytes += delivered;
    if (path && (link.late || link.slowed)) {
      ++late;
      late_bytes += delivered;
    }
    next = path ? std::next(next) : sample_.erase(next);
  }
  bytes_.delivered += bytes;
  const bool most_are_late = late > kMost * static_cast<double>(sample_.size());
  if (most_are_late && now - last_progress_ > kOutage) outage_clears_ = now + kAfterOutage;
  queueing_ = sample_.size() >= tolerance_.least_links && now >= outage_clears_ &&
              (most_are_late || late_bytes > tolerance_.share_of_bytes * bytes ||
               resent_ > kLossAtBottleneck * sent_ + kLostByChance);
}

// It times the first byte of a message. The last may wait for a delayed acknowledgement, or for the
// viewer's own link to carry the rest.
double LinkWatch::examine(Time now, Link& link, const PathState& path) {
  const PathState last = std::exchange(link.last, path);
  const auto delivered = static_cast<double>(path.acknowledged_bytes - last.acknowledged_bytes);
  // A full window at the other end is a slow reader, and says nothing about the way there.
  const bool excused = path.undelivered_bytes == 0 || path.held_by_peer > last.held_by_peer;
  bytes_.sent += static_cast<double>(handed_over(path)) - static_cast<double>(handed_over(last));
  if (delivered > 0 || excused) link.heard = now;
  if (delivered > 0) {
    last_progress_ = now;
    const PathState before = std::exchange(link.at_progress, path);
    const std::uint64_t packets = path.packets_sent - before.packets_sent;
    sent_ += static_cast<double>(packets);
    resent_ += static_cast<double>(path.packets_resent - before.packets_resent);
    // Only of several packets is each second one sure to be acknowledged at once.
    link.slowed = (link.slowed || packets > 2) &&
                  path.round_trip > link.usual_round_trip + tolerance_.round_trip;
  }
  if (!queueing_)
    link.usual_round_trip += (path.round_trip - link.usual_round_trip) / kLooksToGetUsed;

  if (!link.mark && handed_over(path) > handed_over(last)) {
    link.mark = {handed_over(last), now + 2 * path.least_round_trip + tolerance_.delay};
  }
  if (!link.mark) return delivered;
  if (excused || path.acknowledged_bytes > link.mark->offset) {
    link.late = link.mark->missed;
    link.mark.reset();
  } else if (now >= link.mark->overdue) {
    link.late = link.mark->missed = true;
  }
  return delivered;
}

double LinkWatch::share_silent_for(Duration silence) const {
  if (sample_.size() < tolerance_.least_links) return 0;
  const auto silent = std::ranges::count_if(sample_, [&](const auto& entry) {
    return last_look_ - entry.second.heard > silence + entry.second.last.least_round_trip;
  });
  return static_cast<double>(silent) / static_cast<double>(sample_.size());
}

}  // namespace convoy
