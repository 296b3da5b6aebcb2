#pragma once

#include "protocol/wire/viewer_messages.h"

// A busy lecture's whole route grows with the cluster, so a viewer is sent the part around them.
// The nearest bands name their owners, and the rest of the lecture names the viewer's own edge. A
// seek that goes so far is served there, and handed over like any stream outside its edge's bands.

namespace convoy {

// Encoded. It leaves room in 2 KB for what an answer holds beside the route.
inline constexpr std::size_t kMaxRouteBytes = 1950;
// A victim has time to try so many edges.
inline constexpr std::size_t kMostChoices = 12;

// Adds of `candidates` until the route names as many edges as those are, or the fallbacks fill a
// quarter of its bytes.
void add_fallbacks(wire::Route& route, const std::vector<Address>& candidates);

// For the viewers of `edge`, whose own bands keep their successors. A route that fits is unchanged.
wire::Route shorten_for_edge(wire::Route whole, const Address& edge);
// For a viewer who has no edge yet, and will probably start at `frame`.
wire::Route shorten_around(wire::Route whole, Frame frame);

}  // namespace convoy
