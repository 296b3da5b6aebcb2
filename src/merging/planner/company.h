#pragma once

#include <optional>

#include "merging/planner/lineup.h"

namespace convoy::planner {

// See MergeGroup::wait_for_company.
std::optional<Duration> wait_for_company(const Lineup& lineup, const Stream& stream, Time now);

}  // namespace convoy::planner
