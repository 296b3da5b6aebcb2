#pragma once

#include "protocol/wire/viewer_messages.h"

namespace convoy {

// What a play asks of the edge. Whether the cluster owes that is for the viewer's pass to show.
enum class Intent : std::uint8_t {
  // The viewer's own actions, which can be refused while what they have plays on.
  kJump,     // Frames now, after a start, seek, resume or switch.
  kBooking,  // The promise of a stream, before an action plays from the buffer.
  // Going on from where the viewer's frames end.
  kRefill,    // Frames by the time that the buffer runs out.
  kRetry,     // Frames now, for a screen that a failure has left with none.
  kRecovery,  // Frames beside former companions, once the place is saved.
  kHandover,  // Frames on the schedule of another edge's stream.
  // With no frames.
  kPausedHandover,  // The place that a paused viewer has on another edge.
  kSaving,          // A connection for saves alone.
};

inline Intent intent_of(const wire::Play& play) {
  using wire::PlayReason;
  if (play.reason == PlayReason::kHandover)
    return play.feed ? Intent::kHandover : Intent::kPausedHandover;
  if (!play.feed) return Intent::kSaving;
  if (play.reason == PlayReason::kRecover) return Intent::kRecovery;
  if (play.patience > 0s) return play.book ? Intent::kBooking : Intent::kRefill;
  return play.reason == PlayReason::kSeek && play.after_failure ? Intent::kRetry : Intent::kJump;
}

// What has led to a play, whatever it asks for.
enum class Origin : std::uint8_t { kStart, kViewing, kFailure };

inline Origin origin_of(const wire::Play& play) {
  if (play.reason == wire::PlayReason::kStart) return Origin::kStart;
  const bool failed = play.reason == wire::PlayReason::kRecover || play.after_failure;
  return failed ? Origin::kFailure : Origin::kViewing;
}

constexpr bool wants_frames(Intent intent) {
  return intent != Intent::kPausedHandover && intent != Intent::kSaving;
}

constexpr bool is_handover(Intent intent) {
  return intent == Intent::kHandover || intent == Intent::kPausedHandover;
}

constexpr bool is_action(Intent intent) {
  return intent == Intent::kJump || intent == Intent::kBooking;
}

}  // namespace convoy
