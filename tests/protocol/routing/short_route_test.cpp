#include "protocol/routing/short_route.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/core/random.h"

namespace convoy {
namespace {

using ::testing::ElementsAre;

constexpr Frame kFrames = 90'000;

Address edge(std::size_t number, std::size_t padding = 0) {
  return fmt::format("edge-{}{}.example:7400", number, std::string(padding, 'x'));
}

// Band n belongs to edge n.
wire::Route even_route(Frame bands) {
  wire::Route route{.frames = kFrames};
  for (Frame band = 0; band < bands; ++band) {
    route.bands.push_back(
        {band * (kFrames / bands) + 7, {edge(band), edge(band + 9000), edge(band + 9001)}});
  }
  return route;
}

std::size_t size_of(const wire::Route& route) {
  return wire::encode(wire::EdgeMessage(route)).size();
}

TEST(ShortRoute, LeavesAloneOneThatFits) {
  const wire::Route whole = even_route(12);
  EXPECT_EQ(shorten_for_edge(whole, edge(3)).bands, whole.bands);
  EXPECT_EQ(shorten_around(whole, 50'000).bands, whole.bands);
}

TEST(ShortRoute, KeepsOwnSuccessorsAndNearOwnersAndSendsTheRestToTheOwnEdge) {
  const wire::Route route = shorten_for_edge(even_route(900), edge(500));
  EXPECT_THAT(route.edges_for(50'050, 0s), ElementsAre(edge(500), edge(9500), edge(9501)));
  EXPECT_THAT(route.edges_for(51'550, 0s), ElementsAre(edge(515)));
  EXPECT_THAT(route.edges_for(48'550, 0s), ElementsAre(edge(485)));
  for (const Frame far : {0, 20'000, 89'999})
    EXPECT_THAT(route.edges_for(far, 0s), ElementsAre(edge(500)));
  EXPECT_GT(size_of(route), kMaxRouteBytes - 100);
}

TEST(ShortRoute, ListsOwnersWhereThatNamesFarMore) {
  EXPECT_FALSE(shorten_for_edge(even_route(60), edge(30)).owners);
  const wire::Route whole = even_route(900);
  const std::string text = wire::encode(wire::EdgeMessage(shorten_for_edge(whole, edge(20))));
  const auto route = std::get<wire::Route>(wire::decode_edge_message(text).value());
  for (Frame frame = kFrames - 6000; frame < kFrames + 10'000; ++frame)
    ASSERT_EQ(route.edges_for(frame % kFrames, 0s)[0], whole.edges_for(frame % kFrames, 0s)[0]);
}

TEST(ShortRoute, ReachesRoundTheLecturesEnd) {
  const wire::Route route = shorten_around(even_route(900), 0);
  EXPECT_THAT(route.edges_for(0, 0s), ElementsAre(edge(899), edge(9899), edge(9900)));
  EXPECT_THAT(route.edges_for(1050, 0s), ElementsAre(edge(10)));
  EXPECT_THAT(route.edges_for(89'050, 0s), ElementsAre(edge(890)));
  EXPECT_THAT(route.edges_for(45'000, 0s), ElementsAre(edge(899)));
}

TEST(ShortRoute, CentresOnWhatAnEdgeWouldInheritIfItOwnsNothing) {
  const wire::Route whole = even_route(900);
  EXPECT_EQ(shorten_for_edge(whole, edge(9500)).edges_for(50'050, 0s), whole.edges_for(50'050, 0s));
  EXPECT_EQ(shorten_for_edge(whole, "draining:1").bands, shorten_around(whole, 0).bands);
}

TEST(ShortRoute, IsValidAndWithinTheLimitAtAnySize) {
  Random random(1);
  for (int trial = 0; trial < 300; ++trial) {
    const std::size_t edges = 1 + random_below(random, 1000) / (1 + trial % 50);
    const std::size_t padding = trial % 3 == 0 ? random_below(random, 300) : 0;
    const auto draw = [&] { return edge(random_below(random, edges), padding); };
    wire::Route whole{.frames = kFrames};
    const Frame widest = 20 + random_below(random, 5000);
    for (Frame start = random_below(random, widest); start < kFrames;
         start += 1 + random_below(random, widest)) {
      whole.bands.push_back({start, {draw(), draw(), draw()}});
    }
    const Address own = whole.bands[random_below(random, whole.bands.size())].edges[0];
    const wire::Route route = shorten_for_edge(whole, own);
    ASSERT_LE(size_of(route), kMaxRouteBytes) << trial;
    ASSERT_TRUE(wire::decode_edge_message(wire::encode(wire::EdgeMessage(route)))) << trial;
    for (const wire::Route::Band& band : whole.bands) {
      ASSERT_THAT(route.edges_for(band.start, 0s)[0], ::testing::AnyOf(band.edges[0], own))
          << trial;
    }
    const Frame frame = random_below(random, kFrames);
    const wire::Route around = shorten_around(whole, frame);
    ASSERT_LE(size_of(around), kMaxRouteBytes) << trial;
    ASSERT_EQ(around.edges_for(frame, 0s)[0], whole.edges_for(frame, 0s)[0]) << trial;
  }
}

}  // namespace
}  // namespace convoy
