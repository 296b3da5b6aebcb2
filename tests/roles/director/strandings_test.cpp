#include "roles/director/strandings.h"

#include <gmock/gmock.h>

namespace convoy {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class StrandedEdges : public ::testing::Test {
 protected:
  Roster::Entry& edge(const NodeName& name, std::uint64_t shards_reached, std::uint32_t used) {
    reports[name].load.shards_reached = shards_reached;
    Roster::Entry& entry = nodes[name];
    entry.info.name = name;
    entry.info.capacity = 100;
    entry.link = 1;
    entry.used = used;
    return entry;
  }
  std::set<NodeName> after(Duration duration) {
    decide();
    now += duration;
    return decide();
  }
  std::set<NodeName> decide() {
    for (auto& [name, entry] : nodes) {
      if (name != "frozen" || entry.last_heard == Time{}) entry.last_heard = now;
    }
    return strandings.decide(now, nodes, reports);
  }

  Time now{1h};
  std::map<NodeName, Roster::Entry> nodes;
  std::map<NodeName, LoadReport> reports;
  Strandings strandings;
};

TEST_F(StrandedEdges, LackAShardThatOthersHaveReachedForAWhile) {
  edge("a", 0b011, 10);
  edge("b", 0b001, 10);
  EXPECT_THAT(after(600ms), IsEmpty());
  EXPECT_THAT(after(400ms), ElementsAre("b"));
  edge("a", 0b001, 10);
  EXPECT_THAT(after({}), IsEmpty());
}

TEST_F(StrandedEdges, KeepTheirViewersWhileTheOthersHaveNoRoom) {
  edge("a", 1, 20);
  edge("b", 0, 50);
  edge("c", 0, 50);
  EXPECT_THAT(after(5s), ElementsAre("b"));
  edge("a", 1, 20).info.full = true;
  EXPECT_THAT(after(5s), IsEmpty());
}

TEST_F(StrandedEdges, AreNoneOnTheWordOfAnEdgeThatHasFallenSilent) {
  edge("frozen", 1, 10);
  edge("a", 0, 10);
  edge("b", 0, 10);
  EXPECT_THAT(after(1s), IsEmpty());
}

TEST_F(StrandedEdges, AreNoneIfNoEdgeThatStaysDoesBetter) {
  edge("a", 0b01, 10);
  edge("b", 0b10, 10);
  edge("leaving", 0b11, 0).leaving = true;
  EXPECT_THAT(after(5s), IsEmpty());
}

}  // namespace
}  // namespace convoy
