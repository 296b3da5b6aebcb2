// Three zones that are 10, 25 and 40 ms apart, and have 45, 30 and 25% of the students.

#include <fmt/format.h>

#include "simulation/scenario.h"

namespace convoy::testing {

void PrintTo(ZoneFault fault, std::ostream* out) { *out << name_of(fault); }

namespace {

// By then every viewer has a standby.
constexpr Duration kFault = 24s;
constexpr int kViewers = 300;
constexpr std::size_t kAudiences = 2 * kZones.size();
constexpr LectureId kFirstLoneLecture = 100;

Shape three_zones(bool listed = true) {
  return {.edges = 7,
          .edge = {.capacity = kViewers, .standbys_from = 0},
          .stream_servers = 7,
          .slots = kViewers / 3,
          .shards = 2,
          .replicas = 5,
          .viewer_distance = 10ms,
          .tls = true,
          .zones = true,
          .listed = listed};
}

// Each seeks through a lecture of their own.
void add_skimmers(TraceBuilder& builder, int viewers, Duration end, LectureId first_lecture) {
  for (int viewer = 0; viewer < viewers; ++viewer) {
    const std::uint32_t student = builder.add_student();
    builder.add(0s, student, Action::kPlay, first_lecture + viewer, 0);
    for (Duration time = 1s + viewer * 700ms; time < end; time += 10s)
      builder.add(time, student, Action::kSeek, first_lecture + viewer, time / 5ms);
  }
}

// In each zone some students only watch, with no buffer, and others act all the time or keep
// arriving. A few of those pause just after the fault, and stay so.
class Country {
 public:
  explicit Country(Duration end, Zone director = kLargestZone, const Shape& shape = three_zones())
      : simulation(kSeed, shape) {
    for (const Zone zone : kZones) {
      const int tenth = kViewers * share_of(zone) / 1000;
      TraceBuilder calm(kSeed + zone, fmt::format("calm{}-", zone));
      calm.add_cohort(3 * tenth, 1s, 0, 0);
      calm.add_loners(2 * tenth, 0s, 2s, kFirstLoneLecture * zone);
      watchers.push_back(add({calm.build(), end, /*timeshift=*/0s}, zone));
      TraceBuilder busy(kSeed + zone, fmt::format("busy{}-", zone));
      busy.add_restless(2 * tenth, 0s, end, 3, shape.lecture_frames);
      add_skimmers(busy, tenth, end, kFirstLoneLecture * zone + 2 * tenth);
      busy.add_visitors(tenth, 0s, end);
      for (int pauser = 0; pauser < tenth; ++pauser) {
        const std::uint32_t student = busy.add_student();
        busy.add(2s, student, Action::kPlay, pauser, 0);
        busy.add(kFault + pauser * 100ms, student, Action::kPause, pauser);
      }
      add({busy.build(), end}, zone);
    }
    elect_director_in(director);
    simulation.run_until(kFault);
    EXPECT_EQ(cluster.leader()->zone(), director);
  }

  std::uint64_t viewers_in(Zone zone) const {
    std::uint64_t viewers = 0;
    for (const EdgeNode& edge : cluster.edges) viewers += edge.zone() == zone ? edge.load() : 0;
    return viewers;
  }
  std::uint64_t sum(std::uint64_t check::Findings::*count) const {
    std::uint64_t all = 0;
    for (std::size_t audience = 0; audience < kAudiences; ++audience)
      all += simulation.findings(audience).*count;
    return all;
  }

  // Times are the longest of any student.
  struct Outcome {
    Duration recovery{};
    Duration freeze{};
    Duration saved_again{};
    std::uint64_t victims_on_sound_edges = 0;
    std::uint64_t victims = 0;
    std::uint64_t refusals = 0;
  };
  // No promise is broken, which for viewers whom no failure hit means that they noticed nothing.
  Outcome finish() {
    finish_with_no_harm_to(simulation, {0, 1, 2, 3, 4, 5});
    Outcome outcome;
    for (std::size_t audience = 0; audience < kAudiences; ++audience) {
      const check::Verdict verdict = simulation.verdict(audience);
      outcome.recovery = std::max(outcome.recovery, verdict.recovery.max);
      for (const auto& [time, aftermath] : verdict.aftermaths) {
        outcome.freeze = std::max(outcome.freeze, aftermath.longest_freeze);
        outcome.saved_again = std::max(outcome.saved_again, aftermath.last_slow_save);
        outcome.victims_on_sound_edges += aftermath.victims_on_sound_edges;
      }
      outcome.victims += verdict.victims;
      for (const auto& [reason, count] : simulation.findings(audience).refusals)
        outcome.refusals += count;
    }
    fmt::print("{} victims went on in {} ms, frozen for {} ms, saved in {} ms, {} refusals\n",
               outcome.victims, outcome.recovery / 1ms, outcome.freeze / 1ms,
               outcome.saved_again / 1ms, outcome.refusals);
    return outcome;
  }

  Simulation simulation;
  Cluster& cluster = simulation.cluster();
  std::vector<std::size_t> watchers;

 private:
  std::size_t add(Audience audience, Zone zone) {
    audience.zone = zone;
    return simulation.add(std::move(audience));
  }
  void elect_director_in(Zone zone) {
    for (DirectorNode& node : cluster.directors) {
      if (node.zone() == zone) continue;
      node.stop();
      simulation.at(kFault / 3, [&node] { node.start(); });
    }
  }
};

// The fault, and whether students' networks are listed.
class LostZone : public ::testing::TestWithParam<std::tuple<ZoneFault, bool>> {
 protected:
  ZoneFault fault = std::get<0>(GetParam());
  Shape shape = three_zones(std::get<1>(GetParam()));
};

TEST_P(LostZone, ItsViewersGoOnInTwoSecondsAndTheOthersNoticeNothing) {
  Country country(kFault + 14s, kLargestZone, shape);
  EXPECT_GT(country.viewers_in(kLargestZone), kViewers / 10);
  country.cluster.strike_zone(kLargestZone, fault);
  const Country::Outcome outcome = country.finish();
  EXPECT_GT(outcome.victims, kViewers / 10);
  EXPECT_LE(outcome.recovery, 2s);
  EXPECT_EQ(outcome.victims_on_sound_edges, 0);
  EXPECT_EQ(country.sum(&check::Findings::rewinds), 0);
  EXPECT_GT(country.sum(&check::Findings::continues), 100);
}

TEST_P(LostZone, StartsInThoseSecondsGetAFrame) {
  Country country(kFault + 8s, kLargestZone, shape);
  std::vector<std::size_t> newcomers;
  for (const Zone zone : kZones) {
    TraceBuilder builder(kSeed + zone, fmt::format("new{}-", zone));
    for (int newcomer = 0; newcomer < 60; ++newcomer) {
      const std::uint32_t student = builder.add_student();
      builder.add(kFault + newcomer * 100ms, student, Action::kPlay, newcomer % 20);
      builder.add(kFault + newcomer * 100ms + 1s, student, Action::kStop, newcomer % 20);
    }
    newcomers.push_back(
        country.simulation.add({.trace = builder.build(), .end = kFault + 8s, .zone = zone}));
  }
  country.cluster.strike_zone(kLargestZone, fault);
  country.finish();
  for (const std::size_t audience : newcomers) {
    EXPECT_THAT(country.simulation.broken_promises(audience), ::testing::IsEmpty());
    EXPECT_THAT(country.simulation.findings(audience).refusals, ::testing::IsEmpty());
    EXPECT_EQ(country.simulation.findings(audience).first_frame.total, 60);
  }
}

TEST_P(LostZone, ReturnsAndStudentsDriftBack) {
  Country country(kFault + 55s, kLargestZone, shape);
  country.cluster.strike_zone(kLargestZone, fault);
  country.simulation.run_until(kFault + 20s);
  country.cluster.repair_zone(kLargestZone);
  country.simulation.run_until(kFault + 55s);
  EXPECT_TRUE(country.cluster.serving());
  EXPECT_GT(country.viewers_in(kLargestZone), kViewers / 30);
  country.finish();
}

INSTANTIATE_TEST_SUITE_P(Table, LostZone,
                         ::testing::Combine(::testing::Values(ZoneFault::kKill, ZoneFault::kFreeze,
                                                              ZoneFault::kIsolate),
                                            ::testing::Bool()));

// How the largest zone is cut from the others, and the director's zone.
class SeveredZone : public ::testing::TestWithParam<std::tuple<ZoneFault, Zone>> {};

TEST_P(SeveredZone, HandsItsViewersToThoseThatCanSave) {
  const auto [fault, director] = GetParam();
  Country country(kFault + 75s, director);
  country.cluster.strike_zone(kLargestZone, fault);
  for (Duration since = 5s; since <= 60s; since += 1s) {
    country.simulation.run_until(kFault + since);
    ASSERT_EQ(country.viewers_in(kLargestZone), 0) << since / 1s;
  }
  // Pages that are loaded from them must name the other zones too.
  const EdgeNode& severed = country.cluster.edges.front();
  EXPECT_EQ(severed->member.router().edges().size(), country.cluster.edges.size());
  country.cluster.repair_zone(kLargestZone);
  country.simulation.run_until(kFault + 75s);
  EXPECT_GT(country.viewers_in(kLargestZone), 0);
  const Country::Outcome outcome = country.finish();
  EXPECT_LE(outcome.saved_again, 3s);
  EXPECT_EQ(outcome.freeze, 0s);
  EXPECT_EQ(country.sum(&check::Findings::rewinds), 0);
}

INSTANTIATE_TEST_SUITE_P(Table, SeveredZone,
                         ::testing::Combine(::testing::Values(ZoneFault::kSever,
                                                              ZoneFault::kSeverInwards,
                                                              ZoneFault::kSeverOutwards),
                                            ::testing::Values(Zone{1}, Zone{2})));

TEST(Zones, NobodyGoesBackIfASeveredZonesStreamsFailWithItsLinks) {
  for (const Duration after : {0ms, 300ms, 700ms, 1500ms}) {
    SCOPED_TRACE(after / 1ms);
    Country country(kFault + 14s);
    country.cluster.strike_zone(kLargestZone, ZoneFault::kSever);
    country.simulation.run_until(kFault + after);
    country.cluster.kill(country.cluster.stream_servers.front());
    EXPECT_GT(country.finish().victims, 0);
    EXPECT_EQ(country.sum(&check::Findings::rewinds), 0);
  }
}

TEST(Zones, OneThatIsSeveredFromCentralStreamServersLosesItsViewersInTime) {
  Shape shape = three_zones();
  shape.stream_zone = 2;
  Country country(kFault + 14s, kLargestZone, shape);
  country.cluster.strike_zone(kLargestZone, ZoneFault::kSever);
  const Country::Outcome outcome = country.finish();
  EXPECT_GT(outcome.victims, kViewers / 10);
  EXPECT_LE(outcome.recovery, 2s);
  EXPECT_LE(outcome.saved_again, 5s);
}

// To the last zone's edges this looks the same as being severed.
TEST(Zones, TheLastOnePlaysOnAndTakesNewcomersWhenTheOthersAreDead) {
  Simulation simulation(kSeed, three_zones());
  Cluster& cluster = simulation.cluster();
  TraceBuilder builder(kSeed);
  builder.add_loners(40, 5s, 7s, kFirstLoneLecture);
  const std::size_t audience =
      simulation.add({.trace = builder.build(), .end = 200s, .zone = kLargestZone});
  for (const Zone zone : {2, 3}) cluster.strike_zone(zone, ZoneFault::kFreeze);
  simulation.run_until(10s);
  const check::Findings& findings = simulation.findings(audience);
  EXPECT_EQ(findings.screens_playing, 40);
  simulation.run_until(140s);
  const std::uint64_t dialled = findings.connections;
  simulation.run_until(200s);
  EXPECT_LE(findings.connections - dialled, 5 * 40) << "in a minute";
  EXPECT_THAT(findings.outages, ::testing::IsEmpty());
  finish_with_no_harm_to(simulation, {audience});
}

TEST(Zones, TheLastOneRefusesNoStartOnceViewersHaveComeBack) {
  Simulation simulation(kSeed, three_zones());
  Cluster& cluster = simulation.cluster();
  TraceBuilder builder(kSeed);
  builder.add_loners(40, 5s, 7s, kFirstLoneLecture);
  builder.add_loners(10, 12s, 14s, kFirstLoneLecture + 40);
  const std::size_t audience =
      simulation.add({.trace = builder.build(), .end = 30s, .zone = kLargestZone});
  for (const Zone zone : {2, 3}) cluster.strike_zone(zone, ZoneFault::kFreeze);
  simulation.run_until(11s);
  const std::uint64_t refused = total(cluster, &EdgeStats::refused);
  EXPECT_GT(refused, 0U);
  simulation.run_until(18s);
  EXPECT_EQ(simulation.findings(audience).screens_playing, 50);
  EXPECT_EQ(total(cluster, &EdgeStats::refused), refused);
}

TEST(Zones, AnOutageOfTheWholeStoreMovesNobody) {
  Country country(kFault + 20s);
  const auto dialled = [&country] {
    std::uint64_t connections = 0;
    for (const std::size_t audience : country.watchers)
      connections += country.simulation.findings(audience).connections;
    return connections;
  };
  for (DirectorNode& director : country.cluster.directors) country.cluster.kill(director);
  for (StoreNode& replica : country.cluster.replicas) country.cluster.freeze(replica);
  const std::uint64_t offered = total(country.cluster, &EdgeStats::handovers_offered);
  const std::uint64_t before = dialled();
  country.simulation.run_until(kFault + 15s);
  EXPECT_EQ(total(country.cluster, &EdgeStats::handovers_offered), offered);
  EXPECT_LE(dialled() - before, kViewers / 20) << "standbys that follow the last map";
  for (StoreNode& replica : country.cluster.replicas) country.cluster.repair(replica);
  country.finish();
}

TEST(Zones, ARollingRestartOfEveryNodeBreaksNothing) {
  constexpr Duration kEnd = kFault + 110s;
  Country country(kEnd);
  Cluster& cluster = country.cluster;
  for (Node* node : cluster.nodes()) {
    bool restarted = node->role() == NodeRole::kStore || node->role() == NodeRole::kDirector;
    restarted ? node->start() : cluster.restart_gently(*node, [&restarted] { restarted = true; });
    do {
      country.simulation.run_until(cluster.elapsed() + 1s);
      ASSERT_LT(cluster.elapsed(), kEnd) << node->name();
    } while (!restarted || !cluster.serving());
  }
  const Country::Outcome outcome = country.finish();
  EXPECT_THAT(cluster.faults(), ::testing::IsEmpty());
  EXPECT_EQ(outcome.refusals, 0);
}

}  // namespace
}  // namespace convoy::testing
