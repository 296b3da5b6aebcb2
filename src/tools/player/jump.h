#pragma once

#include <optional>

#include "base/core/time.h"
#include "base/core/types.h"

namespace convoy::player {

// An action that waits for the cluster. web/player/core/jump.ts has the same states.
struct Jump {
  enum class Need : std::uint8_t {
    kOptional,  // Video was playing before it, and goes on if it is refused.
    kNeeded,    // It is tried again.
    kOwed,      // The same, and it may use the room that is kept for victims.
  };
  // The screen holds its old place in all but kPlayingMeanwhile.
  enum class Stage : std::uint8_t {
    kAsking,
    // The buffer has the video, and the request books a slot for what follows it. With no answer
    // when it is due, the buffer plays.
    kBooking,
    kPlayingMeanwhile,  // It does so at the old speed, and a faster one still waits.
    kRefused,           // It is asked again when it is due,
    kBookingRefused,    // or booked again.
  };

  std::optional<Frame> target;  // Absent means the saved position.
  SpeedPercent speed = kNormalSpeed;
  Need need = Need::kNeeded;
  Stage stage = Stage::kAsking;
  Time due = kNever;

  bool optional() const { return need == Need::kOptional; }
  bool refused() const { return stage == Stage::kRefused || stage == Stage::kBookingRefused; }
  bool books() const { return stage != Stage::kAsking && stage != Stage::kRefused; }
  void enter(Stage next, Time next_due = kNever) {
    stage = next;
    due = next_due;
  }
};

}  // namespace convoy::player
