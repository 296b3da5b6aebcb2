#include "tools/player/screen_log.h"

#include <gmock/gmock.h>

namespace convoy::player {
namespace {

using ::testing::ElementsAre;
using ::testing::FieldsAre;
using ::testing::IsEmpty;

TEST(ScreenLog, ReportsEachRunAndWaitOnce) {
  ScreenLog log;
  log.on_action(Time(0s));
  log.on_shown(Time(100ms), Time(1s), 50, 75);
  log.on_shown(Time(1040ms), Time(2s), 75, 100);
  log.on_shown(Time(3s), Time(4s), 100, 125);
  EXPECT_THAT(log.take().value(),
              FieldsAre(std::nullopt, ElementsAre(50, 125), ElementsAre(100ms), ElementsAre(1s)));
  log.on_rest(Time(4s));
  EXPECT_FALSE(log.take());
  EXPECT_EQ(log.waited(Time(60s)), 0s);
  log.on_action(Time(60s));
  log.on_shown(Time(60s), Time(61s), 0, 25);
  EXPECT_THAT(log.take().value(), FieldsAre(125, ElementsAre(0, 25), ElementsAre(0s), IsEmpty()));
}

TEST(ScreenLog, SteadyPlayIsGatheredUntilItEnds) {
  ScreenLog log;
  log.on_shown(Time(0s), Time(15s), 0, 375);
  EXPECT_FALSE(log.take());
  log.on_shown(Time(15s), Time(20s), 375, 500);
  EXPECT_THAT(log.take().value().runs, ElementsAre(0, 500));
  log.on_shown(Time(20s), Time(20s), 500, 501);
  log.on_rest(Time(20s));
  EXPECT_THAT(log.take().value().runs, ElementsAre(500, 501));
}

TEST(ScreenLog, AFreezeGoesOnThroughSeeksUntilTheStudentGivesUp) {
  ScreenLog log;
  log.on_shown(Time(0s), Time(1s), 0, 25);
  log.on_action(Time(5s));
  log.on_action(Time(9s));
  EXPECT_EQ(log.waited(Time(9s)), 8s);
  log.on_rest(Time(22s));
  EXPECT_THAT(log.take().value().freezes, ElementsAre(21s));
}

TEST(ScreenLog, ALongTimeWithNoEdgeStillFitsASaveAndKeepsTheWorst) {
  ScreenLog log;
  Time now;
  for (Frame first = 4'000'000'000; first < 4'000'001'000; first += 4) {
    log.on_action(now);
    now += 20h;
    log.on_shown(now, now, first, first + 1);
    now += first == 4'000'000'400 ? 30h : 20h;
    log.on_shown(now, now, first + 1, first + 2);
  }
  const auto decoded =
      wire::decode_player_message(wire::encode(wire::Save{.sequence = 1, .seen = log.take()}));
  EXPECT_THAT(std::get<wire::Save>(std::get<wire::PlayerMessage>(decoded)).seen.value().freezes,
              ::testing::Contains(24h));
}

}  // namespace
}  // namespace convoy::player
