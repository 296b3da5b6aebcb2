#pragma once

#include "roles/store/caller.h"

// A replica's zone is what its status says. One that is silent or names none counts in none.

namespace convoy::store {

std::size_t count_zones(const Layout& layout, const Caller::Replies& replies);

// If `next` gives a node a seat in a shard that would have no quorum without that node's zone, it
// says so. Otherwise it is empty.
std::string check_spread(const Layout& before, const Layout& next, const Caller::Replies& replies);

}  // namespace convoy::store
