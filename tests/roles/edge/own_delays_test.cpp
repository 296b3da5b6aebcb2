#include "roles/edge/own_delays.h"

#include <gtest/gtest.h>

namespace convoy {
namespace {

TEST(OwnDelays, AreFoundByWhenTheyEnded) {
  constexpr Time kStart(1000s);
  OwnDelays own;
  own.note(kStart, kStart - 200ms);
  own.note(kStart + 5s, kStart + 5s - 10ms);
  own.note(kStart + 10s, kStart + 10s - 100ms);
  EXPECT_EQ(own.worst_between(kStart, kStart + 10s), 200ms);
  EXPECT_EQ(own.worst_between(kStart + 2s, kStart + 8s), 0ms);
  EXPECT_EQ(own.worst_between(kStart + 2s, kStart + 12s), 100ms);
}

}  // namespace
}  // namespace convoy
