#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "merging/planner/settings.h"
#include "merging/timeshift/timeshift.h"
#include "tools/sim/load.h"
#include "tools/sim/meter.h"
#include "tools/sim/zones.h"
#include "tools/trace/trace.h"

namespace convoy::sim {

struct Options {
  PlannerSettings planner;
  // Heavier video goes in shorter messages.
  std::uint32_t synthetic_frame_bytes = kSyntheticFrameBytes;
  std::map<LectureId, LectureInfo> ingested;
  Duration buffer = kDefaultTimeshift;
  // The span that is averaged. It ends with the trace by default, and the run ends with it.
  Duration from{};
  std::optional<Duration> to;
  // With more than one, the director places lectures and bands as it does in a cluster.
  std::uint32_t edges = 1;
  // In viewers. By default the cluster is at most half full.
  std::optional<std::uint32_t> edge_capacity;
  // The rooms that the edges measure, in turn. With them, there is no capacity by default.
  std::vector<std::uint32_t> edge_rooms;
  double edge_memory_gb = 0;          // The edges share it equally.
  std::optional<Duration> lose_edge;  // When the busiest edge fails,
  bool with_its_zone = false;         // and whether all of its zone does.
  Zones zones;
  std::function<void(Duration done, Duration whole)> on_progress;

  LectureInfo lecture(LectureId id) const;
};

// One lecture's, or the cluster's, over the span.
struct Figures {
  Totals totals{};
  double floor_stream_seconds = 0;
};

struct Minute {
  double playing_viewers = 0;
  double streams = 0;
};

struct Report {
  Duration from{};
  Duration to{};
  Figures cluster;
  std::size_t peak_streams = 0;  // Over the whole run.
  Load peak;                     // Likewise.
  // The next three are over the whole run too. The fullest edge is given over the mean, while at
  // least half of the largest audience is present.
  Totals whole_run{};
  std::uint32_t fullest_edge_viewers = 0;
  double fullest_edge_over_mean = 1;
  LectureId top_lecture = 0;  // The one that was played most in the span.
  Figures top;
  std::size_t top_edges = 0;        // Those that serve it at the end.
  std::vector<Minute> top_minutes;  // Each whole minute of the span.
};

// Replays the trace in virtual time, with the cluster's own planner, time-shift rules and
// placement. The same input gives the same report. Throws std::invalid_argument.
Report simulate(const Trace& trace, const Options& options);

}  // namespace convoy::sim
