#include "roles/director/heirs.h"

#include <gmock/gmock.h>

namespace convoy {
namespace {

// Edge 0 owns twenty bands of 200 viewers, and shares its zone with edge 1.
struct Heirs : testing::Test {
  std::vector<double> viewers_after_loss() {
    name_heirs(edges, holdings, bands);
    std::vector<double> viewers{0, 0, holdings[2].used, holdings[3].used};
    for (const Legacy& band : bands) viewers.at(band.heir.value()) += band.viewers;
    return viewers;
  }

  std::vector<NodeInfo> edges{{.zone = "a"}, {.zone = "a"}, {.zone = "b"}, {.zone = "c"}};
  std::vector<Holding> holdings{{4000, 9000}, {0, 9000}, {1000, 9000}, {3000, 9000}};
  std::vector<Legacy> bands = std::vector<Legacy>(20, {.owner = 0, .viewers = 200});
};

TEST_F(Heirs, StandInOtherZonesAndEvenThemOut) {
  bands[0].heir = 1;
  EXPECT_THAT(viewers_after_loss(), testing::ElementsAre(0, 0, 4000, 4000));
}

TEST_F(Heirs, GoByRoomWhereThatIsShort) {
  holdings[2].room = 2000;
  EXPECT_LE(viewers_after_loss()[2], 1600);
}

TEST_F(Heirs, ChangeOnlyAsFarAsNeededAndThenStand) {
  for (Legacy& band : bands) band.heir = 3;
  const std::vector<double> first = viewers_after_loss();
  EXPECT_THAT(first[3], testing::AllOf(testing::Gt(4000), testing::Le(4400)));
  EXPECT_EQ(viewers_after_loss(), first);
}

TEST_F(Heirs, StandWhileABandsViewersRunToThem) {
  for (Legacy& band : bands) band = {.viewers = 200, .elsewhere = 150, .heir = 3};
  EXPECT_EQ(viewers_after_loss()[3], 7000);
}

}  // namespace
}  // namespace convoy
