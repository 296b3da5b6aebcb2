#include "edge/viewing_id.h"

#include <algorithm>
#include <utility>

#include "wire/viewer_messages.h"

namespace convoy {
namespace {

// With 41 bits of ticks, these keep an id below 2^53.
constexpr Duration kTick = 2ms;
constexpr std::uint64_t kTags = 1U << 11U;
constexpr std::uint64_t kPastTheClock = kTags;
constexpr std::uint64_t kIdsPerTick = 2 * kTags;

}  // namespace

std::uint64_t ViewingIds::lowest_at(Duration cluster_clock) {
  return static_cast<std::uint64_t>(std::max(cluster_clock, Duration{}) / kTick + 1) * kIdsPerTick;
}

bool ViewingIds::tells_time(std::uint64_t id) { return (id & kPastTheClock) == 0; }

bool ViewingIds::same_player(std::uint64_t one, std::uint64_t other) {
  return one % kTags == other % kTags;
}

std::uint64_t ViewingIds::next(Duration cluster_clock, std::uint64_t previous) {
  const std::uint64_t lowest = lowest_at(cluster_clock);
  if (std::exchange(tick_, lowest) != lowest) given_.clear();
  const std::uint64_t tag = (previous == 0 ? next_tag_++ : previous) % kTags;
  std::uint64_t id = lowest + tag > previous ? lowest + tag : (previous + kTags) | kPastTheClock;
  while (!given_.insert(id).second) id += kIdsPerTick;
  return std::min(id, wire::kLargestInteger);
}

void ViewingIds::watch_clock(Time now, Duration cluster_clock) {
  const Duration offset = cluster_clock - now.time_since_epoch();
  const bool jumped = std::chrono::abs(offset - std::exchange(clock_offset_, offset)) > kClockSlack;
  const bool looked_away = now - std::exchange(watched_, now) > kClockSlack;
  if (jumped || looked_away) steady_since_ = now;
}

}  // namespace convoy
