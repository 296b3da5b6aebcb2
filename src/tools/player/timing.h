#pragma once

#include "base/core/promises.h"

// Every time by which a player acts, in seven rules. web/player/core/timing.ts has the same values,
// a test compares the two, and tests/scenarios holds both players to them.

namespace convoy::player::timing {

// Start: an action gets a frame or a refusal within the promise. An edge that has owed an answer,
// or a first frame, for one hedge gets a rival.
inline constexpr Duration kHedge = 150ms;
inline constexpr Duration kAnswerBy = promise::kStart - 30ms;
// The rest is for a decoder and a display.
inline constexpr Duration kShowBy = promise::kStart - 80ms;

// Silence: an edge that owes frames beats. One whose next frames or beat are overdue by a stall of
// 600 ms, and its catching up, is doubted, which gives it a rival too. The limit grows with the
// delays that the link has shown.
inline constexpr Duration kEdgeBeat = 400ms;
// After frames, the next are due when those have played.
inline constexpr Duration kLongestMessage = 560ms;
// So often it beats for a viewer whose patience has more than a recovery's time left. Their screen
// plays on, and they have no companions to gather.
inline constexpr Duration kPatientBeat = 1200ms;
inline constexpr Duration kSilence = 700ms;
inline constexpr Duration kLongestSilence = promise::kRecovery / 2;
// One who lacks the standby that their edge asked for dials it within this time before the doubt,
// which begins when the frames are later than the rate budget covers.
inline constexpr Duration kStandbyLead = kEdgeBeat;
// An edge answers a save in 1 s even with no quorum, so one that does not has gone deaf.
inline constexpr Duration kSaveAnswer = promise::kRecovery - 500ms;

// Dialling: a frozen edge is as silent as one that greets thousands. So a player dials one edge
// after another only while that can still keep its promise, which for a victim is this long. After
// that, and while it hears from nobody, it lets each handshake have kOutageRetry to itself.
inline constexpr Duration kHurry = promise::kRecovery - kEdgeBeat - kSilence;
inline constexpr Duration kGiveUp = 4s;
// A proxy says so if an edge is dead. Its own silence is a queue, in which a new dial comes last.
inline constexpr Duration kGiveUpOnProxy = 2 * promise::kRecovery;

// Upkeep: with nothing owed, each side speaks as often as a playing viewer saves.
inline constexpr Duration kBeat = promise::kSaveInterval;
// A player waits a little longer, so that its saves leave no need for beats.
inline constexpr Duration kOwnBeat = kBeat + 1s;
inline constexpr Duration kIdleSilence = 2 * kBeat + 1s;
inline constexpr Duration kSuspicion = kBeat;
// So often a standby gets a beat, or is replaced if the successor has changed.
inline constexpr Duration kStandbyBeat = 4 * kBeat;
inline constexpr Duration kLastSave = 6 * kBeat;
// A pass is good for no longer after its edge is lost.
inline constexpr Duration kPassLifetime = 60s;
// Edges allow 10 requests a second, and 200 messages. The network may bunch them together.
inline constexpr Duration kRequestGap = 110ms;
inline constexpr Duration kSaveGap = 25ms;

// Back-off: waits double while failures keep coming, up to kGiveUp. A quiet spell resets
// them, and so do frames that have flowed for a while. Admission alone must not, or an edge that
// admits and then drops its viewers would start a storm.
inline constexpr Duration kFirstRetry = 250ms;
inline constexpr Duration kOutageRetry = kGiveUp / 2;
inline constexpr Duration kQuorumRetry = 2 * kFirstRetry;
inline constexpr Duration kProvenService = 2 * kFirstRetry;
inline constexpr Duration kQuietSpell = 2 * kBeat;

// Cushion: the screen runs behind the socket by a multiple of the worst delay that the link has
// shown. It stays under the video that a player with no stream keeps, so a halt does not spend it.
inline constexpr Duration kMostCushion = 2400ms;
inline constexpr Duration kDelayHalfLife = 300s;
// The screen gains it by running slow. In a window it loses no more than this, stalls included.
inline constexpr Duration kScreenAllowance = 400ms;
// A shortfall of this much would stop the screen. Less slows it in proportion.
inline constexpr Duration kStiffness = promise::kRateWindow / 2;
// A victim whose screen reaches the first missing frame this soon saves that frame as its place.
inline constexpr Duration kStandingReach = 1s;
inline constexpr Duration kLeastVideoInAnOutage = promise::kStart;

// Rate: the edge must hear of a late frame within a window. This leaves most of it for the way.
inline constexpr Duration kReportEvery = 3s;
// Frames this close came in one burst, which one entry of a report describes.
inline constexpr Duration kBurst = 2ms;
// The quickest of n transits may be slower than the path's quickest by this over n, and by all of
// it behind a queue.
inline constexpr Duration kMostDoubt = 40ms;
// Between two edges' schedules, a step back would come out of the rate promise's margin, whereas
// the brake takes care of a step forward. So the new edge of a handover is asked to be early.
inline constexpr Duration kHandoverEarly = 60ms;
inline constexpr Duration kLargestStepBack = 10ms;
inline constexpr Duration kLargestStepForward = 150ms;

}  // namespace convoy::player::timing
