#pragma once

#include "adapters/machine/machine_gauges.h"
#include "app/node/service.h"
#include "app/site/copy_site.h"
#include "roles/room/room.h"

namespace convoy::node {

// Of an edge or a stream server on this machine. Throws if nothing states its rate.
machine::Link link_of(const Config& config, const NodeConfig& node);
// What `copies` sends gives way to viewers, so the gauges leave it out.
machine::MachineGauges make_gauges(const Context& context, const CopySite* copies = nullptr);

// `room` counts an edge's viewers, or a stream server's slots.
void measure_room(Readings& out, const Room::Load& load, double room);

}  // namespace convoy::node
