#pragma once

#include "roles/store/session.h"

namespace convoy::store {

// Has the empty replicas of the config begin a store, and ends once all of them serve. It refuses
// if one holds a store that this run did not make. `run` must differ each time, and not be 0.
Session::Command found_store(Session& session, std::uint64_t run);

}  // namespace convoy::store
