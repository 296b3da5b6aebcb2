#include <gtest/gtest-spi.h>

#include "roles/edge/bench.h"
#include "roles/room/work.h"

namespace convoy::testing {
namespace {

using wire::PlayReason;
using wire::RefusalReason;
using wire::Shortage;

class Admitting : public EdgeBench {
 protected:
  // Leaves only the reserve of a lone server: one slot in ten.
  void fill_up_to_the_reserve() {
    start(1, 10);
    for (Frame i = 0; i < 9; ++i) play(i * 5000);
    world.run_for(1s);
  }
  // Each of the three has ten slots.
  void overfill_two_servers_beside_one_on(Library& its_library) {
    add_server("odd", its_library, 10);
    start(2, 10);
    for (Frame i = 0; i < 30; ++i) play(i * 2000);
    world.run_for(2s);
  }
  // A viewer on a narrow link seeks after a failure has left newcomers no room.
  const Client& seek_with_the_reserve_gone(bool paused) {
    edge_host.machine().set_link(250e3, 250e3);
    start(2, 500, {.gauges = &edge_host.machine()});
    world.run_for(1s);
    Client& client = play(0);
    play(0);
    world.run_for(3s);
    directory.level = 0;
    if (paused) client.send(wire::Halt{});
    world.run_for(3s);
    client.send(seek(client, 50'000));
    world.run_for(1s);
    return client;
  }
  // A student who holds video up to this frame, and has pressed play.
  Client& book(Frame frame, Duration patience, const StudentId& student) {
    return connect({.lecture = 7,
                    .frame = frame,
                    .reason = PlayReason::kSeek,
                    .viewing = 5,
                    .patience = patience,
                    .book = true,
                    .pass = pass_at(frame, student)},
                   student);
  }
  static wire::Play recovery(Frame frame, std::string pass) {
    return {.lecture = 7,
            .frame = frame,
            .reason = PlayReason::kRecover,
            .viewing = 5,
            .pass = std::move(pass)};
  }
};

TEST_F(Admitting, DownloadsGetAPartOfWhatBookingsLeave) {
  edge_host.machine().set_link(250e3, 250e3);
  start(2, 500, {.gauges = &edge_host.machine()});
  world.run_for(1s);
  const double with_nobody = edge->spare_bytes_per_second();
  EXPECT_NEAR(with_nobody, 250e3 * 0.4, 250e3 * 0.05);
  for (Frame i = 0; i < 20; ++i) play(i * 2000);
  world.run_for(2s);
  EXPECT_GT(edge->stats().link_load, 0.3);
  EXPECT_NEAR(edge->spare_bytes_per_second() / with_nobody, 1 - edge->stats().link_load, 0.01);
}

TEST_F(Admitting, AnEdgeAtItsCeilingTurnsAwayNewPlaysButNotVictims) {
  start(1, 100, {.capacity = 2});
  play(0);
  play(100);
  world.run_for(1s);
  const Client& late = play(200);
  const Client& victim = connect(recovery(9, pass_at(9, "ann")), "ann");
  world.run_for(1s);
  EXPECT_EQ(late.told<wire::Refused>().at(0).reason, RefusalReason::kEdgeFull);
  EXPECT_EQ(late.told<wire::Refused>().at(0).short_of, Shortage::kCeiling);
  EXPECT_EQ(victim.frames.at(0).frame, 9U);
}

TEST_F(Admitting, AStartThatFindsNoSlotSpendsNoneOfTheMachinesAllowance) {
  directory.allowed.newcomers = 10;
  fill_up_to_the_reserve();
  for (Frame i = 0; i < 3; ++i) {
    const Client& late = play(60'000 + i * 5000);
    world.run_for(1s);
    EXPECT_EQ(late.told<wire::Refused>().at(0).short_of, Shortage::kSlots);
  }
  EXPECT_EQ(edge->stats().newcomers, 9);
}

TEST_F(Admitting, StartsThatWaitForTheirSlotsTogetherDoNotPassTheAllowance) {
  directory.allowed.newcomers = 3;
  start();
  world.run_for(1s);
  for (Frame i = 0; i < 8; ++i) play(i * 5000);
  world.run_for(1s);
  EXPECT_EQ(edge->stats().viewers, 3);
  EXPECT_EQ(edge->stats().refused_for.of(Shortage::kProcessor), 5);
}

TEST_F(Admitting, OneWhoStopsWaitingCallsOthersOnlyIfAnotherEdgeHasRoom) {
  start(1, 100, {.capacity = 1});
  play(0);
  world.run_for(1s);
  std::vector<Client*> waiting;
  for (Frame i = 1; i <= 6; ++i) waiting.push_back(&play(i * 5000));
  world.run_for(1s);
  const auto calls_after_one_leaves = [&] {
    waiting.back()->close();
    waiting.pop_back();
    world.run_for(1s);
    std::size_t calls = 0;
    for (const Client* client : waiting) calls += client->told<wire::AskAgain>().size();
    return calls;
  };
  directory.room_elsewhere = false;
  EXPECT_EQ(calls_after_one_leaves(), 0);
  directory.room_elsewhere = true;
  EXPECT_EQ(calls_after_one_leaves(), 2);
}

TEST_F(Admitting, AVictimWhoHasLongWaitedIsSentRoundOnlyWhileSomeEdgeHasRoom) {
  directory.spare = "other";
  edge_host.machine().set_link(1e6, 100);  // It states too little for anybody.
  start(1, 100, {.gauges = &edge_host.machine()});
  world.run_for(2s);
  const auto also_try = [this](Duration waited, const StudentId& student) {
    wire::Play play = recovery(9, pass_at(9, student));
    play.waited = waited;
    const Client& victim = connect(play, student);
    world.run_for(1s);
    return victim.told<wire::Refused>().at(0).also_try;
  };
  EXPECT_EQ(also_try(10s, "ann"), "other");
  directory.room_elsewhere = false;
  EXPECT_EQ(also_try(0s, "bea"), "other");
  EXPECT_EQ(also_try(10s, "cy"), "");
}

TEST_F(Admitting, ACrowdedEdgeTakesTheSeekOfOneWhoHasFoundNoOther) {
  start();
  directory.crowd = 1;
  play(0);
  world.run_for(1s);
  wire::Play resume = recovery(900, pass_at(900, "ann"));
  resume.reason = PlayReason::kSeek;
  Client& client = connect(resume, "ann");
  world.run_for(1s);
  EXPECT_TRUE(client.frames.empty());
  EXPECT_LT(client.told<wire::Refused>().at(0).retry, 1s);
  ++resume.request;
  client.send(resume);
  world.run_for(1s);
  EXPECT_FALSE(client.frames.empty());
}

TEST_F(Admitting, OneWhoNeverHeardThatTheyWereLetGoDoesNotPassThoseWhoWait) {
  constexpr int kClass = 3000;
  constexpr double kRate = kClass * 10e3;
  directory.room_elsewhere = false;
  edge_host.machine().set_link(kRate, kRate);
  start(2, 5000, {.gauges = &edge_host.machine()});
  for (int i = 0; i < kClass; ++i) play(0);
  world.run_for(5s);
  const Client& newest = play(0, "ann");
  world.run_for(10s);
  edge_host.machine().set_link(kRate / 6, kRate);
  for (int i = 0; i < 100 && newest.told<wire::Detached>().empty(); ++i) world.run_for(100ms);
  ASSERT_EQ(newest.told<wire::Detached>().size(), 1U);
  world.run_for(7s);
  const Client& again = connect(recovery(newest.next(), pass_at(newest.next(), "ann")), "ann");
  world.run_for(2s);
  EXPECT_TRUE(again.frames.empty());
  EXPECT_EQ(again.told<wire::Refused>().size(), 1U);
  EXPECT_TRUE(again.told<wire::Detached>().empty());
}

TEST_F(Admitting, ASeekThatAFailureCutShortMayUseTheReserve) {
  fill_up_to_the_reserve();
  wire::Play seek{.lecture = 7, .frame = 60'000, .reason = PlayReason::kSeek, .viewing = 5};
  seek.pass = pass_at(60'000, "ann");
  const Client& ordinary = connect(seek, "ann");
  seek.after_failure = true;
  const Client& victim = connect(seek, "ann");
  world.run_for(400ms);
  EXPECT_EQ(ordinary.told<wire::Refused>().at(0).reason, RefusalReason::kNoSlot);
  EXPECT_EQ(ordinary.told<wire::Refused>().at(0).short_of, Shortage::kSlots);
  EXPECT_EQ(victim.frames.at(0).frame, 60'000U);
}

TEST_F(Admitting, NoWordOfAClientOpensTheReserve) {
  fill_up_to_the_reserve();
  const std::string stale = pass_at(60'000, "ann");
  world.run_for(Pass::kLifetime + 1s);
  std::string altered = pass_at(60'000, "ann");
  altered[altered.find("60000")] = '5';
  connect({.lecture = 7, .frame = 60'000, .patience = 1ms});
  connect({.lecture = 7,
           .frame = 60'000,
           .reason = PlayReason::kSeek,
           .viewing = 5,
           .after_failure = true});
  connect(
      {.lecture = 7, .frame = 60'000, .reason = PlayReason::kHandover, .viewing = 5, .stream = 3});
  for (const std::string& pass :
       {std::string(), stale, altered, pass_at(60'000, "bob"), pass_at(100, "ann")}) {
    connect(recovery(60'000, pass), "ann");
  }
  world.run_for(2s);
  for (auto client = std::next(clients.begin(), 9); client != clients.end(); ++client) {
    EXPECT_TRUE(client->frames.empty());
    EXPECT_EQ(client->told<wire::Refused>().size() + client->told<wire::Detached>().size(), 1U);
  }
}

TEST_F(Admitting, ABookingGivesANewcomerToAFullClusterNoPass) {
  fill_up_to_the_reserve();
  // A stream will pass that frame in time, or there is no such frame.
  for (const Frame frame : {50'000U, kSyntheticFrames}) {
    for (const PlayReason reason : {PlayReason::kStart, PlayReason::kSeek, PlayReason::kRecover}) {
      const Client& late = connect({.lecture = 7,
                                    .frame = frame,
                                    .reason = reason,
                                    .viewing = 5,
                                    .patience = 50min,
                                    .book = true});
      world.run_for(2s);
      for (const auto& admitted : late.told<wire::Admitted>()) EXPECT_EQ(admitted.pass, "");
      EXPECT_TRUE(late.told<wire::Pass>().empty());
    }
  }
}

TEST_F(Admitting, ABookingWithALapsedPassGetsAPromiseWhileNewcomersHaveRoom) {
  start(1, 10);
  const Client& rested = connect({.lecture = 7,
                                  .frame = 500,
                                  .reason = PlayReason::kSeek,
                                  .viewing = 5,
                                  .patience = 5s,
                                  .book = true});
  world.run_for(1s);
  for (Frame i = 1; i < 10; ++i) play(i * 5000);
  world.run_for(5s);
  EXPECT_NE(rested.told<wire::Admitted>().at(0).pass, "");
  EXPECT_EQ(rested.frames.at(0).frame, 500U);
  EXPECT_EQ(streams_served(), 9U);
}

TEST_F(Admitting, AFullEdgeSendsABookingBackToTheEdgeThatHoldsItsPlace) {
  directory.room_elsewhere = false;
  start(1, 100, {.capacity = 1});
  play(0);
  world.run_for(1s);
  const Client& newcomer = play(500);
  const Client& resuming = book(500, 10s, "ann");
  world.run_for(1s);
  EXPECT_TRUE(newcomer.told<wire::Refused>().at(0).everywhere);
  EXPECT_FALSE(resuming.told<wire::Refused>().at(0).everywhere);
}

class AdmittingToASlide : public Admitting {
 protected:
  static constexpr double kRate = 50e6 / 8;

  explicit AdmittingToASlide(std::uint32_t slots = 500) {
    edge_host.machine().set_link(kRate, kRate);
    start(2, slots, {.gauges = &edge_host.machine()});
    world.run_for(1s);
  }

  // A hundred, which is two thirds of what the link holds by their mean rate.
  void start_all(Duration apart) {
    for (int i = 0; i < 100; ++i) {
      connect({.lecture = BenchLibrary::kSlide, .frame = 0});
      world.run_for(apart);
    }
  }
  void book_slide(Frame frame, Duration patience) {
    connect({.lecture = BenchLibrary::kSlide, .frame = frame, .patience = patience, .book = true});
  }
  double worst_drift() const {
    double worst = 0;
    for (const Client& client : clients) worst = std::max(worst, client.worst_drift());
    return worst;
  }
};

TEST_F(AdmittingToASlide, AClassGetsNoLargerThanTheLinkCarriesAtEachKeyFrame) {
  start_all(0s);
  world.run_for(15s);
  EXPECT_GT(edge->stats().fed_viewers, 10U);
  EXPECT_EQ(edge->stats().refused_for.of(Shortage::kLink), 100 - edge->stats().fed_viewers);
  EXPECT_LT(worst_drift(), 0.05);
}

TEST_F(AdmittingToASlide, AClassOnASlideOfAnOlderLectureKeepsTheRate) {
  for (int i = 0; i < 100; ++i) connect({.lecture = BenchLibrary::kOlderSlide, .frame = 0});
  world.run_for(15s);
  EXPECT_GE(edge->stats().fed_viewers, 4U);
  for (const Client& client : clients) EXPECT_LT(client.longest_gap(), 1s);
  EXPECT_LT(worst_drift(), 0.05);
}

TEST_F(AdmittingToASlide, ThoseWhoseKeyFramesAreApartFillTheLinkAndMergeOnlyIntoSmallClasses) {
  start_all(140ms);
  world.run_for(90s);
  EXPECT_EQ(edge->stats().fed_viewers, 100U);
  EXPECT_LT(streams_served(), 60U);
  EXPECT_LT(worst_drift(), 0.05);
}

class MergingOnASlide : public AdmittingToASlide, public ::testing::WithParamInterface<int> {};

// Streams drift through each other's moments, so the link's debt depends on how viewers arrived.
TEST_P(MergingOnASlide, KeepsTheRateOnAFullLink) {
  Random random(GetParam());
  const Duration most_apart = random_between(random, 40ms, 400ms);
  for (int i = 0; i < 120; ++i) {
    connect({.lecture = BenchLibrary::kSlide, .frame = 0});
    world.run_for(random_between(random, 0ms, most_apart));
  }
  world.run_for(3min);
  EXPECT_GT(edge->stats().fed_viewers, 100U);
  EXPECT_EQ(edge->stats().detached, 0U);
  EXPECT_LT(worst_drift(), 0.05);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MergingOnASlide, ::testing::Range(13, 19));

TEST_F(AdmittingToASlide, AClassThatLeavesItsBuffersTogetherGetsSeveralStreams) {
  for (Frame i = 0; i < 100; ++i) book_slide(500 + i / 2, 8s);
  world.run_for(30s);
  EXPECT_EQ(edge->stats().fed_viewers, 100U);
  EXPECT_LT(worst_drift(), 0.05);
}

TEST_F(AdmittingToASlide, AClassSwitchesUpOnlyAsFarAsItsKeyFramesFit) {
  for (int i = 0; i < 90; ++i)
    connect({.lecture = BenchLibrary::kSlide, .frame = 0, .rendition = 1});
  world.run_for(2500ms);
  ASSERT_EQ(edge->stats().fed_viewers, 90U);
  int asked = 0;
  for (Client& client : clients) {
    wire::Play larger = seek(client, client.next());
    larger.lecture = BenchLibrary::kSlide;
    larger.switching = true;
    client.send(larger);
    if (++asked % 10 == 0) world.run_for(2s);
  }
  world.run_for(15s);
  // The first ten asked at once, and jitter decided their order.
  EXPECT_GE(std::count_if(clients.begin(), std::next(clients.begin(), 10),
                          [](const Client& client) { return client.frames.back().rendition == 0; }),
            5);
  EXPECT_EQ(edge->stats().fed_viewers, 90U);
  EXPECT_LT(worst_drift(), 0.05);
}

TEST_F(AdmittingToASlide, AClassThatIsKeptApartStillLeavesAnEdgeThatDrains) {
  for (int i = 0; i < 10; ++i) connect({.lecture = BenchLibrary::kSlide, .frame = 0});
  world.run_for(7s);
  directory.drain_to = "other";
  world.run_for(5s);
  EXPECT_FALSE(clients.front().told<wire::Handover>().empty());
}

struct EmptyLibrary : BenchLibrary {
  std::optional<LectureInfo> find(LectureId, Rendition) const override { return {}; }
  bool empty() const override { return true; }
};

TEST_F(Admitting, AServerOnABareMountPointHasNoRoomForAnybody) {
  EmptyLibrary empty;
  overfill_two_servers_beside_one_on(empty);
  EXPECT_EQ(streams_served(), 10U);
  const Client& late = play(70'000);
  world.run_for(1s);
  EXPECT_EQ(late.told<wire::Refused>().at(0).reason, RefusalReason::kNoSlot);
}

TEST_F(Admitting, AServerThatHasLostItsLibraryIsNoPartOfTheReserve) {
  struct Lost : BenchLibrary {
    std::optional<LectureInfo> find(LectureId, Rendition) const override { return {}; }
    bool lost() const override { return true; }
  } lost;
  overfill_two_servers_beside_one_on(lost);
  EXPECT_EQ(streams_served(), 10U);
}

TEST_F(Admitting, APausedViewerResumesOnTheirOwnPlaceWhileTheReserveIsGone) {
  EXPECT_GT(seek_with_the_reserve_gone(/*paused=*/true).next(), 50'000U);
}

TEST_F(Admitting, ASeekTakesNothingFromTheReserveOfALink) {
  EXPECT_GT(seek_with_the_reserve_gone(/*paused=*/false).next(), 50'000U);
  const Client& newcomer = play(0);
  world.run_for(1s);
  EXPECT_EQ(newcomer.told<wire::Refused>().at(0).short_of, Shortage::kLink);
}

using KnownBug = Admitting;

// As the players of 3915fcf do. Nothing can make one go back to the speed that it holds a place
// for.
TEST_F(KnownBug, APlayerThatSpeedsUpWithoutBookingIsLeftWithNoFrames) {
  edge_host.machine().set_link(250e3, 250e3);
  start(2, 500, {.gauges = &edge_host.machine()});
  world.run_for(1s);
  for (Frame i = 0; i < 60; ++i) play(i * 1000);
  world.run_for(3s);
  const std::size_t playing = edge->stats().fed_viewers;
  for (Client& client : clients) {
    if (client.frames.empty()) continue;
    wire::Play faster = seek(client, client.next());
    faster.speed = 200;
    faster.patience = 1s;
    client.send(wire::Halt{});
    client.send(faster);
  }
  world.run_for(3s);
  const std::size_t sped_up = edge->stats().fed_viewers;
  // The old speed is the way out.
  for (Client& client : clients) {
    if (client.frames.empty()) continue;
    wire::Play slower = seek(client, client.next());
    slower.speed = kNormalSpeed;
    client.send(slower);
  }
  world.run_for(3s);
  EXPECT_EQ(edge->stats().fed_viewers, playing);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sped_up, playing), "sped_up");
}

TEST_F(AdmittingToASlide, AClassOnMovingVideoNeedsLessThanTheCoveredDelayForAKeyFrame) {
  for (int i = 0; i < 60; ++i) connect({.lecture = BenchLibrary::kTalk, .frame = 0});
  world.run_for(15s);
  const double copy = bytes_on_link(library.find(BenchLibrary::kTalk, 0)->largest_frame_bytes);
  const double needed = static_cast<double>(edge->stats().fed_viewers) * copy / kRate;
  EXPECT_LT(needed, to_seconds(promise::kCoveredDelay));
}

// All have gone back to one frame, and their buffers end at different ones. A booking is admitted
// before the moment of its key frames is known.
TEST_F(AdmittingToASlide, AClassWhoseScreensCameTogetherInItsBuffersKeepsTheRate) {
  for (Frame i = 0; i < 100; ++i) book_slide(500 + i * 5, 8s + i * 200ms);
  world.run_for(1s);
  ASSERT_EQ(edge->stats().fed_viewers, 100U);
  world.run_for(45s);
  EXPECT_EQ(edge->stats().detached, 0U);
  EXPECT_LT(worst_drift(), 0.05);
}

class AdmittingToAFullCluster : public AdmittingToASlide {
 protected:
  AdmittingToAFullCluster() : AdmittingToASlide(/*slots=*/20) {}
};

// Companions are promised one slot between them.
TEST_F(AdmittingToAFullCluster, AClassOnASlideThatLeavesItsBuffersTogetherKeepsTheRate) {
  for (Frame i = 0; i < 100; ++i) {
    book_slide(500 + i / 2, 8s - i * 10ms);
    world.run_for(10ms);
  }
  world.run_for(1s);
  ASSERT_EQ(edge->stats().fed_viewers, 100U);
  for (Frame i = 0; i < 25; ++i) play(i * 2000);
  world.run_for(1s);
  ASSERT_GT(edge->stats().refused_for.of(Shortage::kSlots), 0U);
  world.run_for(30s);
  EXPECT_EQ(edge->stats().detached, 0U);
  EXPECT_LT(worst_drift(), 0.05);
}

class LeavingBuffersOnASlide : public AdmittingToAFullCluster,
                               public ::testing::WithParamInterface<int> {};

TEST_P(LeavingBuffersOnASlide, KeepsTheRateInAFullCluster) {
  Random random(GetParam());
  const auto size = static_cast<Frame>(50 + random_below(random, 51));
  const auto spread = static_cast<Frame>(random_below(random, 51));
  const Duration patience = random_between(random, 5s, 9s);
  for (Frame i = 0; i < size; ++i) {
    book_slide(500 + i * spread / size, patience - i * 10ms);
    world.run_for(10ms);
  }
  world.run_for(1s);
  ASSERT_EQ(edge->stats().fed_viewers, size);
  for (Frame i = 0; i < 25; ++i) play(i * 2000);
  world.run_for(1s);
  ASSERT_GT(edge->stats().refused_for.of(Shortage::kSlots), 0U);
  world.run_for(30s);
  EXPECT_EQ(edge->stats().detached, 0U);
  EXPECT_LT(worst_drift(), 0.05);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LeavingBuffersOnASlide, ::testing::Range(0, 32));

// A distant player gives its edge little time.
TEST_F(Admitting, AFirstFrameThatMissesThePlayersDeadlineIsNoLackOfSlots) {
  start(1);
  world.host("stream0").set_distance(45ms);
  world.run_for(2s);
  const Client& patient = play(0);
  const Client& hurried = connect({.lecture = 7, .frame = 5000, .within = wire::kShortestAnswer});
  world.run_for(1s);
  ASSERT_FALSE(patient.frames.empty());
  const wire::Refused refused = hurried.told<wire::Refused>().at(0);
  EXPECT_EQ(refused.reason, RefusalReason::kEdgeFull);
  EXPECT_EQ(refused.cause, wire::Cause::kSlowStreamServer);
  EXPECT_EQ(edge->stats().refused_for.of(Shortage::kSlots), 0U);
}

TEST_F(Admitting, WithNoStreamServerItSaysSoAndCountsEachViewerWhoCannotGoOn) {
  start(1);
  play(0);
  world.run_for(1s);
  world.cut("edge", "stream0");
  world.run_for(10s);
  const std::uint64_t before = edge->stats().unfed;
  const Client& newcomer = play(0);
  const Client& victim = connect(recovery(20, clients.front().told<wire::Admitted>().at(0).pass));
  world.run_for(1s);
  for (const Client* client : {&newcomer, &victim}) {
    EXPECT_EQ(client->told<wire::Refused>().at(0).reason, RefusalReason::kEdgeFull);
    EXPECT_EQ(client->told<wire::Refused>().at(0).cause, wire::Cause::kNoStreamServer);
  }
  EXPECT_EQ(edge->stats().unfed, before + 1);
  EXPECT_EQ(edge->stats().refused_for.of(Shortage::kSlots), 0U);
}

TEST_F(Admitting, OnlyARealLackOfSlotsHasNoOtherCause) {
  fill_up_to_the_reserve();
  const Client& late = play(77'777);
  world.run_for(1s);
  EXPECT_EQ(late.told<wire::Refused>().at(0).reason, RefusalReason::kNoSlot);
  EXPECT_EQ(late.told<wire::Refused>().at(0).cause, wire::Cause::kNone);
}

class ShowingAPassAgain : public Admitting {
 protected:
  ShowingAPassAgain() { fill_up_to_the_reserve(); }
  wire::Play recovery_of_first(wire::RequestId request) const {
    const wire::Admitted first = clients.front().told<wire::Admitted>().at(0);
    wire::Play play = recovery(0, first.pass);
    play.viewing = first.viewing;
    play.request = request;
    return play;
  }
  void expect_no_stream_for(const wire::Play& play) {
    const Client& second = connect(play, "viewer0");
    world.run_for(2s);
    EXPECT_TRUE(second.frames.empty());
    EXPECT_TRUE(clients.front().told<wire::Detached>().empty());
  }
};

TEST_F(ShowingAPassAgain, GivesAnotherViewingNothing) {
  wire::Play other = recovery_of_first(2);
  ++other.viewing;
  expect_no_stream_for(other);
}

TEST_F(ShowingAPassAgain, InARequestThatIsNotTheLatestEndsNothing) {
  expect_no_stream_for(recovery_of_first(1));
}

TEST_F(ShowingAPassAgain, MovesTheViewingsOneStreamToTheNewConnection) {
  for (wire::RequestId request = 2; request < 6; ++request) {
    const Client& again = connect(recovery_of_first(request), "viewer0");
    world.run_for(2s);
    EXPECT_FALSE(again.frames.empty());
    EXPECT_EQ(streams_served(), 9U);
    EXPECT_EQ(edge->viewers(), 9U);
  }
  EXPECT_EQ(clients.front().told<wire::Detached>().size(), 1U);
}

// As when a doubted connection speaks again, just after the player has asked on a new one.
TEST_F(ShowingAPassAgain, OnAConnectionThatThenClosesLeavesTheFirstItsPlace) {
  Client& second = connect(recovery_of_first(2), "viewer0");
  world.run_for(100ms);
  ASSERT_EQ(clients.front().told<wire::Detached>().size(), 1U);
  second.close();
  world.run_for(100ms);
  EXPECT_EQ(edge->viewers(), 9U);
  clients.front().close();
  world.run_for(100ms);
  EXPECT_EQ(edge->viewers(), 8U);
}

TEST_F(ShowingAPassAgain, ToLoseItEarnsNoSecondOne) {
  wire::Play far = recovery_of_first(5);
  far.reason = PlayReason::kSeek;
  far.frame = 80'000;
  far.patience = 1min;
  Client& second = connect(far, "viewer0");
  world.run_for(100ms);
  clients.front().send(seek(clients.front(), 70'000));
  world.run_for(2s);
  second.send(recovery_of_first(6));
  world.run_for(2s);
  EXPECT_FALSE(second.frames.empty());
  EXPECT_EQ(streams_served(), 9U);
}

TEST_F(Admitting, OvertakenRequestsGiveTheirSlotsBackAtOnce) {
  start(1, 10);
  world.host("stream0").set_distance(10ms);
  for (Frame i = 0; i < 4; ++i) play(i * 5000);
  world.run_for(2s);
  Client& restless = clients.front();
  for (Frame i = 0; i < 3; ++i) {
    wire::Play faster = seek(restless, 50'000 + 100 * i);
    faster.request += i;
    faster.speed = 200;
    restless.send(faster);
    world.run_for(2ms);
  }
  world.run_for(1s);
  EXPECT_EQ(edge->stats().refused_for.of(Shortage::kSlots), 0U);
  EXPECT_EQ(streams_served(), 4U);
}

TEST_F(Admitting, ANewcomerFindsTheFreeSlotsBehindServersThatAnotherEdgeHasJustFilled) {
  struct Deaf : LinkHandler {
    void on_message(Time, LinkId, Encoding, std::string_view) override {}
    void on_close(Time, LinkId) override {}
  } handler;
  start(10, 10);
  Host& other = world.host("other-edge");
  stream_link::Orders orders;
  for (StreamId id = 1; id <= 10; ++id) {
    stream_link::Open& open = *orders.add_open();
    open.set_stream(id);
    open.set_lecture(7);
    open.set_speed(kNormalSpeed);
  }
  Client& client = connect({.lecture = 7, .frame = 0, .feed = false});
  std::vector<LinkId> links;
  links.reserve(7);
  for (int i = 0; i < 7; ++i)
    links.push_back(other.dial_node(directory.servers[i].address, handler));
  world.run_for(110ms);
  for (const LinkId link : links)
    other.send(link, Encoding::kBinary, make_bytes(orders.SerializeAsString()));
  client.send(wire::Play{.request = 2, .lecture = 7, .frame = 5000});
  world.run_for(400ms);
  EXPECT_EQ(streams_served(), 71U);
  EXPECT_TRUE(client.told<wire::Refused>().empty());
}

TEST_F(Admitting, AServerWhoseWayShrinksShedsTheNewest) {
  start(1);
  for (Frame i = 0; i < 40; ++i) {
    play(i * 1000);
    world.run_for(50ms);
  }
  world.way("stream0", "edge").bytes_per_second = 60e3;
  world.run_for(4s);
  const auto stays = [](const Client& client) { return client.told<wire::Detached>().empty(); };
  EXPECT_TRUE(stays(clients.front()));
  EXPECT_FALSE(stays(clients.back()));
  EXPECT_TRUE(std::ranges::is_partitioned(clients, stays));
}

TEST_F(Admitting, AKeptConnectionHonoursALaterPass) {
  fill_up_to_the_reserve();
  wire::Play seek{.lecture = 7, .frame = 60'000, .reason = PlayReason::kSeek, .viewing = 5};
  seek.pass = pass_at(1000, "ann");
  Client& kept = connect(seek, "ann");
  world.run_for(5s);
  ASSERT_EQ(kept.told<wire::Refused>().size(), 1U);
  kept.send(recovery(60'100, pass_at(60'100, "ann")));
  world.run_for(2s);
  EXPECT_FALSE(kept.frames.empty());
}

class AdmittingOnAStatedLink : public Admitting {
 protected:
  static constexpr double kRate = 250e3;

  void fill(LectureId lecture) {
    edge_host.machine().set_link(kRate, kRate);
    start(2, 500, {.gauges = &edge_host.machine()});
    world.run_for(1s);
    for (Frame i = 0; i < 60; ++i) connect({.request = 1, .lecture = lecture, .frame = i * 1000});
    world.run_for(3s);
    ASSERT_GT(edge->stats().refused, 0U);
    for (Client& client : clients) {
      if (!client.frames.empty()) playing.push_back(&client);
    }
  }
  std::ptrdiff_t refused() const {
    return std::ranges::count_if(
        playing, [](const Client* client) { return !client->told<wire::Refused>().empty(); });
  }

  std::vector<Client*> playing;
};

TEST_F(AdmittingOnAStatedLink, AFasterStreamNeedsRoomEvenIfItIsOwed) {
  fill(7);
  for (Client* client : playing) {
    wire::Play faster = seek(*client, client->next());
    faster.speed = 200;
    faster.patience = 5s;
    client->send(faster);
    world.run_for(100ms);
  }
  world.run_for(10s);
  EXPECT_GT(refused(), 0);
  EXPECT_LT(edge->stats().link_load, 1.1);
}

TEST_F(AdmittingOnAStatedLink, VictimsTakeAZonesReserveAndLeaveNewcomersTheirRoom) {
  directory.for_zones.share = 0.5;
  fill(7);
  EXPECT_NEAR(edge->stats().link_load, 0.5, 0.02);
  for (std::size_t i = 0; i < 5; ++i) playing[i]->close();
  for (Frame i = 0; i < 15; ++i) {
    const StudentId student = "victim-" + std::to_string(i);
    connect(recovery(70'000 + i * 1000, pass_at(70'000 + i * 1000, student)), student);
  }
  world.run_for(2s);
  ASSERT_GT(edge->stats().link_load, 0.6);
  const std::uint64_t before = edge->stats().admitted;
  for (Frame i = 0; i < 15; ++i) play(500 + i * 1000);
  world.run_for(1s);
  EXPECT_NEAR(static_cast<double>(edge->stats().admitted - before), 5, 2);
}

class SpeedingUpTogether : public AdmittingOnAStatedLink {
 protected:
  void expect_the_reserve_to_stay(Duration patience) {
    directory.level = 0.5;
    edge_host.machine().set_link(kRate, kRate);
    start(2, 500, {.gauges = &edge_host.machine()});
    for (Frame i = 0; edge->stats().link_load < 0.4; ++i) {
      playing.push_back(&play(i * 1000));
      world.run_for(1s);
    }
    for (Client* client : playing) {
      wire::Play faster = seek(*client, client->next());
      faster.speed = 200;
      faster.patience = patience;
      faster.book = patience > 0s;
      client->send(faster);
    }
    world.run_for(10s);
    EXPECT_GT(refused(), 0);
    EXPECT_LT(refused(), std::ssize(playing));
    EXPECT_LE(edge->stats().link_load, directory.level);
  }
};

TEST_F(SpeedingUpTogether, FromTheBufferLeavesTheReserve) { expect_the_reserve_to_stay(5s); }
TEST_F(SpeedingUpTogether, OutrightLeavesTheReserve) { expect_the_reserve_to_stay(0s); }

TEST_F(AdmittingOnAStatedLink, StartsThatFindNoSlotBookNoLeadIns) {
  edge_host.machine().set_link(kRate, kRate);
  start(1, 10, {.gauges = &edge_host.machine()});
  for (Frame i = 0; i < 9; ++i) connect({.lecture = 0, .frame = i * 1000});
  world.run_for(3s);
  Client& scrubber = clients.front();
  for (Frame turn = 0; turn < 5; ++turn) {
    for (int i = 0; i < 10; ++i) connect({.lecture = 0, .frame = 50'024});
    world.run_for(10ms);
    wire::Play move = seek(scrubber, 20'024 + turn * 1000);
    move.lecture = 0;
    scrubber.send(move);
    world.run_for(1s);
  }
  EXPECT_EQ(scrubber.told<wire::Admitted>().size(), 6U);
  EXPECT_EQ(edge->stats().refused_for.of(Shortage::kLink), 0U);
}

// With small frames a handshake is worth most of a second of play.
TEST_F(AdmittingOnAStatedLink, VictimsLeaveRoomForTheHandshakesOfTheRest) {
  fill(7);
  for (Frame i = 0; i < 30; ++i) {
    const StudentId student = "victim" + std::to_string(i);
    connect(recovery(500 + i * 1000, pass_at(500 + i * 1000, student)), student);
  }
  world.run_for(3s);
  const auto fed = static_cast<double>(edge->stats().fed_viewers);
  EXPECT_GT(fed, playing.size());
  EXPECT_LT(fed * work_of_sending(*library.find(7, 0), kNormalSpeed).bytes, 0.8 * kRate);
}

TEST_F(AdmittingOnAStatedLink, SeeksAreRefusedWhileLeadInsFillIt) {
  fill(0);
  const auto all_seek = [&](Frame past_key, Duration apart) {
    for (Client* client : playing) {
      wire::Play move = seek(*client, client->frames.front().frame + 500 + past_key);
      move.lecture = 0;
      client->send(move);
      world.run_for(apart);
    }
    world.run_for(2s);
  };
  all_seek(0, 1ms);
  all_seek(24, 100ms);
  EXPECT_EQ(refused(), 0);
  all_seek(49, 1ms);
  EXPECT_GT(refused(), std::ssize(playing) / 2);
}

TEST_F(AdmittingOnAStatedLink, AFewStartsAtOnceFitALinkThatIsIdle) {
  edge_host.machine().set_link(kRate, kRate);
  start(2, 500, {.gauges = &edge_host.machine()});
  world.run_for(1s);
  for (Frame i = 0; i < 8; ++i) connect({.lecture = 0, .frame = 24 + i * 1000});
  world.run_for(500ms);
  for (const Client& client : clients) EXPECT_FALSE(client.frames.empty());
}

TEST_F(Admitting, APassIsRenewedWhileItsViewerPlays) {
  fill_up_to_the_reserve();
  world.run_for(100s);
  Client& first = clients.front();
  const wire::Play again = recovery(first.next() + 100, first.told<wire::Pass>().back().pass);
  first.close();
  world.run_for(100ms);
  play(80'000);
  world.run_for(400ms);
  ASSERT_EQ(streams_served(), 9U);
  const Client& victim = connect(again, "viewer0");
  world.run_for(1s);
  EXPECT_FALSE(victim.frames.empty());
}

TEST_F(Admitting, AnEdgeThatHasHeardNoDirectorTimesPassesByTheServersClock) {
  const Duration ahead = 5min + edge_host.now().time_since_epoch() - world.now().time_since_epoch();
  const auto clock = [&] { return world.now().time_since_epoch() + ahead; };
  directory.has_heard_director = false;
  fill_up_to_the_reserve();
  servers.at("stream0").pass_on([&](Time) { return clock(); });
  world.run_for(100ms);
  const Client& stale = connect(recovery(500, pass_at(500, "bob")), "bob");
  world.run_for(2s);
  const std::string pass = Passes(sign).write({clock(), 60'000, 60'000, clock()}, "ann", 7);
  const Client& victim = connect(recovery(60'000, pass), "ann");
  world.run_for(2s);
  EXPECT_TRUE(stale.frames.empty());
  EXPECT_FALSE(victim.frames.empty());
  EXPECT_TRUE(Passes(sign).read(clock(), victim.told<wire::Admitted>().at(0).pass, "ann", 7));
}

TEST_F(Admitting, ARewoundViewerHoldsAPassForTheirNewPlace) {
  start();
  store.quorum = false;
  const Client& client = connect({.lecture = 7, .frame = 5000, .acknowledged = 0}, "ann");
  world.run_for(1s);
  server_of(client).kill();
  while (client.told<wire::Rewound>().empty()) world.run_for(1ms);
  ASSERT_FALSE(client.told<wire::Pass>().empty());
  const Duration clock = directory.cluster_clock(edge_host.now());
  const auto pass = Passes(sign).read(clock, client.told<wire::Pass>().back().pass, "ann", 7);
  EXPECT_TRUE(pass.value().covers(clock, client.told<wire::Rewound>()[0].frame));
}

TEST_F(Admitting, APausedViewerWhoIsHandedOverStaysBooked) {
  start(1, 100, {.capacity = 3});
  wire::Play move{.lecture = 7, .reason = PlayReason::kHandover, .viewing = 5, .feed = false};
  connect(move, "only-saves");
  move.pass = pass_at(50, "ann");
  Client& paused = connect(move, "ann");
  world.run_for(100ms);
  for (Frame i = 0; i < 3; ++i) play(i * 5000);
  world.run_for(1s);
  paused.send(seek(paused, 50));
  world.run_for(1s);
  ASSERT_FALSE(paused.frames.empty());
  EXPECT_EQ(streams_served(), 3U);
}

TEST_F(Admitting, ABookingTakesAPromiseAndNoStreamAndIsRefusedWhenNoneIsLeft) {
  start(1, 10);
  for (Frame i = 0; i < 8; ++i) play(i * 5000);
  world.run_for(1s);
  const Client& first = book(50'000, 10s, "ann");
  const Client& second = book(60'000, 10s, "bea");
  world.run_for(1s);
  EXPECT_EQ(first.told<wire::Admitted>().size() + second.told<wire::Admitted>().size(), 1U);
  EXPECT_EQ(first.told<wire::Refused>().size() + second.told<wire::Refused>().size(), 1U);
  EXPECT_EQ(streams_served(), 8U);
  const Client& newcomer = play(70'000);
  const Client& ahead_of_a_stream = book(200, 10s, "cy");
  world.run_for(10s);
  EXPECT_EQ(newcomer.told<wire::Refused>().at(0).reason, RefusalReason::kNoSlot);
  EXPECT_FALSE(first.frames.empty() && second.frames.empty());
  EXPECT_EQ(ahead_of_a_stream.frames.at(0).frame, 200U);
}

TEST_F(Admitting, ThoseWhoReturnFromALongOutageTakeTheReserveButNoPromisedSlot) {
  start(1, 10);
  for (Frame i = 0; i < 8; ++i) play(i * 5000);
  world.run_for(1s);
  const Client& booked = book(50'000, 4s, "ann");
  world.run_for(1s);
  const auto come_back = [this](Frame frame, const StudentId& student) -> const Client& {
    wire::Play play = recovery(frame, pass_at(frame, student));
    play.waited = 10s;
    const Client& client = connect(play, student);
    world.run_for(500ms);
    return client;
  };
  const Client& first = come_back(60'000, "bea");
  const Client& second = come_back(70'000, "cy");
  world.run_for(5s);
  EXPECT_FALSE(booked.frames.empty());
  EXPECT_FALSE(first.frames.empty());
  EXPECT_EQ(second.told<wire::Detached>().size(), 1U);
}

TEST_F(Admitting, TheSlotOfOneWhoHaltsIsKeptWhileTheyAskAgain) {
  fill_up_to_the_reserve();
  clients.front().send(wire::Halt{});
  world.run_for(200ms);
  const Client& early = play(70'000);
  world.run_for(600ms);
  const Client& later = play(80'000);
  world.run_for(500ms);
  EXPECT_TRUE(early.frames.empty());
  EXPECT_FALSE(later.frames.empty());
}

TEST_F(Admitting, ADesertedStreamRunsOnForWaitersWhoWouldNotGetASlotEach) {
  fill_up_to_the_reserve();
  std::vector<const Client*> waiters;
  for (const Frame frame : {200, 300, 400}) {
    // Each has just enough video to wait for the first stream.
    waiters.push_back(&book(frame, frame * 40ms, std::to_string(frame)));
  }
  world.run_for(1s);
  clients.front().send(wire::Halt{});
  world.run_for(17s);
  for (const Client* waiter : waiters) {
    ASSERT_FALSE(waiter->frames.empty());
    EXPECT_EQ(waiter->frames.front().stream, clients.front().stream());
  }
}

// It would be admitted, and lose its stream before the first frame.
TEST_F(Admitting, AStartWithNoSlotJoinsNoStreamWhoseServerIsOutOfTouch) {
  fill_up_to_the_reserve();
  world.cut("edge", "stream0");
  world.run_for(600ms);
  const Client& late = play(clients.front().next() + 2);
  world.run_for(100ms);
  EXPECT_TRUE(late.told<wire::Admitted>().empty());
  EXPECT_EQ(late.told<wire::Refused>().size(), 1U);
}

// `no_slot` would end the player's tries at other edges.
TEST_F(Admitting, AServersBriefSilenceIsNoLackOfSlots) {
  start(1);
  world.run_for(1s);
  world.cut("edge", "stream0");
  const Client& late = play(0);
  world.run_for(400ms);
  EXPECT_EQ(late.told<wire::Refused>().at(0).reason, RefusalReason::kEdgeFull);
  EXPECT_EQ(late.told<wire::Refused>().at(0).short_of, Shortage::kNone);
  EXPECT_EQ(late.told<wire::Refused>().at(0).cause, wire::Cause::kSlowStreamServer);
}

// Each of ten servers of 15 slots keeps a slot and a half.
TEST_F(Admitting, NewcomersGetEverySlotBeyondTheReserve) {
  start(10, 15);
  for (Frame i = 0; i < 150; ++i) play(i * 500);
  world.run_for(1s);
  EXPECT_EQ(streams_served(), 135U);
}

// Of the 270 slots that stay, 30 are the reserve and 220 are in use.
TEST_F(Admitting, ADrainingServersMovesLeaveNewcomersTheirSlots) {
  start(10, 30);
  for (Frame i = 0; i < 220; ++i) play(i * 400);
  world.run_for(2s);
  directory.servers[0].draining = true;
  ++directory.changes;
  for (LectureId lecture = 10; lecture < 22; ++lecture) {
    connect({.request = 1, .lecture = lecture, .frame = 0});
    world.run_for(20ms);
  }
  world.run_for(1s);
  EXPECT_EQ(servers.at("stream0").stats().streams, 0U);
  EXPECT_EQ(streams_served(), 232U);
}

TEST_F(Admitting, AViewerWithAStreamToThemselvesMaySeekInAFullCluster) {
  fill_up_to_the_reserve();
  Client& client = clients.front();
  client.send(seek(client, 70'000));
  world.run_for(400ms);
  EXPECT_GT(client.next(), 70'000U);
  EXPECT_EQ(streams_served(), 9U);
}

}  // namespace
}  // namespace convoy::testing
