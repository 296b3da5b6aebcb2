#include "tools/trace/workload.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace convoy {
namespace {

template <typename Predicate>
double count(const Trace& trace, Predicate predicate) {
  return static_cast<double>(std::ranges::count_if(trace.rows, predicate));
}

double count(const Trace& trace, Action action) {
  return count(trace, [&](const TraceRow& row) { return row.action == action; });
}

TEST(Workload, BriefViewersSeekOncePerFourMinutes) {
  const Trace trace = make_workload({.name = "steady-brief", .scale = 0.1});
  EXPECT_NEAR(count(trace, Action::kSeek), 2000 * 5390.0 / 240, 900);
  EXPECT_EQ(count(trace, Action::kPause), 0);
  EXPECT_NEAR(count(trace, [](auto& r) { return r.action == Action::kPlay && r.time <= 20s; }),
              2000, 25);
}

TEST(Workload, StudyViewersPlayThreeQuartersOfTheTime) {
  const Trace trace = make_workload({.name = "steady-study", .scale = 0.1});
  const double pauses = count(trace, Action::kPause);
  const double skips = count(trace, Action::kSkip);
  EXPECT_NEAR(pauses / skips, 27.0 / 18, 0.03);
  EXPECT_NEAR(
      count(trace, [](auto& r) { return r.action == Action::kSkip && r.value < 0; }) / skips, 0.64,
      0.01);
  EXPECT_NEAR(pauses / 27 * 3600 / (2000 * 5390.0), 0.76, 0.02);
}

TEST(Workload, ReleaseNightRushesOneNewLectureOverAZipfCatalogue) {
  const Trace trace = make_workload({.name = "release-night", .scale = 0.1});
  std::map<LectureId, int> early_plays;
  int rush = 0;
  for (const TraceRow& row : trace.rows) {
    if (row.action != Action::kPlay) continue;
    if (row.lecture == kNewLecture) {
      EXPECT_TRUE(row.time >= 300s && row.time <= 900s && row.value == 0);
      ++rush;
    } else if (row.value > 0) {
      ++early_plays[row.lecture];
    }
  }
  EXPECT_EQ(rush, 2000);
  EXPECT_NEAR(early_plays[0], 700, 80);
  EXPECT_NEAR(early_plays[1], 350, 60);
  EXPECT_LE(trace.end(), 3300s);
}

TEST(Workload, ANationRushesOneLectureAtMixedSpeeds) {
  const Trace trace = make_workload({.name = "national", .scale = 0.02});
  const auto plays = [&](bool is_new, Duration from, Duration to) {
    return count(trace, [&](const TraceRow& r) {
      return r.action == Action::kPlay && (r.lecture == kNewLecture) == is_new &&
             (r.value == 0) == is_new && r.time >= from && r.time <= to;
    });
  };
  EXPECT_EQ(plays(false, 0s, 240s), 4000);
  EXPECT_EQ(plays(true, 300s, 720s), 2000);
  EXPECT_NEAR(count(trace, Action::kSpeed) / count(trace, Action::kPlay), 0.42, 0.02);
  EXPECT_LE(trace.end(), 900s);
  EXPECT_EQ(std::set(trace.students.begin(), trace.students.end()).size(), trace.students.size());
  EXPECT_EQ(trace.students.back(), "s30000");
}

TEST(Workload, ClassesStartDifferentLecturesAndAThirdKeepStopping) {
  const Trace trace = make_workload({.name = "classes", .scale = 0.1});
  std::map<LectureId, int> pupils;
  std::map<std::int64_t, int> arrivals;
  std::set<std::uint32_t> restless;
  for (const TraceRow& row : trace.rows) {
    if (row.action != Action::kPlay) continue;
    if (row.value == TraceRow::kNoValue) {
      restless.insert(row.student);
    } else {
      ++pupils[row.lecture];
      ++arrivals[row.time / 10s];
    }
  }
  for (const auto& [lecture, size] : pupils) EXPECT_TRUE(size >= 20 && size <= 40) << size;
  for (int span = 0; span < 4; ++span) EXPECT_NEAR(arrivals[span], 4000, 250);
  EXPECT_NEAR(restless.size(), 16'000 / 3.0, 60);
  EXPECT_GT(count(trace, Action::kStop), 4 * restless.size());
  EXPECT_NEAR(count(trace, Action::kSpeed) / count(trace, Action::kPlay), 0.42, 0.02);
}

TEST(Workload, APremieresHerdPlaysSeeksPausesAndResumesTogether) {
  const Trace trace = make_workload({.name = "premiere", .scale = 0.1});
  const auto herd = [&](Action action, Duration from, Duration to) {
    return count(trace, [&](const TraceRow& r) {
      return r.lecture == kNewLecture && r.action == action && r.time >= from && r.time < to;
    });
  };
  EXPECT_NEAR(count(trace, [](auto& r) { return r.action == Action::kPlay && r.value > 0; }), 4000,
              5);
  EXPECT_EQ(herd(Action::kPlay, 0s, 240s), 0);
  EXPECT_EQ(herd(Action::kPlay, 240s, 300s), 2000);
  // Within one mean delay, 63% have acted.
  EXPECT_NEAR(herd(Action::kPlay, 240s, 243s), 1264, 70);
  EXPECT_NEAR(herd(Action::kSeek, 420s, 423s), 1264, 70);
  EXPECT_NEAR(herd(Action::kResume, 600s, 603s), 1264, 70);
  EXPECT_GT(herd(Action::kSkip, 243s, 420s), 1000);
  EXPECT_LE(trace.end(), 780s);

  std::map<std::uint32_t, bool> paused;
  for (const TraceRow& row : trace.rows) {
    if (row.lecture != kNewLecture) continue;
    EXPECT_FALSE(row.time > 585s && row.time < 600s) << "everybody is paused";
    if (row.action == Action::kSeek) {
      EXPECT_EQ(row.value, 1800 * kFramesPerSecond);
    } else if (row.action == Action::kPause || row.action == Action::kResume) {
      const bool pauses = row.action == Action::kPause;
      EXPECT_NE(std::exchange(paused[row.student], pauses), pauses);
    }
  }
}

TEST(Workload, ExamEveHasAThirdOfItsViewersOnOneLecture) {
  const Trace trace = make_workload({.name = "exam-eve", .scale = 0.01});
  const auto arrives = [](const TraceRow& r) { return r.action == Action::kPlay && r.value > 0; };
  EXPECT_NEAR(count(trace, arrives), 1800, 2);
  EXPECT_NEAR(count(trace, [&](auto& r) { return arrives(r) && r.lecture == kNewLecture; }), 600,
              2);
}

TEST(Workload, RoughTrafficHasEveryActionAndWholeClasses) {
  const Trace trace = make_workload({.name = "rough", .scale = 0.1});
  EXPECT_GT(count(trace, Action::kSpeed), 100);
  EXPECT_GT(count(trace, Action::kStop), 100);
  EXPECT_GT(count(trace, [](auto& r) { return r.action == Action::kPlay && r.value < 0; }), 100);
  std::map<std::pair<std::int64_t, LectureId>, int> pauses_by_second;
  int most = 0;
  for (const TraceRow& row : trace.rows) {
    if (row.action != Action::kPause) continue;
    most = std::max(most, ++pauses_by_second[{row.time / 1s, row.lecture}]);
  }
  EXPECT_GE(most, 25);
}

TEST(Workload, TheSeedDecidesTheTraceAndUntilCutsIt) {
  WorkloadOptions options{.name = "rough", .scale = 0.01};
  const Trace whole = make_workload(options);
  options.until = 100s;
  const Trace cut = make_workload(options);
  EXPECT_TRUE(std::equal(cut.rows.begin(), cut.rows.end(), whole.rows.begin()));
  EXPECT_LE(cut.end(), 100s);
  EXPECT_GT(whole.rows.at(cut.rows.size()).time, 100s);
  options.seed = 2;
  EXPECT_NE(make_workload(options).rows, cut.rows);
}

TEST(Workload, RefusesUnknownNamesAndScales) {
  EXPECT_THROW(make_workload({.name = "calm"}), std::invalid_argument);
  EXPECT_THROW(make_workload({.name = "rough", .scale = 0}), std::invalid_argument);
  EXPECT_THROW(make_workload({.name = "rough", .scale = 1e9}), std::invalid_argument);
}

}  // namespace
}  // namespace convoy
