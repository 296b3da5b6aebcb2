#pragma once

#include <optional>

#include "core/time.h"
#include "core/types.h"

// When a player with a time-shift buffer needs the cluster. These rules see positions alone, so
// the real player and `convoy sim` share them.

namespace convoy {

inline constexpr Duration kDefaultTimeshift = 900s;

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

// After the viewer's pause, resume or seek. Unless the order is kRestart, the buffer absorbs it.
FeedOrder after_action(const BufferState& state);

// As frames arrive and are shown: halts a full buffer and extends one that is running out.
FeedOrder after_progress(const BufferState& state);

}  // namespace convoy
