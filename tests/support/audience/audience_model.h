#pragma once

#include <vector>

#include "base/core/random.h"
#include "roles/director/placement.h"
#include "roles/director/roster.h"
#include "roles/edge/moves/mover.h"

namespace convoy::testing {

// Viewers on edges, a second at a time, under the real Placement, Router and Mover. Nothing merges,
// and an edge takes whoever is sent to it, so that overload shows. Viewers come in parties that act
// as one.
class AudienceModel {
 public:
  struct Totals {
    std::uint64_t handed_over = 0;     // Viewers.
    std::uint64_t standbys_moved = 0;  // Viewers whose band got another first successor.
    std::uint64_t changes = 0;         // Of a group's placement.
    std::uint64_t delta_bytes = 0;
    std::uint64_t report_bytes = 0;  // Of all the edges.
    // Processor time: the director's to read those reports, and one edge's to follow a change.
    Duration reading{};
    Duration longest_following{};
    double peak_fill = 0;  // The largest share of its capacity that any edge has held.
    double peak_over_mean = 0;
  };

  // The edges are dealt over the `zones`, which are called zone-1 and so on.
  AudienceModel(int edges, std::uint32_t capacity, std::uint32_t party, std::uint64_t seed,
                int zones = 0);

  // They start at position 0, or else anywhere. A fraction of a party carries over to the next
  // call.
  void add(LectureId lecture, double viewers, bool at_start);
  // Over 12,000 lectures by Zipf's law, anywhere in them.
  void add_catalogue(double viewers);
  // Each viewer leaves with this probability.
  void thin(double probability);
  // Its viewers go to their successors.
  void kill_edge(const NodeName& name);
  void kill_zone(const ZoneName& zone);
  void forget_history() { placement_ = {}; }

  // Viewers skip about 18 times an hour, and start again when they finish.
  void step();
  void run(int seconds);

  const Router& router() const { return router_; }
  std::size_t bands(LectureId lecture) const;
  double fullest_edge() const;  // Over its capacity.
  double fullest_over_mean() const;
  struct RouteQuality {
    std::size_t most_bytes = 0;  // That any edge sends its viewers.
    // The shares of skips for which that names another edge than the owner.
    double missed_forwards = 0;
    double missed_backwards = 0;
  };
  RouteQuality route_quality(LectureId lecture) const;
  // The processor time of the last call of Placement::decide.
  Duration decision_time() const { return decision_time_; }

  Totals totals;
  // Every edge reports a viewer for this many seconds after handing them over.
  int handover_seconds = 1;

 private:
  struct Party {
    LectureId lecture = 0;
    Frame position = 0;
    const NodeName* edge = nullptr;
    const NodeName* former_edge = nullptr;
    int overlap_left = 0;
    Duration age{};  // Of its stream.
    bool moved_here = false;
    bool stray = false;
  };

  const NodeName* intern(const NodeInfo& edge) const;
  void kill(const MapDelta& edges);
  void route(Party& party);
  void move_on(Party& party);
  std::map<NodeName, LoadReport> reports();
  std::vector<std::size_t> first_successors(const MapDelta& delta) const;
  void publish(const MapDelta& delta);

  std::uint32_t capacity_;
  std::uint32_t party_;
  Random random_;
  std::vector<NodeName> names_;  // Sorted, and never changed.
  Router router_;
  Roster roster_;
  Placement placement_;
  std::vector<Mover> movers_;  // In the order of the names.
  std::vector<Party> parties_;
  Duration clock_ = 1'800'000'123s;
  Duration decision_time_{};
  double owed_ = 0;
};

}  // namespace convoy::testing
