#include "merging/timeshift/timeshift.h"

#include <algorithm>

namespace convoy {
namespace {

using Kind = FeedOrder::Kind;

// A shorter wait is not worth closing a stream and opening another.
constexpr Duration kLeastUsefulWait = 5s;
// A paused viewer needs no frames. Its resume replaces the request.
constexpr Duration kPausedPatience = 1h;

bool holds_screen(const BufferState& state) {
  return state.capacity > 0 && state.screen >= state.oldest && state.screen <= state.end;
}

Duration playing_patience(const BufferState& state) {
  const double seconds = (state.end - state.screen) / nominal_frames_per_second(state.speed);
  // What is held back is time to be refused, or to lose an edge, and ask again.
  return std::max(from_seconds(seconds) - kLeastVideoWithNoStream, kLeastPatience);
}

bool seeks_company(const BufferState& state) {
  return state.wait_for_company ? playing_patience(state) >= *state.wait_for_company
                                : !state.shared;
}

FeedOrder keep_between_marks(const BufferState& state, Frame full) {
  if (!holds_screen(state) || state.end >= state.lecture_frames) return {};
  const Frame ahead = state.end - state.screen;
  if (state.fed) return {ahead >= full ? Kind::kHalt : Kind::kKeep};
  if (ahead > watermarks(state.capacity).refill) return {};
  return {Kind::kExtend, patience(state)};
}

}  // namespace

Duration patience(const BufferState& state) {
  return state.paused ? kPausedPatience : playing_patience(state);
}

Frame timeshift_capacity(Duration length) {
  if (length < kLeastVideoWithNoStream + kLeastUsefulWait) return 0;
  return static_cast<Frame>(to_seconds(length) * kFramesPerSecond);
}

// The last fifth stays behind the screen, or a rewind with a full buffer would cost a new stream.
Watermarks watermarks(Frame capacity) { return {capacity - capacity / 5, capacity / 5 * 3}; }

FeedOrder after_action(const BufferState& state) {
  if (!holds_screen(state)) {
    if (!state.paused) return {Kind::kRestart};
    return {state.fed ? Kind::kHalt : Kind::kKeep};
  }
  if (state.fed && seeks_company(state) && patience(state) >= kLeastUsefulWait)
    return {Kind::kHalt};
  return keep_between_marks(state, watermarks(state.capacity).full);
}

// A fast stream may fill that fifth too. Leaving it would take a slot that nobody has booked.
FeedOrder after_progress(const BufferState& state) {
  return keep_between_marks(state, state.paused ? watermarks(state.capacity).full : state.capacity);
}

}  // namespace convoy
