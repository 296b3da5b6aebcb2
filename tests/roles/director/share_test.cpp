#include "roles/director/share.h"

#include <gmock/gmock.h>

namespace convoy {
namespace {

using ::testing::DoubleEq;
using ::testing::ElementsAre;

TEST(Share, IsEqualWhileEveryEdgeHasAmpleRoom) {
  const std::vector<Holding> edges{{1000, 5000}, {2000, 17'000}};
  EXPECT_THAT(share::of(edges, false), ElementsAre(DoubleEq(1500), DoubleEq(1500)));
}

TEST(Share, FollowsTheRoomsOnceTheyFill) {
  const std::vector<Holding> edges{{5000, 5000}, {5000, 15'000}};
  EXPECT_THAT(share::of(edges, false), ElementsAre(DoubleEq(2500), DoubleEq(7500)));
}

}  // namespace
}  // namespace convoy
