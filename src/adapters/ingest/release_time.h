#pragma once

#include <cstdint>
#include <string>

namespace convoy::media {

// What the operator has said of times that do not say it themselves. Either may be empty.
struct TimeForm {
  std::string zone;        // Such as Europe/Madrid, or +01:00.
  std::string date_order;  // "dmy" or "mdy".
};

// Reads a time as ISO 8601 or a spreadsheet writes it, into seconds since 1970. "now" gives 0.
// Throws, with the option that is missing, rather than guess.
std::int64_t parse_release(std::string text, const TimeForm& form);

}  // namespace convoy::media
