#pragma once

#include <map>
#include <set>

#include "roles/director/roster.h"

namespace convoy {

// Judges each node's ailment against those of its role, and returns the sick edges and stream
// servers that are to be drained: no more than the reserve covers and the others have room for, and
// none of a role that is mostly ailing.
std::set<NodeName> triage(Time now, std::map<NodeName, Roster::Entry>& nodes, double reserve_nodes);

// Trouble on the ways to `node`'s viewers or edges would show on `peer` too.
bool is_witness(const Roster::Entry& peer, const Roster::Entry& node);

// Most edges keep having all their packets held.
bool does_network_fail(Time now, const std::map<NodeName, Roster::Entry>& nodes);

}  // namespace convoy
