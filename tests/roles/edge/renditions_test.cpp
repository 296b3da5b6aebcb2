#include "roles/edge/bench.h"

namespace convoy::testing {
namespace {

using Renditions = EdgeBench;

wire::Play switch_to(const Client& client, Rendition rendition) {
  return {.request = 2,
          .lecture = 0,
          .frame = client.next(),
          .rendition = rendition,
          .switching = true,
          .reason = wire::PlayReason::kSeek,
          .viewing = client.told<wire::Admitted>().at(0).viewing};
}

TEST_F(Renditions, ViewersMergeWithinOneAndNeverAcross) {
  start();
  for (const Rendition rendition : {0, 0, 1, 1}) {
    connect({.lecture = 0, .frame = 0, .rendition = rendition});
    world.run_for(200ms);
  }
  world.run_for(60s);
  EXPECT_EQ(streams_served(), 2U);
  EXPECT_EQ(clients.front().frames.back().rendition, 0);
  EXPECT_EQ(clients.back().frames.back().rendition, 1);
  EXPECT_EQ(clients.back().frames.back().bytes, BenchLibrary::kLargeFrameBytes);
}

TEST_F(Renditions, ASwitchGoesOnFromWhereTheStreamHasGotTo) {
  start();
  Client& client = connect({.lecture = 0, .frame = 0});
  world.run_for(200ms);
  const wire::Play stale = switch_to(client, 1);
  world.run_for(1400ms);
  const Frame next = client.next();
  client.send(stale);
  world.run_for(2s);
  const Frame first = client.told<wire::Admitted>().back().frame;
  EXPECT_GE(first, next);
  EXPECT_EQ(client.lead_in.at(0).frame, 25U);
  EXPECT_EQ(client.lead_in.back().frame + 1, first);
  EXPECT_EQ(client.lead_in.back().rendition, 1);
  EXPECT_LT(client.longest_gap(), 250ms);
  EXPECT_EQ(streams_served(), 1U);
}

// The old stream goes on while the new one opens, here for up to 110 ms.
TEST_F(Renditions, ASwitchRepeatsNoFrameHoweverLongItTakes) {
  start();
  Client& client = connect({.lecture = 0, .frame = 0});
  Client& companion = connect({.lecture = 0, .frame = 0});
  for (int turn = 0; turn < 60; ++turn) {
    for (auto& [name, server] : servers) world.host(name).set_distance(turn * 900us);
    world.run_for(430ms);
    for (Client* each : {&client, &companion}) {
      each->lead_in.clear();
      each->send(switch_to(*each, (turn + 1) % 2));
      world.run_for(turn % 3 * 30ms);
    }
    world.run_for(300ms);
    for (const Client* each : {&client, &companion}) {
      ASSERT_EQ(each->told<wire::Admitted>().size(), turn + 2U);
      ASSERT_TRUE(each->in_order()) << "at switch " << turn;
      const Frame first = each->told<wire::Admitted>().back().frame;
      ASSERT_EQ(each->frames.at(first).rendition, (turn + 1) % 2);
      ASSERT_EQ(each->frames[first - 1].rendition, turn % 2);
      ASSERT_EQ(each->lead_in.size(), first % kFramesPerSecond);
      for (std::size_t i = 0; i < each->lead_in.size(); ++i) {
        ASSERT_EQ(each->lead_in[i].frame, first - each->lead_in.size() + i);
      }
    }
  }
}

class SwitchingAsAServerCrashes : public EdgeBench, public ::testing::WithParamInterface<int> {};

// The old streams have gone past the few frames that the server sends before it ends.
TEST_P(SwitchingAsAServerCrashes, BringsTheWholeLeadIn) {
  start();
  for (auto& [name, server] : servers) world.host(name).set_distance(100ms);
  world.run_for(2s);
  for (Frame i = 0; i < 60; ++i) {
    connect({.lecture = 0, .frame = i * 1001, .reports = true});
    world.run_for(11ms);
  }
  world.run_for(4s);
  for (Client& client : clients) client.send(switch_to(client, 1));
  const StreamServer& doomed = servers.at("stream0");
  for (const auto before = doomed.stats().opened; doomed.stats().opened == before;)
    world.run_for(1ms);
  world.run_for(GetParam() * 1ms);
  world.host("stream0").kill();
  world.run_for(3s);
  int switched = 0;
  for (const Client& client : clients) {
    if (client.frames.back().rendition != 1) continue;
    ++switched;
    const Frame first = client.told<wire::Admitted>().back().frame;
    EXPECT_EQ(std::ranges::count(client.lead_in, 1, &Client::Received::rendition),
              first % kFramesPerSecond);
    EXPECT_TRUE(client.in_order());
  }
  EXPECT_GT(switched, 20);
}
INSTANTIATE_TEST_SUITE_P(, SwitchingAsAServerCrashes, ::testing::Values(0, 3, 10, 30));

TEST_F(Renditions, ASwitchAtTheEndRepeatsNoFrame) {
  start();
  Client& client = connect({.lecture = 0, .frame = kSyntheticFrames - 25});
  for (auto& [name, server] : servers) world.host(name).set_distance(120ms);
  while (client.frames.size() < 20) world.run_for(1ms);
  client.send(switch_to(client, 1));
  world.run_for(2s);
  EXPECT_EQ(client.frames.size(), 25U);
  EXPECT_EQ(client.told<wire::Admitted>().at(1).frame, kSyntheticFrames);
}

TEST_F(Renditions, ASwitchWithNothingFlowingIsAnOrdinarySeek) {
  start();
  Client& client = connect({.lecture = 0, .frame = 0});
  world.run_for(1s);
  client.send(wire::Late{.hold = {270}, .hold_for = {9s}});
  client.send(wire::Halt{});
  wire::Play seek = switch_to(client, 1);
  seek.frame = 5000;
  client.send(seek);
  world.run_for(100ms);
  EXPECT_GT(client.next(), 5000U);
}

// Its stream is opened with no lead-in, so it cannot begin at a later frame than was asked for.
TEST_F(Renditions, AHandoverIsNoSwitch) {
  start();
  Client& client = connect({.lecture = 0, .frame = 0});
  world.run_for(500ms);
  for (auto& [name, server] : servers) world.host(name).set_distance(50ms);
  wire::Play handover = switch_to(client, 1);
  handover.reason = wire::PlayReason::kHandover;
  handover.frame = 40;
  client.send(handover);
  world.run_for(1s);
  EXPECT_EQ(client.told<wire::Admitted>().at(1).frame, 40U);
  EXPECT_EQ(client.lead_in.size(), 0U);
}

TEST_F(Renditions, ASwitchKeepsTheBrake) {
  start();
  Client& client = connect({.lecture = 0, .frame = 0});
  world.run_for(1s);
  const Time held_until = world.now() + 1500ms;
  client.send(wire::Late{.hold = {50}, .hold_for = {1500ms}});
  client.send(switch_to(client, 1));
  world.run_for(2s);
  EXPECT_EQ(client.frames.at(50).rendition, 1);
  EXPECT_GE(client.frames[50].at, held_until);
}

TEST_F(Renditions, ALeadInComesInSmallMessages) {
  start();
  const Client& client = connect({.lecture = 0, .frame = 49, .rendition = 1});
  world.run_for(1s);
  ASSERT_EQ(client.lead_in.size(), 24U);
  for (Frame i = 0; i < 24; ++i) {
    EXPECT_EQ(client.lead_in[i].frame, 25 + i);
    EXPECT_LT(client.lead_in[i].message_bytes, wire::kLeadInPartBytes + 100);
  }
}

TEST_F(Renditions, APlayerThatHoldsTheLeadInIsSparedItAndItsCompanionIsNot) {
  start();
  const Client& holder = connect({.lecture = 0, .frame = 49, .rendition = 1, .lead_in = false});
  const Client& companion = connect({.lecture = 0, .frame = 49, .rendition = 1});
  world.run_for(1s);
  EXPECT_EQ(streams_served(), 1U);
  EXPECT_EQ(holder.lead_in.size(), 0U);
  EXPECT_EQ(holder.frames.at(0).frame, 49U);
  EXPECT_EQ(companion.lead_in.size(), 24U);
}

TEST_F(Renditions, OneThatTheLectureLacksIsNotFound) {
  start();
  const Client& client = connect({.lecture = 7, .frame = 0, .rendition = 1});
  world.run_for(1s);
  EXPECT_EQ(client.told<wire::Refused>().at(0).reason, wire::RefusalReason::kNotFound);
}

}  // namespace
}  // namespace convoy::testing
