// Follows a group's orders as an edge would, under random traffic, and checks what viewers get.

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "base/core/random.h"
#include "merging/planner/merge_group.h"

namespace convoy {
namespace {

constexpr Frame kFrames = 90'000;
constexpr Duration kWindow = 10s;

struct Course {
  Time from;
  double drift = 0;
  Duration lead{};
};

// One viewer's courses, across merges.
struct Run {
  std::vector<Course> courses;
  Time end;

  double drift_gained(Time from, Time to) const {
    double seconds = 0;
    for (std::size_t i = 0; i < courses.size(); ++i) {
      const Time until = i + 1 < courses.size() ? courses[i + 1].from : end;
      const Duration overlap = std::min(until, to) - std::max(courses[i].from, from);
      if (overlap > 0s) seconds += courses[i].drift * to_seconds(overlap);
    }
    return seconds;
  }

  // The least margin over the slowest allowed course, in seconds. It is linear between the moments
  // when either end of the window meets a change of course, so those are enough.
  double least_margin(double limit) const {
    double least = 1;
    for (std::size_t i = 0; i + 1 < courses.size(); ++i) {
      std::vector<Time> starts{courses[i].from, courses[i + 1].from};
      for (const Course& later : courses) starts.push_back(later.from - kWindow);
      for (const Time start : starts) {
        if (start < courses[i].from || start > courses[i + 1].from || start + kWindow > end)
          continue;
        least = std::min(least, drift_gained(start, start + kWindow) + limit * to_seconds(kWindow) -
                                    to_seconds(courses[i].lead));
      }
    }
    return least;
  }
};

class Edge {
 public:
  Edge(const PlannerSettings& settings, SpeedPercent speed, std::uint64_t seed)
      : settings_(settings),
        frame_rate_(nominal_frames_per_second(speed)),
        group_(settings, kFrames, speed),
        random_(seed) {}

  // Calls come late and changes come in batches, as on a busy edge.
  void run(int steps) {
    for (int step = 0; step < steps; ++step) {
      now_ += random_between(random_, 0s, 1500ms);
      if (random_below(random_, 3) > 0) add();
      if (random_below(random_, 6) == 0 && !streams_.empty()) remove();
      if (random_below(random_, 40) == 0) set_frugal(random_below(random_, 3) == 0);
      if (random_below(random_, 4) > 0) advance();
    }
    advance();
    while (!streams_.empty()) remove();
  }

  std::vector<Run> runs;
  int merges = 0;
  int slow_with_lead = 0;

 private:
  struct Stream {
    Steer course;
    std::vector<std::size_t> runs;
  };

  double position(const Stream& stream, Time time) const {
    return stream.course.position +
           frame_rate_ * (1 + stream.course.drift) * to_seconds(time - stream.course.at);
  }

  Duration lead_of(const Steer& course) const {
    return from_seconds((course.batch - 1) / (frame_rate_ * (1 + course.drift)));
  }

  void add() {
    const StreamId id = runs.size() + 1;
    const double phase = static_cast<double>(random_below(random_, 400));
    const double place = phase + frame_rate_ * to_seconds(now_.time_since_epoch());
    group_.add(now_, id, place, std::size_t{1} << random_below(random_, 10));
    streams_[id] = {{id, now_, place}, {runs.size()}};
    runs.push_back({{{now_}}});
  }

  void set_frugal(bool frugal) {
    for (const auto& [id, stream] : streams_) group_.set_needs(now_, id, {.frugal = frugal});
  }

  void remove() {
    const auto chosen = std::next(streams_.begin(), random_below(random_, streams_.size()));
    group_.remove(now_, chosen->first);
    for (const std::size_t run : chosen->second.runs) runs[run].end = now_;
    streams_.erase(chosen);
  }

  void advance() {
    std::vector<MergeOrder> orders;
    ASSERT_GT(group_.advance(now_, orders), now_);
    for (const MergeOrder& order : orders) {
      std::visit([this](const auto& chosen) { obey(chosen); }, order);
    }
  }

  void obey(const Steer& order) {
    Stream& stream = streams_.at(order.stream);
    EXPECT_GE(order.at, std::exchange(last_order_, order.at));
    EXPECT_LE(order.at, now_);
    EXPECT_NEAR(order.position, position(stream, order.at), 1e-4);
    EXPECT_LE(std::abs(order.drift), settings_.steering_limit);
    // The most frames that a window may hold take longer than a window.
    const int most = static_cast<int>(frame_rate_ * 10.5);
    EXPECT_GE(most / (frame_rate_ * (1 + order.drift)), 10.028 - 1e-6);
    EXPECT_LE(to_seconds(lead_of(order)) * (1 + order.drift),
              to_seconds(settings_.max_lead) + 1e-6);
    slow_with_lead += order.drift < 0 && order.batch > 1;
    stream.course = order;
    follow(stream.runs, order.at, order);
  }

  // A merge has no time of its own: it is when the two courses cross.
  void obey(const Merge& order) {
    Stream& kept = streams_.at(order.kept);
    const Stream& dropped = streams_.at(order.dropped);
    Time time = std::max(kept.course.at, dropped.course.at);
    const double gap = position(kept, time) - position(dropped, time);
    if (std::abs(gap) > 1e-4) {
      ASSERT_NE(dropped.course.drift, kept.course.drift);
      const double seconds = gap / frame_rate_ / (dropped.course.drift - kept.course.drift);
      ASSERT_GT(seconds, 0);
      time += from_seconds(seconds);
    }
    EXPECT_LE(time, now_ + 1ms);
    follow(dropped.runs, time, kept.course);
    kept.runs.insert(kept.runs.end(), dropped.runs.begin(), dropped.runs.end());
    streams_.erase(order.dropped);
    ++merges;
  }

  void follow(const std::vector<std::size_t>& viewers, Time from, const Steer& course) {
    for (const std::size_t viewer : viewers) {
      std::vector<Course>& courses = runs[viewer].courses;
      courses.push_back({std::max(from, courses.back().from), course.drift, lead_of(course)});
    }
  }

  PlannerSettings settings_;
  double frame_rate_;
  MergeGroup group_;
  Random random_;
  Time now_;
  Time last_order_;
  std::map<StreamId, Stream> streams_;
};

class RandomTraffic : public testing::TestWithParam<std::string> {};

TEST_P(RandomTraffic, OrdersAreContinuousAndSendingAheadCostsNoMargin) {
  int merges = 0;
  int slow_with_lead = 0;
  for (std::uint64_t seed = 0; seed < 18; ++seed) {
    const PlannerSettings settings{.policy = GetParam(),
                                   .steering_limit = std::array{0.04, 0.01, 0.048}[seed / 6],
                                   .max_lead = seed % 5 < 2 ? kShortLead : kLongestLead};
    const SpeedPercent speed = kSpeeds[seed % kSpeeds.size()];
    Edge edge(settings, speed, seed);
    edge.run(300);
    // The fewest frames that a window may hold must fit into it beside a delay of 265 ms.
    const double fewest = std::ceil(speed * 2.375);
    const double allowance = 1 - fewest / (speed * 0.25 * 9.735);
    for (const auto& run : edge.runs) {
      ASSERT_GE(run.least_margin(allowance), -1e-5) << "seed " << seed;
    }
    merges += edge.merges;
    slow_with_lead += edge.slow_with_lead;
  }
  EXPECT_EQ(merges > 100, GetParam() != "none");
  EXPECT_EQ(slow_with_lead > 100, GetParam() != "none");
}

INSTANTIATE_TEST_SUITE_P(Policies, RandomTraffic, testing::ValuesIn(policy_names()),
                         [](const auto& info) {
                           std::string name = info.param;
                           std::ranges::replace(name, '-', '_');
                           return name;
                         });

}  // namespace
}  // namespace convoy
