#include "merging/planner/batching.h"

#include <algorithm>
#include <cmath>

namespace convoy::planner {
namespace {

// A lone viewer's lead, as a share of the distance between their stream's neighbours. A slow stream
// pays for its lead all the time, and a fast one only when it turns slow.
constexpr double kSlowShare = 0.006;
constexpr double kFastShare = 0.016;
// A short chase is seldom cut short, however far away the other neighbour is.
constexpr double kMostRoomInChases = 8;
// Each further frame would cost as much speed, and save few messages.
constexpr Duration kLongestSlowLead = 130ms;
// A chaser from further back, in seconds, is not worth any messages.
constexpr double kFarChaser = 30;
// Pairs cost a fast stream no speed, and one that is this many seconds from its target has use of
// them for longer than it would take to repay them.
constexpr Duration kLeadOfAPair = 40ms;
constexpr double kGapWorthPairs = 0.4;

// The promise bounds streams / √viewers. An edge that holds only bands of a lecture cannot count
// those, but the median gap times the viewers a stream goes as the inverse square of that ratio. It
// is about 15 s near the bound of `brief`, and from this many seconds there is room to spare.
constexpr double kEasySpacing = 30;

}  // namespace

void Batching::observe(Lineup& lineup) {
  // Measuring visits every stream, so it waits for a quarter as many changes.
  if (++changes_since_measuring_ * 4 < lineup.size() || lineup.size() < 2) return;
  changes_since_measuring_ = 0;
  std::vector<double> gaps;
  double viewers = lineup.front()->viewers;
  for (const Stream* rear = lineup.front()->behind; rear != nullptr; rear = rear->behind) {
    gaps.push_back(lineup.gap_ahead(*rear));
    viewers += rear->viewers;
  }
  const auto median = gaps.begin() + std::ssize(gaps) / 2;
  std::ranges::nth_element(gaps, median);
  ease_ = std::min(*median * viewers / lineup.size() / kEasySpacing, 1.0);
}

// k frames a message cost k - 1 steps of speed and save viewers × (1 - 1/k) messages, so the best k
// grows as the root of the viewers. Speed matters less where neighbours are far apart, as most
// chases there are cut short by a pause or a seek.
Duration Batching::lead(const Lineup& lineup, const Stream& stream) const {
  // The policy's, as a hurry is over sooner than a long lead is repaid.
  const Heading heading = stream.heading;
  const double ahead = stream.ahead != nullptr ? lineup.gap_ahead(stream) : 0;
  const double behind = stream.behind != nullptr ? lineup.gap_ahead(*stream.behind) : 0;
  if (heading == Heading::kNominal || (heading == Heading::kSlow && behind > kFarChaser)) {
    return kLongestLead;
  }
  if (stream.needs.frugal) return heading == Heading::kSlow ? kShortLead : kLongestLead;
  const double chase = heading == Heading::kSlow ? behind : ahead;
  const double room = std::min(ahead + behind, kMostRoomInChases * chase);
  const double weight = std::max(ease_ * room * std::sqrt(stream.viewers), 0.0);
  if (heading == Heading::kSlow)
    return std::min(from_seconds(kSlowShare * weight), kLongestSlowLead);
  return std::max(from_seconds(kFastShare * weight), ahead > kGapWorthPairs ? kLeadOfAPair : 0us);
}

}  // namespace convoy::planner
