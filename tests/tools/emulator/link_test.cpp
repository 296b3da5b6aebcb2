#include "tools/emulator/link.h"

#include <gmock/gmock.h>

#include <set>
#include <sstream>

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

Recording recording_of(const std::string& rows) {
  std::istringstream input("path,time,ms,kind\n" + rows);
  return read_recording(input);
}

TEST(Link, ReplaysARecordedPathAgainAndAgain) {
  const Profile profile{
      .stalls = recording_of("a,1,400,down\na,1.1,100,down\na,1.3,500,down\na,5,300,up\n"
                             "a,9.5,200,lost\n")};
  Link link(profile, kStart, 7);
  for (const Time lap : {kStart, kStart + 10s}) {
    EXPECT_EQ(link.carry(lap + 999ms, Direction::kDown, 100), lap + 999ms);
    EXPECT_EQ(link.carry(lap + 1250ms, Direction::kDown, 100), lap + 1400ms);
    EXPECT_EQ(link.carry(lap + 1250ms, Direction::kUp, 100), lap + 1250ms);
    EXPECT_EQ(link.carry(lap + 1350ms, Direction::kDown, 100), lap + 1800ms);
    EXPECT_EQ(link.carry(lap + 5100ms, Direction::kUp, 100), lap + 5300ms);
    EXPECT_EQ(link.carry(lap + 9600ms, Direction::kUp, 100), std::nullopt);
    EXPECT_EQ(link.carry(lap + 9700ms, Direction::kDown, 100), lap + 9700ms);
  }
}

TEST(Link, LinksDrawAmongTheRecordedPaths) {
  const Profile profile{.stalls = recording_of("a,0,300,down\nb,0,600,down\n")};
  std::set<std::optional<Time>> arrivals;
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    arrivals.insert(Link(profile, kStart, seed).carry(kStart, Direction::kDown, 100));
  }
  EXPECT_THAT(arrivals, testing::ElementsAre(kStart + 300ms, kStart + 600ms));
}

TEST(Recording, AMistakeIsNamed) {
  for (const auto& [rows, named] : std::vector<std::pair<std::string, std::string>>{
           {"", "no stall"},
           {"a,1,300,sideways\n", "line 2 is not"},
           {"a,0,0,down\n", "line 2 is not"},
           {"a,2,300,up\nb,1,300,up\n", "line 3 goes back"}}) {
    EXPECT_THAT([rows = rows] { recording_of(rows); },
                testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr(named)));
  }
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
                                                        {"stalls=", "cannot read"},
                                                        {"jitter=5", "jitter exceeds"},
                                                        {"down=5", "queue"}}) {
    EXPECT_THAT([text = text] { parse_profile(text); },
                testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr(named)));
  }
}

}  // namespace
}  // namespace convoy::emulator
