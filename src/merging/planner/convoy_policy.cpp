#include "merging/planner/convoy_policy.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

#include "merging/planner/discounted_tree.h"

namespace convoy::planner {
namespace {

// Streams are dense when their mean gap is under this many seconds.
constexpr double kDenseGap = 10;

// The tree takes in this many streams on each side of a change. Only the nearest of them follow it,
// since it knows too little of the others' surroundings.
constexpr int kTreeSight = kMaxDiscountedStreams / 2;
constexpr int kTreeFollowers = 2;
constexpr double kDiscountInMeanGaps = 0.8;

// Among sparse streams, a choice depends on this many gaps on each side.
constexpr int kSight = 4;
// A lone viewer's stream often ends at their next pause or seek. So it counts as further away, and
// as twice as far where the mean gap is this many seconds.
constexpr double kGapThatHalvesLoneStreams = 67;
// In seconds. Running slow drains buffers and is then heard, and it limits batching. So a chaser
// from further back does the work alone, while the stream cruises.
constexpr double kFarthestToWaitFor = 30;
constexpr double kOutOfReach = std::numeric_limits<double>::infinity();

// The streams on one side of a stream, nearest first, as far as each can meet the one before.
struct Side {
  struct Neighbour {
    double gap;
    double doubt;  // Multiplies distances to it.
  };
  std::array<Neighbour, kSight> neighbours{};
  int count = 0;
};

Side look(const Lineup& lineup, const Stream& stream, Stream* Stream::*next, double lone_doubt) {
  Side side;
  for (const Stream* near = &stream; side.count < kSight && near->*next != nullptr;
       near = near->*next) {
    const Stream& far = *(near->*next);
    const Stream& rear = next == &Stream::ahead ? *near : far;
    if (!lineup.can_catch(rear, *rear.ahead)) break;
    side.neighbours[side.count++] = {lineup.gap_ahead(rear), far.viewers > 1 ? 1 : lone_doubt};
  }
  return side;
}

// A target with closer company on its far side retreats to the middle of that company.
double retreat(const Side& side, int target, double distance) {
  double company = 0;
  double beyond = 0;
  for (int i = target + 1; i < side.count; ++i) {
    beyond += side.neighbours[i].gap;
    if ((beyond - company) * side.neighbours[i].doubt + company / 2 < distance) company = beyond;
  }
  return company / 2;
}

// To the best target, which may be a crowd beyond a lone neighbour. The furthest stream in sight is
// no target, because its company is unknown.
double distance_to_join(const Side& side) {
  double best = kOutOfReach;
  double distance = 0;
  for (int i = 0; i < std::min(side.count, kSight - 1); ++i) {
    distance += side.neighbours[i].gap;
    best = std::min(best, (distance + retreat(side, i, distance)) * side.neighbours[i].doubt);
  }
  return best;
}

Heading choose(const Lineup& lineup, const Stream& stream, double lone_doubt) {
  const Side ahead = look(lineup, stream, &Stream::ahead, lone_doubt);
  const Side behind = look(lineup, stream, &Stream::behind, lone_doubt);
  if (ahead.count == 0 && behind.count == 0) return Heading::kCruise;
  if (distance_to_join(ahead) <= distance_to_join(behind)) return Heading::kFast;
  return behind.neighbours[0].gap <= kFarthestToWaitFor ? Heading::kSlow : Heading::kCruise;
}

// An edge may hold only a few narrow bands of a lecture, with holes between them. Streams that are
// spread over all of it leave some long gaps too, so covering a third counts as covering the whole.
double covered_share(Lineup& lineup) {
  constexpr std::size_t kFewestToJudge = 12;
  constexpr double kHoleInMeanGaps = 4;
  constexpr double kLeastShare = 0.01;
  // More than this would make a long step, and are dense however they are spread.
  constexpr std::size_t kMostToVisit = 1000;
  if (lineup.size() < kFewestToJudge || lineup.size() > kMostToVisit) return 1;
  double covered = 0;
  for (const Stream* rear = lineup.front()->behind; rear != nullptr; rear = rear->behind) {
    const double gap = lineup.gap_ahead(*rear);
    if (gap < kHoleInMeanGaps * lineup.mean_gap()) covered += gap;
  }
  const double share = covered / lineup.length();
  return share < 1.0 / 3 ? std::max(share, kLeastShare) : 1;
}

// The stream `places` behind `stream`, or the rearmost, and how many places behind that is.
std::pair<Stream*, int> step_back(Stream& stream, int places) {
  Stream* rear = &stream;
  int steps = 0;
  for (; steps < places && rear->behind != nullptr; ++steps) rear = rear->behind;
  return {rear, steps};
}

}  // namespace

void ConvoyPolicy::on_removed(Stream* behind, Stream* ahead) {
  if (Stream* neighbour = behind != nullptr ? behind : ahead) reconsider_around(*neighbour);
}

void ConvoyPolicy::reconsider_around(Stream& stream) {
  // Measuring visits every stream, so it waits for as many changes.
  if (++changes_since_measuring_ >= lineup_.size()) {
    changes_since_measuring_ = 0;
    covered_share_ = covered_share(lineup_);
  }
  if (usual_gap() < kDenseGap) return follow_local_tree(stream);
  head_for_lasting_neighbours(stream);
}

void ConvoyPolicy::follow_local_tree(Stream& stream) {
  std::array<Stream*, kMaxDiscountedStreams> streams{};
  std::array<double, kMaxDiscountedStreams> places{};
  auto [next, middle] = step_back(stream, kTreeSight);
  int count = 0;
  for (; next != nullptr && count <= middle + kTreeSight; next = next->ahead, ++count) {
    streams[count] = next;
    places[count] = lineup_.place(*next);
  }
  const auto pulls =
      discounted_pulls(std::span(places).first(count),
                       {lineup_.length(), lineup_.limit(), kDiscountInMeanGaps * usual_gap()});
  const int last = std::min(middle + kTreeFollowers, count - 1);
  for (int i = std::max(middle - kTreeFollowers, 0); i <= last; ++i) {
    const Heading way = pulls[i] > 0 ? Heading::kFast : Heading::kSlow;
    lineup_.steer(*streams[i], pulls[i] == 0 ? Heading::kCruise : way);
  }
}

void ConvoyPolicy::head_for_lasting_neighbours(Stream& stream) {
  const double lone_doubt = 1 + usual_gap() / kGapThatHalvesLoneStreams;
  auto [next, middle] = step_back(stream, kSight);
  for (int i = 0; next != nullptr && i <= middle + kSight; next = next->ahead, ++i) {
    lineup_.steer(*next, choose(lineup_, *next, lone_doubt));
  }
}

}  // namespace convoy::planner
