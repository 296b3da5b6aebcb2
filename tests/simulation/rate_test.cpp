#include "simulation/costs.h"

namespace convoy::testing {
namespace {

using ::testing::ContainsRegex;
using ::testing::Each;
using ::testing::Not;

constexpr const char* kTooMany = R"(\+([5-9]|[1-9][0-9])\.[0-9]+% (from nominal|by count))";
constexpr const char* kTooFew = R"(-([5-9]|[1-9][0-9])\.[0-9]+% from nominal at the socket)";
constexpr Duration kDelay = 250ms;
// No window, and no window that a brake shapes, holds two of them.
constexpr Duration kBetweenDelays = 21s;

void delay(Simulation& simulation, const Address& host, Duration at, Duration length) {
  World& world = simulation.world();
  simulation.at(at, [&world, host] { world.isolate(host); });
  simulation.at(at + length, [&world, host] {
    world.heal(host, "*");
    world.heal("*", host);
  });
}

// On a machine of their own, so that a delay is theirs alone.
std::size_t add_viewers(Simulation& simulation, int viewers, Frame frame, SpeedPercent speed,
                        Duration end, Duration timeshift) {
  static int audiences = 0;
  TraceBuilder builder(kSeed, std::to_string(++audiences) + "-");
  for (int i = 0; i < viewers; ++i) {
    const std::uint32_t student = builder.add_student();
    builder.add(1s, student, Action::kPlay, 0, static_cast<std::int32_t>(frame));
    if (speed != kNormalSpeed) builder.add(1500ms, student, Action::kSpeed, 0, speed);
  }
  return simulation.add({builder.build(), end, timeshift});
}

class OneDelay : public ::testing::TestWithParam<std::tuple<SpeedPercent, Duration>> {
 protected:
  static constexpr Duration kEnd = 150s;
  static constexpr std::size_t kViewers = 40;

  // Near ones turn and merge all the time, and far ones chase for the whole run.
  OneDelay() {
    const auto [speed, timeshift] = GetParam();
    Frame frame = 0;
    for (std::size_t viewer = 0; viewer < kViewers; ++viewer) {
      frame += 5 + random_below(random_, viewer % 8 == 0 ? 1500 : 80);
      add_viewers(simulation_, 1, frame, speed, kEnd, timeshift);
    }
    simulation_.at(60s, [this] { cluster_.restart_gently(cluster_.busiest_edge(), [] {}); });
  }

  void expect_no_harm() {
    simulation_.finish();
    EXPECT_LT(simulation_.peak_streams(kEnd - 2s, kEnd - 1s), kViewers / 2);
    for (std::size_t viewer = 0; viewer < kViewers; ++viewer) {
      EXPECT_THAT(simulation_.broken_promises(viewer), ::testing::IsEmpty()) << viewer;
      EXPECT_EQ(simulation_.verdict(viewer).unexplained_outages, 0) << viewer;
    }
  }

  Random random_{kSeed};
  Simulation simulation_{kSeed, {}};
  Cluster& cluster_ = simulation_.cluster();
};

TEST_P(OneDelay, OnAViewersPathBreaksNoPromiseThroughMergesAndHandovers) {
  for (std::size_t viewer = 0; viewer < kViewers; ++viewer) {
    // A fifth of them are hit while they are being handed over.
    const Duration hit = 60s + random_between(random_, 0s, viewer % 5 == 0 ? 2s : kBetweenDelays);
    for (Duration at = hit - 2 * kBetweenDelays; at < kEnd - 1s; at += kBetweenDelays) {
      delay(simulation_, simulation_.machine_of(viewer).address(), at, kDelay);
    }
  }
  expect_no_harm();
}

TEST_P(OneDelay, BetweenNodesBreaksNoPromiseAndIsNoDeath) {
  for (const StreamNode& server : cluster_.stream_servers) {
    for (Duration at = random_between(random_, 3s, 10s); at < kEnd; at += 7017ms) {
      delay(simulation_, server.name(), at, kDelay);
    }
  }
  expect_no_harm();
}

TEST_P(OneDelay, TheSilenceAfterABlackoutBetweenNodesBreaksNoPromiseAndIsNoDeath) {
  // That silence counts from the last delivery, a tick before the first one that is lost.
  constexpr Duration kHeld = stream_link::kBlackoutSilence - stream_link::kTick;
  Duration first = 3s;
  for (const StreamNode& server : cluster_.stream_servers) {
    for (Duration at = first += 4s; at < kEnd; at += 2 * kBetweenDelays + 17ms) {
      delay(simulation_, server.name(), at, kHeld);
    }
  }
  expect_no_harm();
}

INSTANTIATE_TEST_SUITE_P(EachSpeed, OneDelay,
                         ::testing::Combine(::testing::ValuesIn(kSpeeds),
                                            ::testing::Values(0s, kDefaultTimeshift)));

// A fast stream's window is full, so a history that is 55 ms off lets a frame too many through.
TEST(AHandover, OfAFastStreamKeepsTheRateHoweverLateTheNewEdgeAnswers) {
  for (Duration stall = 0ms; stall <= 140ms; stall += 20ms) {
    Simulation simulation(kSeed, {.edges = 2});
    const std::size_t chaser = add_viewers(simulation, 1, 0, kNormalSpeed, 50s, 0s);
    add_viewers(simulation, 5, 500, kNormalSpeed, 50s, 0s);
    simulation.run_until(30s);
    Cluster& cluster = simulation.cluster();
    EdgeNode& old_edge = cluster.busiest_edge();
    const EdgeNode& new_edge = cluster.edges[&old_edge == &cluster.edges[0] ? 1 : 0];
    const Address player = simulation.machine_of(chaser).address();
    cluster.restart_gently(old_edge, [] {});
    // The answer waits for its stream, which leaves a moment in which to hold it alone.
    while (new_edge->edge.stats().streams == 0) simulation.world().run_for(100us);
    simulation.world().cut(new_edge.name(), player);
    simulation.world().run_for(stall);
    simulation.world().heal(new_edge.name(), player);
    SCOPED_TRACE(stall / 1ms);
    finish_with_no_harm_to(simulation, {chaser});
  }
}

TEST(ALostStreamServer, GoesUnnoticedOnAFastStream) {
  Simulation simulation(kSeed, {});
  const std::size_t chaser = add_viewers(simulation, 1, 0, kNormalSpeed, 50s, 0s);
  add_viewers(simulation, 5, 500, kNormalSpeed, 50s, 0s);
  Cluster& cluster = simulation.cluster();
  Duration at = 15s;
  for (StreamNode& server : cluster.stream_servers) {
    at += 5s;
    simulation.at(at, [&] { cluster.kill(server); });
    simulation.at(at + 1s, [&] { cluster.repair(server); });
  }
  finish_with_no_harm_to(simulation, {chaser});
  EXPECT_GT(simulation.verdict(chaser).victims, 0);
  EXPECT_EQ(simulation.verdict(chaser).excused.total(), 0);
}

TEST(AStallOf600Ms, OfAnyMachineOrItsNetworkMovesNobody) {
  constexpr Duration kEnd = 200s;
  Simulation simulation(kSeed, {});
  Cluster& cluster = simulation.cluster();
  // Steered streams send single frames, and the others the largest batches.
  std::vector<Address> machines;
  for (const SpeedPercent speed : kSpeeds) {
    add_viewers(simulation, 2, 0, speed, kEnd, 0s);
    const std::size_t ahead = add_viewers(simulation, 2, 150, speed, kEnd, kDefaultTimeshift);
    if (speed == kSpeeds.front()) machines.push_back(simulation.machine_of(ahead).address());
  }
  for (const EdgeNode& edge : cluster.edges) machines.push_back(edge.name());
  for (const StreamNode& server : cluster.stream_servers) machines.push_back(server.name());
  std::size_t turn = 0;
  for (Duration at = 10s; at < kEnd - 5s; at += 1513ms, ++turn) {
    const Address& name = machines[turn % machines.size()];
    if (turn / machines.size() % 2 == 0) {
      delay(simulation, name, at, 600ms);
    } else {
      simulation.at(at, [&] { simulation.world().host(name).freeze(); });
      simulation.at(at + 600ms, [&] { simulation.world().host(name).wake(); });
    }
  }
  simulation.finish();
  EXPECT_EQ(total(cluster, &EdgeStats::recovered), 0);
  EXPECT_EQ(total(cluster, &EdgeStats::interrupted), 0);
  EXPECT_EQ(total(cluster, &EdgeStats::detached), 0);
  for (std::size_t audience = 0; audience < 2 * kSpeeds.size(); ++audience) {
    EXPECT_EQ(simulation.verdict(audience).unexplained_outages, 0) << audience;
  }
}

// Lone viewers get the longest messages, and each one's stall meets them at another moment.
std::vector<std::vector<std::string>> broken_by_a_stall_of(Duration length) {
  constexpr LectureId kViewers = 20;
  constexpr Duration kEnd = 95s;
  Simulation simulation(kSeed, {});
  for (LectureId viewer = 0; viewer < kViewers; ++viewer) {
    TraceBuilder builder(kSeed, std::to_string(viewer) + "-");
    builder.add(1s, builder.add_student(), Action::kPlay, viewer, 0);
    const std::size_t audience = simulation.add({builder.build(), kEnd, 0s});
    delay(simulation, simulation.machine_of(audience).address(), 30s + viewer * 23ms, length);
  }
  simulation.finish();
  std::vector<std::vector<std::string>> broken;
  for (LectureId viewer = 0; viewer < kViewers; ++viewer) {
    // The windows that a stall can break have begun by then, so a later one would be an echo.
    expect_only(simulation, viewer, {"from nominal", "no frame"}, 35s);
    EXPECT_GT(simulation.findings(viewer).frames_shown, 0);
    broken.push_back(simulation.broken_promises(viewer));
  }
  return broken;
}

TEST(ALongStall, OfUpToASecondOverfillsNoWindowAndHasNoEcho) {
  for (Duration length = 500ms; length <= 1s; length += 100ms) {
    EXPECT_THAT(broken_by_a_stall_of(length), Each(Each(Not(ContainsRegex(kTooMany)))))
        << length / 1ms;
  }
}

// The edge takes on some of these bursts, and leaves others.
TEST(ALongStall, AtTheLimitOfTheBrakeHasNoEcho) {
  for (Duration length = 1100ms; length <= 1500ms; length += 100ms) {
    SCOPED_TRACE(length / 1ms);
    broken_by_a_stall_of(length);
  }
}

// Its burst breaks a window whatever is sent next, and a brake could only break another.
TEST(ALongStall, ThatIsPastMendingIsFollowedByNoWindowWithTooFewFrames) {
  for (const Duration length : {2s, 3s}) {
    EXPECT_THAT(broken_by_a_stall_of(length), Each(Each(Not(ContainsRegex(kTooFew)))))
        << length / 1ms;
  }
}

TEST(KnownBug, AStallOfTwoSecondsOverfillsAWindow) {
  EXPECT_THAT(broken_by_a_stall_of(2s), Each(::testing::Contains(ContainsRegex(kTooMany))));
}

// A fast stream gives back little in a window, so delays that recur would pile up in the brake.
TEST(OneOfAFastClass, KeepsTheRateWithACoveredDelayInEveryWindow) {
  constexpr Duration kEnd = 400s;
  Simulation simulation(kSeed, {});
  add_viewers(simulation, 30, 1500, kNormalSpeed, kEnd, 0s);
  const std::size_t classmates = add_viewers(simulation, 19, 0, kNormalSpeed, kEnd, 0s);
  const std::size_t unlucky = add_viewers(simulation, 1, 0, kNormalSpeed, kEnd, 0s);
  // Each delay hits the burst that the brake makes of the one before.
  for (Duration at = 5s; at < kEnd - 1s; at += 10200ms) {
    delay(simulation, simulation.machine_of(unlucky).address(), at, kDelay);
  }
  finish_with_no_harm_to(simulation, {classmates, unlucky});
}

// No frame shows the path's quickest transit, until the queue is suddenly gone.
TEST(AQueueThatNeverEmpties, OverfillsNoWindowWhenItEnds) {
  constexpr Duration kEnd = 90s;
  Simulation simulation(kSeed, {});
  Random random(kSeed);
  add_viewers(simulation, 40, 175, kNormalSpeed, kEnd, 0s);
  std::vector<std::size_t> chasers;
  for (Duration ends = 40s; ends < 75s; ends += 1700ms) {
    Host& machine = simulation.machine_of(
        chasers.emplace_back(add_viewers(simulation, 1, 0, kNormalSpeed, kEnd, 0s)));
    for (Duration at = 0s; at < ends; at += 100ms) {
      const Duration queue = random_between(random, 30ms, 90ms);
      simulation.at(at, [&machine, queue] { machine.set_distance(queue); });
    }
    simulation.at(ends, [&machine] { machine.set_distance(0s); });
  }
  simulation.finish();
  for (const std::size_t chaser : chasers) {
    EXPECT_THAT(simulation.broken_promises(chaser), ::testing::IsEmpty()) << chaser;
  }
}

TEST(ABadLink, SlowsAClassOnlyToTheStandingMarginAndKeepsItsViewerInIt) {
  Simulation simulation(kSeed, {});
  const std::size_t classmates = add_viewers(simulation, 9, 0, kNormalSpeed, 130s, 0s);
  const std::size_t unlucky = add_viewers(simulation, 1, 0, kNormalSpeed, 130s, 0s);
  add_viewers(simulation, 1, 150, kNormalSpeed, 130s, 0s);
  // Each delay is beyond the budget, and hits the burst that the brake makes of the one before.
  for (Duration at = 5s; at < 80s; at += 10200ms) {
    delay(simulation, simulation.machine_of(unlucky).address(), at, 300ms);
  }
  // The class closes 6 s at 4.3% or more while the delays last, and then at 6.7%.
  simulation.run_until(125s);
  Duration meeting = 90s;
  while (simulation.peak_streams(meeting, meeting + 100ms) > 1) meeting += 100ms;
  EXPECT_LE(meeting, 120s);
  EXPECT_EQ(simulation.peak_streams(3s, meeting), 2);
  EXPECT_EQ(simulation.peak_streams(meeting + 500ms, meeting + 1s), 1);
  finish_with_no_harm_to(simulation, {classmates});
  EXPECT_EQ(simulation.verdict(unlucky).violations[check::Promise::kOrder], 0);
  EXPECT_EQ(total(simulation.cluster(), &EdgeStats::admitted), 11);
}

TEST(Rate, AServerThatHasJustStalledGetsNoNewStreams) {
  Simulation simulation(kSeed, {.edges = 1, .stream_servers = 2});
  StreamNode& unsteady = simulation.cluster().stream_servers.front();
  TraceBuilder builder(kSeed);
  builder.add_loners(4, 0s, 1s, 0);
  builder.add_loners(10, 4s, 5s, 4);
  simulation.add({builder.build(), 10s});
  simulation.run_until(3s);
  unsteady.host().freeze();
  simulation.run_until(3400ms);
  unsteady.host().wake();
  const std::uint64_t before = unsteady.load();
  simulation.run_until(6s);
  EXPECT_LE(unsteady.load(), before);
}

}  // namespace
}  // namespace convoy::testing
