#include "merging/planner/company.h"

#include <algorithm>
#include <cmath>

#include "merging/planner/merge_group.h"

namespace convoy::planner {
namespace {

// All are in seconds. No buffer is as long as the first.
constexpr double kOutOfReach = 3600;
// A few pauses of those ahead add up to this.
constexpr double kNearAhead = 90;
// With less of the lecture left, company would come too late to pay.
constexpr double kLeastLeft = 120;
// A wait that is this much longer than the video in hand is about one more pause.
constexpr double kUsualPause = 20;
// Each change is a message to the viewers.
constexpr double kStep = 5;

}  // namespace

// Those who halt fall back, and can meet only the stream behind. Those who keep receiving hold
// their place, where the stream ahead can fall back to them. So a lone viewer halts if the one
// behind is the nearer by the time their video runs out.
std::optional<Duration> wait_for_company(const Lineup& lineup, const Stream& stream, Time now) {
  if (stream.viewers > kMostWhoLeaveForCompany) return std::nullopt;
  const double place = stream.place_at(now);
  const auto gap_to = [&](const Stream* other) {
    return other != nullptr ? std::abs(other->place_at(now) - place) : 2 * kOutOfReach;
  };
  double wait = gap_to(stream.behind);
  if (stream.viewers <= 1) {
    const double ahead = gap_to(stream.ahead);
    if (ahead > kNearAhead || lineup.length() - place < kLeastLeft) return 0s;
    wait -= ahead + kUsualPause;
  }
  return from_seconds(std::clamp(std::ceil(wait / kStep) * kStep, 0.0, kOutOfReach));
}

}  // namespace convoy::planner
