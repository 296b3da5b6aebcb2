#include "tools/emulator/link.h"

#include <gmock/gmock.h>

namespace convoy::emulator {
namespace {

const Time kStart(1000s);

struct Tally {
  int packets = 0;
  int lost = 0;
  int lost_after_a_loss = 0;
  int long_waits = 0;  // Spells in which packets took over 100 ms longer than the round trip.
  Duration quickest = Duration::max();
  Duration slowest{};
};

Tally send_every(const std::string& text, Duration gap, Duration length, std::size_t bytes = 100) {
  const Profile profile = parse_profile(text);
  Link link(profile, kStart, 7);
  Tally tally;
  Time last_arrival;
  bool lost_last = false;
  bool waiting = false;
  for (Time now = kStart; now < kStart + length; now += gap, ++tally.packets) {
    const std::optional<Time> arrival = link.carry(now, Direction::kDown, bytes);
    tally.lost += arrival ? 0 : 1;
    tally.lost_after_a_loss += !arrival && lost_last ? 1 : 0;
    lost_last = !arrival;
    if (!arrival) continue;
    EXPECT_GE(*arrival, std::exchange(last_arrival, *arrival)) << "reordered";
    tally.quickest = std::min(tally.quickest, *arrival - now);
    tally.slowest = std::max(tally.slowest, *arrival - now);
    if (*arrival - now > profile.round_trip + 100ms && !std::exchange(waiting, true)) {
      ++tally.long_waits;
    }
    if (*arrival - now <= profile.round_trip) waiting = false;
  }
  return tally;
}

TEST(Link, AShareOfLinksHasTheProfileAndTheOthersAreClean) {
  const Profile profile = parse_profile("rtt=40,hold=500/1,share=10");
  int distant = 0;
  for (int seed = 0; seed < 2000; ++seed) {
    const auto arrival = Link(profile, kStart, seed).carry(kStart, Direction::kDown, 100);
    if (arrival == kStart) continue;
    EXPECT_GE(arrival, kStart + 20ms);
    ++distant;
  }
  EXPECT_NEAR(distant, 200, 40);
}

TEST(Link, ACleanOneDoesNothing) {
  const Tally tally = send_every("clean", 1ms, 10s);
  EXPECT_EQ(tally.lost, 0);
  EXPECT_EQ(tally.slowest, 0s);
}

TEST(Link, WifiLosesHalfItsPacketsInFadesAndHasAnOutageAMinute) {
  const Tally tally = send_every("wifi", 2ms, 2h);
  EXPECT_NEAR(1.0 * tally.lost / tally.packets, 0.005, 0.0003);
  // A fade takes five of these packets, and four of them follow a loss.
  EXPECT_NEAR(1.0 * tally.lost_after_a_loss / tally.lost, 0.4, 0.03);
  EXPECT_NEAR(tally.long_waits, 120, 30);
  EXPECT_NEAR(to_seconds(tally.quickest), 0.010, 0.001);
}

TEST(Link, WithoutOutagesJitterStaysInItsRange) {
  const Tally tally = send_every("mobile,outage=0", 40ms, 10min);
  EXPECT_NEAR(to_seconds(tally.quickest), 0.015, 0.001);
  EXPECT_NEAR(to_seconds(tally.slowest), 0.055, 0.001);
}

TEST(Link, AWeakOneLosesOnlyWhatItsQueueCannotHold) {
  EXPECT_EQ(send_every("weak", 13ms, 60s, 1500).lost, 0);
  const Tally twice_too_fast = send_every("weak", 6ms, 60s, 1500);
  EXPECT_NEAR(1.0 * twice_too_fast.lost / twice_too_fast.packets, 0.5, 0.01);
  EXPECT_NEAR(to_seconds(twice_too_fast.slowest), 0.05 + 0.25 + 0.012, 0.007);
}

TEST(Link, HoldsAndBlackoutsComeAtEvenIntervals) {
  const Tally held = send_every("hold=250/30", 1ms, 300s);
  EXPECT_EQ(held.lost, 0);
  EXPECT_EQ(held.long_waits, 10);
  EXPECT_NEAR(to_seconds(held.slowest), 0.25, 0.001);
  EXPECT_NEAR(send_every("blackout=250/30", 1ms, 300s).lost, 2500, 10);
}

TEST(Profile, AMistakeIsNamed) {
  for (const auto& [text, named] :
       std::vector<std::pair<std::string, std::string>>{{"wfii", "wfii"},
                                                        {"wifi,fibre", "fibre"},
                                                        {"rtt=-1", "rtt=-1"},
                                                        {"rtt", "a number"},
                                                        {"loss=99", "0 to 50"},
                                                        {"hold=250", "MS/SECONDS"},
                                                        {"hold=2000/1", "shorter"},
                                                        {"jitter=5", "jitter exceeds"},
                                                        {"down=5", "queue"}}) {
    EXPECT_THAT([text = text] { parse_profile(text); },
                testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr(named)));
  }
}

}  // namespace
}  // namespace convoy::emulator
