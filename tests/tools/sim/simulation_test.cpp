#include "tools/sim/simulation.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cmath>
#include <sstream>

#include "tools/sim/floor.h"
#include "tools/sim/report.h"
#include "tools/trace/workload.h"

namespace convoy::sim {
namespace {

constexpr double kServerLead = 0.52;
constexpr double kHalfARun = 0.14;
constexpr double kHalfARunAfterTenSeconds = 0.06;

Options options_for(const char* policy, Duration buffer, Duration from, Duration to) {
  return {.planner = {.policy = policy, .steering_limit = 0.04, .max_lead = 0s, .delay = 0s},
          .buffer = buffer,
          .from = from,
          .to = to};
}

Totals replay(const std::string& rows, Duration buffer, Duration to) {
  std::istringstream text("time,student,action,lecture,value\n" + rows);
  return simulate(read_trace(text), options_for("convoy", buffer, 0s, to)).cluster.totals;
}

double fraction(const Figures& figures) {
  return figures.totals[kStreamSeconds] / figures.totals[kPlayingSeconds];
}

TEST(Simulation, CountsTwoStreamsUntilTheyMerge) {
  const Totals totals = replay("0,a,play,1,0\n2,b,play,1,0\n", 0s, 100s);
  EXPECT_NEAR(totals[kStreamSeconds], 100 + 25 + kServerLead + kHalfARun, 1e-3);
  EXPECT_NEAR(totals[kPlayingSeconds], 198, 1e-3);
  EXPECT_NEAR(totals[kOffNominalSeconds], 50, 1e-3);
  EXPECT_NEAR(totals[kSteeredSeconds], 50, 1e-3);
  EXPECT_NEAR(totals[kWrites], 198 * 25, 1e-2);
}

TEST(Simulation, MemoryLeavesTheStreamsAsTheyAreAndSparesTheServersMoreAsItGrows) {
  const Trace trace = make_workload({.name = "release-night", .scale = 0.01, .until = 900s});
  Options options{.from = 600s, .to = 900s, .edges = 2};
  const Totals without = simulate(trace, options).cluster.totals;
  EXPECT_EQ(without[kMemorySeconds], 0);
  double spared = 0;
  for (const double gigabytes : {0.5, 5.0}) {
    options.edge_memory_gb = gigabytes;
    const Totals totals = simulate(trace, options).cluster.totals;
    EXPECT_EQ(totals[kStreamSeconds], without[kStreamSeconds]);
    EXPECT_GT(totals[kMemorySeconds], spared + 0.05 * totals[kStreamSeconds]);
    spared = totals[kMemorySeconds];
  }
}

TEST(Simulation, AFollowerIsFedFromMemoryIfTheGapFits) {
  std::istringstream text("time,student,action,lecture,value\n0,a,play,1,400\n0,b,play,1,0\n");
  const Trace trace = read_trace(text);
  Options options = options_for("none", 0s, 500s, 1500s);
  // 400 s of video are 75 MB.
  options.edge_memory_gb = 0.08;
  EXPECT_NEAR(simulate(trace, options).cluster.totals[kMemorySeconds], 1000, 0.1);
  options.edge_memory_gb = 0.04;
  EXPECT_NEAR(simulate(trace, options).cluster.totals[kMemorySeconds], 500, 130);
}

TEST(Simulation, OtherLecturesAndOtherSpeedsNeverMerge) {
  const Totals totals =
      replay("0,a,play,1,0\n0,b,play,2,0\n1,c,play,1,0\n1,c,speed,1,1.25\n", 0s, 100s);
  EXPECT_NEAR(totals[kStreamSeconds], 299 + kServerLead, 1e-3);
}

TEST(Simulation, ABufferAbsorbsAPauseAndARewindThatWouldOtherwiseSplit) {
  const std::string rows =
      "0,a,play,1,0\n0,b,play,1,0\n30,a,pause,1,\n50,a,resume,1,\n60,a,skip,1,-15\n";
  const Totals buffered = replay(rows, 100s, 100s);
  EXPECT_NEAR(buffered[kStreamSeconds], 100 + kServerLead, 1e-3);
  EXPECT_NEAR(buffered[kPlayingSeconds], 180, 1e-3);
  EXPECT_NEAR(buffered[kLastHopSeconds], 200, 1e-3);
  EXPECT_NEAR(replay(rows, 0s, 100s)[kStreamSeconds],
              150 + 2 * kServerLead + kHalfARunAfterTenSeconds, 1e-3);
}

TEST(Simulation, APausedViewerIsPickedUpByAPassingStream) {
  // Too far apart to meet by steering. The stream of b reaches 3,010 s after 410 s.
  const Totals totals =
      replay("0,a,play,1,3000\n0,b,play,1,2600\n10,a,pause,1,\n450,a,resume,1,\n", 600s, 500s);
  EXPECT_NEAR(totals[kStreamSeconds], 510 + kServerLead + kHalfARunAfterTenSeconds, 1e-3);
  EXPECT_NEAR(totals[kLastHopSeconds], 510 + 90, 0.01);
}

TEST(Simulation, CountsBufferedVideoThatIsSkippedOrAbandoned) {
  const Totals totals = replay(
      "0,a,play,1,0\n0,b,play,1,0\n10,a,pause,1,\n50,a,resume,1,\n60,a,skip,1,15\n70,a,stop,1,\n",
      100s, 100s);
  EXPECT_NEAR(totals[kUnwatchedSeconds], 40, 1e-3);
}

TEST(Simulation, ContinuesFromTheSavedPositionAndStopsAtTheEnd) {
  for (const Duration buffer : {0s, 600s}) {
    const Totals totals =
        replay("0,a,play,1,3500\n40,a,stop,1,\n50,a,play,1,\n200,a,seek,1,0\n", buffer, 300s);
    EXPECT_NEAR(totals[kPlayingSeconds], 100, 0.05);
    EXPECT_NEAR(totals[kStreamSeconds], 100 + kServerLead + kHalfARun, 0.05);
  }
}

TEST(Simulation, APausedViewerMayLookAtTheEndAndComeBack) {
  const Totals totals = replay(
      "0,a,play,1,0\n10,a,pause,1,\n11,a,seek,1,3600\n12,a,seek,1,50\n20,a,resume,1,\n", 600s, 30s);
  EXPECT_NEAR(totals[kPlayingSeconds], 20, 1e-3);
}

TEST(Simulation, SendsHeavyVideoInShorterMessages) {
  std::istringstream text("time,student,action,lecture,value\n0,a,play,1,0\n");
  const Trace trace = read_trace(text);
  const auto writes = [&](std::uint32_t frame_bytes) {
    return simulate(trace, {.synthetic_frame_bytes = frame_bytes, .to = 100s}).top.totals[kWrites];
  };
  EXPECT_NEAR(writes(128), 2565.0 / 12, 1);
  EXPECT_NEAR(writes(7500), 2565.0 / 5, 1);
}

TEST(Simulation, RefusesAnEmptySpan) {
  EXPECT_THROW(simulate({}, {.from = 1s}), std::invalid_argument);
  EXPECT_THROW(simulate({}, options_for("convoy", 0s, 5s, 5s)), std::invalid_argument);
}

TEST(Simulation, OurPolicyLiesBetweenTheFloorAndEveryRival) {
  const Trace trace =
      make_workload({.name = "steady-brief", .scale = 0.1, .seed = 5, .until = 1500s});
  const Figures ours = simulate(trace, options_for("convoy", 0s, 900s, 1500s)).top;
  EXPECT_GT(ours.totals[kStreamSeconds], ours.floor_stream_seconds);
  EXPECT_LT(ours.totals[kStreamSeconds], 1.35 * ours.floor_stream_seconds);
  for (const std::string& policy : policy_names()) {
    const Figures rival = simulate(trace, options_for(policy.c_str(), 0s, 900s, 1500s)).top;
    EXPECT_LT(fraction(ours), 1.01 * fraction(rival)) << policy;
    EXPECT_EQ(fraction(rival) > 1, policy == "none") << policy;
  }
}

TEST(Simulation, TheDefaultsKeepTheFractionPromiseInEveryMinute) {
  struct Case {
    const char* workload;
    Duration buffer;
    double bound;
  };
  for (const Case& c : {Case{"steady-brief", 0s, 16}, Case{"steady-study", 0s, 27},
                        Case{"steady-study", kDefaultTimeshift, 13}}) {
    const Report report = simulate(make_workload({.name = c.workload, .scale = 0.1, .seed = 6}),
                                   {.buffer = c.buffer, .from = 3600s, .to = 5400s});
    ASSERT_EQ(report.top_minutes.size(), 30);
    for (const Minute& minute : report.top_minutes) {
      EXPECT_LT(minute.streams, c.bound * std::sqrt(minute.playing_viewers)) << c.workload;
    }
  }
}

// Renditions merge no more than lectures do, so three lectures stand for them.
TEST(KnownBug, AnAudienceInThreeRenditionsPassesTheBoundOfStudy) {
  Trace trace = make_workload({.name = "steady-study", .scale = 0.2, .seed = 6});
  for (TraceRow& row : trace.rows) row.lecture = row.student % 3;
  const Report report = simulate(trace, {.from = 3600s, .to = 5400s});
  const auto bound = [](const Figures& figures) {
    return 8 / std::sqrt(figures.totals[kPlayingSeconds] / 1800);
  };
  const Figures& all = report.cluster;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(fraction(all), bound(all)), "bound");
  EXPECT_LT(fraction(all), 1.15 * bound(all));
  EXPECT_LT(fraction(report.top), bound(report.top));
  EXPECT_EQ(report.whole_run[kRefusals], 0);
}

TEST(KnownBug, AYoungAudienceInZonesPassesTheBoundOfBrief) {
  const auto times_root = [&](std::uint32_t seed, Duration from) {
    const Trace trace = make_workload({.name = "steady-brief", .scale = 0.09, .seed = seed});
    const Report report =
        simulate(trace, {.from = from, .to = from + 240s, .edges = 6, .zones = {.count = 3}});
    return fraction(report.cluster) * std::sqrt(report.cluster.totals[kPlayingSeconds] / 240);
  };
  const double young = std::max(times_root(7, 240s), times_root(8, 240s));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(young, 17), "young");
  EXPECT_LT(young, 18);
  EXPECT_LT(std::max(times_root(7, 900s), times_root(8, 900s)), 15.5);
}

// Each zone is an audience of its own, and keeps the bound as one.
TEST(KnownBug, ListedZonesPassTheBoundsOfOneAudience) {
  struct Case {
    const char* workload;
    Duration buffer;
    double bound;
  };
  for (const Case& c : {Case{"steady-brief", 0s, 17}, Case{"steady-study", kDefaultTimeshift, 8}}) {
    SCOPED_TRACE(c.workload);
    const Trace trace =
        make_workload({.name = c.workload, .scale = 0.3, .seed = 6, .until = 1200s});
    const Options listed{.buffer = c.buffer,
                         .from = 900s,
                         .to = 1200s,
                         .edges = 3,
                         .zones = {.count = 3, .students = {45, 30, 25}}};
    const auto allowed = [&](const Totals& totals) {
      return c.bound * std::sqrt(totals[kPlayingSeconds] * 300);
    };
    double allowed_in_zones = 0;
    for (const ZoneNumber zone : {1, 2, 3}) {
      Trace own = trace;
      std::erase_if(own.rows, [&](const TraceRow& row) {
        return listed.zones.home_of(trace.students[row.student]) != zone;
      });
      const Totals totals =
          simulate(own, {.buffer = c.buffer, .from = listed.from, .to = listed.to}).cluster.totals;
      EXPECT_LT(totals[kStreamSeconds], allowed(totals));
      allowed_in_zones += allowed(totals);
    }
    const Report report = simulate(trace, listed);
    const Totals& all = report.cluster.totals;
    EXPECT_LT(all[kStreamSeconds], allowed_in_zones);
    EXPECT_EQ(report.whole_run[kRefusals], 0);
    EXPECT_NONFATAL_FAILURE(EXPECT_LT(all[kStreamSeconds], allowed(all)), "allowed");
  }
}

TEST(Simulation, TenEdgesCostLittleMoreThanOne) {
  const Trace trace =
      make_workload({.name = "steady-study", .scale = 0.5, .seed = 7, .until = 900s});
  Options options = options_for("convoy", kDefaultTimeshift, 500s, 900s);
  const Report one = simulate(trace, options);
  options.edges = 10;
  const Report ten = simulate(trace, options);
  EXPECT_EQ(ten.top_edges, 10);
  EXPECT_GT(ten.whole_run[kHandovers], 1000);
  EXPECT_LT(fraction(ten.top), 1.05 * fraction(one.top));
}

TEST(Simulation, KeepsAPremiereEvenOnUnequalEdgesOfWhichOneFails) {
  const Trace trace = make_workload({.name = "premiere", .scale = 0.25, .seed = 7, .until = 400s});
  const Options whole{.from = 240s, .to = 400s, .edges = 10, .edge_rooms = {17'000, 9000}};
  Options failing = whole;
  failing.lose_edge = 245s;
  const Report kept = simulate(trace, whole);
  const Report lost = simulate(trace, failing);
  EXPECT_LT(kept.fullest_edge_over_mean, 1.35);
  EXPECT_EQ(kept.top_edges, 10);
  EXPECT_EQ(lost.top_edges, 9);
  EXPECT_EQ(lost.whole_run[kRefusals], 0);
  EXPECT_NEAR(lost.cluster.totals[kPlayingSeconds] / kept.cluster.totals[kPlayingSeconds], 1, 1e-3);
  failing.edges = 1;
  EXPECT_THROW(simulate(trace, failing), std::invalid_argument);
}

struct SimulatedZones : testing::Test {
  const Trace trace =
      make_workload({.name = "release-night", .scale = 0.1, .seed = 7, .until = 600s});
  Options options{.from = 400s, .to = 600s, .edges = 9};
};

TEST_F(SimulatedZones, CostNoStreamsUnlessNetworksAreListed) {
  const Figures none = simulate(trace, options).cluster;
  options.zones = {.count = 3, .central_streams = true};
  const Figures three = simulate(trace, options).cluster;
  EXPECT_LT(fraction(three), 1.01 * fraction(none));
  EXPECT_NEAR(three.totals[kCrossingSeconds] / three.totals[kStreamSeconds], 2.0 / 3, 0.1);
}

TEST_F(SimulatedZones, KeepListedStudentsAtHomeAmongOthers) {
  for (const std::vector<double>& students : {std::vector{45.0, 30.0, 25.0}, {40.0, 10.0, 0.0}}) {
    options.zones = {.count = 3, .students = students};
    const Totals totals = simulate(trace, options).cluster.totals;
    EXPECT_GT(totals[kHomeSeconds], 99 * totals[kAwaySeconds]);
  }
}

TEST_F(SimulatedZones, ServeTheStudentsOfOneThatIsLost) {
  options.zones = {.count = 3, .students = {45, 30, 25}};
  options.lose_edge = 400s;
  options.with_its_zone = true;
  const Report report = simulate(trace, options);
  const Totals& totals = report.cluster.totals;
  EXPECT_EQ(report.whole_run[kRefusals], 0);
  EXPECT_NEAR(totals[kAwaySeconds] / totals[kLastHopSeconds], 0.45, 0.03);
  options.zones.students = {60, 60, 0};
  EXPECT_THROW(simulate(trace, options), std::invalid_argument);
}

TEST(Simulation, RoughTrafficGivesTheSameReportTwice) {
  const Trace trace = make_workload({.name = "rough", .scale = 0.1, .seed = 8, .until = 600s});
  const Options options{.edges = 3};
  const auto json = to_json(simulate(trace, options), options);
  EXPECT_EQ(json, to_json(simulate(trace, options), options));
  EXPECT_GT(json["streams_per_playing_viewer"], json["floor_per_playing_viewer"]);
  EXPECT_EQ(json["top_lecture"]["lecture"], kNewLecture);
}

TEST(Floor, IsTheFewestPointsInsideEveryReach) {
  EXPECT_EQ(fewest_streams({}), 0);
  EXPECT_EQ(fewest_streams({{0, 10}, {2, 3}, {3, 5}}), 1);
  EXPECT_EQ(fewest_streams({{8, 9}, {0, 10}, {1, 2}, {2, 8}}), 2);
}

}  // namespace
}  // namespace convoy::sim
