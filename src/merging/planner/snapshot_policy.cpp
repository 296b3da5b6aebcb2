#include "merging/planner/snapshot_policy.h"

#include <cmath>

namespace convoy::planner {
namespace {

constexpr double kPeriod = 0.1;
// In units of the time to close a mean gap.
constexpr double kHorizon = 1.75;
constexpr double kSecondLevelReach = 4;
constexpr std::size_t kMaxTreeStreams = 48;

}  // namespace

SnapshotPolicy::SnapshotPolicy(Lineup& lineup, const PolicyTuning& tuning)
    : Policy(lineup), tuning_(tuning) {}

void SnapshotPolicy::on_added(Stream& stream) {
  if (stream.behind != nullptr) stream.planned_meeting = stream.behind->planned_meeting;
  follow_plan(stream);
  plan_soon();
}

void SnapshotPolicy::on_removed(Stream* behind, Stream* ahead) {
  if (behind != nullptr) {
    behind->planned_meeting = kNever;
    follow_plan(*behind);
  }
  if (ahead != nullptr) follow_plan(*ahead);
  plan_soon();
}

void SnapshotPolicy::on_merged(Stream& kept) {
  follow_plan(kept);
  plan_soon();
}

void SnapshotPolicy::plan() {
  next_plan_ = kNever;
  std::vector<double> places;
  places.reserve(lineup_.size());
  for (const Stream* stream = lineup_.front(); stream != nullptr; stream = stream->behind) {
    places.push_back(lineup_.place(*stream));
  }
  if (places.size() < 2) return;

  Stream* rear = lineup_.front();
  for (const double meeting : plan_meetings(places)) {
    rear = rear->behind;
    rear->planned_meeting = std::isinf(meeting) ? kNever : lineup_.now() + from_seconds(meeting);
  }
  for (Stream* stream = rear; stream != nullptr; stream = stream->ahead) follow_plan(*stream);
}

std::vector<double> SnapshotPolicy::plan_meetings(const std::vector<double>& places) const {
  return plan_merges(places, limits()).meetings;
}

TreeLimits SnapshotPolicy::limits() const {
  return {lineup_.length(), lineup_.limit(),
          tuning_.horizon.value_or(kHorizon * lineup_.time_to_close_mean_gap()), kMaxTreeStreams};
}

// In a merge tree each stream heads for whichever of its two gaps closes first.
void SnapshotPolicy::follow_plan(Stream& stream) {
  const Time ahead = stream.planned_meeting;
  const Time behind = stream.behind != nullptr ? stream.behind->planned_meeting : kNever;
  if (std::min(ahead, behind) == kNever) return lineup_.steer(stream, Heading::kCruise);
  lineup_.steer(stream, ahead <= behind ? Heading::kFast : Heading::kSlow);
}

// A plan stays the best until the streams change, so an unchanged group is left idle.
void SnapshotPolicy::plan_soon() {
  if (next_plan_ != kNever || lineup_.size() < 2) return;
  next_plan_ = lineup_.now() + from_seconds(tuning_.period.value_or(kPeriod));
}

std::vector<double> SecondLevelPolicy::plan_meetings(const std::vector<double>& places) const {
  std::vector<double> meetings = SnapshotPolicy::plan_meetings(places);
  // A tree's outermost streams steer inwards throughout, so it ends up midway between them.
  std::vector<double> middles;
  std::vector<std::size_t> boundaries;
  double first_level_done = 0;
  for (std::size_t first = 0, last = 0; last < places.size(); ++last) {
    if (last < meetings.size() && !std::isinf(meetings[last])) {
      first_level_done = std::max(first_level_done, meetings[last]);
      continue;
    }
    middles.push_back((places[first] + places[last]) / 2);
    boundaries.push_back(last);
    first = last + 1;
  }
  TreeLimits longer = limits();
  longer.horizon *= kSecondLevelReach;
  const std::vector<double> later = plan_merges(middles, longer).meetings;
  for (std::size_t i = 0; i < later.size(); ++i)
    meetings[boundaries[i]] = first_level_done + later[i];
  return meetings;
}

}  // namespace convoy::planner
