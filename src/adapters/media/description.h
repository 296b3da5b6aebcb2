#pragma once

#include <nlohmann/json.hpp>

#include "adapters/media/lecture.h"

namespace convoy::media {

// A lecture as browsers and scripts are told of it (docs/lectures.md).
nlohmann::json describe(const Lecture& lecture);

// Such as "2027-02-01T17:00:00Z".
std::string time_text(std::int64_t unix_seconds);

}  // namespace convoy::media
