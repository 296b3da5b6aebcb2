#include "merging/planner/batching.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace convoy::planner {
namespace {

// A lone viewer's lead, in seconds, with a second of room. A slow stream pays for its lead all the
// time, and a fast one only once, when it turns slow.
constexpr double kSlowLead = 0.02;
constexpr double kFastLead = 0.12;
// More room than this many times the chase makes no difference.
constexpr double kMostRoomInChases = 5;
// Among players that do not report, chasers gain so little that slowing does much of the work.
constexpr Duration kLongestUnbrakedLead = 90ms;

// The promise bounds streams / √viewers. An edge that holds only bands of a lecture cannot count
// those, but the median gap times the viewers a stream goes as the inverse square of that ratio. It
// is about 15 s near the bound of `brief`, and from this many seconds there is room to spare.
constexpr double kEasySpacing = 30;
// The largest audiences are nearest to the bound, so there a crowd earns no more lead than this
// many.
constexpr std::size_t kMostViewersNearTheBound = 16;
// Newcomers have not merged yet, so an audience that is this much above its recent mean looks
// denser than it will be. The promise is for steady load, and their edge is busy greeting them.
constexpr double kGrowing = 1.1;
constexpr double kRecentSeconds = 40;
constexpr double kEasySpacingWhileGrowing = 8;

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
  const Time before = std::exchange(measured_, lineup.now());
  const double kept =
      before == kNever ? 0 : std::exp(-to_seconds(measured_ - before) / kRecentSeconds);
  recent_viewers_ = std::lerp(viewers, recent_viewers_, kept);
  const double easy =
      viewers > kGrowing * recent_viewers_ ? kEasySpacingWhileGrowing : kEasySpacing;
  ease_ = std::min(*median * viewers / lineup.size() / easy, 1.0);
}

// k frames a message cost k - 1 steps of speed and save viewers × (1 - 1/k) messages, so the best k
// grows as the root of the viewers. Speed matters less where neighbours are far apart, as most
// chases there are cut short by a pause or a seek.
Duration Batching::lead(const Lineup& lineup, const Stream& stream) const {
  const auto worth = [this](double unit, std::size_t viewers, double room) {
    if (ease_ < 1) viewers = std::min(viewers, kMostViewersNearTheBound);
    return from_seconds(unit * ease_ * std::sqrt(viewers * std::max(room, 0.0)));
  };
  const double ahead = stream.ahead != nullptr ? lineup.gap_ahead(stream) : 0;
  const double behind = stream.behind != nullptr ? lineup.gap_ahead(*stream.behind) : 0;
  // The policy's heading, as a hurry is over sooner than a long lead is repaid.
  if (stream.heading == Heading::kSlow) {
    const Duration lead =
        worth(kSlowLead, stream.viewers, std::min(ahead + behind, kMostRoomInChases * behind));
    if (stream.needs.frugal) return std::max(lead, kShortLead);
    return stream.needs.unbraked ? std::min(lead, kLongestUnbrakedLead) : lead;
  }
  if (stream.heading == Heading::kCruise || stream.needs.frugal) return kLongestLead;
  // A chaser's short messages would go on splitting those of the stream that it joins.
  return worth(kFastLead, stream.viewers + (stream.ahead != nullptr ? stream.ahead->viewers : 0),
               ahead);
}

}  // namespace convoy::planner
