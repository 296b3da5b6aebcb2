#include "timeshift/timeshift.h"

#include <algorithm>

namespace convoy {
namespace {

using Kind = FeedOrder::Kind;

// Video held back from a request's patience: time to be refused, or to lose an edge, and ask again.
constexpr Duration kReserve = 3s;

Frame frames_ahead(const BufferState& state) {
  return state.end > state.screen ? state.end - state.screen : 0;
}

Duration time_ahead(const BufferState& state) {
  return from_seconds(frames_ahead(state) / nominal_frames_per_second(state.speed));
}

bool is_full(const BufferState& state) { return frames_ahead(state) >= state.capacity; }

bool has_room_to_refill(const BufferState& state) {
  return frames_ahead(state) <= state.capacity / 4 * 3;
}

FeedOrder extend(const BufferState& state) {
  return {Kind::kExtend, std::max(time_ahead(state) - kReserve, Duration::zero())};
}

}  // namespace

FeedOrder after_action(const BufferState& state) {
  const bool buffered =
      state.capacity > 0 && state.screen >= state.oldest && state.screen <= state.end;
  if (!buffered) {
    if (!state.paused) return {Kind::kRestart};
    return {state.fed ? Kind::kHalt : Kind::kKeep};
  }
  if (state.paused && state.fed && !state.shared) return {Kind::kHalt};
  return after_progress(state);
}

FeedOrder after_progress(const BufferState& state) {
  if (state.capacity == 0 || state.end >= state.lecture_frames) return {};
  if (state.fed) return {is_full(state) ? Kind::kHalt : Kind::kKeep};
  return !state.paused && has_room_to_refill(state) ? extend(state) : FeedOrder{};
}

}  // namespace convoy
