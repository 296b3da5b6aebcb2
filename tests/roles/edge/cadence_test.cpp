#include "roles/edge/streams/cadence.h"

#include <gtest/gtest.h>

#include "base/core/random.h"

namespace convoy {
namespace {

// A stream on a punctual edge, and when each of its frames left.
struct Stream {
  explicit Stream(SpeedPercent speed)
      : budget({}, speed),
        cadence(speed),
        schedule{.anchor = Time(1h), .nominal_rate = nominal_frames_per_second(speed)},
        window(promise::most_frames_in_window(speed)) {
    cadence.set_margins(budget.margins({}));
  }

  // Returns the messages a second.
  double run(Course course, Duration length, Duration first_late_by = 0s) {
    const Time from = schedule.due(static_cast<double>(left.size()));
    schedule = {from, static_cast<double>(left.size()), schedule.nominal_rate, course.drift};
    int messages = 0;
    for (; schedule.due(static_cast<double>(left.size())) < from + length; ++messages) {
      const auto first = static_cast<Frame>(left.size());
      Cadence::Message message = cadence.next(schedule, first, course.batch);
      EXPECT_LE(message.end - first, course.batch);
      if (!left.empty()) message.at = std::max(message.at, left.back());
      const Time now = message.at + (messages == 0 ? first_late_by : 0s);
      cadence.note_sent(now, schedule, first, message);
      left.resize(message.end, now);
    }
    return messages / to_seconds(length);
  }

  Duration shortest_window() const {
    Duration shortest = Duration::max();
    for (std::size_t i = 0; i + window < left.size(); ++i)
      shortest = std::min(shortest, left[i + window] - left[i]);
    return shortest;
  }

  // The longest delay of one message that leaves no window too slow, by count or by pace.
  Duration covered_delay() const {
    const double slowest = 0.95 * schedule.nominal_rate;
    const auto fewest = static_cast<std::size_t>(std::ceil(10 * slowest - 1e-9));
    Duration covered = Duration::max();
    for (std::size_t i = 0; i + window < left.size(); ++i) {
      covered = std::min(covered, left[i] + 10s - left[i + fewest - 1]);
      for (std::size_t j = i + fewest; j <= i + window; ++j) {
        if (left[j] == left[j - 1]) continue;
        covered = std::min(covered, left[i] + from_seconds((j - i) / slowest) - left[j]);
      }
    }
    return covered;
  }

  Budget budget;
  Cadence cadence;
  Schedule schedule;
  Frame window;
  std::vector<Time> left;
};

TEST(Cadence, ACruiserAndAChaserSendLongMessagesAtEverySpeed) {
  for (const SpeedPercent speed : kSpeeds) {
    for (const Heading heading : {Heading::kCruise, Heading::kFast}) {
      Stream stream(speed);
      EXPECT_LT(stream.run(stream.budget.course({}, heading), 60s), 2.45) << speed;
      EXPECT_GE(stream.shortest_window(), 10027ms) << speed;
      EXPECT_GE(stream.covered_delay(), promise::kCoveredDelay) << speed;
    }
  }
}

TEST(Cadence, NoCourseForAnyAudienceOverfillsAWindowWithWholeMessages) {
  for (const SpeedPercent speed : kSpeeds) {
    for (const Needs& needs : {Needs{}, Needs{.unbraked = true}, Needs{.lagging = true},
                               Needs{.rough = true}, Needs{.shortcut = 100ms}}) {
      for (const Heading heading : {Heading::kSlow, Heading::kCruise, Heading::kFast}) {
        for (Duration lead = 0ms; lead <= kLongestLead; lead += 20ms) {
          Stream stream(speed);
          const Margins margins = stream.budget.margins(needs);
          stream.cadence.set_margins(margins);
          stream.run(stream.budget.course(needs, heading, lead), 35s);
          ASSERT_GE(stream.shortest_window(), margins.spacing - 1ms)
              << speed << "% with a lead of " << lead / 1ms << " ms";
        }
      }
    }
  }
}

TEST(Cadence, MessagesThatGrowKeepBothMargins) {
  Random random(1);
  for (const SpeedPercent speed : kSpeeds) {
    for (Duration lead = 0ms; lead < kLongestLead; lead += 40ms) {
      for (const Heading before : {Heading::kSlow, Heading::kFast}) {
        Stream stream(speed);
        stream.run(stream.budget.course({}, before, lead), random_between(random, 22s, 23s));
        // The budget's linear rule is a little out for long leads on a slow course.
        const Duration covered = std::min(stream.covered_delay(), promise::kCoveredDelay);
        ASSERT_GT(covered, promise::kCoveredDelay - 2ms);
        const Heading after = random_below(random, 2) == 0 ? Heading::kCruise : Heading::kFast;
        stream.run(stream.budget.course({}, after), 32s);
        SCOPED_TRACE(testing::Message() << speed << "% after a lead of " << lead / 1ms << " ms");
        EXPECT_GE(stream.shortest_window(), 10027ms);
        EXPECT_GE(stream.covered_delay(), covered - 10us);
      }
    }
  }
}

TEST(Cadence, WaitingSavesMessagesWhileTheyGrowAndSplitOnesHeal) {
  const auto growing = [](bool waits) {
    Stream stream(kNormalSpeed);
    if (!waits) stream.cadence.set_margins({});
    stream.run(stream.budget.course({}, Heading::kFast, 0s), 12s);
    const Course cruise = stream.budget.course({}, Heading::kCruise);
    const double first_window = stream.run(cruise, 10s);
    stream.run(cruise, 20s);
    return std::pair(first_window, stream.run(cruise, 20s));
  };
  EXPECT_LT(growing(true).first, 0.7 * growing(false).first);
  EXPECT_LT(growing(true).second, 2.25);
}

TEST(Cadence, NotesTheEdgesOwnLatenessAndKeepsToItWhenNoMoreWaitsAreAllowed) {
  Stream stream(kNormalSpeed);
  const Course fast = stream.budget.course({}, Heading::kFast);
  stream.run(fast, 12s);
  stream.run(fast, 2s, /*first_late_by=*/80ms);
  stream.cadence.set_margins({});
  stream.run(fast, 30s);
  EXPECT_GE(stream.shortest_window(), 10017ms);
}

}  // namespace
}  // namespace convoy
