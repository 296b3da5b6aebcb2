#include "tools/player/screen_log.h"

#include <utility>

namespace convoy::player {
namespace {

// So that a save fits a message. Later runs are left out, and the shortest waits.
constexpr std::size_t kMostRuns = 32;
constexpr std::size_t kMostWaits = 16;
constexpr Duration kLongWait = 1s;
constexpr Frame kSteadyFramesAReport = 18 * kFramesPerSecond;

}  // namespace

bool ScreenLog::overdue(Time now) const {
  return now - (starting_ ? promise::kStart : kFreeze) > owed_since_;
}

void ScreenLog::on_action(Time now) {
  if (overdue(now)) return;
  owed_since_ = now;
  starting_ = true;
}

void ScreenLog::on_rest(Time now) {
  if (overdue(now)) end_wait(now);
  owed_since_ = kNever;
  starting_ = false;
}

void ScreenLog::on_break(Time now, Frame first) {
  if (starting_ || overdue(now)) end_wait(now);
  starting_ = false;
  if (first == end_) return;
  end_run();
  first_ = first;
}

void ScreenLog::end_wait(Time now) {
  std::vector<Duration>& waits = starting_ ? seen_.starts : seen_.freezes;
  waits.push_back(std::min<Duration>(now - owed_since_, 24h));
  if (waits.size() > kMostWaits) waits.erase(std::ranges::min_element(waits));
}

void ScreenLog::end_run() {
  if (first_ < end_ && seen_.runs.size() < 2 * kMostRuns)
    seen_.runs.insert(seen_.runs.end(), {first_, end_});
  first_ = end_;
}

Duration ScreenLog::waited(Time now) const {
  return now - kLongWait > owed_since_ ? std::min<Duration>(now - owed_since_, 24h) : 0s;
}

std::optional<wire::Seen> ScreenLog::take() {
  const bool steady = seen_.runs.empty() && seen_.starts.empty() && seen_.freezes.empty();
  if (steady && end_ - first_ < (owed_since_ == kNever ? 1 : kSteadyFramesAReport))
    return std::nullopt;
  end_run();
  return std::exchange(seen_, {.after = seen_.runs.empty() ? seen_.after : seen_.runs.back()});
}

}  // namespace convoy::player
