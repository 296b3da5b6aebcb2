#pragma once

#include <optional>
#include <string_view>

#include "protocol/positions/entry.h"

// For the code that runs at every save. These neither build a record nor copy one.

namespace convoy::store {

// Like take_value, but it gives a view into `bytes`, which is empty if there is no such value.
std::string_view take_encoded(std::string_view& bytes);
// Requires what take_encoded gave.
void set_encoded(Value& value, std::string_view encoded);
// What encode_value gives for it.
Value encode_record(const PositionRecord& record);
// The earliest known time of a record's rows and marks, or the latest WallTime if there is none.
// Requires a record.
WallTime earliest_time(const Value& record);

}  // namespace convoy::store
