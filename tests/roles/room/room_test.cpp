#include "roles/room/room.h"

#include <gtest/gtest.h>

#include "roles/room/paths.h"

namespace convoy::testing {
namespace {

TEST(Room, ShedsASecondTimeOnlyByAWholeSecondOfMeasurement) {
  constexpr double kRate = 8 * kFramesPerSecond;
  Paths paths(8);
  Room room(paths, nullptr, {.least_links = 8, .delay = 60ms, .backlog = 25ms});
  Room::Carried carried{.flowing = {.bytes = kRate * Paths::kMessageBytes, .frames = kRate}};
  const auto sheds_within = [&](Duration length) {
    for (const Time end = paths.now + length; paths.now < end;) {
      for (const auto& [link, way] : paths.ways) room.links().offer(paths.now, link);
      paths.step();
      carried.frames += paths.ways.size();
      if (room.look(paths.now, carried)) return true;
    }
    return false;
  };
  ASSERT_FALSE(sheds_within(30s));
  paths.set_shares(0.5);
  ASSERT_TRUE(sheds_within(3s));
  // It measures anew once those who were shed have had time to go.
  EXPECT_FALSE(sheds_within(3s + 900ms));
  EXPECT_TRUE(sheds_within(1s));
}

}  // namespace
}  // namespace convoy::testing
