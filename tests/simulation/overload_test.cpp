#include "simulation/scenario.h"

namespace convoy::testing {
namespace {

using ::testing::IsEmpty;

TEST(Overload, TwiceTheSlotsGetsQuickRefusalsAndAdmissionsAsStreamsMerge) {
  constexpr int kViewers = 200;
  constexpr Duration kEnd = 70s;
  Simulation simulation(kSeed, {.stream_servers = 2, .slots = kViewers / 4, .reserve_nodes = 0.2});
  const std::size_t early = add_cohort(simulation, "c", 20, kEnd);
  TraceBuilder builder(kSeed);
  // Pairs start 0.6 s apart: too far to share a stream at once, and near enough to merge soon.
  for (int viewer = 0; viewer < kViewers; ++viewer) {
    builder.add_cohort(1, 2s + viewer * 1ms, 1, viewer / 2 * 800 + viewer % 2 * 15);
  }
  const std::size_t rush = simulation.add({builder.build(), kEnd});
  simulation.run_until(3s);
  const std::uint64_t at_first = total(simulation.cluster(), &EdgeStats::fed_viewers);
  simulation.run_until(kEnd - 1s);
  EXPECT_GT(total(simulation.cluster(), &EdgeStats::fed_viewers), at_first + 30);
  finish_with_no_harm_to(simulation, {early, rush});
  EXPECT_GT(simulation.findings(rush).refusals.at("no_slot"), kViewers / 2);
  EXPECT_THAT(simulation.findings(early).outages, IsEmpty());
  EXPECT_THAT(simulation.findings(rush).outages, IsEmpty());
}

// A viewer who plays from their buffer holds no stream, and will need one.
TEST(Overload, NewcomersDoNotTakeTheSlotsOfViewersWhoRewind) {
  constexpr int kViewers = 160;
  constexpr Duration kEnd = 70s;
  Simulation simulation(kSeed, {.stream_servers = 2, .slots = 100, .reserve_nodes = 0.2});
  TraceBuilder watching(kSeed, "w");
  for (int viewer = 0; viewer < kViewers; ++viewer) {
    const std::uint32_t student = watching.add_student();
    watching.add(viewer * 1ms, student, Action::kPlay, viewer, 0);
    watching.add(30s + viewer * 10ms, student, Action::kSkip, viewer, -20 * 25);
  }
  const std::size_t early = simulation.add({watching.build(), kEnd});
  TraceBuilder builder(kSeed);
  builder.add_loners(240, 25s, 40s, kViewers);
  const std::size_t rush = simulation.add({builder.build(), kEnd});
  finish_with_no_harm_to(simulation, {early, rush});
  EXPECT_THAT(simulation.findings(early).refusals, IsEmpty());
  EXPECT_GT(simulation.findings(rush).refusals.at("no_slot"), 200);
}

// Twelve classes fill the slots. Then each student pauses for a time of their own, and goes on from
// the buffer at double speed.
TEST(Overload, AResumeFromTheBufferIsRefusedIfItWouldHaveNoSlot) {
  Simulation simulation(kSeed, {.edges = 1, .stream_servers = 2, .slots = 20});
  TraceBuilder builder(kSeed);
  Random random(kSeed);
  for (LectureId viewer = 0; viewer < 120; ++viewer) {
    const std::uint32_t student = builder.add_student();
    const Duration resumes = random_between(random, 14s, 28s);
    builder.add(1s + viewer / 10 * 200ms, student, Action::kPlay, viewer / 10, 0);
    builder.add(random_between(random, 8s, 9s), student, Action::kPause, viewer / 10);
    builder.add(resumes - 1s, student, Action::kSpeed, viewer / 10, 200);
    builder.add(resumes, student, Action::kResume, viewer / 10);
  }
  const std::size_t audience = simulation.add({builder.build(), 65s});
  finish_with_no_harm_to(simulation, {audience});
  EXPECT_GT(simulation.findings(audience).refusals.at("no_slot"), 0);
  EXPECT_THAT(simulation.findings(audience).outages, IsEmpty());
}

// Nine classes fill a server of ten slots. One student of each seeks a few frames ahead, which the
// class's stream can serve, and before that is admitted goes on to frames that need a slot.
std::vector<std::string> problems_of_scrubbing_for(Duration length) {
  Simulation simulation(kSeed,
                        {.edges = 1, .stream_servers = 1, .slots = 10, .viewer_distance = 40ms});
  TraceBuilder builder(kSeed);
  for (LectureId lecture = 0; lecture < 9; ++lecture) {
    builder.add_cohort(2, 1s, lecture, 0);
    const std::uint32_t student = builder.add_student();
    const Duration begins = 8s + lecture * 1s;
    builder.add(1s, student, Action::kPlay, lecture, 0);
    builder.add(begins, student, Action::kSeek, lecture, frames_in(begins - 1s, kNormalSpeed) + 3);
    for (Duration after = 40ms; after <= length; after += 70ms)
      builder.add(begins + after, student, Action::kSeek, lecture, 5000);
  }
  const std::size_t audience = simulation.add({builder.build(), 30s, 0s});
  simulation.finish();
  EXPECT_GE(simulation.findings(audience).refusals.at("no_slot"), 9);
  return simulation.broken_promises(audience);
}

TEST(Overload, ARefusedSeekLeavesTheOldStreamPlayingThoughTheOneBeforeItWasAdmitted) {
  EXPECT_THAT(problems_of_scrubbing_for(110ms), IsEmpty());
}

TEST(Overload, ALongScrubStallsNoScreenThoughTheReserveIsOneSlot) {
  EXPECT_THAT(problems_of_scrubbing_for(700ms), IsEmpty());
}

// Nine classes fill a server of ten slots. Each student pauses until their buffer would halt, and
// their stream, which runs 1% fast, then adds to it. The buffer is a sixtieth of the default.
TEST(Overload, AFastStreamTakesNobodyOffItThoughTheReserveIsOneSlot) {
  Simulation simulation(kSeed, {.edges = 1, .stream_servers = 1, .slots = 10});
  TraceBuilder builder(kSeed);
  for (LectureId lecture = 0; lecture < 9; ++lecture) {
    builder.add_cohort(1, 1s, lecture, 0);
    for (Duration pause = 7200ms; pause <= 7500ms; pause += 100ms) {
      const std::uint32_t student = builder.add_student();
      builder.add(1s, student, Action::kPlay, lecture, 0);
      builder.add(5s, student, Action::kPause, lecture);
      builder.add(5s + pause, student, Action::kResume, lecture);
    }
  }
  const std::size_t audience = simulation.add({builder.build(), 280s, 10s});
  finish_with_no_harm_to(simulation, {audience});
}

// Every edge keeps a small part of the reserve, and a class's route names a few of them.
TEST(Overload, AClassReachesTheReserveOfALargeFullClusterWithNoDirector) {
  constexpr int kEdges = 40;
  constexpr int kEdgeHolds = 40;
  constexpr std::size_t kFrameBytes = 1000;
  constexpr double kLinkRate = kEdgeHolds * 25.7 * kFrameBytes;
  constexpr Duration kEnd = 26s;
  Simulation simulation(
      kSeed, {.edges = kEdges, .slots = 1000, .frame_bytes = kFrameBytes, .gauges = true});
  Cluster& cluster = simulation.cluster();
  for (EdgeNode& edge : cluster.edges) edge.host().machine().set_link(kLinkRate, kLinkRate);
  TraceBuilder together(kSeed, "c");
  together.add_cohort(28, 1s, 0, 600);
  const std::size_t students = simulation.add({together.build(), kEnd});
  TraceBuilder builder(kSeed);
  builder.add_loners(kEdges * kEdgeHolds, 4s, 12s, 1);
  simulation.add({builder.build(), kEnd});
  simulation.run_until(3s);
  EdgeNode& shared = cluster.busiest_edge();
  simulation.run_until(16s);
  for (DirectorNode& director : cluster.directors) cluster.kill(director);
  simulation.run_until(20s);
  cluster.kill(shared);
  simulation.finish();
  EXPECT_THAT(simulation.broken_promises(students), IsEmpty());
}

TEST(Overload, AClassThatChangesSpeedWithVideoInHandNeedsOneStream) {
  Simulation simulation(kSeed, {.stream_servers = 2, .slots = 10});
  TraceBuilder builder(kSeed);
  Random random(kSeed);
  for (int viewer = 0; viewer < 300; ++viewer) {
    const std::uint32_t student = builder.add_student();
    builder.add(1s, student, Action::kPlay, 0, 0);
    builder.add(2s, student, Action::kPause, 0);
    builder.add(random_between(random, 20s, 21s), student, Action::kResume, 0);
    builder.add(random_between(random, 22s, 23s), student, Action::kSpeed, 0, 150);
  }
  const std::size_t audience = simulation.add({builder.build(), 50s});
  finish_with_no_harm_to(simulation, {audience});
  EXPECT_LE(simulation.peak_streams(22s, 50s), 6);
}

// No stream ever passes frame 0, so these can share only by starting together.
TEST(Overload, AClassThatStartsTogetherFitsIntoAFewSlots) {
  constexpr int kViewers = 2000;
  Simulation simulation(kSeed, {.stream_servers = 1, .slots = 16});
  TraceBuilder builder(kSeed);
  for (int viewer = 0; viewer < kViewers; ++viewer) builder.add_cohort(1, viewer * 1500us, 0, 0);
  const std::size_t audience = simulation.add({builder.build(), 21s});
  simulation.run_until(20s);
  EXPECT_EQ(total(simulation.cluster(), &EdgeStats::fed_viewers), kViewers);
  finish_with_no_harm_to(simulation, {audience});
}

TEST(Overload, TwiceTheEdgesRoomGetsQuickRefusals) {
  Simulation simulation(kSeed, {.edge = {.capacity = 50}});
  const std::size_t early = add_cohort(simulation, "c", 20, 20s);
  TraceBuilder builder(kSeed);
  builder.add_loners(300, 2s, 4s, 1);
  const std::size_t rush = simulation.add({builder.build(), 20s});
  simulation.run_until(15s);
  EXPECT_EQ(total(simulation.cluster(), &EdgeStats::viewers), 150);
  finish_with_no_harm_to(simulation, {early, rush});
  EXPECT_GT(simulation.findings(rush).refusals.at("edge_full"), 150);
}

TEST(Overload, TwentyThousandActionsInThreeSecondsDisturbNobody) {
  constexpr int kViewers = 5000;
  Simulation simulation(kSeed, {.edges = 4, .stream_servers = 8, .slots = 300});
  const std::size_t bystanders = add_cohort(simulation, "c", 50, 14s);
  TraceBuilder builder(kSeed);
  Random random(kSeed);
  for (int viewer = 0; viewer < kViewers; ++viewer) {
    const std::uint32_t student = builder.add_student();
    const auto some_time_from = [&random](Duration from) {
      return random_between(random, from, from + 700ms);
    };
    builder.add(2s, student, Action::kPlay, 0, 0);
    builder.add(some_time_from(2800ms), student, Action::kSeek, 0, random_below(random, 80'000));
    builder.add(some_time_from(3600ms), student, Action::kPause, 0);
    builder.add(some_time_from(4300ms), student, Action::kResume, 0);
    builder.add(7s, student, Action::kStop, 0);
  }
  const std::size_t rush = simulation.add({builder.build(), 7s});
  finish_with_no_harm_to(simulation, {bystanders, rush});
  EXPECT_GT(simulation.findings(rush).refusals.at("no_slot"), 1000);
  EXPECT_THAT(simulation.findings(bystanders).outages, IsEmpty());
}

}  // namespace
}  // namespace convoy::testing
