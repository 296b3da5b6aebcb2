// An edge that feeds streams from its memory.

#include "roles/edge/copies.h"

namespace convoy::testing {
namespace {

// What a second of a synthetic lecture is charged.
constexpr std::uint64_t kSecond = 7500 * kFramesPerSecond;

class Memory : public BadCopies {
 protected:
  void start_with_memory(int server_count, std::uint64_t bytes, std::uint32_t slots = 100) {
    directory.reserve = 0;
    start_with(server_count, {.sign = sign, .memory_bytes = bytes}, slots);
  }
  // Leaves the frames from `first` on in memory, and no stream.
  void watch(Frame first, Duration length) {
    Client& client = play(first);
    world.run_for(length);
    client.close();
    world.run_for(1s);
  }
  template <typename Number>
  Number total(Number StreamServerStats::*counter) const {
    Number sum = 0;
    for (const auto& [name, server] : servers) sum += server.stats().*counter;
    return sum;
  }
  std::uint64_t frames_sent() const { return total(&StreamServerStats::frames); }
  void expect_undisturbed(const Client& client) const {
    ASSERT_FALSE(client.frames.empty());
    EXPECT_TRUE(client.told<wire::Interrupted>().empty());
    EXPECT_TRUE(client.in_order());
    EXPECT_LT(client.worst_drift(), 0.05);
    EXPECT_LE(client.fullest_window(), 262);
    EXPECT_GT(client.frames.back().at, world.now() - 600ms);
    EXPECT_EQ(edge->stats().late_frames, 0U);
  }
};

TEST_F(Memory, AStreamPassesInAndOutOfItUnnoticedAndStillCountsAsAStream) {
  start_with_memory(1, 100 * kSecond);
  watch(250, 10s);
  watch(700, 10s);
  const std::uint64_t sent = frames_sent();
  const double seconds = total(&StreamServerStats::stream_seconds);
  const Client& client = play(0);
  world.run_for(15s);
  EXPECT_EQ(edge->stats().streams_from_memory, 1U);
  world.run_for(30s);
  EXPECT_EQ(edge->stats().streams_from_memory, 0U);
  expect_undisturbed(client);
  EXPECT_NEAR(frames_sent() - sent, client.next() - 500, 40);
  EXPECT_NEAR(total(&StreamServerStats::stream_seconds) - seconds, 45.7, 0.5);
  EXPECT_NEAR(total(&StreamServerStats::memory_seconds), 20.5, 1.5);
}

TEST_F(Memory, ServesAllSpeedsAndTheLecturesEnd) {
  start_with_memory(1, 100 * kSecond);
  watch(kSyntheticFrames - 500, 21s);
  const std::uint64_t sent = frames_sent();
  const Client& fast =
      connect({.request = 1, .lecture = 7, .frame = kSyntheticFrames - 490, .speed = 200});
  world.run_for(11s);
  EXPECT_EQ(fast.frames.size(), 490U);
  EXPECT_EQ(fast.told<wire::Ended>().size(), 1U);
  EXPECT_EQ(frames_sent(), sent);
  EXPECT_EQ(streams_served(), 0U);
}

TEST_F(Memory, AStreamWhoseMemoryRunsOutFindsItsSlotThoughNewcomersHaveFilledTheRest) {
  start_with_memory(1, 100 * kSecond, /*slots=*/4);
  watch(0, 10s);
  const Client& client = play(0);
  world.run_for(4s);
  for (LectureId lecture = 100; lecture < 110; ++lecture)
    connect({.request = 1, .lecture = lecture, .frame = 0});
  world.run_for(1s);
  EXPECT_EQ(edge->stats().streams_from_memory, 1U);
  EXPECT_GE(edge->stats().refused, 7U);
  EXPECT_EQ(streams_served(), 11 - edge->stats().refused);
  world.run_for(20s);
  EXPECT_EQ(edge->stats().streams_from_memory, 0U);
  expect_undisturbed(client);
}

TEST_F(Memory, AStreamThatItFeedsLeavesADrainingServer) {
  start_with_memory(2, 100 * kSecond);
  watch(0, 15s);
  const Client& client = play(0);
  world.run_for(2s);
  const std::string drained = source_of(client);
  directory.servers[drained == "stream0" ? 0 : 1].draining = true;
  ++directory.changes;
  world.run_for(1s);
  EXPECT_EQ(servers.at(drained).stats().streams, 0U);
  EXPECT_EQ(edge->stats().streams_from_memory, 1U);
  world.run_for(20s);
  expect_undisturbed(client);
}

TEST_F(Memory, ServesNoRecordingThatTheServersLackThoughTheEdgeHasNotHeard) {
  start_with_memory(2, 100 * kSecond);
  watch(0, 30s);
  const Client& playing = play(0);
  world.run_for(2s);
  for (auto& [name, copy] : copies) copy.recording = 2;
  const Frame replaced_at = playing.next();
  const Client& later = play(0);
  world.run_for(10s);
  EXPECT_LT(playing.next(), replaced_at + 2 * kFramesPerSecond);
  EXPECT_EQ(playing.told<wire::Detached>().size(), 1U);
  EXPECT_TRUE(later.frames.empty());

  edges_copy.recording = 2;
  const std::uint64_t remembered = edge->stats().bytes_from_memory;
  const Client& anew = play(0);
  world.run_for(11s);
  EXPECT_GT(anew.frames.size(), 250U);
  EXPECT_EQ(edge->stats().bytes_from_memory, remembered);
}

TEST_F(Memory, ServesNothingThatIsRemovedTrimmedOrHidden) {
  start_with_memory(1, 100 * kSecond);
  watch(0, 30s);
  const auto expect_no_frame = [this] {
    const Client& client = play(0);
    world.run_for(2s);
    EXPECT_TRUE(client.frames.empty());
  };
  Copy& copy = copies.at("stream0");
  copy.missing = true;
  expect_no_frame();
  copy.missing = false;
  copy.first_kept = 500;
  expect_no_frame();
  copy.first_kept = 0;
  edges_copy.released = false;
  expect_no_frame();
  EXPECT_EQ(edge->stats().bytes_from_memory, 0U);
}

TEST_F(Memory, AnotherServerVouchesForARecordingThatOneHasLost) {
  start_with_memory(2, 100 * kSecond);
  watch(0, 15s);
  const Client& client = play(0);
  world.run_for(2s);
  const std::string first = source_of(client);
  copies.at(first).missing = true;
  world.run_for(20s);
  EXPECT_NE(source_of(client), first);
  expect_undisturbed(client);
}

TEST_F(Memory, ADamagedCopyIsLeftWhereTheMemoryEnds) {
  start_with_memory(2, 100 * kSecond);
  watch(0, 8s);
  const Client& client = play(0);
  world.run_for(2s);
  copies.at(source_of(client)).bad = {0, 1000};
  world.run_for(20s);
  expect_undisturbed(client);
}

TEST_F(Memory, OneStudentsSeeksDoNotFlushWhatOthersWillNeed) {
  constexpr std::uint64_t kRoom = 70 * kSecond;
  start_with_memory(1, kRoom);
  play(1500);
  const Client& follower = play(0);
  Client& seeker = connect({.request = 1, .lecture = 8, .frame = 0});
  world.run_for(1s);
  std::uint64_t remembered = 0;
  for (std::uint32_t request = 2; request < 800; ++request) {
    wire::Play jump = seek(seeker, request * 100);
    jump.request = request;
    jump.lecture = 8;
    seeker.send(jump);
    world.run_for(150ms);
    ASSERT_LE(edge->stats().memory_bytes, kRoom);
    if (follower.next() < 1500) remembered = edge->stats().bytes_from_memory;
  }
  EXPECT_GT(seeker.told<wire::Admitted>().size(), 700U);
  const double frames = follower.next() - 1500;
  EXPECT_GT(edge->stats().bytes_from_memory - remembered, 0.95 * frames * kSyntheticFrameBytes);
}

}  // namespace
}  // namespace convoy::testing
