#pragma once

#include <bit>

#include "base/core/library.h"
#include "base/core/promises.h"
#include "protocol/stream_link/stream_link.pb.h"

// What edges and stream servers must agree on.

namespace convoy::stream_link {

// A server sends at this interval.
inline constexpr Duration kTick = 40ms;
// A message costs the same whatever it holds. So a server that has little to send, and no trouble,
// rests for a beat instead. Each end speaks at least that often.
inline constexpr int kTicksInBeat = 3;
inline constexpr Duration kBeat = kTicksInBeat * kTick;
// A link that carries no stream sleeps. The edge then calls the roll at this interval.
inline constexpr Duration kRollCallEvery = 5s;
// Meanwhile the server tells it of each change by one part in so many of its room.
inline constexpr std::uint64_t kNewsOneIn = 32;
constexpr bool is_news(std::uint64_t millislots, std::uint64_t told, std::uint64_t room) {
  return (std::max(millislots, told) - std::min(millislots, told)) * kNewsOneIn > room;
}
// What TCP makes of a blackout of 250 ms on a busy link: a tick until it sends, 200 ms until it
// tries again and fails, and 400 ms until it succeeds.
inline constexpr Duration kBlackoutSilence = 680ms;
// Its timers are coarse, and it starts again from one packet, whose acknowledgement may be delayed.
inline constexpr Duration kCatchingUp = 100ms;
// A server sends this far ahead of the edge's schedule, so that what is left of that silence fits
// the viewers' margin. More would cost streams: it is wasted whenever one closes.
inline constexpr Duration kLead = 520ms;
static_assert(kBlackoutSilence + kCatchingUp - kLead < promise::kCoveredDelay);

// A stream's frames go in runs of so many ticks, which both ends handle and encrypt far faster than
// single frames. What a run reaches beyond the lead is wasted too, so runs grow as a stream lasts.
inline constexpr int kMostTicksInRun = 8;
constexpr int ticks_in_run(Duration age) {
  return static_cast<int>(std::bit_floor(std::clamp<std::uint64_t>(age / 2s, 1, kMostTicksInRun)));
}

// A delivery leaves once it has this much, so that both ends copy and encrypt it inside the
// processor's cache.
inline constexpr std::size_t kDeliveryBytes = 64 << 10;

// A server reports a stream whose disk is this late. The rest of the lead is for another server to
// take over unnoticed.
inline constexpr Duration kStarvedAfter = 3 * kTick;

// While an edge feeds a stream from its memory, the server begins to read this long before it must
// send again.
inline constexpr Duration kReadyAhead = 1s;

// An edge gives a server up after this much silence.
inline constexpr Duration kServerSilence = kBlackoutSilence + kCatchingUp + kTick;
static_assert(kBlackoutSilence - kTick + kBeat < kServerSilence);
// A server frees a silent edge's slots before that edge's viewers need them again elsewhere.
inline constexpr Duration kEdgeSilence = kServerSilence - kTick / 2;

// Added to both while either end is congested, as TCP may then need several tries. A failure at
// such a time still leaves a second of the promised three.
inline constexpr Duration kCongestedSilence = 500ms;

inline std::uint64_t millislots_for(const LectureInfo& lecture, SpeedPercent speed) {
  return (std::uint64_t{lecture.millislots} * speed + 99) / 100;
}

// Whether new demand may take `wanted` on a server. A server too small to divide still takes one.
inline bool fits_below_reserve(std::uint64_t wanted, std::uint64_t taken, std::uint64_t total,
                               double newcomer_level) {
  return taken + wanted <= newcomer_level * total || (taken == 0 && newcomer_level >= 0.5);
}

}  // namespace convoy::stream_link
