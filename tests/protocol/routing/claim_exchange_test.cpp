#include "protocol/routing/claim_exchange.h"

#include <gtest/gtest.h>

#include "protocol/routing/control_link.h"
#include "roles/room/paths.h"

namespace convoy::testing {
namespace {

// Of an edge that has more claims than it may send.
control::ToDirector fullest_beat(int edges) {
  ClusterMap map;
  for (int edge = 0; edge < edges; ++edge) map.nodes["e" + std::to_string(edge)];
  Paths network(0);
  ClaimExchange claims(network, "e0", map);
  while (claims.add({.pass = 1, .request = 100, .admitted = 60 * 365 * 24h, .lot = 1}, true)) {
  }
  control::ToDirector beat;
  claims.add_to(beat);
  return beat;
}

TEST(ClaimExchange, CostsTheDirectorUnderFiveMegabytesASecond) {
  for (const int edges : {3, 35, 100, 200}) {
    const control::ToDirector beat = fullest_beat(edges);
    EXPECT_GT(beat.claims_size(), 0);
    const double each =
        static_cast<double>(beat.ByteSizeLong()) / to_seconds(control::kBeatInterval);
    EXPECT_LT(each * edges * edges, 5e6) << edges;
  }
  EXPECT_EQ(fullest_beat(35).claims_size(), 64);
}

}  // namespace
}  // namespace convoy::testing
