#include "protocol/routing/stall_watch.h"

#include <algorithm>
#include <utility>

#include "base/core/promises.h"
#include "protocol/routing/control_link.h"

namespace convoy {
namespace {

// Beats are too far apart to show most stalls. So a node that is taken out looks at the clock this
// often, as does a replica, which has no frames to be late for.
constexpr Duration kCloseWatch = 25ms;

}  // namespace

Time StallWatch::poll(Time now, Time due, bool taken_out) {
  due = std::max(due, std::exchange(last_poll_, now));
  if (idle_ && due < now - promise::kCoveredDelay) note({due, now});
  return taken_out || role_ == NodeRole::kStore ? now + kCloseWatch : kNever;
}

void StallWatch::note(const Stall& stall) {
  if (stall.began <= noted_until_) return;
  noted_until_ = stall.ended;
  unreported_ = std::max(unreported_, stall.ended - stall.began);
}

void StallWatch::add_to(control::Report& report, const NodeLoad& load) {
  idle_ = load.used == 0 && !load.strained;
  note(load.last_stall);
  report.set_stall_ms(std::min<Duration>(std::exchange(unreported_, {}), 1h) / 1ms);
  const Silence& silence = load.last_silence;
  if (std::exchange(silence_reported_, silence.began) == silence.began) return;
  report.set_silence_ms(std::min<Duration>(silence.ended - silence.began, 1h) / 1ms);
  report.set_silence_extent(static_cast<std::uint32_t>(silence.extent));
}

}  // namespace convoy
