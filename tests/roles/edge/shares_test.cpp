#include "roles/edge/bench.h"

// What one student may take of an edge, and what each of their screens is owed.

namespace convoy::testing {
namespace {

using wire::PlayReason;

class SharingALink : public EdgeBench {
 protected:
  static constexpr double kRate = 10e6 / 8;
  static constexpr Duration kBetweenPlays = 110ms;

  SharingALink() {
    edge_host.machine().set_link(kRate, kRate);
    start(2, 500, {.gauges = &edge_host.machine()});
    world.run_for(1s);
  }

  Client& watch(const StudentId& student = "") {
    Client& client = connect({.lecture = BenchLibrary::kSlide, .frame = 0}, student);
    world.run_for(1300ms);
    return client;
  }
  void ask(Client& client, wire::Play play) {
    play.request = ++requests;
    play.lecture = BenchLibrary::kSlide;
    play.viewing = client.told<wire::Admitted>().at(0).viewing;
    play.frame = play.frame.value() + 100 * requests;
    client.send(play);
  }
  void flood(Client& client, const wire::Play& play, Duration lasting) {
    for (auto left = lasting / kBetweenPlays; left > 0; --left) {
      ask(client, play);
      world.run_for(kBetweenPlays);
    }
  }

  const wire::Play plain_seek{.frame = 25, .reason = PlayReason::kSeek};
  wire::RequestId requests = 0;
};

TEST_F(SharingALink, OneWhoFloodsSeeksIsTheOnlyOneRefused) {
  for (int i = 0; i < 6; ++i) watch();
  Client& calm = watch();
  Client& restless = watch();
  for (int turn = 0; turn < 20; ++turn) {
    flood(restless, plain_seek, 2s);
    ask(restless, plain_seek);
    world.run_for(20ms);
    ask(calm, plain_seek);
  }
  world.run_for(1s);
  EXPECT_EQ(calm.told<wire::Admitted>().size(), 21U);
  EXPECT_GT(restless.told<wire::Admitted>().size(), 20U);
}

TEST_F(SharingALink, OnesOwnSeeksDoNotHoldUpARecovery) {
  Client& restless = watch();
  flood(restless, plain_seek, 3s);
  ask(restless, {.frame = 25, .reason = PlayReason::kRecover});
  world.run_for(1s);
  EXPECT_EQ(restless.told<wire::Admitted>().back().request, requests);
}

TEST_F(SharingALink, OneWhoScrubsMayUseWhatNobodyHasBooked) {
  watch();
  Client& scrubber = watch();
  for (int turn = 0; turn < 60; ++turn) {
    ask(scrubber, plain_seek);
    world.run_for(400ms);
  }
  EXPECT_EQ(edge->stats().refused, 0U);
}

TEST_F(SharingALink, WhatAFloodHasBorrowedGoesBackToNewcomers) {
  Client& restless = watch();
  for (Frame i = 1; i <= 20; ++i) {
    connect({.lecture = BenchLibrary::kSlide, .frame = 4000 * i});
    flood(restless, plain_seek, 2100ms);
  }
  EXPECT_EQ(edge->stats().fed_viewers, 21U);
}

TEST_F(SharingALink, ANewConnectionBringsNoNewShare) {
  directory.level = 0.06;  // Room for one viewer, and next to nothing to lend.
  for (Frame turn = 0; turn < 50; ++turn) {
    Client& client = connect({.lecture = BenchLibrary::kSlide, .frame = 100 * turn}, "ann");
    world.run_for(200ms);
    client.close();
  }
  EXPECT_LT(edge->stats().admitted, 15U);
}

class FloodingALink : public SharingALink, public ::testing::WithParamInterface<int> {
 protected:
  // Of the link, where newcomers may fill it to `level`. Watching alone would take 13%.
  double share_taken(double level) {
    const std::array<wire::Play, 6> plays{{
        {.frame = 0, .lead_in = false, .reason = PlayReason::kSeek},
        {.frame = 0, .switching = true, .reason = PlayReason::kSeek},
        {.frame = 0, .reason = PlayReason::kSeek, .after_failure = true},
        {.frame = 0, .reason = PlayReason::kSeek, .patience = 1ms},
        {.frame = 0, .reason = PlayReason::kHandover},
        {.frame = 0, .reason = PlayReason::kRecover},
    }};
    for (int i = 0; i < 4; ++i) watch("ann");
    directory.level = level;
    for (Client& client : clients) client.frames.clear();
    for (int turn = 0; turn < 50; ++turn) {
      for (Client& client : clients) {
        ask(client, plays.at(GetParam()));
        world.run_for(100ms);
      }
    }
    std::size_t bytes = 0;
    for (const Client& client : clients) {
      for (const auto& frame : client.frames) bytes += frame.bytes;
      for (const auto& frame : client.lead_in) bytes += frame.bytes;
    }
    return static_cast<double>(bytes) / (20 * kRate);
  }
};

TEST_P(FloodingALink, TakesLittleOfItWhateverTheRequestsSay) { EXPECT_LT(share_taken(0), 0.21); }

// Unchecked, the first kind of flood takes 36%.
TEST_P(FloodingALink, BorrowsAtMostHalfOfWhatNewcomersHaveLeft) {
  EXPECT_LT(share_taken(0.3), 0.21 + (0.3 - 0.13) / 2);
}

INSTANTIATE_TEST_SUITE_P(, FloodingALink, ::testing::Range(0, 6));

using ScreensOfOneAccount = EdgeBench;

TEST_F(ScreensOfOneAccount, ThatStartedTogetherAllRecoverOnAFullEdge) {
  start();
  Host& host = world.host("successor", false);
  EdgeSettings settings{.sign = sign};
  settings.capacity = 1;
  Edge successor(host, store, directory, library, settings, 2);
  host.listen_for_viewers(successor);
  host.add_actor(successor);
  for (auto& [name, server] : servers) world.host(name).set_distance(20ms);
  world.run_for(500ms);
  std::list<Client> there;
  there.emplace_back(world.host("bob", false), "bob", wire::Play{.lecture = 7, .frame = 0},
                     "successor");
  for (int i = 0; i < 3; ++i) play(500, "ann");
  world.run_for(1s);
  edge_host.kill();
  for (const Client& screen : clients) {
    wire::Play recovery = seek(screen, screen.next());
    recovery.reason = PlayReason::kRecover;
    recovery.pass = screen.told<wire::Admitted>().at(0).pass;
    there.emplace_back(screen.host, "ann", recovery, "successor");
  }
  world.run_for(2s);
  for (const Client& client : there) EXPECT_FALSE(client.frames.empty());
}

}  // namespace
}  // namespace convoy::testing
