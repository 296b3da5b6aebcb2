#pragma once

#include "protocol/positions/entry.h"

// What a stored save tells of its time, for a store that has gone back. An edge acknowledges no
// save under a signed ticket from before the store's return. Any other save tells only its day.

namespace convoy::store {

// `key` is the stored one, here and below.
bool has_signed_ticket(const PositionKey& key, const PositionRecord& save);

// Whether the live save in `stored` was made before the store went back, which it did after
// `moment`.
bool is_surely_earlier(const PositionKey& key, const PositionRecord& stored, std::uint64_t moment);

// What a replica merges for a client's write. An earlier release's edge saves without proposing,
// under a ticket of any age. If that is signed it is outbid, and the edge takes one of its own.
Value without_false_time(const Entry& written);

}  // namespace convoy::store
