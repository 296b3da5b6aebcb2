#include "roles/edge/streams/held_frames.h"

#include <gmock/gmock.h>

namespace convoy {
namespace {

using testing::ElementsAre;

struct Holding : HeldFrames {
  Holding(Frame first, std::initializer_list<std::vector<std::string>> runs) : HeldFrames(first) {
    for (const auto& run : runs) add(run);
  }
  void add(const std::vector<std::string>& run) {
    std::vector<Slice> payloads(run.begin(), run.end());
    append(payloads);
  }
};

TEST(HeldFrames, ReadsAcrossRuns) {
  const Holding held(10, {{"a", "", "ccccc"}, {}, {"dd"}, {"e", "fff"}});
  EXPECT_EQ(held.end(), 16);
  EXPECT_THAT(held.payloads(11, 15), ElementsAre("", "ccccc", "dd", "e"));
  EXPECT_THAT(held.payloads(15, 16), ElementsAre("fff"));
}

TEST(HeldFrames, GoesOnAfterAllAreDropped) {
  Holding held(0, {{"a", "b"}});
  held.take_first();
  EXPECT_THAT(held.payloads(1, 2), ElementsAre("b"));
  held.take_first();
  EXPECT_TRUE(held.empty());
  held.add({"c"});
  EXPECT_THAT(held.payloads(2, 3), ElementsAre("c"));
}

TEST(HeldFrames, ExtendsBackIntoARunThatIsPartlyDropped) {
  Holding held(2, {{"c", "d", "e"}});
  held.take_first();
  held.take_first();
  held.extend_back(Holding(0, {{"a"}, {"b", "c", "d", "e", "f"}}));
  EXPECT_EQ(held.end(), 5);
  EXPECT_THAT(held.payloads(0, 5), ElementsAre("a", "b", "c", "d", "e"));
  for (int dropped = 0; dropped < 4; ++dropped) held.take_first();
  EXPECT_THAT(held.payloads(4, 5), ElementsAre("e"));
}

TEST(HeldFrames, LeavesNoGap) {
  Holding held(3, {{"d"}});
  held.extend_back(Holding(0, {{"a", "b"}}));
  EXPECT_EQ(held.first(), 3);
  held.extend_back(Holding(1, {{"b", "c"}}));
  EXPECT_THAT(held.payloads(1, 4), ElementsAre("b", "c", "d"));
}

}  // namespace
}  // namespace convoy
