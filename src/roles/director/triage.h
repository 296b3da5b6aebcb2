#pragma once

#include <map>
#include <set>

#include "roles/director/roster.h"

namespace convoy {

// Judges each node's ailment against those of its role, and returns the sick edges and stream
// servers that are to be drained: no more than the reserve covers and the others have room for, and
// none of a role that is mostly ailing.
std::set<NodeName> triage(Time now, std::map<NodeName, Roster::Entry>& nodes, double reserve_nodes);

}  // namespace convoy
