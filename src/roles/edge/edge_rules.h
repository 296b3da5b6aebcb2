#pragma once

#include "base/core/time.h"

// The figures of an edge that decide how many streams it needs. `convoy sim` uses the same ones.

namespace convoy::edge_rules {

// A stream that has left its merge group runs unsteered for this long.
inline constexpr Duration kSettlingTime = 5s;
// How often a viewer who can wait looks for a stream that will pass.
inline constexpr Duration kLookEvery = 1s;

// A viewer can go back to the stream that they left this long ago. A brake can spread that much.
inline constexpr Duration kWayBack = 500ms;

// The protocol's, for an edge that owes an answer or frames.
inline constexpr Duration kLongestSilence = 400ms;
// And towards a player that asks for few beats: after a long message's frames have played, and
// while its patience has more than a recovery's time left.
inline constexpr Duration kSilenceAfterFrames = 200ms;
inline constexpr Duration kPatientSilence = 1200ms;

// Time for a distant player to connect, be admitted and tell the old edge.
inline constexpr Duration kHandoverNotice = 1500ms;

// However many wait for room, their retries come about twice this far apart. Each is a few hundred
// bytes.
inline constexpr Duration kBetweenRetries = 2500us;

}  // namespace convoy::edge_rules
