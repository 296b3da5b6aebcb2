#include "simulation/harness/simulation.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <fstream>

#include "simulation/harness/course.h"

namespace convoy::testing {
namespace {

constexpr Duration kSampleEvery = 10ms;
constexpr Duration kQuietAfter = 2s;
// Longer than an edge waits for a viewer who has vanished.
constexpr Duration kLongestCleanUp = 25s;

// Every viewer's events go to this file, for looking into a seed that failed.
std::ostream* record() {
  static const char* path = std::getenv("CONVOY_SIMULATION_RECORD");
  if (path == nullptr) return nullptr;
  static std::ofstream file(path);
  return &file;
}

std::uint32_t silence_logs(std::uint32_t seed) {
  spdlog::set_level(record() != nullptr ? spdlog::level::info : spdlog::level::off);
  return seed;
}

}  // namespace

Simulation::Simulation(std::uint32_t seed, const Shape& shape)
    : world_(silence_logs(seed + OtherCourse::shift()), shape.latency, shape.jitter),
      cluster_(world_, shape),
      start_(world_.now()) {
  fetch_map();
  watch_slots();
}

Host& Simulation::machine_of(std::size_t audience) {
  return world_.host(fmt::format("client{}", audience), /*own_clock=*/false);
}

std::size_t Simulation::add(Audience audience) {
  const Shape& shape = cluster_.shape();
  const std::size_t number = crowds_.size();
  Host& machine = machine_of(number);
  machine.set_distance(shape.viewer_distance);
  machine.set_site(audience.zone);
  if (shape.tls) machine.use_tls();
  Crowd& crowd = crowds_.emplace_back(std::move(audience.trace));
  if (shape.listed) {
    machine.list_for(zone_name(audience.zone));
    for (const StudentId& student : crowd.trace.students)
      homes_[student] = zone_name(audience.zone);
  }
  load::SwarmSettings settings;
  settings.start = start_;
  settings.end = audience.end;
  settings.timeshift = audience.timeshift;
  settings.round_trip = 2 * (shape.latency + shape.viewer_distance);
  settings.rules.frame_bytes = shape.frame_bytes;
  settings.rules.other_devices = audience.other_devices;
  settings.remember_viewings = audience.remember_viewings;
  settings.seed = world_.random()();
  settings.record = record();
  crowd.swarm = std::make_unique<load::Swarm>(audience.adapt ? audience.adapt(machine) : machine,
                                              crowd.trace, page(), std::move(settings));
  machine.add_actor(*crowd.swarm);
  return number;
}

void Simulation::at(Duration time, std::function<void()> event) {
  world_.at(start_ + time, std::move(event));
}

void Simulation::run_until(Duration time) {
  world_.run_for(std::max(time - cluster_.elapsed(), Duration{}));
}

void Simulation::finish() {
  const auto done = [](const Crowd& crowd) { return crowd.swarm->done(); };
  while (!std::ranges::all_of(crowds_, done)) world_.run_for(500ms);
  const Time limit = world_.now() + kLongestCleanUp;
  const std::size_t broken_before = broken_invariants_.size();
  do {
    broken_invariants_.resize(broken_before);
    world_.run_for(kQuietAfter);
    check_nothing_is_left();
  } while (broken_invariants_.size() > broken_before && world_.now() < limit);
}

void Simulation::check_nothing_is_left() {
  const auto expect_none = [this](const Node& node, const char* what, std::uint64_t count) {
    if (count == 0 || cluster_.troubled(node)) return;
    broken_invariants_.push_back(fmt::format("{} still holds {} {}", node.name(), count, what));
  };
  for (const StreamNode& node : cluster_.stream_servers) {
    if (node.running()) expect_none(node, "millislots", node->server.stats().used_millislots);
  }
  for (const EdgeNode& node : cluster_.edges) {
    if (!node.running()) continue;
    expect_none(node, "viewers", node->edge.viewers());
    expect_none(node, "streams", node->edge.stats().streams);
    // An edge writes the tick even when idle, with a rest after each write.
    const Time limit = world_.now() + kQuietAfter;
    while (node->store.stats().pending > 0 && world_.now() < limit) world_.run_for(10ms);
    expect_none(node, "store operations", node->store.stats().pending);
  }
}

void Simulation::watch_slots() {
  std::uint64_t streams = 0;
  for (const StreamNode& node : cluster_.stream_servers) {
    if (!node.running()) continue;
    const StreamServerStats& stats = node->server.stats();
    // One that has just been woken has not yet had a turn in which to drop its stale streams.
    if (cluster_.troubled(node)) {
      troubled_servers_.insert(node.name());
    } else if (troubled_servers_.erase(node.name()) == 0) {
      streams += stats.streams;
    }
    if (stats.used_millislots > cluster_.shape().slots * 1000ULL && broken_invariants_.empty()) {
      broken_invariants_.push_back(fmt::format("{} is over its cap", node.name()));
    }
  }
  streams_.push_back(streams);
  world_.at(world_.now() + kSampleEvery, [this] { watch_slots(); });
}

std::uint64_t Simulation::peak_streams(Duration from, Duration to) const {
  return *std::max_element(
      streams_.begin() + from / kSampleEvery,
      streams_.begin() + std::min<std::size_t>(to / kSampleEvery, streams_.size()));
}

const check::Findings& Simulation::findings(std::size_t audience) const {
  return crowds_.at(audience).swarm->findings();
}

check::Verdict Simulation::verdict(std::size_t audience) const {
  return check::judge(findings(audience), cluster_.faults());
}

std::vector<std::string> Simulation::broken_promises(std::size_t audience) const {
  std::vector<std::string> lines;
  for (const check::Violation& violation : verdict(audience).examples) {
    lines.push_back(check::describe(violation));
  }
  return lines;
}

// As a course page would: each second, from one edge after another, whether or not its map is
// fresh.
void Simulation::fetch_map() {
  const EdgeNode& node = cluster_.edges[next_map_source_++ % cluster_.edges.size()];
  if (node.running() && !cluster_.troubled(node) && !node->member.router().edges().empty()) {
    router_.replace(node->member.router().map());
    clock_offset_ = node->member.cluster_clock(node.host().now()) - world_.now().time_since_epoch();
  }
  world_.at(world_.now() + 1s, [this] { fetch_map(); });
}

wire::Route Simulation::route(Time now, GroupKey group, const StudentId& student, Frame start) {
  const RouteKey key{group, homes_.contains(student) ? homes_.at(student) : ZoneName()};
  return router_
      .route_for_page(student, now.time_since_epoch() + clock_offset_, key,
                      cluster_.shape().lecture_frames, start)
      .value_or(wire::Route{});
}

std::string Simulation::token(const StudentId& student) { return tokens_expired ? "" : student; }

}  // namespace convoy::testing
