#pragma once

#include "adapters/uploads/uploads.h"
#include "app/studio/call.h"
#include "app/studio/shelves.h"
#include "app/studio/visits.h"

namespace convoy::studio {

// A description with what only the course's teachers are told.
nlohmann::json describe_to_teacher(const media::Lecture& lecture, const std::string& course);

// What concerns a course as a whole. The caller teaches `course`. Any thread may call it.
struct CourseRoutes {
  nlohmann::json overview(const Call& call, const std::string& course) const;
  nlohmann::json take_over(const Call& call, const std::string& course) const;

  const media::Storage& storage;
  Shelves& shelves;
  const uploads::Uploads& uploads;
  const Visits& visits;
};

}  // namespace convoy::studio
