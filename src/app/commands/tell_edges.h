#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "base/config/config.h"
#include "base/core/editions.h"

// How a command makes sure that a change which shuts students out is in force.

namespace convoy {

// Only a machine that refuses the connection shows that the node does not run. `node` is as the
// director describes it.
bool node_may_be_running(const Config& config, const nlohmann::json& node);

// False if every director's machine says at once that none runs.
bool has_director(const Config& config);

// Each waits until every running edge goes by that edition. Otherwise it names the others on
// standard error, and returns false.
bool tell_edges_of_closing(const Config& config, LectureId id, const Edition& edition);
// It also makes that library the cluster's.
bool tell_edges_of_generation(const Config& config, EditionNumber generation, LibraryId library);

// Waits for no edge. Throws if no director takes it.
void announce_closing(const Config& config, LectureId id, const Edition& edition);

}  // namespace convoy
