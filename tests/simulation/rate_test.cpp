#include "simulation/scenario.h"

namespace convoy::testing {
namespace {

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

TEST(ABadLink, NeitherSlowsAClassNorLosesItsViewerFromIt) {
  Simulation simulation(kSeed, {});
  Simulation undisturbed(kSeed, {});
  const auto add_class = [](Simulation& to) {
    const std::pair audiences{add_viewers(to, 9, 0, kNormalSpeed, 100s, 0s),
                              add_viewers(to, 1, 0, kNormalSpeed, 100s, 0s)};
    add_viewers(to, 1, 150, kNormalSpeed, 100s, 0s);
    return audiences;
  };
  add_class(undisturbed);
  const auto [classmates, unlucky] = add_class(simulation);
  // The class closes 6 s at 6.7%. With some seeds that takes 2 s longer, whatever the links do.
  undisturbed.run_until(95s);
  Duration meeting = 90s;
  while (undisturbed.peak_streams(meeting, meeting + 100ms) > 1) meeting += 100ms;
  ASSERT_LE(meeting, 93s);
  // Each delay hits the burst that the brake makes of the one before.
  for (Duration at = 5s; at < 80s; at += 10200ms) {
    delay(simulation, simulation.machine_of(unlucky).address(), at, 300ms);
  }
  simulation.run_until(meeting + 1s);
  EXPECT_EQ(simulation.peak_streams(3s, meeting), 2);
  EXPECT_EQ(simulation.peak_streams(meeting + 500ms, meeting + 1s), 1);
  finish_with_no_harm_to(simulation, {classmates});
  EXPECT_EQ(simulation.verdict(unlucky).violations[check::Promise::kOrder], 0);
  EXPECT_EQ(total(simulation.cluster(), &EdgeStats::admitted), 11);
}

}  // namespace
}  // namespace convoy::testing
