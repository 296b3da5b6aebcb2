// What a viewer gains from a stream that has no merge in sight, and so runs fast.

#include "simulation/scenario.h"

namespace convoy::testing {
namespace {

std::size_t add_loner(Simulation& simulation, Duration end, Duration timeshift) {
  TraceBuilder builder(kSeed);
  builder.add(1s, builder.add_student(), Action::kPlay, 0, 0);
  return simulation.add({builder.build(), end, timeshift});
}

Duration longest_freeze_in_an_outage(std::size_t frame_bytes, Duration begins) {
  Simulation simulation(kSeed, {.frame_bytes = frame_bytes});
  const std::size_t viewer = add_loner(simulation, begins + 30s, kDefaultTimeshift);
  simulation.run_until(begins);
  EXPECT_LT(simulation.findings(viewer).usage.messages.sum(begins - 10s, begins - 1s), 9 * 5.5);
  simulation.world().isolate(simulation.machine_of(viewer).address());
  simulation.run_until(begins + 5s);
  simulation.world().heal_all();
  simulation.finish();
  EXPECT_THAT(simulation.broken_invariants(), ::testing::IsEmpty());
  EXPECT_EQ(simulation.verdict(viewer).violations[check::Promise::kOrder], 0);
  EXPECT_GT(simulation.findings(viewer).frames_shown, frames_in(begins + 20s, kNormalSpeed));
  return Duration(simulation.findings(viewer).freezes.max(0s, begins + 30s));
}

TEST(ALoneViewer, OutlastsAnOutageOfFiveSecondsAfterFiveMinutes) {
  for (const std::size_t frame_bytes : {128, 7500}) {
    for (const Duration begins : {301000ms, 301170ms, 301340ms}) {
      EXPECT_EQ(longest_freeze_in_an_outage(frame_bytes, begins), 0s) << frame_bytes;
    }
  }
  EXPECT_GT(longest_freeze_in_an_outage(128, 30s), 3s);
}

// The cushion of a 10 s buffer is full after five minutes. The lecture's last frame comes early.
TEST(ALoneViewer, WatchesALectureToItsEndWithAFullBufferOrNone) {
  for (const Duration timeshift : {0s, 10s, 600s}) {
    constexpr Frame kFrames = 15'000;
    Simulation simulation(kSeed, {.lecture_frames = kFrames});
    const std::size_t viewer = add_loner(simulation, 610s, timeshift);
    finish_with_no_harm_to(simulation, {viewer});
    const check::Findings& findings = simulation.findings(viewer);
    EXPECT_EQ(findings.frames_shown, kFrames);
    EXPECT_EQ(findings.frames_received, kFrames);
    EXPECT_EQ(findings.freezes.max(0s, 610s), 0);
    EXPECT_LT(findings.usage.messages.sum(0s, 610s), 610 * 2.2);
  }
}

}  // namespace
}  // namespace convoy::testing
