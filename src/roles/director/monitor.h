#pragma once

#include <deque>
#include <map>
#include <vector>

#include "protocol/routing/cluster_map.h"
#include "protocol/routing/load_report.h"

namespace convoy {

// What operators see of the edges' reports. No decision rests on it.
class Monitor {
 public:
  struct Moment {
    Duration clock{};
    std::uint64_t viewers = 0;
    std::uint64_t receiving = 0;
    std::uint64_t streams = 0;
    std::uint64_t origin_streams = 0;  // Those that no edge feeds from its memory.
    std::uint64_t held_up = 0;         // Of those receiving. See NodeLoad.
    std::size_t unheard_edges = 0;
    bool complete = false;  // Every edge that is alive has reported lately.
    Indicators indicators;  // Counted since this director took over.
  };
  // The latest report of each edge that is alive.
  struct Census {
    std::vector<const LoadReport*> current;
    // Of edges that have just been silent. Their viewers may be in another's report too.
    std::vector<const LoadReport*> doubtful;
    bool complete = true;
  };
  struct Group {
    std::uint64_t receiving = 0;
    std::uint64_t streams = 0;
    std::uint64_t edges = 0;
  };
  struct Sighting {
    Duration clock{};
    std::vector<StreamSample> streams;
  };

  // Takes an edge's totals, and counts what they have gained.
  void count(const NodeName& edge, const Indicators& totals);
  void record_moment(Duration clock, const Census& census, std::size_t unheard_edges);
  const std::deque<Moment>& moments() const { return moments_; }
  // The edges' busiest groups, at the last moment.
  const std::map<GroupKey, Group>& groups() const { return groups_; }
  // A sentence for each thing that has run out in the last minute.
  std::vector<std::string> shortages() const;

  // Has edges report each stream of the lecture for a few seconds. With too many lectures watched,
  // the one asked for longest ago gives way.
  void watch(Duration clock, LectureId lecture);
  const std::map<LectureId, Duration>& watched() const { return watched_; }
  void sight(const NodeName& edge, Sighting sighting);
  const std::map<NodeName, Sighting>& sightings() const { return sightings_; }

 private:
  std::map<NodeName, Indicators> last_totals_;
  Indicators counted_;
  std::deque<Moment> moments_;
  std::map<GroupKey, Group> groups_;
  std::map<LectureId, Duration> watched_;  // When each was last asked for.
  std::map<NodeName, Sighting> sightings_;
};

}  // namespace convoy
