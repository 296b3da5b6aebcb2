#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "roles/director/placement.h"
#include "roles/director/roster.h"
#include "tools/sim/zones.h"

namespace convoy::sim {

using EdgeIndex = std::uint32_t;

// The director, and the map as edges and players know it: a second and a half behind the reports.
class Directory {
 public:
  // The edges take the `rooms` in turn, as if they had measured them.
  Directory(std::uint32_t edges, std::uint32_t edge_capacity, std::vector<std::uint32_t> rooms,
            std::uint32_t zones);

  // A lost one keeps its index.
  std::size_t edges() const { return edges_.size(); }
  std::uint32_t capacity(EdgeIndex edge) const { return capacity_of(room(edge), capacity_); }
  const Roster::Entry& standing(EdgeIndex edge) const {
    return roster_.entries().at(edges_[edge].name);
  }
  ZoneNumber zone_of(EdgeIndex edge) const { return zones_[edge]; }
  bool routes_home(const ZoneName& home) const { return known_.routes_home(home); }
  bool is_placed(const RouteKey& group) const { return known_.map().placements.contains(group); }
  // Sorted. Only in these can an old stream become a stray.
  std::vector<LectureId> lectures_with_herds() const;
  bool is_stray(Time now, EdgeIndex here, const StreamSample& stream, bool suspected) const {
    return known_.is_stray(edges_[here].name, now.time_since_epoch(), stream.route_key(),
                           stream.lecture_frames, stream.position, suspected);
  }
  // The edges that a player asks, in order. One that has none goes by its page's route.
  std::vector<EdgeIndex> choices(Time now, const StudentId& student,
                                 std::optional<EdgeIndex> present, const RouteKey& group,
                                 Frame frames, double position);
  std::optional<EdgeIndex> better_edge(Time now, EdgeIndex here, const StreamSample& stream) const;

  void report(Time now, EdgeIndex edge, std::uint32_t viewers,
              std::span<const StreamSample> streams);
  // The edge falls silent, and leaves the map once the director has noticed.
  void lose(Time now, EdgeIndex edge);
  bool is_lost(EdgeIndex edge) const { return std::ranges::count(lost_, edge) != 0; }
  // After the reports.
  void decide(Time now);
  void spread_news(Time now);

 private:
  struct SentRoute {
    std::uint64_t revision = 0;
    Time sent;
    wire::Route route;
  };

  std::uint32_t room(EdgeIndex edge) const {
    return rooms_.empty() ? 0 : rooms_[edge % rooms_.size()];
  }
  EdgeIndex index_of(std::string_view name) const;
  void publish(Time now, MapDelta delta);

  std::uint32_t capacity_;  // As `edge.capacity` sets it.
  std::vector<std::uint32_t> rooms_;
  Router decided_;
  Router known_;
  std::vector<NodeInfo> edges_;  // Sorted by name.
  std::vector<ZoneNumber> zones_;
  std::vector<EdgeIndex> lost_;
  Time loss_noticed_ = kNever;
  std::deque<std::pair<Time, MapDelta>> news_;
  Roster roster_;
  Placement placement_;
  std::map<NodeName, LoadReport> reports_;
  std::map<std::pair<RouteKey, EdgeIndex>, SentRoute> routes_;
};

}  // namespace convoy::sim
