#include "protocol/positions/former_places.h"

#include "protocol/positions/clock_epoch.h"

namespace convoy {

Fact note_of(const Place& leaving, WallTime clock) {
  return {{{leaving.sequence, leaving.frame}},
          static_cast<Day>(store::day_of_epoch(clock) + kDaysToKeepNotes)};
}

std::optional<Place> former_place(std::uint64_t viewing, const std::optional<Fact>& note) {
  if (!note || note->entries.empty()) return std::nullopt;
  const auto& [sequence, frame] = *note->entries.rbegin();
  return Place{viewing, sequence, static_cast<Frame>(frame)};
}

}  // namespace convoy
