#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <array>

#include "simulation/harness/random_run.h"

namespace convoy::testing {
namespace {

constexpr std::uint32_t kShards = 32;

// See refused-play-keeps-old-route and seed-5572 in journal/bugs. These runs must have exactly
// these problems, so a change that mends one, or gives it another course, removes its lines.
struct KnownBug {
  std::uint32_t seed;
  Weather weather;
  const char* problem;
};

constexpr std::array kKnownBugs = {
    KnownBug{481, Weather::kNoQuorum,
             "start at 31.704 s: a play was refused after 898 ms (lecture 0, student \"b13\")"},
    KnownBug{
        4721, Weather::kNoQuorum,
        "start at 28.287 s: a play had reached no edge after 4000 ms (lecture 0, student \"a17\")"},
    KnownBug{
        4721, Weather::kNoQuorum,
        "start at 26.380 s: a play had reached no edge after 4000 ms (lecture 2, student \"b4\")"},
    KnownBug{5572, Weather::kRough,
             "start at 31.337 s: a resume still had no frame at the chosen speed after 512 ms "
             "(lecture 0, student \"a15\", edge \"edge3\")"},
    KnownBug{
        5871, Weather::kNoQuorum,
        "start at 31.736 s: a play had reached no edge after 80 ms (lecture 0, student \"b9\")"},
};

std::vector<std::string> known_problems(std::uint32_t seed, Weather weather) {
  std::vector<std::string> problems;
  for (const KnownBug& bug : kKnownBugs) {
    if (bug.seed == seed && bug.weather == weather) problems.emplace_back(bug.problem);
  }
  return problems;
}

void expect_a_good_run(std::uint32_t seed, Weather weather) {
  const RunResult result = run_seed(seed, weather);
  EXPECT_GT(result.frames_shown, 0);
  EXPECT_EQ(result.problems, known_problems(seed, weather)) << fmt::format(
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
    for (const Weather weather : weathers_of(seed)) expect_a_good_run(seed, weather);
  }
}

INSTANTIATE_TEST_SUITE_P(Random, Seeds, ::testing::Range(0U, kShards));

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
