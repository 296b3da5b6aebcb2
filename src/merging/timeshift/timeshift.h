#pragma once

#include <optional>

#include "base/core/time.h"
#include "base/core/types.h"

// When a player with a time-shift buffer needs the cluster. These rules see positions alone, so
// the real player and `convoy sim` share them.
//
// Buffered video is time that a viewer can wait. So at each action, where its run breaks anyway, a
// viewer with a stream to itself gives it up and waits for somebody else's to pass. The edge
// knows where the other streams are, and may advise otherwise.

namespace convoy {

// Any patience at all tells the edge that a screen is playing, and must not be refused.
inline constexpr Duration kLeastPatience = 1ms;

inline constexpr Duration kDefaultTimeshift = 600s;
// An action that leaves less video than this goes to the cluster, which can refuse it outright.
// Started from the buffer, the screen would stall if no slot were free.
inline constexpr Duration kLeastVideoWithNoStream = 3s;

// BufferState::capacity for a buffer of this length. One under 8 s counts as none: it would fill
// and run dry so often that it cost more streams than it saved.
Frame timeshift_capacity(Duration length);

struct BufferState {
  Frame capacity = 0;  // The most frames kept. 0 is a player with no time-shift.
  Frame oldest = 0;    // Frames [oldest, end) are in memory.
  Frame end = 0;
  Frame screen = 0;  // The next frame to show, after the action.
  Frame lecture_frames = 0;
  SpeedPercent speed = kNormalSpeed;
  bool paused = false;
  bool fed = false;     // A stream is arriving, or has been asked for.
  bool shared = false;  // Other viewers are on that stream.
  // The edge's advice, which overrules that: leave the stream only with video for this wait.
  std::optional<Duration> wait_for_company;
};

struct FeedOrder {
  enum class Kind : std::uint8_t {
    kKeep,
    kHalt,
    kExtend,   // Ask for frames from `end`, within `patience`. The buffer stays.
    kRestart,  // Ask for frames from `screen`. The buffer is dropped once that is admitted.
  };
  Kind kind = Kind::kKeep;
  Duration patience{};
};

// In frames ahead of the screen. after_progress changes its answer only at these, and at the
// capacity.
struct Watermarks {
  Frame full = 0;    // A pause or an action halts a feed here,
  Frame refill = 0;  // and asked for again here.
};

Watermarks watermarks(Frame capacity);

// How long the frame at `end` can wait. The screen must be inside the buffer.
Duration patience(const BufferState& state);

// After the viewer's pause, resume or seek. Unless the order is kRestart, the buffer absorbs it.
// First withdraw a patient request that is still waiting, and afterwards call after_progress.
FeedOrder after_action(const BufferState& state);

// As frames arrive and are shown: halts a full buffer, and extends one that has room, even
// while paused.
FeedOrder after_progress(const BufferState& state);

}  // namespace convoy
