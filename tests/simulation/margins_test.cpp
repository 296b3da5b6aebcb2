#include <fmt/ranges.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenario.h"

namespace convoy::testing {
namespace {

// On a machine of their own.
std::size_t add_viewers(Simulation& simulation, const std::string& prefix, int viewers, Duration at,
                        std::int32_t frame, Duration end) {
  TraceBuilder builder(kSeed, prefix);
  for (int i = 0; i < viewers; ++i) builder.add(at, builder.add_student(), Action::kPlay, 0, frame);
  return simulation.add({builder.build(), end, 0s});
}

std::string broken_promises_of(Simulation& simulation, const std::vector<std::size_t>& audiences) {
  simulation.finish();
  std::string broken;
  for (const std::size_t audience : audiences) {
    broken += fmt::format("{}", fmt::join(simulation.broken_promises(audience), "\n"));
  }
  return broken;
}

TEST(KnownBug, ALongQueueThatVanishesOverfillsAWindow) {
  Simulation simulation(kSeed, {});
  add_viewers(simulation, "class", 40, 1s, 175, 90s);
  std::vector<std::size_t> chasers;
  for (Duration ends = 40s; ends < 75s; ends += 1700ms) {
    chasers.push_back(add_viewers(simulation, fmt::format("{}-", chasers.size()), 1, 1s, 0, 90s));
    Host& machine = simulation.machine_of(chasers.back());
    machine.set_distance(100ms);
    simulation.at(ends, [&machine] { machine.set_distance(0s); });
  }
  const std::string broken = broken_promises_of(simulation, chasers);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(broken, ""), "from nominal");
}

}  // namespace
}  // namespace convoy::testing
