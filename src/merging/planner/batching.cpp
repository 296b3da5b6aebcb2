#include "merging/planner/batching.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace convoy::planner {
namespace {

// A lone viewer's lead on a slow stream, in seconds, where its neighbours are a second apart.
constexpr double kSlowLead = 0.03;
// More room than this many seconds, or this many times the chase, makes no difference.
constexpr double kMostRoom = 10;
constexpr double kMostRoomInChases = 5;
// Among players that do not report, chasers gain so little that slowing does much of the work.
constexpr Duration kLongestUnbrakedLead = 90ms;
// A chaser from further back, in seconds, is not worth any messages.
constexpr double kFarChaser = 30;
// A fast stream pays for its lead only when it turns slow. So many seconds from its target, it has
// use of pairs for longer than it would take to repay them, and a lone viewer of the longest lead.
constexpr Duration kLeadOfAPair = 40ms;
constexpr double kGapWorthPairs = 0.4;
constexpr double kGapWorthLongestLead = 1;

// The promise bounds streams / √viewers. An edge that holds only bands of a lecture cannot count
// those, but the median gap times the viewers a stream goes as the inverse square of that ratio. It
// is about 15 s near the bound of `brief`, and from this many seconds there is room to spare.
constexpr double kEasySpacing = 30;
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

// At full speed a message can grow by only one frame in each window. So the small messages of a
// short chase would last for another minute, for all who share the stream, if that stays fast.
bool Batching::earns_longest_lead(const Lineup& lineup, const Stream& chaser) const {
  if (chaser.ahead == nullptr) return false;
  const auto worth = [this](std::size_t viewers, double gap) {
    return ease_ * ease_ * std::sqrt(viewers) * gap > kGapWorthLongestLead;
  };
  if (worth(chaser.viewers, lineup.gap_ahead(chaser))) return true;
  if (ease_ < 1) return false;
  if (chaser.lead > kLeadOfAPair) return true;
  const Stream& target = *chaser.ahead;
  if (target.ahead == nullptr || !lineup.can_catch(target, *target.ahead)) return false;
  const double beyond = lineup.gap_ahead(target);
  const bool will_wait =
      chaser.behind != nullptr && lineup.gap_ahead(*chaser.behind) <= std::min(beyond, kFarChaser);
  return !will_wait && worth(chaser.viewers + target.viewers, beyond);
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
  if (heading == Heading::kFast) {
    if (earns_longest_lead(lineup, stream)) return kLongestLead;
    return ahead > kGapWorthPairs ? kLeadOfAPair : 0us;
  }
  const double weight = ease_ * std::sqrt(stream.viewers);
  const double room = std::min({ahead + behind, kMostRoomInChases * behind, kMostRoom});
  return std::min(from_seconds(kSlowLead * weight * std::sqrt(std::max(room, 0.0))),
                  stream.needs.unbraked ? kLongestUnbrakedLead : kShortLead);
}

}  // namespace convoy::planner
