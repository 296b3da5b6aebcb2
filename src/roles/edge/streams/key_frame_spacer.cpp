#include "roles/edge/streams/key_frame_spacer.h"

#include <algorithm>

namespace convoy {
namespace {

// A window has room for this beside the time that the stream's own key frames take.
constexpr Duration kLongestMove = promise::kCoveredDelay / 2;

}  // namespace

void KeyFrameSpacer::review(Time now) {
  if (now >= looks_until_) return;
  const LinkDebt& debt = table_.debt();
  std::erase_if(moved_, [now](const auto& entry) {
    return now - entry.second.last > promise::kRateWindow + promise::kLongestBurst;
  });
  std::vector<Burst> bursts;
  for (const auto& [id, stream] : table_.streams()) {
    const Copies copies = copies_of(now, stream);
    if (!stream.running() || !debt.counts(copies)) continue;
    const Duration takes = from_seconds(copies.usual_key_frame_bytes() / debt.link_rate());
    bursts.push_back({table_.find(id), debt.due(copies, 0), takes});
  }
  std::ranges::stable_sort(bursts, {}, &Burst::due);
  for (auto first = bursts.begin(), end = first; first != bursts.end(); first = end) {
    Duration longest{};
    for (Time free = first->due; end != bursts.end() && end->due <= free; ++end) {
      end->waits = free - end->due;
      free += end->takes;
      longest = std::max(longest, free - end->due);
    }
    if (longest > promise::kCoveredDelay + promise::kLateFrame) spread(now, {first, end});
  }
}

void KeyFrameSpacer::spread(Time now, std::span<const Burst> queue) {
  const Duration middle = std::ranges::max(queue, {}, &Burst::waits).waits / 2;
  for (const Burst& burst : queue) {
    SharedStream& stream = *burst.stream;
    Moved& moved = moved_[stream.id()];
    const Duration by =
        std::clamp(moved.by + burst.waits - middle, -kLongestMove, kLongestMove) - moved.by;
    if (abs(by) < promise::kLateFrame) continue;
    moved = {now, moved.by + by};
    stream.steer(now + by, stream.schedule().position(now), 0, stream.batch());
    table_.hold_steady(now, stream, now + promise::kRateWindow);
    // A key frame leaves with its message, which a longer one would bring forward again.
    const Schedule held = stream.schedule();
    const auto full = static_cast<int>(held.nominal_rate / kBatchesPerSecond);
    stream.steer(held.anchor, held.anchor_position, held.drift, std::min(stream.batch(), full));
  }
}

}  // namespace convoy
