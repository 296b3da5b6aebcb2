#include "protocol/routing/control_link.h"

#include <cmath>
#include <utility>

namespace convoy::control {
namespace {

void write(Placement& entry, const RouteKey& group, const GroupPlacement& placement) {
  entry.set_lecture(group.lecture);
  entry.set_speed(group.speed);
  entry.set_zone(group.zone);
  entry.set_frames(placement.frames);
  if (placement.herd) entry.set_herd(*placement.herd);
  for (const convoy::Band& band : placement.bands) {
    Band& encoded = *entry.add_bands();
    encoded.set_start(band.start);
    encoded.mutable_owners()->Assign(band.owners.begin(), band.owners.end());
    encoded.set_heir(band.heir);
  }
}

Placement& add_placement(Delta& delta, const RouteKey& group) {
  return group.zone.empty() ? *delta.add_placements() : *delta.add_zone_placements();
}

GroupPlacement read(const Placement& entry) {
  GroupPlacement placement{.frames = entry.frames()};
  if (entry.has_herd()) placement.herd = entry.herd();
  for (const Band& band : entry.bands()) {
    placement.bands.push_back(
        {band.start(), {band.owners().begin(), band.owners().end()}, band.heir()});
  }
  return placement;
}

std::map<Frame, convoy::Band> by_start(const GroupPlacement& placement) {
  std::map<Frame, convoy::Band> bands;
  for (const convoy::Band& band : placement.bands) bands.emplace(band.start, band);
  return bands;
}

void write(Patch& patch, const RouteKey& group, const GroupPlacement& before,
           GroupPlacement after) {
  std::map<Frame, convoy::Band> gone = by_start(before);
  std::erase_if(after.bands, [&](const convoy::Band& band) {
    const auto old = gone.extract(band.start);
    return old && old.mapped() == band;
  });
  write(*patch.mutable_changed(), group, after);
  for (const auto& [start, band] : gone) patch.add_removed_starts(start);
}

GroupPlacement read(const Patch& patch, const GroupPlacement& before) {
  GroupPlacement after = read(patch.changed());
  std::map<Frame, convoy::Band> bands = by_start(after);
  bands.merge(by_start(before));
  for (const Frame start : patch.removed_starts()) bands.erase(start);
  after.bands.clear();
  for (auto& [start, band] : bands) after.bands.push_back(std::move(band));
  return after;
}

template <typename Message>
RouteKey key_of(const Message& message) {
  return {message.lecture(), static_cast<SpeedPercent>(message.speed()), message.zone()};
}

using Numbers = google::protobuf::RepeatedField<std::uint32_t>;

void write(const std::vector<Crowd>& crowds, Numbers& steps, Numbers& viewers) {
  Frame phase = 0;
  for (const Crowd& crowd : crowds) {
    steps.Add(crowd.phase - std::exchange(phase, crowd.phase));
    viewers.Add(crowd.viewers);
  }
}

std::optional<std::vector<Crowd>> read(const Numbers& steps, const Numbers& viewers, Frame frames) {
  if (steps.size() != viewers.size()) return std::nullopt;
  std::vector<Crowd> crowds;
  std::uint64_t phase = 0;
  for (int index = 0; index < viewers.size(); ++index) {
    phase += steps[index];
    if (phase >= frames) return std::nullopt;
    crowds.push_back({static_cast<Frame>(phase), viewers[index]});
  }
  return crowds;
}

std::optional<GroupLoad> decode_group(const Group& message) {
  const Frame frames = message.frames();
  auto crowds = read(message.phase_steps(), message.viewers(), frames);
  auto classes = read(message.class_steps(), message.class_viewers(), frames);
  if (!crowds || !classes || message.rush_phase() >= frames || !is_offered_speed(message.speed())) {
    return std::nullopt;
  }
  return GroupLoad{key_of(message).group(),
                   frames,
                   message.streams(),
                   std::move(*crowds),
                   std::move(*classes),
                   {message.rush_phase(), message.rush_viewers()},
                   message.receiving(),
                   message.zone(),
                   {message.arriving_streams(), message.arriving_viewers()}};
}

}  // namespace

Node encode(const NodeInfo& node) {
  Node message;
  message.set_name(node.name);
  message.set_role(static_cast<std::uint32_t>(node.role));
  message.set_address(node.address);
  message.set_admin_address(node.admin_address);
  message.set_capacity(node.capacity);
  message.set_draining(node.draining);
  message.set_drain_passes(node.drain_passes);
  message.set_resting(node.resting);
  message.set_full(node.full);
  message.set_spent(node.spent);
  message.set_heavy(node.heavy);
  message.set_crowded(node.crowded);
  message.set_zone(node.zone);
  return message;
}

std::optional<NodeInfo> decode(const Node& message) {
  if (message.name().empty() || message.role() > static_cast<std::uint32_t>(NodeRole::kDirector)) {
    return std::nullopt;
  }
  return NodeInfo{.name = message.name(),
                  .role = static_cast<NodeRole>(message.role()),
                  .address = message.address(),
                  .admin_address = message.admin_address(),
                  .capacity = message.capacity(),
                  .draining = message.draining(),
                  .drain_passes = message.drain_passes(),
                  .resting = message.resting(),
                  .full = message.full(),
                  .spent = message.spent(),
                  .heavy = message.heavy(),
                  .crowded = message.crowded(),
                  .zone = message.zone()};
}

Delta encode(const MapDelta& delta, const ClusterMap& before) {
  Delta message;
  for (const auto& [name, node] : delta.nodes) {
    if (node) {
      *message.add_nodes() = encode(*node);
    } else {
      message.add_removed_nodes(name);
    }
  }
  for (const auto& [group, placement] : delta.placements) {
    const auto old = before.placements.find(group);
    if (placement && old != before.placements.end()) {
      write(group.zone.empty() ? *message.add_patches() : *message.add_zone_patches(), group,
            old->second, *placement);
    } else {
      write(add_placement(message, group), group, placement.value_or(GroupPlacement{}));
    }
  }
  return message;
}

std::optional<MapDelta> decode(const Delta& message, const ClusterMap& before) {
  MapDelta delta;
  for (const Node& entry : message.nodes()) {
    auto node = decode(entry);
    if (!node) return std::nullopt;
    delta.nodes[entry.name()] = std::move(node);
  }
  for (const NodeName& name : message.removed_nodes()) delta.nodes[name] = std::nullopt;
  for (const auto* entries : {&message.placements(), &message.zone_placements()}) {
    for (const Placement& entry : *entries) {
      auto& change = delta.placements[key_of(entry)];
      if (!entry.bands().empty()) change = read(entry);
    }
  }
  for (const auto* patches : {&message.patches(), &message.zone_patches()}) {
    for (const Patch& patch : *patches) {
      const auto old = before.placements.find(key_of(patch.changed()));
      if (old == before.placements.end()) return std::nullopt;
      delta.placements[old->first] = read(patch, old->second);
    }
  }
  for (const auto& [group, placement] : delta.placements) {
    if (placement && !is_valid(*placement)) return std::nullopt;
  }
  return delta;
}

Map encode(const ClusterMap& map) {
  Map message;
  message.set_version(map.version);
  Delta& contents = *message.mutable_from_empty();
  for (const auto& [name, node] : map.nodes) *contents.add_nodes() = encode(node);
  for (const auto& [group, placement] : map.placements)
    write(add_placement(contents, group), group, placement);
  return message;
}

std::optional<ClusterMap> decode(const Map& message) {
  const auto contents = decode(message.from_empty(), {});
  if (!contents) return std::nullopt;
  ClusterMap map;
  map.apply(*contents);
  map.version = message.version();
  return map;
}

Report encode(const LoadReport& report) {
  Report message;
  message.set_used(report.load.used);
  message.set_shards_reached(report.load.shards_reached);
  message.set_room(report.load.room);
  message.set_booked(static_cast<float>(report.load.booked));
  message.set_tightest(static_cast<std::uint32_t>(report.load.tightest));
  for (const auto& [room, each] : report.load.resources) {
    if (each == 0) break;
    control::Resource& resource = *message.add_resources();
    resource.set_room(static_cast<float>(room));
    resource.set_each(static_cast<float>(each));
  }
  message.set_strained(report.load.strained);
  message.set_slow_disk(report.load.slow_disk);
  message.set_from_memory(report.load.from_memory);
  message.set_held_up(report.load.held_up);
  if (report.load.use.machine != 0) {
    control::MachineUse& use = *message.mutable_use();
    use.set_machine(report.load.use.machine);
    use.set_cores(static_cast<float>(report.load.use.cores));
    use.set_ran(static_cast<float>(report.load.use.ran));
    use.set_idle(static_cast<float>(report.load.use.idle));
    use.set_greeting(static_cast<float>(report.load.use.greeting));
    use.set_quota_group(report.load.use.quota.group);
    use.set_quota(static_cast<float>(report.load.use.quota.cores));
    use.set_unfed(report.load.unfed);
    use.set_steering(static_cast<float>(report.load.steering));
    use.set_newcomers(report.load.newcomers);
  }
  message.set_streams(report.streams);
  message.set_receiving(report.receiving);
  message.set_arriving_streams(report.arrivals.streams);
  message.set_arriving_viewers(report.arrivals.receiving);
  for (const IndicatorField& field : kIndicatorFields) {
    message.add_indicators(report.load.indicators.*field.member);
  }
  for (const GroupLoad& load : report.groups) {
    Group& group = *message.add_groups();
    group.set_lecture(load.group.lecture);
    group.set_speed(load.group.speed);
    group.set_zone(load.zone);
    group.set_frames(load.frames);
    group.set_streams(load.streams);
    group.set_receiving(load.receiving);
    group.set_arriving_streams(load.arrivals.streams);
    group.set_arriving_viewers(load.arrivals.receiving);
    group.set_rush_phase(load.rush.phase);
    group.set_rush_viewers(load.rush.viewers);
    write(load.crowds, *group.mutable_phase_steps(), *group.mutable_viewers());
    write(load.classes, *group.mutable_class_steps(), *group.mutable_class_viewers());
  }
  return message;
}

std::optional<LoadReport> decode(const Report& message) {
  if (message.tightest() > static_cast<std::uint32_t>(wire::Shortage::kCeiling))
    return std::nullopt;
  LoadReport report{.load = {.used = message.used(),
                             .shards_reached = message.shards_reached(),
                             .room = message.room(),
                             .tightest = static_cast<wire::Shortage>(message.tightest())},
                    .streams = message.streams(),
                    .receiving = message.receiving(),
                    .arrivals = {message.arriving_streams(), message.arriving_viewers()}};
  if (!std::isfinite(message.booked())) return std::nullopt;
  report.load.booked = message.booked();
  report.load.strained = message.strained();
  report.load.slow_disk = message.slow_disk();
  report.load.from_memory = message.from_memory();
  report.load.held_up = message.held_up();
  const control::MachineUse& use = message.use();
  for (const float figure :
       {use.cores(), use.ran(), use.idle(), use.greeting(), use.steering(), use.quota()}) {
    if (!std::isfinite(figure) || figure < 0) return std::nullopt;
  }
  report.load.use = {use.machine(), use.cores(),    use.ran(),
                     use.idle(),    use.greeting(), {use.quota_group(), use.quota()}};
  report.load.unfed = use.unfed();
  report.load.steering = std::min(use.steering(), 1.0F);
  report.load.newcomers = use.newcomers();
  Resources& resources = report.load.resources;
  for (int index = 0; index < std::min<int>(message.resources_size(), resources.size()); ++index) {
    const control::Resource& resource = message.resources(index);
    if (!std::isnormal(resource.each()) || resource.each() < 0 || !std::isfinite(resource.room())) {
      return std::nullopt;
    }
    resources.at(index) = {resource.room(), resource.each()};
  }
  for (int index = 0; index < std::min<int>(message.indicators_size(), kIndicatorFields.size());
       ++index) {
    report.load.indicators.*kIndicatorFields[index].member = message.indicators(index);
  }
  for (const Group& group : message.groups()) {
    auto load = decode_group(group);
    if (!load) return std::nullopt;
    report.groups.push_back(std::move(*load));
  }
  return report;
}

Editions encode(const convoy::Editions& editions) {
  Editions message;
  message.set_generation(editions.generation);
  message.set_library(editions.library);
  message.set_adopted(editions.adopted);
  message.set_highest_lecture(editions.highest_lecture);
  for (const auto& [id, edition] : editions.lectures) {
    Edition& entry = *message.add_lectures();
    entry.set_lecture(id);
    entry.set_number(edition.number);
    entry.set_closed(edition.closed);
    entry.set_removed(edition.removed);
    entry.set_recording(edition.recording);
  }
  for (const auto& [id, number] : editions.closings) {
    message.add_closed_lectures(id);
    message.add_closings(number);
  }
  for (const auto& [id, number] : editions.removals) {
    message.add_removed_lectures(id);
    message.add_removals(number);
  }
  message.mutable_cancelled()->Add(editions.cancelled.begin(), editions.cancelled.end());
  return message;
}

convoy::Editions decode(const Editions& message) {
  convoy::Editions editions{.generation = message.generation(),
                            .library = message.library(),
                            .adopted = message.adopted(),
                            .highest_lecture = message.highest_lecture()};
  for (const Edition& entry : message.lectures()) {
    editions.lectures[entry.lecture()] = {entry.number(), entry.closed(), entry.removed(),
                                          entry.recording()};
  }
  for (int at = 0; at < std::min(message.closed_lectures_size(), message.closings_size()); ++at) {
    editions.closings.emplace_hint(editions.closings.end(), message.closed_lectures(at),
                                   message.closings(at));
  }
  for (int at = 0; at < std::min(message.removed_lectures_size(), message.removals_size()); ++at) {
    editions.removals.emplace_hint(editions.removals.end(), message.removed_lectures(at),
                                   message.removals(at));
  }
  editions.cancelled.insert(message.cancelled().begin(), message.cancelled().end());
  return editions;
}

}  // namespace convoy::control
