#pragma once

#include <nlohmann/json.hpp>

#include "adapters/media/lecture.h"

namespace convoy::media {

// The earliest in the viewer's courses, or in all if it is in none of those.
std::int64_t release_for(const Lecture& lecture, const std::vector<std::string>& viewers_courses);

// A lecture as browsers and scripts are told of it (docs/lectures.md).
// What depends on the course is that of the viewer's in which it opens first, or else of its first.
nlohmann::json describe(const Lecture& lecture,
                        const std::vector<std::string>& viewers_courses = {});

// Such as "2027-02-01T17:00:00Z".
std::string time_text(std::int64_t unix_seconds);

}  // namespace convoy::media
