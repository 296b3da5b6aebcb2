#include "protocol/routing/cluster_map.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <stdexcept>
#include <utility>

namespace convoy {
namespace {

using nlohmann::json;

template <typename Key, typename Value>
void apply_changes(std::map<Key, Value>& entries,
                   const std::map<Key, std::optional<Value>>& changes) {
  for (const auto& [key, value] : changes) {
    if (value) {
      entries.insert_or_assign(key, *value);
    } else {
      entries.erase(key);
    }
  }
}

Frame wrap(double frame, Frame frames) {
  const auto rest = static_cast<std::int64_t>(std::floor(frame)) % frames;
  return static_cast<Frame>(rest < 0 ? rest + frames : rest);
}

double frames_elapsed(Duration clock, SpeedPercent speed) {
  return to_seconds(clock) * nominal_frames_per_second(speed);
}

json placement_to_json(const RouteKey& key, const GroupPlacement& placement) {
  json bands = json::array();
  for (const Band& band : placement.bands) {
    bands.push_back({{"start", band.start}, {"owners", band.owners}, {"heir", band.heir}});
  }
  return {{"lecture", key.lecture},
          {"speed", key.speed},
          {"zone", key.zone},
          {"frames", placement.frames},
          {"bands", std::move(bands)}};
}

// The library would cast any number, which is undefined for a fraction that is out of range.
template <typename Integer>
Integer whole(const json& number) {
  if (!number.is_number_integer()) throw std::invalid_argument("not a whole number");
  return number.get<Integer>();
}

GroupPlacement placement_from_json(const json& object) {
  GroupPlacement placement{.frames = whole<Frame>(object.at("frames"))};
  for (const json& band : object.at("bands")) {
    placement.bands.push_back({whole<Frame>(band.at("start")),
                               band.at("owners").get<std::vector<NodeName>>(),
                               band.value("heir", "")});
  }
  return placement;
}

}  // namespace

std::string_view role_name(NodeRole role) {
  constexpr std::array<std::string_view, 4> kNames{"edge", "stream", "store", "director"};
  return kNames.at(static_cast<std::size_t>(role));
}

void ClusterMap::apply(const MapDelta& delta) {
  ++version;
  apply_changes(nodes, delta.nodes);
  apply_changes(placements, delta.placements);
}

bool is_valid(const GroupPlacement& placement) {
  const std::vector<Band>& bands = placement.bands;
  return !bands.empty() && bands.back().start < placement.frames &&
         placement.herd.value_or(0) < placement.frames &&
         std::ranges::none_of(bands, [](const Band& band) { return band.owners.empty(); }) &&
         std::ranges::adjacent_find(bands, std::greater_equal{}, &Band::start) == bands.end();
}

Frame phase_of(double position, Duration clock, SpeedPercent speed, Frame frames) {
  return wrap(position - std::floor(frames_elapsed(clock, speed)), frames);
}

Frame position_of(Frame phase, Duration clock, SpeedPercent speed, Frame frames) {
  return wrap(phase + frames_elapsed(clock, speed), frames);
}

std::string map_to_json(const ClusterMap& map, Duration clock) {
  return with_clock(describe_map(map), clock);
}

std::string with_clock(std::string_view description, Duration clock) {
  return fmt::format(R"({{"clock_us":{},{})", clock.count(), description.substr(1));
}

std::string describe_map(const ClusterMap& map) {
  json edges = json::array();
  for (const auto& [name, node] : map.nodes) {
    if (node.role != NodeRole::kEdge) continue;
    edges.push_back({{"name", name},
                     {"address", node.address},
                     {"capacity", node.capacity},
                     {"draining", node.draining},
                     {"full", node.full},
                     {"zone", node.zone}});
  }
  json placements = json::array();
  for (const auto& [group, placement] : map.placements) {
    placements.push_back(placement_to_json(group, placement));
  }
  return json{
      {"version", map.version}, {"edges", std::move(edges)}, {"placements", std::move(placements)}}
      .dump();
}

std::optional<PublishedMap> map_from_json(std::string_view text) try {
  const json object = json::parse(text);
  PublishedMap published{.map = {.version = whole<std::uint64_t>(object.at("version"))},
                         .clock = Duration(whole<std::int64_t>(object.at("clock_us")))};
  for (const json& edge : object.at("edges")) {
    const NodeInfo node{.name = edge.at("name"),
                        .address = edge.at("address"),
                        .capacity = whole<std::uint32_t>(edge.at("capacity")),
                        .draining = edge.at("draining"),
                        .full = edge.value("full", false),
                        .zone = edge.value("zone", "")};
    published.map.nodes[node.name] = node;
  }
  for (const json& entry : object.at("placements")) {
    GroupPlacement placement = placement_from_json(entry);
    if (!is_valid(placement)) return std::nullopt;
    const RouteKey key{whole<LectureId>(entry.at("lecture")),
                       whole<SpeedPercent>(entry.at("speed")), entry.value("zone", "")};
    published.map.placements[key] = std::move(placement);
  }
  return published;
} catch (const json::exception&) {
  return std::nullopt;
} catch (const std::invalid_argument&) {
  return std::nullopt;
}

}  // namespace convoy
