#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "roles/director/placement.h"
#include "roles/director/roster.h"

namespace convoy::sim {

using EdgeIndex = std::uint32_t;

// The director, and the map as edges and players know it: a second and a half behind the reports.
class Directory {
 public:
  static constexpr Duration kDecideEvery = 1s;

  Directory(std::uint32_t edges, std::uint32_t edge_capacity);

  std::size_t edges() const { return known_.edges().size(); }
  // As `edge.capacity` sets it.
  std::uint32_t capacity() const { return capacity_; }
  const Roster::Entry& standing(EdgeIndex edge) const {
    return roster_.entries().at(known_.edges()[edge].name);
  }
  bool is_placed(GroupKey group) const { return known_.map().placements.contains(group); }
  // The edges that a player asks, in order. One that has none goes by its page's route.
  std::vector<EdgeIndex> choices(Time now, const StudentId& student,
                                 std::optional<EdgeIndex> present, GroupKey group, Frame frames,
                                 double position);
  std::optional<EdgeIndex> better_edge(Time now, EdgeIndex here, const StreamSample& stream) const;

  void report(Time now, EdgeIndex edge, std::uint32_t viewers,
              std::span<const StreamSample> streams);
  // After the reports.
  void decide(Time now);
  void spread_news(Time now);

 private:
  struct SentRoute {
    std::uint64_t revision = 0;
    Time sent;
    wire::Route route;
  };

  void publish(Time now, MapDelta delta);

  std::uint32_t capacity_;
  Router decided_;
  Router known_;
  std::deque<std::pair<Time, MapDelta>> news_;
  Roster roster_;
  Placement placement_;
  std::map<NodeName, LoadReport> reports_;
  std::map<std::pair<GroupKey, EdgeIndex>, SentRoute> routes_;
};

}  // namespace convoy::sim
