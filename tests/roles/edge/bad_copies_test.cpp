// Stream servers whose copies of a lecture are damaged, missing or hung.

#include "roles/edge/copies.h"

namespace convoy::testing {
namespace {

TEST_F(BadCopies, AStreamMovesToAGoodCopyUnnoticed) {
  start_with(4);
  Client& client = play(0);
  world.run_for(1s);
  for (const bool hangs : {false, true}) {
    const std::string before = source_of(client);
    copies[before].hangs = hangs;
    copies[before].bad = {client.next() + 25, client.next() + 50};
    world.run_for(5s);
    EXPECT_NE(source_of(client), before);
  }
  EXPECT_TRUE(client.in_order());
  EXPECT_GT(client.next(), 270);
  EXPECT_LT(client.longest_gap(), 250ms);
  EXPECT_TRUE(client.told<wire::Interrupted>().empty());
  EXPECT_EQ(streams_served(), 1);
}

TEST_F(BadCopies, ADrainWaitsForAColdCacheAndThenEnds) {
  start_with(2);
  for (Frame i = 0; i < 20; ++i) play(i * 1000);
  world.run_for(1s);
  const std::string drained = source_of(clients.front());
  const std::string other = drained == "stream0" ? "stream1" : "stream0";
  copies[other].hangs = true;
  copies[other].bad = {0, 100};
  directory.servers[drained == "stream0" ? 0 : 1].draining = true;
  ++directory.changes;
  world.run_for(1s);
  EXPECT_EQ(servers.at(drained).stats().streams, 1);
  copies[other].bad = {};
  world.run_for(1s);
  EXPECT_EQ(servers.at(drained).stats().streams, 0);
  EXPECT_TRUE(clients.front().in_order());
  EXPECT_LT(clients.front().longest_gap(), 250ms);
}

TEST_F(BadCopies, TheOneGoodCopyAmongManyIsFoundInTime) {
  start_with(8);
  for (auto& [name, copy] : copies) {
    copy.hangs = true;
    if (name != "stream7") copy.bad = {50, 75};
  }
  Client& client = play(0);
  world.run_for(8s);
  EXPECT_EQ(source_of(client), "stream7");
  EXPECT_TRUE(client.in_order());
  EXPECT_GT(client.next(), 150);
  EXPECT_LT(client.longest_gap(), 3s);
  EXPECT_EQ(streams_served(), 1);
}

TEST_F(BadCopies, AStartPassesOverServersThatCannotServeIt) {
  start_with(12);
  for (auto& [name, copy] : copies) copy.missing = name > "stream10" && name != "stream9";
  copies["stream0"].bad = copies["stream1"].bad = {0, 25};
  copies["stream1"].hangs = true;
  copies["stream10"].recording = 2;
  Client& client = play(0);
  world.run_for(500ms);
  ASSERT_FALSE(client.frames.empty());
  EXPECT_EQ(source_of(client), "stream9");
  EXPECT_EQ(streams_served(), 1);
}

TEST_F(BadCopies, WithNoGoodCopyTheViewerIsTold) {
  start_with(3);
  for (auto& [name, copy] : copies) copy.bad = {50, 75};
  Client& client = play(0);
  world.run_for(2s + 3s);
  EXPECT_EQ(client.next(), 50);
  ASSERT_EQ(client.told<wire::Detached>().size(), 1);
  EXPECT_EQ(client.told<wire::Detached>()[0].short_of, wire::Shortage::kMedia);
  EXPECT_EQ(streams_served(), 0);
  for (auto& [name, copy] : copies) copy.hangs = true;
  Client& late = play(60);
  world.run_for(400ms);
  EXPECT_EQ(late.told<wire::Refused>().at(0).short_of, wire::Shortage::kMedia);
}

TEST_F(BadCopies, APageOfAReplacedRecordingLeavesTheProgressOfTheNewOneAlone) {
  start_with(1);
  const auto open = [&]() -> Client& {
    Client& client = connect({.request = 1, .lecture = 0, .frame = 0, .feed = false}, "ana");
    world.run_for(100ms);
    return client;
  };
  Client& laptop = open();
  edges_copy.recording = 2;
  open().send(wire::Save{.sequence = 1, .position = 81'000, .runs = {0, 81'000}});
  world.run_for(1s);
  laptop.send(wire::Save{.sequence = 1, .position = 86'000, .runs = {85'000, 86'000}});
  world.run_for(1s);
  const PositionRecord record = store.records.at({"ana", 0}).value();
  EXPECT_EQ(record.shown().size(), 2);
  EXPECT_TRUE(record.watched({2, {0, kSyntheticFrames}}));
  EXPECT_EQ(record.played(2), (PlayedRuns{{0, 81'000}}));
}

TEST_F(BadCopies, TheDoorTellsUnreadableUnreleasedAndReplacedLecturesApart) {
  start_with(1);
  const auto answer = [&](std::uint32_t recording) {
    Client& client = connect({.request = 1, .lecture = 0, .frame = 0, .recording = recording});
    world.run_for(100ms);
    const auto refusals = client.told<wire::Refused>();
    return refusals.empty() ? std::nullopt : std::optional(refusals[0].reason);
  };
  EXPECT_EQ(answer(1), std::nullopt);
  EXPECT_EQ(answer(2), wire::RefusalReason::kReplaced);
  edges_copy.released = false;
  EXPECT_EQ(answer(0), wire::RefusalReason::kNotFound);
  edges_copy.missing = true;
  EXPECT_EQ(answer(0), wire::RefusalReason::kEdgeFull);
}

TEST_F(BadCopies, APlayOrASavedPlaceBeforeATrimStartsAtTheTrim) {
  start_with(1);
  edges_copy.first_kept = copies["stream0"].first_kept = 500;
  for (const std::optional<Frame> frame : {std::optional<Frame>(499), std::optional<Frame>()}) {
    Client& client = connect({.request = 1, .lecture = 0, .frame = frame});
    world.run_for(300ms);
    EXPECT_EQ(client.told<wire::Admitted>().at(0).frame, 500);
  }
}

TEST_F(BadCopies, AnIdleViewerOfAReplacedRecordingHoldsUpNoDrain) {
  edges_copy.recording = 1;
  start_with(1);
  copies["stream0"].recording = 1;
  Client& client = play(0);
  world.run_for(1s);
  client.send(wire::Halt{});
  directory.drain_to = "other";
  world.run_for(5s);
  EXPECT_EQ(edge->stats().viewers, 1U);
  edges_copy.recording = 2;
  world.run_for(2s);
  EXPECT_EQ(edge->stats().viewers, 0U);
}

TEST_F(BadCopies, ViewersOfTwoRecordingsNeverShareAStream) {
  start_with(1);
  play(0);
  world.run_for(200ms);
  // The first stream goes on, as it does from a cache.
  edges_copy.recording = copies["stream0"].recording = 2;
  for (int viewer = 0; viewer < 2; ++viewer) {
    play(0);
    world.run_for(200ms);
  }
  world.run_for(60s);
  EXPECT_EQ(streams_served(), 2);
}

TEST_F(BadCopies, AWithdrawnRequestForANewRecordingGivesNobodyItsFrames) {
  start_with(1);
  Client& first = connect({.lecture = 7, .frame = 500, .recording = 1, .patience = 3s});
  world.run_for(100ms);
  const Client& other = connect({.lecture = 7, .frame = 500, .recording = 1, .patience = 3s});
  world.run_for(100ms);
  edges_copy.recording = copies["stream0"].recording = 2;
  first.send(seek(first, 0));
  first.send(wire::Play{.request = 3, .lecture = 7, .frame = 0, .recording = 1});
  world.run_for(5s);
  EXPECT_TRUE(other.frames.empty());
  EXPECT_EQ(other.told<wire::Detached>().size(), 1U);
}

TEST_F(BadCopies, ACachedLectureGoesToTheSameServersUntilTheyFill) {
  edges_copy.fetched = true;
  start_with(8);
  std::map<LectureId, std::set<std::string>> used;
  const auto watch = [&](LectureId lecture, Frame frame) {
    Client& client = connect({.request = 1, .lecture = lecture, .frame = frame});
    world.run_for(100ms);
    used[lecture].insert(source_of(client));
  };
  std::set<std::string> all;
  for (LectureId lecture = 1; lecture <= 12; ++lecture) {
    for (const Frame frame : {0, 30'000, 60'000}) watch(lecture, frame);
    EXPECT_EQ(used[lecture].size(), 1);
    all.merge(used[lecture]);
  }
  EXPECT_GE(all.size(), 4);
  for (Frame frame = 0; frame < 80'000; frame += 1000) watch(99, frame);
  for (const auto& [name, server] : servers) EXPECT_LE(server.stats().streams, 21);
}

TEST_F(BadCopies, ServersShareCachedLecturesOutAsTheClusterFills) {
  constexpr LectureId kLectures = 100;
  edges_copy.fetched = true;
  start_with(8);
  std::map<LectureId, std::set<std::string>> holders;
  for (Frame frame = 0; frame < 60'000; frame += 10'000) {
    for (LectureId turn = 0; turn < kLectures; ++turn) {
      const auto lecture = static_cast<LectureId>(random_below(world.random(), kLectures));
      const Client& client =
          connect({.request = 1, .lecture = lecture, .frame = frame + turn * 90});
      world.run_for(10ms);
      holders[lecture].insert(source_of(client));
    }
  }
  std::size_t fetches = 0;
  for (const auto& [lecture, names] : holders) fetches += names.size();
  EXPECT_LE(fetches, kLectures * 3 / 2);
}

}  // namespace
}  // namespace convoy::testing
