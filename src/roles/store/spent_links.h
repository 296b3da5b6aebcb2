#pragma once

#include <set>

#include "roles/store/session.h"

// Up to 0.6.0 a link was an ordinary token, and only its record in the store says that it is spent.
// No start waits for the store, so those records are gathered once, into a list that nodes read.

namespace convoy::store {

using SpentLinks = std::set<std::uint64_t>;

// It reads the whole store, unless that has the list already.
Session::Command list_spent_links(Session& session);
// Nothing without a quorum, or while there is no list.
void find_spent_links(Time now, PositionStore& store,
                      std::function<void(Time, std::optional<SpentLinks>)> done);

}  // namespace convoy::store
