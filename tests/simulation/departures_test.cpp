#include "simulation/scenario.h"

namespace convoy::testing {
namespace {

// A stop is a halt, a save and its answer, and the closing of two connections.
TEST(Departures, AClassThatFillsTheEdgesAndLeavesAtOnceHarmsNobodyWhoStays) {
  constexpr int kClass = 900;
  constexpr Duration kBell = 40s;
  Simulation simulation(kSeed, {.edges = 2, .frame_bytes = 1000, .gauges = true});
  for (EdgeNode& edge : simulation.cluster().edges)
    edge.host().machine().set_core({60e-6, 0.07e-6});
  TraceBuilder others(kSeed, "staying");
  others.add_loners(20, 0s, 2s, 1);
  const std::size_t staying = simulation.add({others.build(), kBell + 15s});
  TraceBuilder builder(kSeed, "leaving");
  for (int each = 0; each < kClass; ++each) {
    const std::uint32_t student = builder.add_student();
    const Duration arrival = 2s + 20ms * each;
    builder.add(arrival, student, Action::kPlay, 0, frames_in(arrival, kNormalSpeed));
    builder.add(kBell, student, Action::kStop, 0);
  }
  const std::size_t leaving = simulation.add({builder.build(), kBell + 15s});
  simulation.run_until(kBell - 1s);
  EXPECT_GT(simulation.findings(leaving).screens_playing, kClass / 3);
  EXPECT_THAT(simulation.findings(leaving).refusals, ::testing::Not(::testing::IsEmpty()))
      << "the edges are not full";
  finish_with_no_harm_to(simulation, {staying, leaving});
}

}  // namespace
}  // namespace convoy::testing
