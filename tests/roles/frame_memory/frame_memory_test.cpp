#include "roles/frame_memory/frame_memory.h"

#include <gtest/gtest.h>

#include <map>
#include <string>

#include "base/core/random.h"

namespace convoy {
namespace {

constexpr Frame kBlock = FrameMemory::kBlockFrames;
constexpr std::uint64_t kBlockBytes = std::uint64_t{kBlock} * 7500;

class FrameMemoryTest : public ::testing::Test {
 protected:
  static std::string content(LectureId id, Frame frame) {
    return std::to_string(id) + std::string(frame % 5, '-') + std::to_string(frame);
  }
  void offer(FrameMemory& memory, LectureId id, Frame first, Frame end) {
    std::vector<Slice> payloads;
    for (Frame frame = first; frame < end; ++frame) payloads.emplace_back(content(id, frame));
    memory.open({id}, lecture).offer(now, first, payloads);
  }
  bool holds(FrameMemory& memory, LectureId id, Frame first) {
    return memory.open({id}, lecture).claim(first, first);
  }
  void foresee(FrameMemory& memory, const std::multimap<LectureId, Want>& wants) {
    memory.begin_round();
    for (const auto& [id, want] : wants) memory.add({id}, lecture, want);
    memory.end_round(now += FrameMemory::kRound);
  }

  LectureInfo lecture{.frames = 90'000, .frame_bytes = 128, .recording = 1};
  Time now;
};

TEST_F(FrameMemoryTest, KeepsEachRenditionAndRecordingApartButNotEachSpeed) {
  FrameMemory memory(10 * kBlockBytes);
  offer(memory, 1, 0, 200);
  EXPECT_TRUE(memory.open({1, 200}, lecture).claim(0, 0));
  EXPECT_FALSE(memory.open({1, kNormalSpeed, 1}, lecture).claim(0, 0));
  EXPECT_FALSE(holds(memory, 2, 0));
  lecture.recording = 2;
  EXPECT_FALSE(holds(memory, 1, 0));
}

TEST_F(FrameMemoryTest, AClaimEndsAtAGapAndIsNotMadeIfThatIsNear) {
  FrameMemory memory(10 * kBlockBytes);
  offer(memory, 1, 10, 70);
  offer(memory, 1, 71, 200);
  FrameMemory::Cursor cursor = memory.open({1}, lecture);
  EXPECT_FALSE(cursor.claim(9, 9));
  EXPECT_TRUE(cursor.claim(10, 10));
  EXPECT_EQ(cursor.claimed_until(), 70U);
  EXPECT_FALSE(holds(memory, 1, 30));
  offer(memory, 1, 65, 75);
  EXPECT_TRUE(holds(memory, 1, 30));
}

TEST_F(FrameMemoryTest, WhatIsWantedLastGoesFirstAndWhatIsWantedLaterStillStaysOut) {
  FrameMemory memory(2 * kBlockBytes);
  foresee(memory, {{1, {0, 25}}, {2, {0, 25, 100s}}, {3, {0, 25}}, {4, {0, 25}}});
  offer(memory, 1, 10 * kBlock, 11 * kBlock);
  offer(memory, 2, 0, kBlock);
  offer(memory, 3, 20 * kBlock, 21 * kBlock);
  offer(memory, 4, 30 * kBlock, 31 * kBlock);
  EXPECT_TRUE(holds(memory, 1, 10 * kBlock));
  EXPECT_FALSE(holds(memory, 2, 0));
  EXPECT_TRUE(holds(memory, 3, 20 * kBlock));
  EXPECT_FALSE(holds(memory, 4, 30 * kBlock));
}

TEST_F(FrameMemoryTest, WithNobodyComingItGoesByRecentDemand) {
  FrameMemory memory(kBlockBytes);
  foresee(memory, {{1, {5000, 25}}, {2, {5000, 25}}, {2, {6000, 25}}, {3, {5000, 25}}});
  foresee(memory, {});
  for (const LectureId id : {1, 2, 3}) offer(memory, id, 0, kBlock);
  EXPECT_TRUE(holds(memory, 2, 0));
}

TEST_F(FrameMemoryTest, ASliceKeepsItsBlockInsideTheBound) {
  FrameMemory memory(kBlockBytes);
  offer(memory, 1, 0, kBlock);
  std::vector<Slice> queued;
  {
    FrameMemory::Cursor cursor = memory.open({1}, lecture);
    ASSERT_TRUE(cursor.claim(0, 0));
    cursor.read(3, 4, queued);
  }
  foresee(memory, {{2, {0, 25, 1s}}});
  offer(memory, 2, 0, kBlock);
  EXPECT_FALSE(holds(memory, 2, 0));
  queued.clear();
  foresee(memory, {{2, {0, 25, 1s}}});
  offer(memory, 2, 0, kBlock);
  EXPECT_TRUE(holds(memory, 2, 0));
}

TEST_F(FrameMemoryTest, StreamsAtRandomReadOnlyRightFramesWithinTheBound) {
  struct Stream {
    LectureId id;
    Frame next;
    FrameMemory::Cursor cursor;
  };
  constexpr std::uint64_t kRoom = 40 * kBlockBytes;
  FrameMemory memory(kRoom);
  Random random(1);
  const auto draw = [&] {
    const auto id = static_cast<LectureId>(random_below(random, 3));
    return Stream{id, static_cast<Frame>(random_below(random, 3000)), memory.open({id}, lecture)};
  };
  std::vector<Stream> streams;
  while (streams.size() < 12) streams.push_back(draw());
  std::size_t read = 0;
  for (int step = 0; step < 20'000; ++step) {
    if (step % 150 == 0) {
      std::multimap<LectureId, Want> wants;
      for (const Stream& each : streams) wants.insert({each.id, {1.0 * each.next, 25}});
      foresee(memory, wants);
    }
    Stream& stream = streams[step % streams.size()];
    if (random_below(random, 100) == 0) stream = draw();
    stream.cursor.claim(stream.next, stream.next);
    Frame end = stream.next + 1 + random_below(random, 15);
    if (stream.cursor.claimed_until() > stream.next) {
      end = std::min(end, stream.cursor.claimed_until());
      std::vector<Slice> payloads;
      stream.cursor.read(stream.next, end, payloads);
      for (const Slice& payload : payloads) ASSERT_EQ(payload, content(stream.id, stream.next++));
      read += payloads.size();
    } else {
      offer(memory, stream.id, stream.next, end);
    }
    stream.cursor.pass(now, stream.next = end);
    ASSERT_LE(memory.used_bytes(), kRoom);
  }
  EXPECT_GT(read, 20'000U);
  EXPECT_GT(memory.used_bytes(), kRoom - kBlockBytes);
}

}  // namespace
}  // namespace convoy
