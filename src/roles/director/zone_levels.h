#pragma once

#include <span>

#include "roles/director/roster.h"

namespace convoy {

// What the nodes of one role were built to carry without their largest zone, in `common_room`.
// Those on `machine` would leave their room to their victims, so none is kept for them.
double most_admitted(std::span<Roster::Entry* const> nodes,
                     std::optional<std::uint64_t> machine = {});

// Sets the `zone_level` of each node of the role, so that together they admit what they were built
// to carry without their largest zone. A node that is away spends that reserve, so the zones that
// outlive another do not cover a second. Returns whether any of it is left.
bool review_zone_levels(Time now, std::map<NodeName, Roster::Entry>& entries, NodeRole role);

}  // namespace convoy
