#pragma once

#include <optional>

#include "base/core/editions.h"
#include "protocol/routing/cluster_map.h"
#include "protocol/routing/control_link.pb.h"
#include "protocol/routing/load_report.h"

// The timing of the link between a member and the director, and its messages' contents. Decoding
// gives nothing for contents that no correct node sends.

namespace convoy::control {

inline constexpr Duration kBeatInterval = 500ms;
// Three beats in a row are missing, and the third is well overdue.
inline constexpr Duration kSilenceLimit = 1800ms;
// A node reports at every second beat, so it has missed one and is late with the next.
inline constexpr Duration kReportLifetime = 5 * kBeatInterval;
// Longer than an election takes.
inline constexpr Duration kTimeToFindDirector = 4s;
// A member waits up to this long on a director that has not spoken, and then dials it afresh.
inline constexpr Duration kLongestWait = 10s;

Node encode(const NodeInfo& node);
// For a receiver that has the map `before`. Its size follows the change, not the placements.
Delta encode(const MapDelta& delta, const ClusterMap& before);
Map encode(const ClusterMap& map);
Report encode(const LoadReport& report);
Editions encode(const convoy::Editions& editions);

std::optional<NodeInfo> decode(const Node& message);
std::optional<MapDelta> decode(const Delta& message, const ClusterMap& before);
std::optional<ClusterMap> decode(const Map& message);
std::optional<LoadReport> decode(const Report& message);
convoy::Editions decode(const Editions& message);

}  // namespace convoy::control
