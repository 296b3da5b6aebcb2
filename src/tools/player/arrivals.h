#pragma once

#include <boost/container/deque.hpp>

#include "base/core/prefetch.h"
#include "protocol/wire/viewer_messages.h"

namespace convoy::player {

// When a run's frames arrived, and which of them the edge must hear about so that its brake can
// keep the rate promise. docs/protocol.md gives the rule.
class Arrivals {
 public:
  // The edge has admitted a play. `goes_on` is for a handover or a recovery: the run is the same,
  // and the new edge knows only its holds.
  void on_admitted(Time now, const wire::Admitted& admitted, bool goes_on);
  // By how much the path has delayed them, if that is known. `own` is false for frames whose stamp
  // is another edge's.
  std::optional<Duration> on_frames(Time now, const wire::Frames& frames, bool own);
  // What to send to the edge now. Ask after each message of frames.
  std::vector<wire::Late> take_reports(Time now);
  // For an edge that continues the run, before its first frame. It needs no edge's clock, so a slow
  // answer cannot make a brake let go early.
  std::vector<wire::Late> take_holds(Time now, SpeedPercent speed) const;
  // The run goes on from another frame, so many later. Its windows reach across that step.
  void renumber(std::int64_t by);
  void prefetch() const { fetch_ends_early(recent_); }

 private:
  struct Arrival {
    Time at;
    std::int64_t first;               // After a step back it may be negative.
    std::optional<Duration> transit;  // Absent if it is to be reported however quick it was.
    Duration delay{};                 // Beyond the quickest that was known then.
  };

  Duration note_transit(Time now, wire::Stamp stamp);
  // By how much the path may be quicker than any transit has shown.
  Duration doubt() const;

  wire::RequestId request_ = 0;
  boost::container::deque<Arrival> recent_;  // Of the last window.
  std::size_t unjudged_ = 0;                 // The last of them.
  Time judge_at_ = kNever;
  // The least that this player's clock has been ahead of a stamp, in this spell and the last.
  Duration quickest_ = Duration::max();
  Duration quickest_before_ = Duration::max();
  Duration judged_by_ = Duration::min();  // The slowest that they have been taken to be.
  Time spell_end_;
  int transits_ = 0;
  std::vector<Time> losses_;  // The last two reports of one.
  bool first_report_ = false;
};

}  // namespace convoy::player
