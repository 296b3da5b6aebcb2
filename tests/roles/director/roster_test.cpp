#include "roles/director/roster.h"

#include <gtest/gtest.h>

namespace convoy {
namespace {

TEST(Roster, AnEdgeThatHasNotStatedItsRoomMayTakeOverFromADrainingOne) {
  const Time now = Time{} + 1h;
  Roster roster;
  roster.join(now, {.name = "old"}, 1, std::nullopt);
  roster.note_load(now, "old", {.used = 60, .room = 1000});
  roster.join(now, {.name = "new"}, 2, std::nullopt);
  ASSERT_EQ(roster.order_drain(now, "old", true), std::nullopt);
  roster.review_room(now, 1);
  EXPECT_EQ(roster.newcomer_level(), 1);

  // A lone edge keeps a tenth, and the old one's viewers still need their places.
  roster.note_load(now, "new", {.room = 1000});
  roster.review_room(now, 1);
  EXPECT_NEAR(roster.newcomer_level(), 0.84, 0.001);
}

}  // namespace
}  // namespace convoy
