#include "simulation/harness/random_run.h"

#include <fmt/format.h>

#include <cstdlib>
#include <ranges>

#include "roles/director/leader.h"
#include "simulation/harness/trace_builder.h"

namespace convoy::testing {
namespace {

constexpr Duration kFaultsFrom = 6s;
constexpr Duration kFaultsTo = 36s;
constexpr Duration kAudienceLeaves = 48s;
// Newcomers from then on must find a cluster that is whole again.
constexpr Duration kHealedBy = kFaultsTo + 15s;
constexpr Duration kNewcomersLeave = kHealedBy + 12s;
constexpr int kLectures = 3;
constexpr int kCrowdedSlots = 100;

template <typename Item>
Item any_of(Random& random, std::initializer_list<Item> items) {
  return items.begin()[random_below(random, items.size())];
}

Shape draw_shape(Random& random, Weather weather, int viewers) {
  Shape shape;
  shape.edges = any_of(random, {2, 3, 4, 5});
  shape.stream_servers = any_of(random, {2, 3, 4, 6});
  shape.shards = any_of(random, {1, 1, 2});
  shape.replicas = any_of(random, {5, 5, 5, 3});
  shape.lecture_frames = any_of<Frame>(random, {1000, 5000, kSyntheticFrames});
  shape.key_interval = any_of<Frame>(random, {1, 1, 50});
  shape.edge.planner.max_lead = any_of(random, {shape.edge.planner.max_lead, 0us, 200000us});
  shape.latency = any_of<Duration>(random, {100us, 1ms, 3ms, 10ms});
  shape.viewer_distance = any_of<Duration>(random, {0ms, 10ms, 40ms});
  shape.jitter = any_of<Duration>(random, {200us, 2ms, 10ms});
  // With TLS, a start can spare no more than the round trip of 80 ms that it is designed for.
  shape.tls =
      random_below(random, 2) == 0 && shape.viewer_distance + shape.latency + shape.jitter < 45ms;
  shape.edge.standbys_from = any_of<std::size_t>(random, {0, shape.edge.standbys_from});
  if (has_zones(weather)) {
    shape.zones = true;
    shape.listed = random_below(random, 2) == 0;
    shape.edges = any_of(random, {3, 4, 7});
    shape.stream_servers = any_of(random, {3, 4, 7});
    // The way to another zone comes on top, and must fit the same 80 ms.
    shape.latency = std::min<Duration>(shape.latency, 3ms);
    shape.viewer_distance = std::min<Duration>(shape.viewer_distance, 10ms);
  }
  // Small edges make the director cut lectures into bands. Only a disaster runs short of room.
  const int room = weather == Weather::kDisaster ? any_of(random, {1, 4}) : any_of(random, {4, 9});
  shape.edge.capacity = std::max(viewers * room / 2 / shape.edges, 8);
  shape.slots = std::max(viewers * 2 * room / shape.stream_servers / 2, 10);
  if (weather == Weather::kOverload) {
    shape.stream_servers = 1;
    shape.slots = kCrowdedSlots;
    shape.edge.capacity += kCrowdedSlots;
  }
  if (weather == Weather::kTenSlots) {
    shape.stream_servers = 1;
    shape.slots = 10;
  }
  const std::vector<std::string> policies = policy_names();
  if (random_below(random, 4) == 0) {
    shape.edge.planner.policy = policies[random_below(random, policies.size())];
  }
  return shape;
}

Audience restless(Random& random, const Shape& shape, const std::string& prefix, int viewers,
                  Duration from, Duration to) {
  TraceBuilder builder(random(), prefix);
  builder.add_restless(viewers - viewers / 4, from, to, kLectures, shape.lecture_frames);
  builder.add_cohort(viewers / 4, from + 1s, 0, 20);
  Audience audience{builder.build(), to, any_of<Duration>(random, {0s, 8s, kDefaultTimeshift})};
  if (shape.zones) audience.zone = kZones[random_below(random, kZones.size())];
  return audience;
}

// Two devices for each of a few students, one of which sleeps, stops reading or loses its network.
// They get no promise of timeliness, and must cost the others nothing.
std::vector<std::size_t> add_unruly(Simulation& simulation, Random& random) {
  std::vector<std::size_t> devices(2);
  for (std::size_t& device : devices) {
    Audience audience =
        restless(random, simulation.cluster().shape(), "unruly", 4, 0s, kAudienceLeaves);
    audience.other_devices = true;
    audience.remember_viewings = &device == devices.data();
    device = simulation.add(std::move(audience));
  }
  Host& machine = simulation.machine_of(devices[0]);
  World& world = simulation.world();
  const Duration from = random_between(random, kFaultsFrom, kFaultsTo);
  simulation.at(from, [&machine, &world, kind = random_below(random, 3)] {
    if (kind == 0) machine.freeze();
    if (kind == 1) machine.set_reading(false);
    if (kind == 2) world.isolate(machine.address());
  });
  simulation.at(random_between(random, from, kAudienceLeaves), [&machine, &world] {
    machine.wake();
    machine.set_reading(true);
    world.heal(machine.address(), "*");
    world.heal("*", machine.address());
  });
  return devices;
}

void append(std::vector<std::string>& lines, const std::vector<std::string>& more) {
  lines.insert(lines.end(), more.begin(), more.end());
}

// Those that no failure excuses: wrong frames and wrong positions.
std::vector<std::string> wrong_answers(const check::Findings& findings) {
  std::vector<std::string> lines;
  lines.reserve(findings.examples.size());
  for (const check::Violation& each : findings.examples) lines.push_back(check::describe(each));
  if (findings.violations.total() > lines.size()) lines.emplace_back("and more");
  return lines;
}

// A disaster can keep victims waiting, so their failure may be as old as their last frame. Nothing
// is returned if that came before all that the checker has kept of their servers.
std::optional<check::Suspicion> since_last_frame(check::Suspicion rewind,
                                                 const check::Findings& findings) {
  for (const check::Outage& outage : findings.outages) {
    const Duration from = outage.where.time - check::kRecoveryLimit;
    if (outage.where.student == rewind.violation.student && from < rewind.from &&
        outage.ended >= rewind.to) {
      if (outage.services.empty() || outage.services.front().from > outage.where.time)
        return std::nullopt;
      rewind.from = from;
      rewind.services = outage.services;
    }
  }
  // One who was waiting for a stream to pass has no outage, so it may date from their last source.
  for (const check::Service& service : rewind.services | std::views::reverse) {
    if (service.stream_server.empty()) continue;
    rewind.from = std::min(rewind.from, service.from);
    return rewind;
  }
  return std::nullopt;
}

// Going back needs both a store with no quorum, and the failure of a node that served the viewer.
std::vector<std::string> needless_rewinds(const check::Findings& findings, const Cluster& cluster) {
  check::Findings rewinds;
  for (check::Suspicion rewind : findings.suspicions) {
    if (rewind.no_quorum != check::NoQuorum::kNeededToo) continue;
    if (auto of_server = since_last_frame(rewind, findings)) {
      of_server->violation.what += ", though none of their servers had failed";
      of_server->no_quorum = check::NoQuorum::kIrrelevant;
      rewinds.add(std::move(*of_server));
    }
    rewind.violation.what += ", though the store had its quorum";
    rewind.services.clear();
    rewind.no_quorum = check::NoQuorum::kExcusesAlone;
    rewinds.add(std::move(rewind));
  }
  std::vector<std::string> lines;
  for (const check::Violation& each : check::judge(rewinds, cluster.faults()).examples)
    lines.push_back(check::describe(each));
  return lines;
}

std::vector<std::string> wrongly_sick(Cluster& cluster, const Node* patient) {
  DirectorNode* node = cluster.leader();
  if (node == nullptr) return {"no director is elected"};
  std::vector<std::string> lines;
  for (const auto& [name, entry] : (*node)->director.leader()->roster().entries()) {
    if (name != patient->name() && entry.ailment.record(node->host().now()).spells > 0)
      lines.push_back(name + " was healthy, and was found sick");
  }
  return lines;
}

// A node that the faults have made sick rests for as long as docs/sick-nodes.md says, and no
// longer.
Duration longest_rest(Cluster& cluster) {
  DirectorNode* node = cluster.leader();
  Duration longest{};
  if (node == nullptr) return longest;
  for (const auto& [name, entry] : (*node)->director.leader()->roster().entries()) {
    const Ailment::Record record = entry.ailment.record(node->host().now());
    if (record.phase == Ailment::Phase::kSick)
      longest = std::max<Duration>(longest, 30s * (1 << (record.spells - 1)));
  }
  return longest;
}

std::uint32_t from_environment(const char* name, std::uint32_t otherwise) {
  const char* value = std::getenv(name);
  return value == nullptr ? otherwise : std::stoul(value);
}

}  // namespace

SeedRange seeds_to_run(std::uint32_t one_in) {
  return {from_environment("CONVOY_FIRST_SEED", 0),
          (from_environment("CONVOY_SEEDS", 96) + one_in - 1) / one_in};
}

std::vector<Weather> weathers_of(std::uint32_t seed) {
  const std::uint32_t digit = seed % 10;
  if (seed % 100 == 0) return {Weather::kCalm, Weather::kOverload, Weather::kTenSlots};
  if (digit == 0) return {Weather::kCalm, Weather::kOverload};
  if (digit < 3) return {Weather::kRough, Weather::kNoQuorum};
  if (digit < 5) return {Weather::kRough, Weather::kZoneLoss};
  if (digit < 7) return {Weather::kRough, Weather::kSickness};
  if (digit == 7) return {Weather::kDisaster, Weather::kZoneDisaster};
  return {digit < 9 ? Weather::kDisaster : Weather::kStoreStorm};
}

RunResult run_seed(std::uint32_t seed, Weather weather, std::uint64_t memory_bytes) {
  Random random(seed);
  const int viewers = any_of(random, {12, 24, 48});
  Shape shape = draw_shape(random, weather, viewers + 8);
  shape.edge.memory_bytes = memory_bytes;
  Simulation simulation(random(), shape);
  std::vector audiences = {
      simulation.add(restless(random, shape, "a", viewers / 2, 0s, kAudienceLeaves)),
      simulation.add(restless(random, shape, "b", viewers / 2, 0s, kAudienceLeaves))};
  if (weather == Weather::kStoreStorm) {
    TraceBuilder visitors(random(), "visitor");
    visitors.add_visitors(100, 0s, kAudienceLeaves);
    audiences.push_back(simulation.add({visitors.build(), kAudienceLeaves}));
  }
  if (weather == Weather::kOverload) {
    TraceBuilder loners(random(), "loner");
    loners.add_loners(kCrowdedSlots * 88 / 100 - viewers / 3, 0s, 1s, kLectures);
    audiences.push_back(simulation.add({loners.build(), kAudienceLeaves}));
  }
  const std::size_t newcomers =
      simulation.add(restless(random, shape, "new", 4, kHealedBy, kNewcomersLeave));
  const std::vector<std::size_t> unruly = add_unruly(simulation, random);
  const Nemesis nemesis(simulation, random(), weather, kFaultsFrom, kFaultsTo);
  simulation.finish();

  RunResult result{.problems = simulation.broken_invariants(),
                   .fingerprint = simulation.world().fingerprint()};
  result.story.push_back(fmt::format(
      "{} viewers, {} edges of {}, {} stream servers of {}, {} frames, policy {}, lead {} us, "
      "delay {} + {} us, viewers {} us away{}",
      viewers, shape.edges, shape.edge.capacity, shape.stream_servers, shape.slots,
      shape.lecture_frames, shape.edge.planner.policy, shape.edge.planner.max_lead.count(),
      shape.latency.count(), shape.jitter.count(), shape.viewer_distance.count(),
      shape.tls ? " with TLS" : ""));
  append(result.story, nemesis.diary());
  for (const std::size_t audience : audiences) {
    const check::Findings& findings = simulation.findings(audience);
    if (weather >= Weather::kDisaster) {
      append(result.problems, wrong_answers(findings));
      append(result.problems, needless_rewinds(findings, simulation.cluster()));
    } else {
      append(result.problems, simulation.broken_promises(audience));
    }
    result.frames_shown += findings.frames_shown;
    result.victims += simulation.verdict(audience).victims;
  }
  if (weather == Weather::kSickness)
    append(result.problems, wrongly_sick(simulation.cluster(), nemesis.patient()));
  for (const std::size_t device : unruly) {
    append(result.problems, wrong_answers(simulation.findings(device)));
  }
  for (const check::Violation& each : check::judge(simulation.findings(newcomers), {}).examples) {
    result.problems.push_back("after the faults: " + check::describe(each));
  }
  if (!simulation.cluster().serving())
    simulation.world().run_for(longest_rest(simulation.cluster()));
  if (!simulation.findings(newcomers).refusals.empty() || !simulation.cluster().serving()) {
    result.problems.emplace_back("the cluster did not heal");
  }
  return result;
}

}  // namespace convoy::testing
