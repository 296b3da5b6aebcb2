#include "roles/frame_memory/forecast.h"

#include <algorithm>

namespace convoy {
namespace {

// All times are in seconds. journal/edge-memory.md has the measurements.
constexpr double kUnknown = 1e9;
// A stream that is this near has claimed the frames, or is the one that brings them.
constexpr double kPassing = 1.5;
// A paused viewer may say that it can wait for an hour, and seldom does.
constexpr double kLongestWait = 300;
// A use that is this far off is as likely as not to happen.
constexpr double kEvenOdds = 1500;
// The share of the recent demand that comes from those who are not known in advance.
constexpr double kUnforeseenShare = 0.5;
constexpr int kMostTakersAsked = 40;
// One stream for a second in the last hour, or so.
constexpr double kLeastDemand = 0.005;

}  // namespace

void Forecast::add(const Want& want) {
  takers_.push_back({static_cast<float>(want.position), static_cast<float>(want.rate),
                     static_cast<float>(std::min(to_seconds(want.wait), kLongestWait))});
}

void Forecast::end_round(double weight) {
  std::ranges::sort(takers_, {}, &Taker::position);
  double taken = 0;
  fastest_ = 0;
  for (const Taker& taker : takers_) {
    if (taker.wait == 0) taken += taker.rate;
    fastest_ = std::max<double>(fastest_, taker.rate);
  }
  demand_ += (taken - demand_) * weight;
}

double Forecast::next_known_use(Frame first, Frame end, double since_round) const {
  double soonest = kUnknown;
  auto taker = std::ranges::lower_bound(takers_, static_cast<float>(end), {}, &Taker::position);
  for (int asked = 0; taker != takers_.begin() && asked < kMostTakersAsked; ++asked) {
    --taker;
    const double ahead = std::max(static_cast<double>(first) - taker->position, 0.0);
    if (ahead >= (soonest + since_round) * fastest_) break;
    const double after = taker->wait + ahead / taker->rate - since_round;
    if (taker->wait > 0 || after >= kPassing) soonest = std::min(soonest, std::max(after, 0.0));
  }
  return soonest;
}

double Forecast::next_use(Frame first, Frame end, Duration since_round) const {
  const double known = 1 + next_known_use(first, end, to_seconds(since_round));
  const double uses_a_second =
      1 / (known * (1 + known / kEvenOdds)) + kUnforeseenShare * demand_ / frames_;
  return 1 / uses_a_second;
}

bool Forecast::forgotten() const { return takers_.empty() && demand_ < kLeastDemand; }

}  // namespace convoy
