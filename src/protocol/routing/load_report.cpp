#include "protocol/routing/load_report.h"

#include <array>
#include <map>

#include "protocol/routing/cluster_map.h"

namespace convoy {
namespace {

constexpr std::size_t kReportedGroups = 24;
// Groups below this share of an edge's viewers are too small for the director to move.
constexpr std::uint32_t kSmallGroupDivisor = 200;
// A crowd closes at about this share of the edge's viewers, or this share of the lecture's length.
constexpr std::uint32_t kCrowdsPerEdge = 192;
constexpr Frame kLeastCrowdsPerLecture = 8;

struct Tally {
  std::uint32_t viewers = 0;
  GroupLoad load;
  std::vector<Crowd> newcomers;
};

void coarsen(std::vector<Crowd>& crowds, Frame frames, std::uint32_t crowd_size) {
  std::ranges::sort(crowds, {}, &Crowd::phase);
  std::vector<Crowd> coarse;
  for (const Crowd& crowd : crowds) {
    if (coarse.empty() || std::max(coarse.back().viewers, crowd.viewers) >= crowd_size ||
        crowd.phase - coarse.back().phase > frames / kLeastCrowdsPerLecture) {
      coarse.push_back(crowd);
    } else {
      coarse.back().viewers += crowd.viewers;
    }
  }
  crowds = std::move(coarse);
}

}  // namespace

Crowd densest(std::vector<Crowd> crowds, Frame frames) {
  std::ranges::sort(crowds, {}, &Crowd::phase);
  Crowd best;
  std::uint32_t viewers = 0;
  for (std::size_t first = 0, end = 0; first < crowds.size(); ++first) {
    const Frame phase = crowds[first].phase;
    for (; end < first + crowds.size() &&
           distance_ahead(phase, crowds[end % crowds.size()].phase, frames) < kNearby;
         ++end) {
      viewers += crowds[end % crowds.size()].viewers;
    }
    if (viewers > best.viewers) best = {phase, viewers};
    viewers -= crowds[first].viewers;
  }
  return best;
}

LoadReport summarise_load(Duration clock, const NodeLoad& load,
                          std::span<const StreamSample> streams) {
  LoadReport report{.load = load};
  std::uint32_t viewers = 0;
  const auto count = [](const StreamSample& stream, auto& figures) {
    const auto add_to = [&](auto& sum) {
      ++sum.streams;
      sum.receiving += stream.viewers;
    };
    if (stream.arriving) {
      add_to(figures.arrivals);
    } else if (stream.running) {
      add_to(figures);
    }
  };
  // Most groups are far too small to report, which a rough count shows without a tally for each.
  std::array<std::uint32_t, 1024> at_most{};
  for (const StreamSample& stream : streams) {
    viewers += stream.viewers;
    at_most[stream.group.lecture % at_most.size()] += stream.viewers;
    count(stream, report);
  }
  const std::uint32_t small = viewers / kSmallGroupDivisor;
  // Phases go by a lecture's length, and its old recording's streams may outlast a trim.
  std::map<std::pair<RouteKey, Frame>, Tally> tallies;
  for (const StreamSample& stream : streams) {
    if (stream.lecture_frames == 0 || at_most[stream.group.lecture % at_most.size()] <= small)
      continue;
    Tally& tally = tallies[{stream.route_key(), stream.lecture_frames}];
    tally.viewers += stream.viewers;
    tally.load.group = stream.group;
    tally.load.zone = stream.zone;
    tally.load.frames = stream.lecture_frames;
    count(stream, tally.load);
    const Crowd crowd{phase_of(stream.position, clock, stream.group.speed, stream.lecture_frames),
                      stream.viewers};
    (crowd.viewers < kSmallestClass ? tally.load.crowds : tally.load.classes).push_back(crowd);
    if (stream.age < 1s) tally.newcomers.push_back(crowd);
  }

  std::vector<Tally*> busiest;
  for (auto& [key, tally] : tallies) {
    if (tally.viewers <= small) continue;
    const bool same_group = !busiest.empty() && busiest.back()->load.group == tally.load.group &&
                            busiest.back()->load.zone == tally.load.zone;
    if (!same_group) busiest.push_back(&tally);
    if (tally.viewers > busiest.back()->viewers) busiest.back() = &tally;
  }
  std::ranges::stable_sort(busiest, std::greater{}, &Tally::viewers);
  busiest.resize(std::min(busiest.size(), kReportedGroups));
  for (Tally* tally : busiest) {
    for (auto* crowds : {&tally->load.crowds, &tally->load.classes}) {
      coarsen(*crowds, tally->load.frames, viewers / kCrowdsPerEdge + 1);
    }
    tally->load.rush = densest(std::move(tally->newcomers), tally->load.frames);
    report.groups.push_back(std::move(tally->load));
  }
  return report;
}

}  // namespace convoy
