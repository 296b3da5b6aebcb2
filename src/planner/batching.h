#pragma once

#include "planner/lineup.h"

namespace convoy::planner {

// How many frames the stream's viewers should get in one write, if the lead allows. Writes are an
// edge's main cost, and sending ahead takes a little from the steering (see LeadDebt).
int frames_per_write(const Lineup& lineup, const Stream& stream);

}  // namespace convoy::planner
