#pragma once

#include "protocol/routing/edge_directory.h"
#include "roles/edge/streams/shared_stream.h"

namespace convoy {

// The route by which a viewer is placed and moved.
RouteKey route_key(const Viewer& viewer, const EdgeDirectory& directory);
// A stream stays in this edge's zone if that is the home of any of its viewers. Otherwise it goes
// with the first of them.
RouteKey route_key(const SharedStream& stream, const EdgeDirectory& directory);

}  // namespace convoy
