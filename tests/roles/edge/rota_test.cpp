#include "roles/edge/viewers/rota.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>

namespace convoy {
namespace {

using ::testing::UnorderedElementsAre;

class Rounds : public ::testing::Test {
 protected:
  Rounds() {
    for (std::uint32_t index = 0; index < viewers.size(); ++index) {
      viewers[index].link = viewers[index].round = index;
      rota.add(viewers[index]);
      rota.on_visited(viewers[index], kNever, /*watched=*/false);
    }
  }
  std::vector<LinkId> visited(std::uint64_t round, Time by) {
    std::vector<LinkId> links;
    for (const Rota::Visit& visit : rota.visits(round, by)) {
      EXPECT_EQ(visit.check, visit.viewer->round == round % Rota::kRoundsPerSecond);
      links.push_back(visit.viewer->link);
    }
    return links;
  }

  std::array<Viewer, 6> viewers;
  Rota rota;
};

TEST_F(Rounds, VisitThoseWhoseTurnItIsWhoAreWatchedOrWhoseRestEnds) {
  rota.watch(viewers[1]);
  rota.rest(viewers[2], Time(1s));
  rota.rest(viewers[3], Time(2s));
  EXPECT_THAT(visited(14, Time(1s)), UnorderedElementsAre(1, 2, 4));
  rota.on_visited(viewers[1], kNever, /*watched=*/false);
  rota.rest(viewers[2], Time(3s));
  EXPECT_THAT(visited(19, Time(2s)), UnorderedElementsAre(3));
  EXPECT_EQ(visited(19, kNever).size(), viewers.size());
}

TEST_F(Rounds, KeepTheOthersLinesWhenAViewerLeaves) {
  rota.remove(viewers[0]);
  rota.remove(viewers[4]);
  rota.remove(viewers[4]);
  rota.rest(viewers[0], Time{});
  rota.add(viewers[1]);
  rota.watch(viewers[5]);
  EXPECT_THAT(visited(9, Time(1s)), UnorderedElementsAre(5));
  EXPECT_THAT(visited(9, kNever), UnorderedElementsAre(1, 2, 3, 5));
}

}  // namespace
}  // namespace convoy
