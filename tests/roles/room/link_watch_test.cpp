#include "roles/room/link_watch.h"

#include <gtest/gtest-spi.h>

#include "roles/room/paths.h"

namespace convoy::testing {
namespace {

// A stream server's links to three edges, which have been well for a while.
class Trunks : public ::testing::Test {
 protected:
  Trunks() { queues_within(5s); }

  bool queues_within(Duration length) {
    bool ever = false;
    for (const Time end = paths.now + length; paths.now < end;) {
      for (const auto& [link, way] : paths.ways) watch.offer(paths.now, link);
      paths.step();
      watch.look(paths.now);
      ever = ever || watch.queueing();
    }
    return ever;
  }

  Paths paths{3};
  LinkWatch watch{paths, {.least_links = 1, .delay = 60ms}};
};

TEST_F(Trunks, BacklogsThatAllKeepGrowingAreABottleneck) {
  paths.set_shares(0.6);
  EXPECT_TRUE(queues_within(1s));
}

TEST_F(Trunks, SoAreThoseThatGrowSlowly) {
  paths.set_shares(0.98);
  EXPECT_TRUE(queues_within(20s));
}

TEST_F(Trunks, TroubleThatOneIsSparedIsNoBottleneck) {
  paths.ways[1].share = paths.ways[2].share = 0.6;
  EXPECT_FALSE(queues_within(20s));
}

TEST_F(Trunks, NorIsAnEdgeThatIsCutOff) {
  paths.ways[1].share = 0;
  EXPECT_FALSE(queues_within(20s));
}

TEST_F(Trunks, NorIsALongerRouteToAll) {
  for (auto& [link, way] : paths.ways) way.delay = 400ms;
  EXPECT_FALSE(queues_within(30s));
}

TEST_F(Trunks, NorIsAnOutageOfAll) {
  paths.set_shares(0);
  EXPECT_FALSE(queues_within(1500ms));
  paths.set_shares(2);
  EXPECT_FALSE(queues_within(10s));
}

// A link that overflows loses so much that most connections stand still, waiting to resend.
TEST_F(Trunks, ACollapseIsABottleneckThoughFewLinksDeliver) {
  paths.ways[1].share = paths.ways[2].share = 0;
  paths.ways[3].loses = true;
  queues_within(20s);
  EXPECT_TRUE(watch.queueing());
}

TEST_F(Trunks, OneThatIsBackEarlyFromAnOutageShowsNoCollapse) {
  paths.set_shares(0);
  paths.ways[3].loses = true;
  queues_within(1500ms);
  paths.ways[3] = {.share = 100, .waiting = paths.ways[3].waiting, .path = paths.ways[3].path};
  EXPECT_FALSE(queues_within(3s));
}

TEST_F(Trunks, ADeepBacklogIsABottleneckThoughItHasStoppedGrowing) {
  paths.set_shares(0.5);
  queues_within(4s);
  paths.set_shares(0.999);
  queues_within(6s);
  EXPECT_TRUE(watch.queueing());
}

TEST_F(Trunks, TheVerdictEndsWithinSecondsOfTheGrowth) {
  paths.set_shares(0.6);
  queues_within(1s);
  paths.set_shares(1);
  queues_within(4s);
  EXPECT_FALSE(queues_within(30s));
}

using KnownBug = Trunks;

// It cannot be told from one campus's trouble, which one viewer at home is spared.
TEST_F(KnownBug, OnePeerOnAnotherLinkHidesTheBottleneckOfAllTheRest) {
  for (LinkId link = 4; link <= 40; ++link) paths.ways[link];
  queues_within(5s);
  paths.set_shares(0.6);
  paths.ways[1].share = 1;
  const bool found = queues_within(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(found), "found");
}

// Of 16 links, so many are silent for 600 ms.
Silence silence_of(LinkId silent, const std::function<LinkWatch::Audience(LinkId)>& audience) {
  Paths paths(16);
  LinkWatch watch(paths, {.least_links = 8, .delay = 60ms});
  for (int step = 0; step < 100; ++step) {
    for (auto& [link, way] : paths.ways) {
      const bool held = link <= silent && step >= 50 && step < 65;
      way.share = held ? 0 : 20;
      way.path.since_last_acknowledgement = held ? (step - 49) * Paths::kStep : 0s;
      watch.offer(paths.now, link, audience(link));
    }
    paths.step();
    watch.look(paths.now);
  }
  return watch.last_silence();
}

TEST(Silences, AreTheNodesOwnOnlyIfNoClassOrStudentExplainsThem) {
  using enum Silence::Extent;
  using Audience = LinkWatch::Audience;
  const auto unlike = [](LinkId link) { return Audience{link, link}; };
  const Silence all = silence_of(16, unlike);
  EXPECT_EQ(all.extent, kAll);
  EXPECT_NEAR(to_seconds(all.ended - all.began), 0.6, 0.05);
  EXPECT_EQ(silence_of(15, unlike).extent, kMany);
  EXPECT_EQ(silence_of(8, unlike).began, Time::min());
  for (const Silence& few : {silence_of(16,
                                        [](LinkId link) {
                                          return Audience{link % 7, link};
                                        }),
                             silence_of(16, [](LinkId link) {
                               return Audience{link, 0};
                             })}) {
    EXPECT_NE(few.began, Time::min());
    EXPECT_EQ(few.extent, kFew);
  }
}

TEST(Silences, AreTheNodesOwnIfItsOneLectureIsWatchedFromManyNetworks) {
  const auto extent_with = [](LinkId networks) {
    return silence_of(16,
                      [=](LinkId link) {
                        return LinkWatch::Audience{0, link, link % networks};
                      })
        .extent;
  };
  EXPECT_EQ(extent_with(8), Silence::Extent::kAll);
  EXPECT_EQ(extent_with(7), Silence::Extent::kFew);
}

TEST(Silences, TakeACampusForOneNetwork) {
  struct Hosts : Paths {
    using Paths::Paths;
    std::string peer_host(LinkId link) const override { return hosts.at(link); }
    std::vector<std::string> hosts{"10.20.1.1",     "10.20.200.9",      "10.200.1.1",
                                   "2001:db8:1::1", "2001:db8:ffff::2", "2001:db9::1"};
  } hosts(0);
  const LinkWatch watch(hosts, {});
  for (const LinkId first : {0, 3}) {
    EXPECT_EQ(watch.network_of(first), watch.network_of(first + 1));
    EXPECT_NE(watch.network_of(first), watch.network_of(first + 2));
  }
}

}  // namespace
}  // namespace convoy::testing
