#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <unordered_map>
#include <vector>

#include "protocol/routing/cluster_map.h"
#include "protocol/wire/viewer_messages.h"

namespace convoy {

// A herd's viewers follow the map this far from it. A longer jump may be the whole herd's, which no
// single owner could greet, so it is served where they are.
inline constexpr Frame kHerdReach = 600 * kFramesPerSecond;

// Answers routing questions from a map. Everyone with the same map gets the same answers. `clock`
// is the cluster clock. It caches, so even const calls must stay on one thread.
class Router {
 public:
  explicit Router(ClusterMap map = {});

  const ClusterMap& map() const { return map_; }
  void apply(const MapDelta& delta);
  void replace(ClusterMap map);
  // As map_to_json, but written once for each change.
  std::string map_json(Duration clock) const;
  // A map of a few edges of each zone, picked by `hash`, and nothing else.
  ClusterMap few_edges(std::uint64_t hash) const;

  // Both routes are absent if the map has no edge. This one is for a student who has no connection
  // yet, and will probably start at `start`. Shorten it round that frame before it is sent.
  std::optional<wire::Route> route_for_page(const StudentId& student, Duration clock,
                                            const RouteKey& group, Frame frames, Frame start) const;
  // For the viewers of `here`. It is at most kMaxRouteBytes.
  std::optional<wire::Route> route_for_edge(const NodeInfo& here, Duration clock,
                                            const RouteKey& group, Frame frames) const;
  // Where a player with that route keeps its standby. Empty unless edges stand in several zones.
  Address standby_edge(const NodeInfo& here, Duration clock, const RouteKey& group, Frame frames,
                       double position) const;
  // Rises when the group's routes for edges change.
  std::uint64_t route_revision(const RouteKey& group) const;
  // While all of a zone's edges are full, its students follow everybody's routes, unless they have
  // a place there. `present` is the zone of the edge that they are on.
  bool routes_home(const ZoneName& home, const ZoneName& present = {}) const;

  // A stream is at home in a herd, and in or just outside a band that its edge owns alone. One that
  // is not is a stray if it is `suspected`, or within a herd's reach, where viewers share streams
  // for long and seldom ask anew.
  bool is_stray(const NodeName& here, Duration clock, const RouteKey& group, Frame frames,
                double position, bool suspected) const;

  // The edges that these return are valid until the map changes.
  // Where a stream on `here` belongs, or null if it is at home or that edge has no room to spare.
  // It stays in a band of several owners. A crowded edge gives up even those that are at home
  // in another's band.
  const NodeInfo* better_edge(const NodeName& here, Duration clock, const RouteKey& group,
                              Frame frames, double position) const;
  // Where `here` should hand a stream if it must get rid of it, or null if no edge has room. Each
  // offer that has `failed` leads to the next choice, as viewers may be unable to use an edge.
  const NodeInfo* refuge(const NodeName& here, Duration clock, const RouteKey& group, Frame frames,
                         double position, std::size_t failed = 0) const;

  // A band as viewers use it, with absent and draining edges left out.
  struct LiveBand {
    Frame start = 0;                 // A phase.
    std::vector<std::size_t> edges;  // Indices into edges(): the owners, then their successors.
    std::size_t owners = 1;
  };
  // Sorted by start. Empty if the map has no edge.
  const std::vector<LiveBand>& bands(const RouteKey& group) const { return resolve(group).bands; }
  // The edges that take viewers, by name. Draining ones count only if there is no other.
  const std::vector<NodeInfo>& edges() const { return edges_; }
  // At most one edge does not drain. Routes then name a drained one too, for that one's victims.
  bool needs_last_resort() const;
  std::optional<std::size_t> find_edge(const NodeName& name) const;
  // The edges that may own bands for the students of a zone: its own, or all if it has none.
  const std::vector<std::size_t>& pool(const ZoneName& zone) const;
  // Whether the edges stand in more than one zone.
  bool spans_zones() const { return spans_zones_; }

 private:
  // By a ranking's key, the owner and the number of heirs. Each takes a pass over all the edges.
  using Heirs =
      std::map<std::tuple<std::uint64_t, NodeName, std::size_t>, std::vector<std::size_t>>;
  struct Resolved {
    Heirs heirs;
    std::uint64_t heirs_generation = 0;
    std::vector<LiveBand> bands;
    // More than a third of the edges, so that no third can fail them all.
    std::vector<Address> fallbacks;
    std::optional<Frame> herd;
    Frame frames = 0;  // 0 for a hashed group.
    std::uint64_t fingerprint = 0;
    std::uint64_t revision = 0;
    std::uint64_t generation = 0;  // Stale unless it equals generation_.

    bool has_one_home() const { return bands.size() == 1 && !herd; }
  };

  struct Zone {
    std::vector<std::size_t> edges;
    bool full = false;
    std::uint64_t revision = 0;  // When that last changed.
  };
  struct HashKey {
    std::size_t operator()(const RouteKey& key) const noexcept {
      return std::size_t{key.lecture} << 8 | key.speed;
    }
  };

  void index_edges();
  void index_zones();
  bool is_in_pool(std::size_t edge, const ZoneName& zone) const;
  // The first `count` edges of each zone, in one order.
  std::vector<std::size_t> ranking(std::uint64_t key, std::size_t count,
                                   const NodeName& excluded = {}) const;
  LiveBand herd_band(LectureId lecture, Frame start, std::vector<std::size_t> owners) const;
  template <typename Candidates>
  void add_successors(std::vector<std::size_t>& edges, std::size_t successors,
                      const Candidates& candidates) const;
  void resolve_bands(LectureId lecture, const GroupPlacement& placement, Resolved& resolved) const;
  std::vector<LiveBand> bands_over_zones(const RouteKey& group,
                                         const std::vector<Band>& bands) const;
  Address shelter(const NodeInfo& here, LectureId lecture, const Resolved& resolved) const;
  void pass_full_owners(wire::Route& route, const ZoneName& zone, std::uint64_t hash) const;
  const Resolved& resolve(const RouteKey& group) const;
  const LiveBand& band_at(Duration clock, const RouteKey& group, Frame frames,
                          double position) const;
  std::vector<Address> choices(const LiveBand& band, std::uint64_t hash,
                               std::optional<std::size_t> present) const;
  wire::Route whole_route(const Resolved& resolved, Duration clock, const RouteKey& group,
                          Frame frames, std::uint64_t hash, std::optional<std::size_t> present,
                          const Address& shelter = {}) const;

  // The last to fail. It may be back before a director lists it, so a lone edge's pages try it too.
  Address lost_edge_;
  Address last_resort_;  // Beside a lone edge, one that an operator has drained.
  ClusterMap map_;
  std::vector<NodeInfo> edges_;
  std::vector<std::uint64_t> edge_hashes_;
  std::vector<std::size_t> edge_zones_;  // A number for each edge's.
  std::vector<std::size_t> all_edges_;
  std::map<ZoneName, Zone> zones_;
  bool spans_zones_ = false;
  bool equal_capacities_ = true;
  std::uint64_t generation_ = 1;
  mutable std::string description_;  // Empty when out of date.
  mutable std::uint64_t last_revision_ = 0;
  mutable std::unordered_map<RouteKey, Resolved, HashKey> resolved_;
};

}  // namespace convoy
