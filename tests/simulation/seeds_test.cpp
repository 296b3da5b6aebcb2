#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "simulation/harness/course.h"
#include "simulation/harness/random_run.h"

namespace convoy::testing {
namespace {

constexpr std::uint32_t kShards = 32;
// It shows an open bug, and so is run by a test that is expected to fail.
constexpr std::pair<std::uint32_t, Weather> kHungDisks{3971, Weather::kNoQuorum};

void expect_a_good_run(std::uint32_t seed, Weather weather, std::uint64_t memory_bytes = 0) {
  const RunResult result = run_seed(seed, weather, memory_bytes);
  EXPECT_GT(result.frames_shown, 0);
  EXPECT_TRUE(result.problems.empty()) << fmt::format(
      "Replay: CONVOY_FIRST_SEED={} CONVOY_SEEDS=1 simulation_test --gtest_filter='*Seeds.*'\n"
      "With {} weather: {}\nProblems:\n{}",
      seed, name_of(weather), fmt::join(result.story, "\n"), fmt::join(result.problems, "\n"));
}

class Seeds : public ::testing::TestWithParam<std::uint32_t> {};

TEST_P(Seeds, KeepThePromises) {
  const auto [first, count] = seeds_to_run();
  for (std::uint32_t index = GetParam(); index < count; index += kShards) {
    const std::uint32_t seed = first + index;
    // Before the run, so that a crash names its seed too.
    fmt::print("seed {}\n", seed);
    std::fflush(stdout);
    for (const Weather weather : weathers_of(seed)) {
      if (std::pair(seed, weather) != kHungDisks) expect_a_good_run(seed, weather);
    }
  }
}

// By turns, it holds a quarter of a minute, a minute and a half, and all that passes.
TEST_P(Seeds, KeepThePromisesWithMemory) {
  constexpr std::array<std::uint64_t, 3> kSizes{3'000'000, 17'000'000, 1'000'000'000};
  const auto [first, count] = seeds_to_run(/*one_in=*/8);
  for (std::uint32_t index = GetParam(); index < count; index += kShards) {
    const std::uint32_t seed = first + index;
    fmt::print("seed {}\n", seed);
    std::fflush(stdout);
    for (const Weather weather : weathers_of(seed))
      expect_a_good_run(seed, weather, kSizes[seed % kSizes.size()]);
  }
}

INSTANTIATE_TEST_SUITE_P(Random, Seeds, ::testing::Range(0U, kShards));

// Two who returned from an outage of their own took the slot that was promised to another.
TEST(Simulation, ABookedViewerKeepsTheirSlotOnAServerOfTen) {
  expect_a_good_run(6300, Weather::kTenSlots);
}

// Relays that had served in an earlier cut were held in doubt, so a dead one was asked three times.
TEST(Simulation, ASecondCutFromTheStoreSendsNobodyBack) {
  expect_a_good_run(908, Weather::kDisaster);
}

// A stranded edge asked one that had just died to relay, and then waited a second to ask another.
TEST(Simulation, ADeadRelaySendsNobodyBack) { expect_a_good_run(91001687, Weather::kDisaster); }

// The victims' own edge had woken, but they asked the severed one twice before it.
TEST(Simulation, ASeveredEdgeSendsNobodyBackWhileAnotherCouldSave) {
  for (const std::uint32_t seed : {9704787, 9702377})
    expect_a_good_run(seed, Weather::kZoneDisaster);
}

// Both edges that could reach the store are frozen.
TEST(KnownBug, AVictimWhoReachesOnlyASeveredEdgeGoesBack) {
  const RunResult result = run_seed(94003857, Weather::kZoneDisaster);
  EXPECT_FALSE(result.problems.empty());
  EXPECT_THAT(
      result.problems,
      ::testing::Each(::testing::ContainsRegex("^order at 1[12]\\..*had its quorum.*edge2")));
}

// Two edges are sound, but the victim's route and the refusals name only the five others.
TEST(KnownBug, AVictimWhoHearsOfNoSoundEdgeGoesBackAtASeveredOne) {
  EXPECT_THAT(run_seed(94005427, Weather::kZoneDisaster).problems,
              ::testing::ElementsAre(::testing::ContainsRegex("^order at 13.*had its quorum")));
}

TEST(KnownBug, HungDisksThatEndTheQuorumKeepVictimsWaiting) {
  const RunResult result = run_seed(kHungDisks.first, kHungDisks.second);
  EXPECT_FALSE(result.problems.empty());
  EXPECT_THAT(result.problems, ::testing::Each(::testing::ContainsRegex(
                                   R"(no frame for 3\.0[0-9]+ s after the failure at 10\.548)")));
}

// An edge is sick when the faults end, and a new director begins its rest afresh.
TEST(Simulation, ASickEdgeIsBackAfterItsRest) {
  expect_a_good_run(9702787, Weather::kZoneDisaster);
}

// It needs a routine save on its way as an edge is briefly cut off, which most courses have.
TEST(Simulation, AStalledScreenDoesNotWaitOutNoQuorumTwice) {
  for (std::uint32_t number = 0; number < 4; ++number) {
    const OtherCourse course(number);
    expect_a_good_run(77019221, Weather::kNoQuorum);
  }
}

// An earlier seek's admission, which ends the old stream, crosses the next seek.
TEST(KnownBug, ARefusedSeekCanLeaveAScrubbingViewerWithNoStream) {
  const RunResult result = run_seed(91002500, Weather::kTenSlots);
  EXPECT_THAT(result.problems, ::testing::ElementsAre(::testing::ContainsRegex(
                                   R"(^rate at 4\.[0-9]+ s: -.* on the screen .*"a3")")));
}

TEST(Simulation, ASeedAlwaysGivesTheSameRun) {
  std::set<std::uint64_t> fingerprints;
  for (std::uint32_t seed = 0; seed < 10; ++seed) {
    const RunResult first = run_seed(seed, weathers_of(seed).back());
    const RunResult second = run_seed(seed, weathers_of(seed).back());
    EXPECT_EQ(first.fingerprint, second.fingerprint) << "seed " << seed;
    EXPECT_EQ(first.frames_shown, second.frames_shown) << "seed " << seed;
    fingerprints.insert(first.fingerprint);
  }
  EXPECT_EQ(fingerprints.size(), 10);
}

}  // namespace
}  // namespace convoy::testing
