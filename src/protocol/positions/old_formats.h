#pragma once

#include "protocol/positions/entry.h"

// Reads what releases up to 0.7.0 stored. Every replica must make the same of an old value, and two
// old values must merge as they did, since a disk of any age may turn up. So this never changes.

namespace convoy::store {

// A stored value of any format, in the present one. It is absent if it has no meaning any more,
// and nothing if it is malformed.
std::optional<Value> upgraded_value(std::string_view key, std::string_view bytes);
// The same for packed entries.
std::optional<std::string> upgraded_entries(std::string_view packed);

}  // namespace convoy::store
