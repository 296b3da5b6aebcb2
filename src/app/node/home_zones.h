#pragma once

#include "adapters/net/http.h"
#include "base/config/config.h"

namespace convoy::node {

// Finds the zone whose networks list a student's address. Null if no zone lists any.
net::ZoneFinder make_zone_finder(const Config& config);

}  // namespace convoy::node
