#pragma once

#include <optional>

#include "base/core/random.h"
#include "tools/emulator/profile.h"

namespace convoy::emulator {

enum class Direction : std::uint8_t { kDown, kUp };

// Decides the fate of each packet on one link. Outages and fades hit both directions.
class Link {
 public:
  // The profile must outlive the link.
  Link(const Profile& profile, Time now, std::uint64_t seed);

  // When the packet arrives, never before an earlier one of its direction, or nothing if it is
  // lost. `now` must not fall from one call to the next.
  std::optional<Time> carry(Time now, Direction direction, std::size_t bytes);
  void hold_until(Time until) { held_until_ = std::max(held_until_, until); }

 private:
  // The present or next occurrence of a spell.
  class Recurrence {
   public:
    enum class Gaps : std::uint8_t { kRandom, kEven };
    Recurrence(Spell spell, Gaps gaps, Time now, Random& random);
    // When the occurrence that covers `now` ends, or `now` if none does.
    Time end_at(Time now, Random& random);

   private:
    void move_on(Random& random);

    Spell spell_;
    Gaps gaps_;
    Time start_ = kNever;
    Time end_ = kNever;
  };
  struct Lane {
    Time busy_until;
    Time last_arrival;
  };

  const Profile& profile_;
  Random random_;
  Recurrence outages_;
  Recurrence holds_;
  Recurrence blackouts_;
  Recurrence fades_;
  const RecordedPath* recorded_;  // Or none.
  Time held_until_;
  Lane down_;
  Lane up_;
};

}  // namespace convoy::emulator
