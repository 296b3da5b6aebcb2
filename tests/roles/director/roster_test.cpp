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

TEST(Roster, EqualEdgesKeepEqualReservesWhateverTheirViewersWatch) {
  const Time now = Time{} + 1h;
  Roster roster;
  roster.join(now, {.name = "light"}, 1, std::nullopt);
  roster.join(now, {.name = "heavy"}, 2, std::nullopt);
  roster.note_load(now, "light", {.used = 90, .room = 300, .resources = {{{1e4, 1}, {3000, 10}}}});
  roster.note_load(now, "heavy", {.used = 9, .room = 30, .resources = {{{1e4, 2}, {3000, 100}}}});
  roster.review_room(now, 1);
  EXPECT_NEAR(roster.newcomer_level(), 0.5, 0.001);
}

TEST(Roster, AnUnreadyEdgesRoomIsNoReserve) {
  Time now = Time{} + 1h;
  Roster roster;
  for (const LinkId link : {1, 2, 3}) {
    roster.join(now, {.name = std::to_string(link)}, link, std::nullopt);
    roster.note_load(now, std::to_string(link), {.room = 1000});
  }
  roster.note_condition(now, "3", {.obstacle = "waiting for a stream server"});
  for (int beat = 0; beat < 10; ++beat) {
    now += 500ms;
    for (const char* name : {"1", "2", "3"}) roster.hear(now, name, false);
    roster.review_room(now, 1);
  }
  // Either of the other two must be able to take all viewers.
  EXPECT_NEAR(roster.newcomer_level(), 0.5, 0.001);
}

TEST(Roster, AnEdgeThatLooksFarLargerForAMomentDoesNotOpenTheReserve) {
  Time now = Time{} + 1h;
  Roster roster;
  roster.join(now, {.name = "a"}, 1, std::nullopt);
  roster.join(now, {.name = "b"}, 2, std::nullopt);
  const auto level_after = [&](Duration length, std::uint32_t room_of_b) {
    roster.note_load(now, "a", {.room = 3000});
    roster.note_load(now, "b", {.room = room_of_b});
    for (const Time end = now + length; now < end; now += 100ms) roster.review_room(now, 1);
    return roster.newcomer_level();
  };
  EXPECT_NEAR(level_after(1s, 3000), 0.5, 0.001);
  EXPECT_LT(level_after(2s, 80), 0.53);
  EXPECT_GT(level_after(1min, 80), 0.89);
}

// Three nodes of a role, each with room for 1,000, of which the last differs from the others.
class ThreeNodes : public ::testing::Test {
 protected:
  void run(NodeRole role, const Condition& others, const Condition& last, std::uint32_t used = 0) {
    for (const LinkId link : {1, 2, 3}) {
      roster.join(now, {.name = std::to_string(link), .role = role}, link, std::nullopt);
      roster.note_load(now, std::to_string(link), {.used = link == 3 ? 0 : used, .room = 1000});
    }
    for (int beat = 0; beat < 10; ++beat) {
      now += 500ms;
      for (const std::string name : {"1", "2", "3"}) {
        roster.hear(now, name, false);
        roster.note_condition(now, name, name == "3" ? last : others);
      }
      roster.review_room(now, 1);
      roster.review_slots(1);
    }
  }

  Time now = Time{} + 1h;
  Roster roster;
};

TEST_F(ThreeNodes, AnEdgeWithoutKeysIsNoReserveUnlessNoneHasAny) {
  run(NodeRole::kEdge, {}, {.keyless = true});
  EXPECT_NEAR(roster.newcomer_level(), 0.5, 0.001);
  run(NodeRole::kEdge, {.keyless = true}, {.keyless = true});
  EXPECT_NEAR(roster.newcomer_level(), 2.0 / 3, 0.001);
  EXPECT_EQ(roster.order_drain(now, "1", true), std::nullopt);
}

TEST_F(ThreeNodes, AnEdgeWithoutLecturesIsNoReserveIfAnotherSaysThatItHasSome) {
  for (const auto others : {std::optional<bool>(), std::optional(false)}) {
    run(NodeRole::kEdge, {.has_lectures = others}, {.has_lectures = false});
    EXPECT_NEAR(roster.newcomer_level(), 2.0 / 3, 0.001);
  }
  run(NodeRole::kEdge, {.has_lectures = true}, {.has_lectures = false});
  EXPECT_NEAR(roster.newcomer_level(), 0.5, 0.001);
}

TEST_F(ThreeNodes, NoDrainLeavesOnlyAServerWithoutLectures) {
  run(NodeRole::kStream, {.has_lectures = true}, {.has_lectures = false});
  EXPECT_EQ(roster.order_drain(now, "1", true), std::nullopt);
  EXPECT_NE(roster.order_drain(now, "2", true), std::nullopt);
}

TEST_F(ThreeNodes, AnUnreadyServersSlotsAreNotFree) {
  roster.join(now, {.name = "edge", .role = NodeRole::kEdge}, 4, std::nullopt);
  run(NodeRole::kStream, {}, {.obstacle = "cannot read the lectures"}, 500);
  EXPECT_TRUE(roster.short_of_slots());
}

TEST(Roster, ZonesWhoseLinksAreAllResetStayUntilTheEdgesHereCanSayThatTheyAreSevered) {
  const auto alive_after = [](const std::vector<NodeName>& reset, bool severed) {
    const Time cut = Time{} + 1h;
    Roster roster;
    LinkId link = 0;
    for (const NodeName name : {"a1", "a2", "a3", "b1", "c1"})
      roster.join(cut - 3s, {.name = name, .zone = name.substr(0, 1)}, ++link, std::nullopt);
    for (Time now = cut - 3s; now < cut + 10s; now += 100ms) {
      for (const auto& [name, entry] : roster.entries()) {
        if (entry.link == 0) continue;
        roster.hear(now, name, false);
        roster.note_severed(name, severed && now >= cut + 1s);
        if (now == cut && std::ranges::count(reset, name) != 0) roster.lose_link(now, name);
      }
      roster.expire(now);
      if (!roster.entries().at("b1").alive) return now - cut;
    }
    return Duration::max();
  };
  EXPECT_EQ(alive_after({"b1", "c1"}, /*severed=*/true), Duration::max());
  EXPECT_LT(alive_after({"b1", "c1"}, /*severed=*/false), 2s);
  EXPECT_EQ(alive_after({"b1"}, /*severed=*/false), 500ms);
}

}  // namespace
}  // namespace convoy
