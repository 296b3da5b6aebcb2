#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/time.h"
#include "base/core/types.h"
#include "protocol/routing/route_key.h"

namespace convoy {

using NodeName = std::string;

enum class NodeRole : std::uint8_t { kEdge, kStream, kStore, kDirector };

// "edge", "stream", "store" or "director".
std::string_view role_name(NodeRole role);

// What an edge counts for, as long as nothing else is known about it.
inline constexpr std::uint32_t kUsualEdgeViewers = 2500;

struct NodeInfo {
  NodeName name;  // Unique in the cluster, and the same after a restart.
  NodeRole role = NodeRole::kEdge;
  Address address;  // Where viewers dial an edge, and where other nodes dial any other role.
  Address admin_address;
  std::uint32_t capacity = 0;  // An edge's ceiling, or 0 for none. A stream server's slots.
  bool draining = false;
  bool drain_passes = false;  // It ends with the node's process, unlike an order or a sickness.
  bool resting = false;       // It drains only because it is sick, so it backs the reserve.
  bool full = false;          // An edge that has only its share of the reserve left,
  bool spent = false;         // or not even that.
  bool heavy = false;         // An edge that holds more than its share of the viewers,
  bool crowded = false;       // or far more. roles/director/share.h has the marks.
  ZoneName zone;

  // Leaves what would still hold after a restart.
  void forget_passing_marks() {
    draining = draining && !drain_passes;
    drain_passes = full = spent = heavy = crowded = false;
  }
  bool operator==(const NodeInfo&) const = default;
};

// A stretch of phase, from `start` to the next band's start. The last band wraps round.
struct Band {
  Frame start = 0;
  std::vector<NodeName> owners;  // One, or several while a herd arrives.
  NodeName heir;                 // A sole owner's first successor, if there is another zone.
  bool operator==(const Band&) const = default;
};

// Of bands of any kind, sorted by `start`.
template <typename Bands>
const auto& band_of(const Bands& bands, Frame at) {
  const auto after = std::ranges::upper_bound(bands, at, {}, &Bands::value_type::start);
  return after == bands.begin() ? bands.back() : *std::prev(after);
}

struct GroupPlacement {
  Frame frames = 0;
  std::vector<Band> bands;    // At least one, sorted by start.
  std::optional<Frame> herd;  // The phase of a herd, if the group has one.
  bool operator==(const GroupPlacement&) const = default;
};

// The changes from one version of the map to the next. An absent value removes the entry.
struct MapDelta {
  std::map<NodeName, std::optional<NodeInfo>> nodes;
  std::map<RouteKey, std::optional<GroupPlacement>> placements;

  bool empty() const { return nodes.empty() && placements.empty(); }
};

// The live nodes, and where the busy groups are. Every other group is placed by hashing.
struct ClusterMap {
  std::uint64_t version = 0;
  std::map<NodeName, NodeInfo> nodes;
  std::map<RouteKey, GroupPlacement> placements;

  void apply(const MapDelta& delta);
  bool operator==(const ClusterMap&) const = default;
};

// Whether the bands have owners, and are in order and within the lecture.
bool is_valid(const GroupPlacement& placement);

// Position less the cluster clock, in [0, frames). It stands still for a stream at nominal rate.
Frame phase_of(double position, Duration clock, SpeedPercent speed, Frame frames);
Frame position_of(Frame phase, Duration clock, SpeedPercent speed, Frame frames);

// Phases this close count as one place: a lecture's start, the front of a rush, a band's boundary.
inline constexpr Frame kNearby = 3 * kFramesPerSecond;

// How far `to` lies ahead of `from` on a circle of `frames`.
constexpr Frame distance_ahead(Frame from, Frame to, Frame frames) {
  return to >= from ? to - from : frames - (from - to);
}

// A herd is the viewers within this of the phase at which it arrived.
inline constexpr Frame kHerdRadius = 10 * kFramesPerSecond;

constexpr bool is_in_herd(Frame phase, Frame herd, Frame frames) {
  return std::min(distance_ahead(phase, herd, frames), distance_ahead(herd, phase, frames)) <=
         kHerdRadius;
}

struct PublishedMap {
  ClusterMap map;
  Duration clock{};  // The cluster clock when it was written.
};

// The answer to `GET /v1/map`. Viewers may read it, so it names edges alone, and no admin address.
std::string map_to_json(const ClusterMap& map, Duration clock);
// The same in two steps, of which the first is nearly all the work.
std::string describe_map(const ClusterMap& map);
std::string with_clock(std::string_view description, Duration clock);
std::optional<PublishedMap> map_from_json(std::string_view text);

}  // namespace convoy
