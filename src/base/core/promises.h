#pragma once

#include "base/core/time.h"
#include "base/core/types.h"

// The figures of the five promises (docs/promises.md), and the times that are derived from them.
// The checkers keep copies of their own, so that a slip here cannot excuse itself.

namespace convoy::promise {

// Rate: every window holds the nominal number of frames, give or take this share.
inline constexpr Duration kRateWindow = 10s;
inline constexpr double kRateTolerance = 0.05;
constexpr Frame most_frames_in_window(SpeedPercent speed) {
  return frames_in(kRateWindow + from_seconds(to_seconds(kRateWindow) * kRateTolerance), speed);
}
// The one delay that every window has room for: 250 ms on the way, and 15 ms for timers.
inline constexpr Duration kCoveredDelay = 265ms;
// Where paths are rough it is a Wi-Fi outage of 300 ms, and the time that TCP needs after it.
inline constexpr Duration kRoughPathDelay = 360ms;
// A player reports a frame that is later than this, and the edge's brake then keeps the window that
// starts with it from overflowing. Fast streams leave that unspent, and what the player may be out
// by in its idea of the quickest path.
inline constexpr Duration kLateFrame = 20ms;
inline constexpr Duration kQuickestPathDoubt = 8ms;
inline constexpr Duration kFastMargin = kLateFrame + kQuickestPathDoubt;
// A brake makes no longer gap than this, and takes on no burst that would need one. More frames at
// once would not fit between a window's two limits, and holding them back would only repeat the
// gap, 10 s later.
inline constexpr Duration kLongestBurst = 920ms;

// Start: from a viewer's action to a first frame or a refusal.
inline constexpr Duration kStart = 500ms;
// An edge answers within this, store and stream server included. The rest is for the way there and
// back, with a handshake.
inline constexpr Duration kLongestAnswer = kStart * 3 / 5;
// A healthy store or stream server needs this long, so no request is given less.
inline constexpr Duration kShortestAnswer = kStart / 10;
// A request waits this long for a slot. A player waits longer before it asks a second edge.
inline constexpr Duration kLongestQueue = kStart / 5;

// Resume: how often a playing viewer's position is saved, and how soon play goes on after a
// failure.
inline constexpr Duration kSaveInterval = 5s;
inline constexpr Duration kRecovery = 3s;
// A recovery has three steps, once the failure is noticed. First companions gather: while they keep
// coming, up to a limit. One who is asked for their place and stays silent is not awaited for long.
inline constexpr Duration kGatheringQuiet = kRecovery / 15;
inline constexpr Duration kLongestGathering = kRecovery * 3 / 10;
inline constexpr Duration kPlaceAnswer = kRecovery / 10;
// Then their places are saved, or the store says that it has no quorum.
inline constexpr Duration kLongestSave = kRecovery / 3;
// Then their stream finds a slot. When victims outnumber the slots, a stream first waits the second
// time divided by its audience. So large audiences come first, with no word between edges.
inline constexpr Duration kTimeToFindSlot = kRecovery / 3;
inline constexpr Duration kLoneVictimYields = kRecovery / 5;
static_assert(kLongestGathering + kLongestSave + kTimeToFindSlot <= kRecovery);
// A refused victim has time for several tries, and the next map may name an edge with room.
inline constexpr Duration kVictimRetry = kRecovery / 15;
// A stream of which no server has a good copy by then is lost. Its viewers can still be told in
// time.
inline constexpr Duration kLongestStarving = kRecovery / 2;
// Viewers who have heard nothing for this long are asking other edges, and need their slots there.
inline constexpr Duration kUnreachable = kRecovery * 2 / 5;

}  // namespace convoy::promise
