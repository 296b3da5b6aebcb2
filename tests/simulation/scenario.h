#pragma once

#include <gmock/gmock.h>

#include "simulation/harness/simulation.h"
#include "simulation/harness/trace_builder.h"

namespace convoy::testing {

inline constexpr std::uint32_t kSeed = 1;

// Runs to the end. No promise to these audiences is broken, and the cluster is left clean.
inline void finish_with_no_harm_to(Simulation& simulation,
                                   std::initializer_list<std::size_t> audiences) {
  simulation.finish();
  EXPECT_THAT(simulation.broken_invariants(), ::testing::IsEmpty());
  for (const std::size_t audience : audiences) {
    EXPECT_THAT(simulation.broken_promises(audience), ::testing::IsEmpty()) << audience;
    EXPECT_GT(simulation.findings(audience).frames_shown, 0) << audience;
  }
}

inline std::size_t add_cohort(Simulation& simulation, const std::string& prefix, int viewers,
                              Duration end, Duration timeshift = kDefaultTimeshift) {
  TraceBuilder builder(kSeed, prefix);
  builder.add_cohort(viewers, 1s, 0, 0);
  return simulation.add({builder.build(), end, timeshift});
}

inline std::size_t add_restless(Simulation& simulation, const std::string& prefix, int viewers,
                                Duration from, Duration end) {
  TraceBuilder builder(kSeed, prefix);
  builder.add_restless(viewers, from, end, 3, simulation.cluster().shape().lecture_frames);
  return simulation.add({builder.build(), end});
}

// The sum of one counter over the edges that are running.
inline std::uint64_t total(Cluster& cluster, std::uint64_t EdgeStats::*counter) {
  std::uint64_t sum = 0;
  for (const EdgeNode& node : cluster.edges) {
    if (node.running()) sum += node->edge.stats().*counter;
  }
  return sum;
}

}  // namespace convoy::testing
