#pragma once

#include "adapters/machine/machine_gauges.h"
#include "app/node/service.h"
#include "roles/room/room.h"

namespace convoy::node {

// `link_mbit_s` is the setting of the node's role.
machine::MachineGauges make_gauges(const Context& context, std::optional<double> link_mbit_s);

// `room` counts an edge's viewers, or a stream server's slots.
void measure_room(Readings& out, const Room::Load& load, double room);

}  // namespace convoy::node
