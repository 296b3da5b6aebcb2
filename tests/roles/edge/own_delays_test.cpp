#include "roles/edge/viewers/own_delays.h"

#include <gtest/gtest.h>

#include "roles/edge/viewers/path_reports.h"

namespace convoy {
namespace {

constexpr Time kStart(1000s);

bool is_rough_after(Duration own_delay, Duration reported) {
  OwnDelays own;
  PathReports path;
  for (const Time stall : {kStart, kStart + 10s}) {
    own.note(stall, stall - own_delay);
    path.on_report(stall + 3s, {.worst = reported}, own);
  }
  return path.needs(kStart + 14s).rough;
}

TEST(OwnDelays, AreNotHeldAgainstAPath) {
  EXPECT_FALSE(is_rough_after(200ms, 210ms));
  EXPECT_TRUE(is_rough_after(0ms, 210ms));
  EXPECT_TRUE(is_rough_after(100ms, 310ms));
}

TEST(OwnDelays, AreNotHeldAgainstAPathWhenItsPlayerRecallsThem) {
  const wire::Late recalled{.losses_ago = {28s, 18s}};
  OwnDelays own;
  PathReports elsewhere;
  elsewhere.on_report(kStart + 30s, recalled, own);
  EXPECT_TRUE(elsewhere.needs(kStart + 30s).rough);
  for (const Time stall : {kStart, kStart + 10s}) own.note(stall, stall - 200ms);
  PathReports here;
  here.on_report(kStart + 30s, recalled, own);
  EXPECT_FALSE(here.needs(kStart + 30s).rough);
}

TEST(OwnDelays, ExcuseNoLaterLoss) {
  OwnDelays own;
  own.note(kStart, kStart - 500ms);
  PathReports path;
  for (const Time at : {kStart + 6s, kStart + 9s}) path.on_report(at, {.worst = 200ms}, own);
  EXPECT_TRUE(path.needs(kStart + 9s).rough);
}

}  // namespace
}  // namespace convoy
