#include "merging/timeshift/timeshift.h"

#include <gtest/gtest.h>

namespace convoy {
namespace {

using Kind = FeedOrder::Kind;

// 100 s of capacity, on a shared stream, playing with `ahead` frames in hand.
BufferState playing(Frame ahead) {
  return {.capacity = 2500,
          .oldest = 7500,
          .end = 10'000,
          .screen = 10'000 - ahead,
          .lecture_frames = 90'000,
          .fed = true,
          .shared = true};
}

template <typename Field>
BufferState with(BufferState state, Field BufferState::*field, std::type_identity_t<Field> value) {
  state.*field = value;
  return state;
}

BufferState paused(BufferState state) { return with(state, &BufferState::paused, true); }
BufferState alone(BufferState state) { return with(state, &BufferState::shared, false); }
BufferState unfed(BufferState state) { return with(alone(state), &BufferState::fed, false); }
BufferState at(Frame screen) { return with(playing(0), &BufferState::screen, screen); }

TEST(Timeshift, ASharedStreamIsKeptThroughPausesAndSeeksInsideTheBuffer) {
  EXPECT_EQ(after_action(paused(playing(0))).kind, Kind::kKeep);
  EXPECT_EQ(after_action(playing(1000)).kind, Kind::kKeep);
}

TEST(Timeshift, ASeekOutsideTheBufferRestartsOnceTheViewerPlays) {
  for (const Frame screen : {7499, 10'001}) {
    EXPECT_EQ(after_action(at(screen)).kind, Kind::kRestart);
    EXPECT_EQ(after_action(paused(at(screen))).kind, Kind::kHalt);
    EXPECT_EQ(after_action(unfed(paused(at(screen)))).kind, Kind::kKeep);
    EXPECT_EQ(after_progress(unfed(paused(at(screen)))).kind, Kind::kKeep);
  }
}

TEST(Timeshift, ALoneViewerWhoCanWaitGivesUpItsStreamButOnlyAtAnAction) {
  EXPECT_EQ(after_action(alone(paused(playing(0)))).kind, Kind::kHalt);
  EXPECT_EQ(after_action(alone(playing(250))).kind, Kind::kHalt);
  EXPECT_EQ(after_action(alone(playing(100))).kind, Kind::kKeep);
  EXPECT_EQ(after_progress(alone(playing(1000))).kind, Kind::kKeep);
  EXPECT_EQ(after_progress(alone(paused(playing(1000)))).kind, Kind::kKeep);
}

TEST(Timeshift, PatienceEndsBeforeTheVideoDoes) {
  const BufferState state = unfed(playing(1000));
  EXPECT_EQ(after_progress(state).kind, Kind::kExtend);
  EXPECT_EQ(after_progress(state).patience, 37s);
  EXPECT_EQ(after_progress(with(state, &BufferState::speed, 200)).patience, 17s);
  EXPECT_EQ(after_progress(unfed(playing(10))).patience, 1ms);
  EXPECT_EQ(after_progress(paused(state)).patience, 1h);
}

TEST(Timeshift, AFullBufferHaltsAndRefillsOnlyOnceItHasRoom) {
  EXPECT_EQ(after_progress(paused(playing(1999))).kind, Kind::kKeep);
  EXPECT_EQ(after_progress(paused(playing(2000))).kind, Kind::kHalt);
  EXPECT_EQ(after_action(playing(1999)).kind, Kind::kKeep);
  EXPECT_EQ(after_action(playing(2000)).kind, Kind::kHalt);
  EXPECT_EQ(after_progress(playing(2499)).kind, Kind::kKeep);
  EXPECT_EQ(after_progress(playing(2500)).kind, Kind::kHalt);
  EXPECT_EQ(after_progress(unfed(playing(1501))).kind, Kind::kKeep);
  EXPECT_EQ(after_progress(unfed(playing(1500))).kind, Kind::kExtend);
}

TEST(Timeshift, NothingIsAskedForPastTheLecturesEnd) {
  const BufferState state = with(unfed(playing(100)), &BufferState::lecture_frames, 10'000);
  EXPECT_EQ(after_action(state).kind, Kind::kKeep);
  EXPECT_EQ(after_progress(state).kind, Kind::kKeep);
}

TEST(Timeshift, ABufferTooShortToWaitInIsNone) {
  EXPECT_EQ(timeshift_capacity(7s), 0);
  EXPECT_EQ(timeshift_capacity(8s), 200);
}

TEST(Timeshift, WithNoBufferEveryActionGoesToTheCluster) {
  const BufferState state = with(playing(0), &BufferState::capacity, 0);
  EXPECT_EQ(after_action(paused(state)).kind, Kind::kHalt);
  EXPECT_EQ(after_action(unfed(state)).kind, Kind::kRestart);
  EXPECT_EQ(after_progress(state).kind, Kind::kKeep);
}

}  // namespace
}  // namespace convoy
